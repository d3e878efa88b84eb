"""When a node's key may be destroyed, and what that does to the node and its shards. Rules of the cluster state."""

from collections.abc import Container
from typing import TYPE_CHECKING

from msgspec.structs import replace

from efface.cluster.control import commands as c
from efface.cluster.control.model import majority, without

if TYPE_CHECKING:
    from efface.cluster.control.state import ClusterState


def can_revoke(state: "ClusterState", name: str, absent: Container[str]) -> bool:
    """No key is destroyed while it may guard the last copies, or while the other keys need its keeper."""
    if not state.usable(name) or not state.can_spare_shares_of(name):
        return False
    if name in state.control and len(state.keepers) - 1 < majority(len(state.control)):
        return False
    needed = 1 if state.nodes[name].stray_key and state.size == 2 else min(2, state.min_disks)
    return all(
        sum(other != name and other not in absent for other in shard.trusted) >= needed
        for shard in state.shards
        if name in shard.holders
    )


def revoke(state: "ClusterState", command: c.Revoke) -> None:
    name = command.node
    if not can_revoke(state, name, ()) or (node := state.nodes[name]).incarnation != command.incarnation:
        return
    node.revoked_at, node.stray_key = state.position, False
    term = state.next_term()
    for number, shard in enumerate(state.shards):
        if name in shard.members:
            state.shards[number] = replace(
                shard,
                term=term,
                primary=without(shard.trusted, name)[0] if shard.primary == name else shard.primary,
                in_sync=without(shard.in_sync, name),
                joining=without(shard.joining, name),
                suspect=without(shard.suspect, name),
                epoch=shard.epoch + 1,
            )
    state.destroy(node.secret)
    release_destroyed(state)


def release_destroyed(state: "ClusterState") -> None:
    """A revoked node stops being a custodian only when too few shares of its key are left to open it."""
    for name, node in state.nodes.items():
        if node.revoked_at and state.is_destroyed(node.secret):
            state.shards = [
                replace(shard, holders=without(shard.holders, name)) if name in shard.holders else shard
                for shard in state.shards
            ]


def rejoin(state: "ClusterState", command: c.Rejoin) -> None:
    node = state.nodes.get(command.node)
    if not node or node.leaving or not node.revoked_at or node.incarnation != command.incarnation:
        return
    if state.is_destroyed(node.secret):
        node.revoked_at, node.incarnation = 0, node.incarnation + 1
