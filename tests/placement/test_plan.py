"""Lost, leaving and stopping nodes, and the choice of control nodes."""

from collections import Counter

import pytest

from efface.cluster.control import commands as c
from efface.placement import plan, voters
from tests.placement.model import apply, carry_out, founded, join, member


def settle_control(state, away=(), lost=(), away_s=3.0) -> None:
    while change := voters.next_change(state, dict.fromkeys(away, away_s), lost):
        assert len(set(change.before) ^ set(change.after)) <= 2
        apply(state, change)
        apply(state, c.SettleControl(state.control_changed_at))


def test_a_lost_nodes_replicas_stay_in_its_zone_and_are_shared_out():
    state = founded(9, 18)
    wants = plan.replace_replicas(state, ["n0"], ["n0"])
    assert Counter(want.nodes[-1] for want in wants) == {"n3": 3, "n6": 3}
    carry_out(state, wants)
    assert plan.replace_replicas(state, ["n0"], ["n0"]) == []


def test_a_spare_that_has_the_shard_is_kept():
    state = founded(9, 3)
    number, shard = next(each for each in enumerate(state.shards) if "n0" in each[1].wanted)
    others = tuple(name for name in shard.wanted if name != "n0")
    apply(state, c.Configure(number, shard.epoch, others[0], (*others, "n6"), (), ()))
    assert plan.replace_replicas(state, ["n0"], ["n0"]) == [c.Want(number, (*others, "n6"))]


def test_from_five_nodes_up_a_key_outlives_its_node_until_three_others_have_each_shard():
    state = founded(5, 1)
    lost, *others = state.shards[0].wanted
    spare = next(name for name in state.nodes if name not in state.shards[0].wanted)
    apply(state, c.Configure(0, 0, others[0], tuple(others), (spare,), ()))
    assert plan.revocations(state, [lost], [lost], True) == []
    apply(state, c.Configure(0, 1, others[0], (*others, spare), (), ()))
    assert plan.revocations(state, [lost], [lost], True) == [c.Revoke(lost, 1)]


def test_a_replaced_node_leaves_only_when_its_successor_starts():
    state = founded(3, 2)
    apply(state, c.AddNode(member(3), "admin", "n0"))
    assert (state.size, state.nodes["n0"].state) == (3, "active")
    assert plan.changes(state) == ["waiting for n3 to start"]
    apply(state, c.Restarted("n3", 1, False))
    assert (state.size, state.nodes["n0"].state) == (3, "leaving")
    settle_control(state)
    assert plan.revocations(state, (), (), True) == []  # it still holds replicas
    assert set(state.control) == {"n1", "n2", "n3"}


def test_the_voters_follow_the_size_of_the_cluster_and_its_zones():
    state = founded(1, 1, zones="a")
    for number in range(1, 11):
        join(state, member(number, zones="a"))
        settle_control(state)
        assert len(state.control) == (1, 1, 3, 3, 5, 5, 7, 7, 9, 9, 9)[number]
    for number in range(11, 19):
        join(state, member(number, zones="bc"))
    settle_control(state)
    assert sorted(Counter(state.nodes[name].member.zone for name in state.control).values()) == [3, 3, 3]

    lost = [state.control[0]]
    settle_control(state, lost, lost)
    assert len(state.control) == 9 and lost[0] not in state.control


def test_voters_that_stay_away_are_replaced_long_before_they_are_lost():
    state = founded(21, 1)
    away = state.control[:4]
    settle_control(state, away)
    assert state.control[:4] == away
    settle_control(state, away, away_s=voters.AWAY_S)
    assert len(state.control) == 9 and not set(away) & set(state.control)


def test_a_stopping_node_leaves_its_shards_unless_one_copy_would_be_left():
    state = founded(3, 3)
    apply(state, c.Restarted("n0", 7, False), c.Stopping("n0", 6))
    assert all("n0" in shard.members for shard in state.shards)
    apply(state, c.Stopping("n0", 7), c.Stopping("n1", 0))
    assert all(set(shard.trusted) == {"n1", "n2"} and shard.primary != "n0" for shard in state.shards)
    assert plan.problems(state, ())


@pytest.mark.parametrize("nodes", [4, 6, 10, 11])
def test_a_vote_goes_to_a_nearly_full_disk_only_if_a_majority_of_the_nodes_may_need_it(nodes):
    state = founded(nodes, 1)
    outsiders, away = sorted(set(state.nodes) - set(state.control)), {state.control[0]: voters.AWAY_S}
    full = dict.fromkeys(outsiders, 1 << 20)
    assert voters.next_change(state, away, (), away, full) is None
    for sick in (), away:
        assert outsiders[-1] in voters.next_change(state, away, (), sick, full | {outsiders[-1]: 1 << 30}).after
    for lost, sick in ((), ()), (away, ()), (away, away):
        for reported in full, {}:
            if nodes > 10:
                after = set(voters.next_change(state, away, lost, sick, reported).after)
                assert after - set(outsiders) == set(state.control[1:]) and len(after) == len(state.control)
            else:
                assert voters.next_change(state, away, lost, sick, reported) is None
    apply(state, c.Retire(state.control[0], "admin"))
    assert set(outsiders) & set(voters.next_change(state, away, away, (), full).after)
