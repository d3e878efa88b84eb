"""Shards that are lost, and what giving one up does. Rules of the cluster state.

A shard that is given up begins again on other nodes: they empty whatever they hold of it, the newest snapshot is loaded
through the door, and only then does any take a role. Its former holders stay custodians until they are revoked.
"""

from collections.abc import Container
from typing import TYPE_CHECKING

from efface.cluster.control import commands as c
from efface.cluster.control.model import Shard, merged_from, without
from efface.cluster.control.snapshots import Refill

if TYPE_CHECKING:
    from efface.cluster.control.state import ClusterState


def is_lost(state: "ClusterState", shard: Shard, away: Container[str]) -> bool:
    """Whether the nodes that are up cannot make the shard whole."""
    if shard.trusted:
        return all(name in away for name in shard.trusted)
    return any(name in away and state.usable(name) for name in merged_from(shard, state.min_disks))


def give_up(state: "ClusterState", command: c.GiveUp) -> None:
    shard, nodes, snapshots = state.shards[command.shard], command.nodes, state.snapshots
    if shard.epoch != command.epoch or not all(map(state.usable, nodes)) or snapshots.restoring:
        return
    if command.snapshot and not snapshots.is_ready(command.snapshot):
        return
    holders = tuple(dict.fromkeys(shard.holders + nodes))
    state.shards[command.shard] = Shard(
        shard.epoch + 1, state.next_term(), nodes[0], nodes, joining=(), suspect=nodes, holders=holders, wanted=nodes
    )
    snapshots.refills[command.shard] = Refill(state.position, command.snapshot, nodes)
    state.losses.reload([command.shard], state.position)


def advance(state: "ClusterState", command: c.Emptied | c.Refilled) -> None:
    refills = state.snapshots.refills
    if (refill := refills.get(command.shard)) and refill.position == command.given_up_at:
        if isinstance(command, c.Emptied):
            refill.unemptied = without(refill.unemptied, command.node)
        if not refill.unemptied and (isinstance(command, c.Refilled) or not refill.snapshot):
            del refills[command.shard]
