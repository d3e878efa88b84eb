"""The faults, by name."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from efface.chaos.faults import brief, disasters, outages, slow
from efface.chaos.faults.scene import Scene
from efface.chaos.sicknesses import SICKNESSES


@dataclass(frozen=True)
class Fault:
    """`harms` is how many nodes it takes out: `none`, `one`, or `all` that the failure model allows.

    One that is `alone` has a round to itself, since it judges what the cluster can still do. Such rounds are long.
    """

    inject: Callable[[Scene], Awaitable[None]]
    weight: float
    harms: str = "one"
    needs: str = ""
    loses_disk: bool = False
    alone: bool = False


def _alone(inject: Callable[[Scene], Awaitable[None]], weight: float, needs: str = "") -> Fault:
    return Fault(inject, weight, "all", needs, loses_disk=True, alone=True)


FAULTS = {
    fault.inject.__name__: fault
    for fault in (
        Fault(brief.kill, 8),
        Fault(brief.kill_child, 10),
        Fault(brief.kill_etcd, 4),
        Fault(brief.kill_all, 2, "all"),
        Fault(brief.power_loss, 5, needs="file system"),
        Fault(brief.power_loss_all, 3, "all", "file system"),
        Fault(brief.pause, 10),
        Fault(brief.pause_child, 8),
        Fault(brief.stutter, 4),
        Fault(brief.pause_etcd_leader, 5),
        Fault(slow.stall, 1, "all"),
        Fault(brief.partition, 8, needs="network"),
        Fault(brief.partition_one_way, 6, needs="network"),
        Fault(brief.partition_one_link, 5, needs="network"),
        Fault(brief.cut_from_etcd, 6, needs="network"),
        Fault(brief.cut_from_peers, 5, needs="network"),
        Fault(brief.split, 2, "all", "network"),
        Fault(brief.empty_disk, 2.5, loses_disk=True),
        Fault(brief.old_disk, 2.5, loses_disk=True),
        Fault(brief.old_shards, 1.5, loses_disk=True),
        Fault(brief.old_shards_at_start, 1, "all", loses_disk=True),
        Fault(brief.torn_tail, 2.5, loses_disk=True),
        Fault(brief.flipped_bytes, 3, loses_disk=True),
        Fault(brief.full_disk, 3, needs="file system"),
        Fault(brief.away, 0.8, loses_disk=True),
        Fault(brief.cut_off_past_eviction, 0.4, needs="network", loses_disk=True),
        Fault(brief.gone, 1, needs="spare node", loses_disk=True),
        Fault(brief.clock, 4, needs="clock"),
        Fault(brief.overload, 3, "none"),
        Fault(brief.spread, 4, "none"),
        Fault(brief.snapshot, 3, "none"),
        Fault(brief.rebuild, 2, "none"),
        _alone(outages.kill_minority, 2),
        _alone(outages.pause_minority, 2),
        _alone(outages.cut_off_minority, 2, "network"),
        _alone(outages.destroy_minority, 2),
        _alone(outages.bare_majority, 2, "file system"),
        _alone(outages.stuck_process, 6),
        _alone(outages.stuck_stores, 0.5),
        _alone(disasters.empty_storage, 0.5),
        _alone(disasters.old_storage, 0.5),
        _alone(disasters.absent_bundle, 1, "one folder"),
        _alone(disasters.absent_place, 3, "mirror"),
        _alone(disasters.old_bundle, 1, "folders"),
        _alone(disasters.restore_lost, 1, "folders"),
        _alone(disasters.restore_folders, 1, "folders"),
        _alone(disasters.restore_frozen, 1, "folders"),
        _alone(disasters.restore_living, 1, "folders"),
    )
} | {name: Fault(slow.sicken, 1.5, needs=sickness.needs) for name, sickness in SICKNESSES.items()}
