"""Makes a shard whole again from replicas that each lack something. Rules of the cluster state.

From five nodes up, a shard that has dropped a replica goes on with two trusted ones and a spare. If those two then go,
as when all nodes are stopped and only a majority returns, the dropped replica has every earlier write, and the spare
every later one. So while fewer than three are trusted, the state lists each set of nodes that a write may have gone to.
"""

from collections.abc import Container, Iterable, Sequence

from efface.cluster.control import after_losses
from efface.cluster.control import commands as c
from efface.cluster.control.fields import StateFields
from efface.cluster.control.holders import Discarded, Doubt, Event
from efface.cluster.control.model import Nodes, Shard, without

DISKS = 3  # where a write needs fewer, no replica is dropped that would leave too few trusted ones
SINCE = 3  # the version; checkpoints of earlier ones have no sets, and a replay must give the same
STRIKES_ALL_SINCE = 4  # the version from which every loss strikes the node, and every writer is listed again
REVOCATIONS_SINCE = 5  # the version from which the sets also begin when a replica is revoked, or dropped as a suspect


def note_members(state: StateFields, number: int, before: Shard) -> None:
    """The first set is that of the time when enough were trusted. A later one may equal it."""
    shard, write_sets = state.shards[number], state.losses.write_sets
    if shard.trusted:
        state.losses.merging_partial.pop(number, None)
    if len(shard.trusted) >= state.min_disks:
        state.losses.depleted.pop(number, None)
    loses_suspect = state.version >= REVOCATIONS_SINCE and _loses_suspect(before, shard)
    if len(shard.trusted) >= DISKS or state.min_disks < DISKS or state.version < SINCE:
        write_sets.pop(number, None)
    elif number in write_sets or len(before.trusted) >= DISKS or loses_suspect:
        # One that was struck may have stayed a member, and taken more writes.
        is_relisted = loses_suspect or (number in write_sets and state.version >= STRIKES_ALL_SINCE)
        writers = (tuple(sorted(each.writers)) for each in [before] * is_relisted + [shard])
        sets = write_sets.get(number, [before.trusted])
        write_sets[number] = _distinct(state, sets + [nodes for nodes in writers if len(nodes) >= DISKS])


def _loses_suspect(before: Shard, after: Shard) -> bool:
    """Until now each write has gone to enough replicas in sync, though too few of them are trusted."""
    return 0 < len(before.trusted) < DISKS and len(after.in_sync) < DISKS <= len(before.in_sync)


def _distinct(state: StateFields, sets: list[Nodes]) -> list[Nodes]:
    apart = int(state.version >= STRIKES_ALL_SINCE)
    return [*sets[:apart], *dict.fromkeys(sets[apart:])]


def writers_while_short(state: StateFields, number: int) -> set[str]:
    """The nodes that writes have waited for since just before too few were trusted. With no sets, any holder."""
    shard, sets = state.shards[number], state.losses.write_sets.get(number)
    undoubted = set(shard.holders).difference(shard.doubted(Doubt.LACKING))
    return set(shard.writers).union(*sets) if sets else undoubted.union(shard.writers)


def strike(state: StateFields, node: str, shards: Iterable[int]) -> None:
    """The node may have lost what it was given of these shards."""
    write_sets = state.losses.write_sets
    for number in shards:
        if number in write_sets:
            write_sets[number] = _distinct(state, [without(nodes, node) for nodes in write_sets[number]])
        if unproven := state.losses.unproven.get(number):
            unproven.whole = without(unproven.whole, node)


def note_revoked(state: StateFields, node: str, shards: Sequence[int]) -> None:
    """The keys of the node's replicas of these shards are to be destroyed."""
    strike(state, node, shards)
    after_losses.note_revoked(state, node, shards)
    for number in shards if state.version >= STRIKES_ALL_SINCE else ():
        if node in (shard := state.shards[number]).holders and len(without(shard.trusted, node)) < state.min_disks:
            state.losses.depleted[number] = None


def discard(state: StateFields, command: c.Discard) -> None:
    shard = state.shards[command.shard]
    changes = Discarded(command.after, command.before, command.is_certain)
    state.shards[command.shard] = shard.with_holders({n: shard.holder(n).discarding(changes) for n in command.nodes})


def have_all_writes(state: StateFields, number: int, nodes: Container[str]) -> bool:
    sets = state.losses.write_sets.get(number)
    return sets is not None and all(any(node in nodes for node in each) for each in sets)


def merge_partial(state: StateFields, command: c.MergePartial) -> None:
    """The former primary can commit nothing more: one of its members is among these, and refuses its term."""
    number, shard, nodes = command.shard, state.shards[command.shard], command.nodes
    if shard.epoch == command.epoch and all(map(state.usable, nodes)) and have_all_writes(state, number, nodes):
        state.shards[number] = shard.begun_again(state.next_term(), nodes, shard.wanted)
        state.note(number, Event.OWE_MERGE, (node for node in shard.holders if node not in nodes))
        if state.version >= STRIKES_ALL_SINCE:
            state.losses.merging_partial[number] = None
