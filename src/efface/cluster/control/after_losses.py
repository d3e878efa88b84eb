"""What follows from a loss, whichever command has recorded it in `Losses.record`. Rules of the cluster state.

    any loss                              vectors are awaited again, rows get new keys, and outside stores are swept
    one that may have taken a write       retention is paused too, since the write may have reopened a record

A start with a bare majority is of the first kind while its merges are owed, and retention waits for those. It is of the
second once a node that it has gone on without is revoked.
"""

from collections.abc import Iterable

from efface.cluster.control import commands as c
from efface.cluster.control import model_changes
from efface.cluster.control.fields import StateFields


def follow(state: StateFields, command: c.Command, lost_at: int, trusted_at: int) -> None:
    """After each command. The positions are those that `Losses` had before it."""
    losses = state.losses
    is_part_of_reload = isinstance(command, c.Salvage) and command.shard in losses.reloading
    if isinstance(command, c.Salvage) and not is_part_of_reload:
        state.retention.pause(state.tenants, command.shard, state.position)
    if isinstance(command, c.Restored) or losses.trusted_at != trusted_at:
        state.retention.pause(state.tenants, None, state.position)
    if losses.latest_at != lost_at:
        for key in state.tenants:
            model_changes.await_vectors(state, key)
            model_changes.await_next_vectors(state, key)
        if not is_part_of_reload:  # which gave out no key
            state.outside.note_loss(state.position)


def may_lack_writes(state: StateFields, shard: int, node: str) -> bool:
    """Whether the shard has gone on from disks that may be old, and this holder has yet to bring what they lack."""
    its, losses = state.shards[shard], state.losses
    return node in its.unmerged and node in its.holders and losses.doubted_at > losses.reloaded_at.get(shard, 0)


def retention_waits(state: StateFields, shards: Iterable[int]) -> str | None:
    """Why retention deletes nothing in some of these shards for now, if that is so."""
    owed = ((shard, node) for shard in shards for node in state.shards[shard].unmerged)
    if not (nodes := {node for shard, node in owed if state.usable(node) and may_lack_writes(state, shard, node)}):
        return None
    return (
        f"retention waits for {', '.join(sorted(nodes))} to come back and be merged, since the cluster started with a"
        " bare majority and may lack writes that would keep a record"
    )


def warnings(state: StateFields) -> list[str]:
    ruled = filter(state.retention.has_rules, state.retention.tenants)
    reason = retention_waits(state, {shard for key in ruled for shard in state.tenants[key].shards})
    return [reason] if reason else []


def note_revoked(state: StateFields, node: str, shards: Iterable[int]) -> None:
    for shard in shards:
        if may_lack_writes(state, shard, node):
            state.retention.pause(state.tenants, shard, state.position)
