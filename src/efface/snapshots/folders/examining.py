"""Finds out what the folders hold, or refuses them, before the restore has claimed or written anything."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

from efface.base.config.settings import ConfigError
from efface.cluster.control import commands as c
from efface.cluster.control.local_log import LocalLog
from efface.cluster.control.state import ClusterState
from efface.snapshots.folders.copies import Copy, find_copies
from efface.snapshots.folders.coverage import covered_until
from efface.snapshots.folders.inputs import BUNDLE, SNAPSHOTS, Folder, Inputs
from efface.snapshots.folders.keys import Keys
from efface.snapshots.restore.remains import Remains


@dataclass(frozen=True)
class Examination:
    copies: list[Copy]
    given_up: list[int]
    is_encrypted: bool
    whole_at_ms: int  # the other shards have every write that was acknowledged before this; 0 if that is not known


def examine(inputs: Inputs, remains: Remains, log: LocalLog, base: str) -> Examination:
    """Raises ConfigError. `log` is the one that `remains` has replayed, and `base` any snapshot with all its files."""
    state = remains.state
    _require_one_history(inputs.folders, remains, log)
    _require_every_node(inputs, state)
    keys = Keys(inputs.folders, log.entries(0))
    copies = find_copies(inputs.folders, keys, state, log)
    snapshot = state.snapshots.by_id.get(base)
    times = covered_until(state, copies, snapshot if snapshot and not snapshot.damage else None)
    lost = sorted(shard for shard, at_ms in times.items() if at_ms is None)
    _require_given_up(inputs, state, copies, lost)
    _require_logged_subjects(copies, state, log)
    whole_at_ms = min((at_ms for at_ms in times.values() if at_ms is not None), default=0)
    return Examination(copies, lost, keys.are_in_use, whole_at_ms)


def _require_one_history(folders: Sequence[Folder], remains: Remains, log: LocalLog) -> None:
    """A restore may undo writes, so folders from its two sides do not mix."""
    state, tail = remains.state, remains.tail
    restored_at = state.snapshots.restored_at
    for folder in folders:
        own, node, claim = folder.state.snapshots.restored_at, state.nodes.get(folder.node), folder.state.bundle
        if node and 0 < node.revoked_at <= restored_at and own < restored_at:
            raise ConfigError(f"{folder.path} is from before this cluster was last restored: leave it out")
        is_same = not folder.log or (own, folder.log.link(own)) == (restored_at, log.link(restored_at))
        has_claimed = tail and tail.origin == claim.origin and tail.generation >= claim.generation
        if not (node and is_same) or (0 < remains.bundled_through < own and not has_claimed):
            raise ConfigError(f"{folder.path} is of a restore or a drill that this bundle knows nothing of")


def _require_every_node(inputs: Inputs, state: ClusterState) -> None:
    if unknown := sorted(set(inputs.without) - {*state.nodes, SNAPSHOTS, BUNDLE}):
        raise ConfigError(f"--without takes a node's name, {SNAPSHOTS} or {BUNDLE}, and {unknown[0]} is none of these")
    given = {*(folder.node for folder in inputs.folders), *inputs.without}
    living = (name for name, node in state.nodes.items() if node.boot and node.state != "removed")
    if absent := [name for name in living if name not in given]:
        raise ConfigError(
            f"no folder was given for {', '.join(absent)}, which may have newer writes than the others. Give each with"
            f" --folder, or if they are lost, add {' '.join(f'--without {name}' for name in absent)}"
        )


def _require_given_up(inputs: Inputs, state: ClusterState, copies: Sequence[Copy], lost: list[int]) -> None:
    if unknown := sorted(set(inputs.given_up) - set(range(len(state.shards)))):
        raise ConfigError(f"--give-up: the shards are 0 to {len(state.shards) - 1}, and {unknown[0]} is none of them")
    if refused := [shard for shard in lost if shard not in inputs.given_up]:
        moved = "records have moved to the shard since, and no folder has a whole copy of them from before that"
        flaws = [f"\n  {copy.name}: {copy.flaw or moved}" for copy in copies if copy.shard in refused]
        raise ConfigError(
            f"no folder has a whole copy of shard {', '.join(map(str, refused))}, so acknowledged writes may be"
            " missing. Give more folders, or keep what these and the newest snapshot have with"
            f" {' '.join(f'--give-up {shard}' for shard in refused)}{''.join(flaws)}"
        )


def _require_logged_subjects(copies: Sequence[Copy], state: ClusterState, log: LocalLog) -> None:
    """Releases of version 1 logged neither whom a record gained nor which records an erasure reached.

    The pass at the upgrade makes up for the first. Otherwise only later copies of all the tenant's shards can tell.
    """
    erased_at, ran_through = dict[bytes, int](), 0
    for entry in (entry for entry in log.entries(0) if entry.format == 1):
        erased_at |= {one.tenant: entry.position for one in entry.commands if isinstance(one, c.Erase)}
        ran_through = 0 if state.upgrade.has_logged_subjects else entry.position
    known_through = defaultdict[int, int](int)
    for copy in (copy for copy in copies if not copy.flaw):
        known_through[copy.shard] = max(known_through[copy.shard], copy.state.position)
    for folder, tenant in ((copy.folder, tenant) for copy in copies for tenant in copy.tenants):
        through = max(folder.state.position, min(known_through[shard] for shard in state.tenants[tenant].shards))
        if through < max(erased_at.get(tenant, 0), ran_through):
            raise ConfigError(
                f"the release that wrote {folder.path} ran on afterwards, and did not log which people its records"
                " gained, so erased records could come back. Give later folders too, or restore without --folder"
            )
