"""Makes a shard whole again from replicas that each lack something. Rules of the cluster state.

From five nodes up, a shard that has dropped a replica goes on with two trusted ones and a spare. If those two then go,
as when all nodes are stopped and only a majority returns, the dropped replica has every earlier write, and the spare
every later one. So while fewer than three are trusted, the state lists each set of nodes that a write may have gone to.
"""

from collections.abc import Container, Iterable

from efface.cluster.control import commands as c
from efface.cluster.control.fields import StateFields
from efface.cluster.control.holders import Event
from efface.cluster.control.model import Shard, without

DISKS = 3  # where a write needs fewer, no replica is dropped that would leave too few trusted ones
SINCE = 3  # the version; checkpoints of earlier ones have no sets, and a replay must give the same
STRIKES_ALL_SINCE = 4  # the version from which a start with no folder of replicas strikes the node too


def note_members(state: StateFields, number: int, before: Shard) -> None:
    shard, write_sets = state.shards[number], state.losses.write_sets
    if len(shard.trusted) >= DISKS or state.min_disks < DISKS or state.version < SINCE:
        write_sets.pop(number, None)
    elif number in write_sets or len(before.trusted) >= DISKS:
        sets, members = write_sets.setdefault(number, [before.trusted]), tuple(sorted(shard.writers))
        if len(members) >= DISKS and members not in sets:
            sets.append(members)


def strike(state: StateFields, node: str, shards: Iterable[int]) -> None:
    """The node may have lost what it was given of these shards."""
    write_sets = state.losses.write_sets
    for number in filter(write_sets.__contains__, shards):
        write_sets[number] = list(dict.fromkeys(without(nodes, node) for nodes in write_sets[number]))


def have_all_writes(state: StateFields, number: int, nodes: Container[str]) -> bool:
    sets = state.losses.write_sets.get(number)
    return sets is not None and all(any(node in nodes for node in each) for each in sets)


def regroup(state: StateFields, command: c.Regroup) -> None:
    """The former primary can commit nothing more: one of its members is among these, and refuses its term."""
    number, shard, nodes = command.shard, state.shards[command.shard], command.nodes
    if shard.epoch == command.epoch and all(map(state.usable, nodes)) and have_all_writes(state, number, nodes):
        state.shards[number] = shard.begun_again(state.next_term(), nodes, shard.wanted)
        state.note(number, Event.OWE_MERGE, (node for node in shard.holders if node not in nodes))
