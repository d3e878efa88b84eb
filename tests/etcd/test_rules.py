"""The pure decisions: the verdict on a disk, the next member to remove, and what an exit of etcd means."""

import pytest

from efface.cluster.control.store import Tip
from efface.cluster.etcd.calls import ControlSet, Recollection
from efface.cluster.etcd.keys import Damaged, pack, unpack
from efface.cluster.etcd.process import Ending, diagnose
from efface.cluster.etcd.roster import Enrolled, next_removal
from efface.cluster.etcd.verdict import Verdict, judge, judge_alone

FIRST, CURRENT, OLD, UNDECIDED = Verdict.FIRST_START, Verdict.CURRENT, Verdict.OLD, Verdict.UNDECIDED


def peer(rollback_counter: int, stayed_up: bool = False, forgot: bool = False) -> Recollection:
    return Recollection(rollback_counter, stayed_up, forgot, ControlSet([], 0))


@pytest.mark.parametrize(
    ("disk", "memory", "verdict"),
    [
        pytest.param(100, 100, CURRENT, id="restart"),
        pytest.param(100, 99, CURRENT, id="crash between the two writes"),
        pytest.param(100, 101, OLD, id="old copy"),
        pytest.param(100, 50, UNDECIDED, id="the disk has run elsewhere since"),
        pytest.param(100, None, UNDECIDED, id="reboot"),
        pytest.param(0, 100, UNDECIDED, id="emptied, perhaps with the whole cluster"),
        pytest.param(0, None, UNDECIDED, id="emptied or new"),
    ],
)
def test_verdict_from_memory(disk, memory, verdict):
    assert judge_alone(disk, memory) is verdict


@pytest.mark.parametrize(
    ("disk", "memory", "answers", "control", "is_control", "verdict"),
    [
        pytest.param(100, None, [], 1, True, CURRENT, id="single node after a power cut"),
        pytest.param(0, None, [], 1, True, FIRST, id="single node, new"),
        pytest.param(0, 100, [], 1, True, FIRST, id="single node, emptied"),
        pytest.param(100, None, [], 3, True, UNDECIDED, id="nobody answers"),
        pytest.param(100, None, [peer(100, stayed_up=True)], 3, True, CURRENT, id="a peer stayed up"),
        pytest.param(100, None, [peer(50, stayed_up=True)], 3, True, UNDECIDED, id="it stayed up, but out of touch"),
        pytest.param(100, None, [peer(100)], 3, True, UNDECIDED, id="the missing peer may know better"),
        pytest.param(100, None, [peer(100), peer(99)], 3, True, CURRENT, id="all lost power"),
        pytest.param(100, None, [peer(100, stayed_up=True), peer(101)], 3, True, OLD, id="one proof is enough"),
        pytest.param(100, None, [peer(100)] * 2, 5, True, UNDECIDED, id="two of five miss a quorum"),
        pytest.param(100, None, [peer(100)] * 3, 5, True, CURRENT, id="three of five meet every quorum"),
        pytest.param(100, None, [peer(100)] * 2 + [peer(0, forgot=True)], 5, True, UNDECIDED, id="one has forgotten"),
        pytest.param(100, None, [peer(100), peer(0, forgot=True)], 3, True, CURRENT, id="nobody is left to ask"),
        pytest.param(100, None, [peer(100)], 3, False, UNDECIDED, id="outsider with one answer"),
        pytest.param(100, None, [peer(100)] * 2, 3, False, CURRENT, id="outsider with a majority"),
        pytest.param(100, None, [], 1, False, UNDECIDED, id="outsider whose only control node is down"),
        pytest.param(0, None, [peer(0, forgot=True)], 3, True, UNDECIDED, id="two emptied, or two early founders"),
        pytest.param(0, None, [peer(0, forgot=True)] * 2, 3, True, FIRST, id="founding"),
        pytest.param(0, None, [peer(0)] * 3, 5, True, FIRST, id="late founder"),
        pytest.param(0, None, [peer(7)], 3, True, OLD, id="new machine"),
        pytest.param(0, 100, [peer(0, forgot=True)] * 3, 5, True, UNDECIDED, id="emptied, and one peer is silent"),
        pytest.param(0, 100, [peer(0, forgot=True)] * 4, 5, True, FIRST, id="all were emptied before any had started"),
    ],
)
def test_verdict_from_peers(disk, memory, answers, control, is_control, verdict):
    assert judge(disk, memory, answers, control, is_control) is verdict


@pytest.mark.parametrize(
    ("disk", "answers", "control", "bundled", "had_data", "verdict"),
    [
        pytest.param(100, [peer(100)], 3, 95, True, Verdict.UNVOUCHED, id="two of three"),
        pytest.param(100, [peer(100)] * 2, 5, 95, True, Verdict.UNVOUCHED, id="three of five"),
        pytest.param(100, [peer(100)], 5, 95, True, UNDECIDED, id="two of five"),
        pytest.param(100, [peer(100)], 3, None, True, UNDECIDED, id="no bundle"),
        pytest.param(100, [peer(0, forgot=True)], 3, 95, True, UNDECIDED, id="the other has lost its disk"),
        pytest.param(100, [peer(100)] * 2, 3, 95, True, CURRENT, id="all are back"),
        pytest.param(100, [peer(100)] * 2, 3, 101, True, OLD, id="a backup of all"),
        pytest.param(0, [peer(0, forgot=True)] * 2, 3, 95, False, OLD, id="no volume is mounted"),
        pytest.param(0, [peer(0, forgot=True)] * 2, 3, None, True, OLD, id="nor is the bundle"),
        pytest.param(0, [peer(0, forgot=True)] * 2, 3, 0, False, FIRST, id="a restored cluster"),
    ],
)
def test_verdict_with_the_bundle(disk, answers, control, bundled, had_data, verdict):
    assert judge(disk, None, answers, control, True, bundled, had_data) is verdict


@pytest.mark.parametrize(
    ("voters", "learners", "wanted", "alive", "stuck", "leaving"),
    [
        pytest.param("abc", "", "abc", "ab", "", None, id="a wanted voter stays, dead or alive"),
        pytest.param("abc", "", "abd", "ab", "", "c", id="a dead one goes at once"),
        pytest.param("abc", "d", "abd", "abcd", "", None, id="a live one waits for its successor"),
        pytest.param("abcd", "", "abd", "abcd", "", "c", id="and then goes"),
        pytest.param("abc", "", "ab", "ac", "", None, id="the rest would have no majority"),
        pytest.param("abcde", "", "abc", "abcd", "", "e", id="the dead go first"),
        pytest.param("a", "", "b", "a", "", None, id="never the last"),
        pytest.param("abc", "d", "abc", "abcd", "", "d", id="an unwanted learner"),
        pytest.param("abc", "d", "abcde", "abc", "d", "d", id="a stuck learner makes way"),
        pytest.param("abc", "d", "abcd", "abc", "d", None, id="but only for another"),
    ],
)
def test_next_removal(voters, learners, wanted, alive, stuck, leaving):
    members = [Enrolled(name, [name], is_learner=name in learners) for name in voters + learners]
    chosen = next_removal(members, set(wanted), set(alive), set(stuck))
    assert (chosen and chosen.id) == leaving


@pytest.mark.parametrize(
    ("returncode", "output", "has_room", "ending"),
    [
        (2, "panic: tocommit(9) is out of range [lastIndex(4)]", False, Ending.FORGOT),
        (-9, "", True, Ending.KILLED),
        (1, "write wal/0.tmp: no space left on device", True, Ending.HINDERED),
        (2, "panic: runtime error: invalid memory address", False, Ending.HINDERED),
        (1, "bind: address already in use", True, Ending.HINDERED),
        (1, "error validating peerURLs {...}: member count is unequal", True, Ending.OVERTAKEN),
        (1, "walpb: crc mismatch", True, Ending.CRASHED),
    ],
)
def test_only_the_folders_own_faults_count_against_it(returncode, output, has_room, ending):
    assert diagnose(returncode, output, has_room) is ending


def test_any_flipped_byte_in_a_value_is_noticed():
    value = pack(Tip(7, b"link"), b"entry")
    assert unpack(value) == (Tip(7, b"link"), b"entry")
    for index in range(len(value)):
        with pytest.raises(Damaged):
            unpack(value[:index] + bytes([value[index] ^ 1]) + value[index + 1 :])
