"""Which holders of a shard may lack what they had synced, after each history of their disks."""

import pytest

from efface.cluster.control.commands import Restarted
from efface.cluster.control.losses import SAME_HISTORY, Losses
from efface.cluster.control.model import Shard

NODES = ("n1", "n2", "n3")
SHARDS = [Shard(0, 0, "n1", NODES, (), (), NODES, NODES)]
LAST, LEAPT = 1000, 1000 + 2 * SAME_HISTORY  # the lost disk's last stamp, and that of its replacement


def start(node="n1", **disk):
    return lambda losses: losses.note_disk(Restarted(node, 2, True, **disk), SHARDS)


EMPTY = start(is_blank=True, lacks=(0,), lost_stamp=LAST)
OLD = start(is_blank=True, stamp=LAST - 1, lost_stamp=LAST)
NO_FOLDER = start(is_blank=True, lacks=(0,), stamp=LAST)
LOST_DISK = start(is_blank=True, stamp=LAST, lost_stamp=LEAPT)


def damage(losses):
    losses.note_files(0, "n1", True)


# The events; whether n1 then lacks something; and whether the disk or folder that it lost would still be taken back.
HISTORIES = {
    "a plain restart": ([start(stamp=LAST)], False, False),
    "an empty disk": ([EMPTY], True, True),
    "an empty disk in a node that holds no replica": ([start("n4", is_blank=True, lacks=(0,))], False, False),
    "an empty disk that restarts with some files": ([EMPTY, start(stamp=LEAPT)], True, True),
    "an old disk": ([OLD], True, True),
    "the lost disk returns": ([EMPTY, LOST_DISK], False, False),
    "the lost disk returns after an old one": ([OLD, LOST_DISK], False, False),
    "an older copy of the lost disk returns": ([EMPTY, OLD], True, True),
    "the lost disk returns after writes that it missed": (
        [EMPTY, lambda losses: losses.outdate(0, ["n1"]), LOST_DISK],
        True,
        False,
    ),
    "the folder of replicas is gone": ([NO_FOLDER], True, True),
    "the folder of replicas returns": ([NO_FOLDER, start(stamp=LAST + 1)], False, False),
    "damaged files": ([damage], True, False),
    "damaged files, and a restart": ([damage, start(stamp=LAST)], True, False),
    "damaged files, and a load that finds them whole": (
        [damage, lambda each: each.note_files(0, "n1", False)],
        False,
        False,
    ),
    "the replica is filled": ([EMPTY, damage, lambda losses: losses.filled(0, NODES)], False, False),
    "only the other replicas are filled": ([EMPTY, lambda losses: losses.filled(0, ["n2", "n3"])], True, True),
    "the shard is loaded from a snapshot": ([EMPTY, damage, lambda losses: losses.reload([0], 7)], False, False),
}


@pytest.mark.parametrize("case", HISTORIES)
def test_a_holder_lacks_something_until_its_own_files_are_back_or_it_is_filled(case):
    events, lacks, may_return = HISTORIES[case]
    losses = Losses()
    for event in events:
        event(losses)
    assert (losses.lacking(0), losses.may_return(0)) == ({"n1"} if lacks else set(), ("n1",) if may_return else ())


def test_a_doubted_disk_is_merged_with_each_other_holder():
    losses = Losses()
    losses.doubt("n1", SHARDS, 7)
    assert (losses.latest_at, losses.unmerged) == (7, {0: ("n2", "n3")})
    losses.merged(0, "n2")
    assert losses.unmerged == {0: ("n3",)}
    losses.merged(0, "n3")
    assert not losses.unmerged
