import pytest

from efface.cluster.control.model import Shard
from efface.shard.replication.steering import Look, heirs, steer


def shard(in_sync, joining="", suspect="", wanted="abc", learners=""):
    return Shard.founded_on(tuple(wanted)).configured(1, "a", *map(tuple, (in_sync, joining, suspect, learners)))


@pytest.mark.parametrize(
    ("before", "min_disks", "silent", "reconciled", "available", "after"),
    [
        pytest.param(shard("abc"), 2, "", "abc", "", None, id="calm"),
        pytest.param(shard("abc"), 2, "c", "abc", "", "a ab  ", id="a silent backup is dropped"),
        pytest.param(shard("abc"), 2, "bc", "abc", "", None, id="but none by a primary that hears no backup"),
        pytest.param(shard("ab"), 2, "b", "ab", "", None, id="the second whole copy is never dropped"),
        pytest.param(shard("ab"), 2, "b", "ab", "c", "a ab c ", id="until another has joined"),
        pytest.param(shard("ab", "c"), 2, "b", "abc", "", "a ac  ", id="and caught up"),
        pytest.param(shard("abc"), 3, "c", "abc", "de", "a ab d ", id="one spare takes new writes at once"),
        pytest.param(shard("abd", "c"), 3, "", "abcd", "", "a abc  ", id="and goes when the wanted one is back"),
        pytest.param(shard("abc", suspect="b"), 2, "", "ac", "", None, id="a suspect stays one until it is reconciled"),
        pytest.param(shard("abc", suspect="b"), 2, "", "abc", "", "a abc  ", id="and is then trusted"),
        pytest.param(shard("abc", suspect="abc"), 2, "c", "", "", None, id="with none trusted, all are needed"),
        pytest.param(shard("abc", wanted="bac"), 2, "", "abc", "", "b abc  ", id="the wanted primary takes over"),
    ],
)
def test_steering(before, min_disks, silent, reconciled, available, after):
    change = steer(0, before, "a", min_disks, Look(*map(tuple, (silent, reconciled, available))))
    parts = change and (change.primary, change.in_sync, change.joining, change.suspect)
    assert (parts and " ".join("".join(sorted(part)) for part in parts)) == after
    assert change is None or change.epoch == before.epoch


@pytest.mark.parametrize(
    ("before", "min_disks", "look", "after"),
    [
        pytest.param(shard("abc"), 2, Look(slow="c"), "ab c c", id="a slow backup becomes a learner"),
        pytest.param(shard("abc"), 3, Look(slow="c"), None, id="not if a write would be on fewer disks"),
        pytest.param(shard("abc"), 3, Look(slow="cd", available="de"), "ab ce c", id="but beside a sound spare"),
        pytest.param(shard("ab"), 2, Look(slow="b"), None, id="and never the second whole copy"),
        pytest.param(shard("ab"), 3, Look(slow="d", available="d"), "ab d ", id="a slow spare is better than none"),
        pytest.param(shard("ab", "d"), 3, Look(slow="d", available="e"), "ab e ", id="and gives way to a sound one"),
        pytest.param(shard("ab"), 2, Look(slow="c", available="c"), "ab c c", id="a slow node returns as a learner"),
        pytest.param(shard("ab", "c", learners="c"), 2, Look(caught_up="abc"), "ab c ", id="a learner first joins"),
        pytest.param(shard("ab", "c", learners="c"), 2, Look("b", slow="c"), "ab c ", id="also when it is needed"),
    ],
)
def test_slow_members(before, min_disks, look, after):
    change = steer(0, before, "a", min_disks, look)
    parts = change and (change.in_sync, change.joining, change.learners)
    assert (parts and " ".join("".join(sorted(part)) for part in parts)) == after


def test_only_a_trusted_replica_may_take_over():
    assert heirs(shard("abc", "d", suspect="b")) == ["c"]
    assert heirs(shard("abc", suspect="abc")) == ["b", "c"]
