"""Which holders of a shard may lack what they had synced, after each history of their disks."""

import pytest

from efface.cluster.control import commands as c
from efface.cluster.control.holders import SAME_HISTORY, Doubt
from tests.placement.model import apply, founded

NODES = ("n1", "n2", "n3")
LAST, LEAPT = 1000, 1000 + 2 * SAME_HISTORY  # the lost disk's last rollback counter, and that of its replacement


def running():
    state = founded(5, 1)
    state.shards[0] = state.shards[0].founded_on(NODES)
    apply(state, *(c.Restarted(node, 1, False) for node in state.nodes))
    return state


def start(node="n1", **disk):
    return lambda state: apply(state, c.Restarted(node, state.nodes[node].boot + 1, True, **disk))


def logged(command):
    return lambda state: apply(state, command)


def filled(*nodes):
    return lambda state: apply(state, c.Configure(0, state.shards[0].epoch, nodes[0], nodes, (), ()))


EMPTY = start(is_blank=True, lacks=(0,), lost_counter=LAST)
OLD = start(is_blank=True, rollback_counter=LAST - 1, lost_counter=LAST)
NO_FOLDER = start(is_blank=True, lacks=(0,), rollback_counter=LAST)
LOST_DISK = start(is_blank=True, rollback_counter=LAST, lost_counter=LEAPT)
damage = logged(c.Suspect(0, "n1", lacks_items=True))

# The events; whether n1 then lacks something; and whether the disk or folder that it lost would still be taken back.
HISTORIES = {
    "a plain restart": ([start(rollback_counter=LAST)], False, False),
    "an empty disk": ([EMPTY], True, True),
    "an empty disk in a node that holds no replica": ([start("n4", is_blank=True, lacks=(0,))], False, False),
    "an empty disk that restarts with some files": ([EMPTY, start(rollback_counter=LEAPT)], True, True),
    "an old disk": ([OLD], True, True),
    "the lost disk returns": ([EMPTY, LOST_DISK], False, False),
    "the lost disk returns after an old one": ([OLD, LOST_DISK], False, False),
    "an older copy of the lost disk returns": ([EMPTY, OLD], True, True),
    "the lost disk returns after writes that it missed": (
        [EMPTY, logged(c.Outdated(0, ("n1",))), LOST_DISK],
        True,
        False,
    ),
    "the folder of replicas is gone": ([NO_FOLDER], True, True),
    "the folder of replicas returns": ([NO_FOLDER, start(rollback_counter=LAST + 1)], False, False),
    "damaged files": ([damage], True, False),
    "damaged files, and a restart": ([damage, start(rollback_counter=LAST)], True, False),
    "damaged files, and a load that finds them whole": (
        [damage, logged(c.Suspect(0, "n1", lacks_items=False))],
        False,
        False,
    ),
    "the replica is filled": ([EMPTY, damage, filled(*NODES)], False, False),
    "only the other replicas are filled": ([EMPTY, filled("n2", "n3")], True, True),
    "the shard is loaded from a snapshot": ([EMPTY, damage, lambda state: state.reload([0])], False, False),
}


@pytest.mark.parametrize("case", HISTORIES)
def test_a_holder_lacks_something_until_its_own_files_are_back_or_it_is_filled(case):
    events, lacks, may_return = HISTORIES[case]
    state = running()
    for event in events:
        event(state)
    (shard,) = state.shards
    assert shard.doubted(Doubt.LACKING) == ("n1",) * lacks
    assert [node for node, holder in shard.replicas.items() if holder.may_return] == ["n1"] * may_return


def test_a_doubted_disk_is_merged_with_each_other_holder():
    start(unvouched=True)(state := running())
    assert (state.losses.latest_at, state.shards[0].unmerged) == (state.position, ("n2", "n3"))
    apply(state, c.Merged(0, state.shards[0].term, "n2"))
    assert state.shards[0].unmerged == ("n3",)
    apply(state, c.Merged(0, state.shards[0].term, "n3"))
    assert not state.shards[0].unmerged
