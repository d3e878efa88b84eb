"""Large replicas are made again a few at a time, the most urgent first."""

from efface.cluster.control import commands as c
from efface.placement import plan, repair
from tests.placement.model import apply, carry_out, founded, join, member

LARGE = [16_000_000] * 120


def replaced():
    state = founded(45, 120)
    join(state, member(45))
    return state, [number for number, shard in enumerate(state.shards) if "n0" in shard.wanted]


def begun(state, chunks, oldest_open, away=("n0",)) -> list[c.Want]:
    return repair.in_turn(state, plan.replace_replicas(state, away, ["n0"]), away, chunks, oldest_open, 2)


def test_the_oldest_erasures_go_first_and_the_rest_follow_to_the_same_node():
    state, held = replaced()
    apply(state, *(first := begun(state, LARGE, {held[2]: 9, held[5]: 7, held[6]: 20})))
    assert [want.shard for want in first] == [held[5], held[2]]
    assert not begun(state, LARGE, {})
    carry_out(state, first)
    while wants := begun(state, LARGE, {}):
        assert len(wants) == 2
        carry_out(state, wants)
    assert [number for number, shard in enumerate(state.shards) if "n45" in shard.trusted] == held


def test_small_shards_and_last_copies_do_not_wait():
    state, held = replaced()
    assert len(begun(state, [1000] * 120, {})) == len(held)
    assert len(begun(state, LARGE, {}, sorted(state.shards[held[0]].wanted)[:2])) == len(held)


def test_a_lost_shard_takes_no_turn_from_those_that_can_be_copied():
    state = founded(5, 10)
    away, chunks = list(state.shards[0].wanted), LARGE[:10]
    lost = [number for number, shard in enumerate(state.shards) if set(shard.wanted) == set(away)]
    for name in range(5, 7):
        join(state, member(name))
    whole = {number for number in range(10) if number not in lost}
    for _ in range(20):
        wants = repair.in_turn(state, plan.replace_replicas(state, away, away), away, chunks, {}, 1)
        apply(state, *[want for want in wants if want.shard in lost])
        carry_out(state, [want for want in wants if want.shard not in lost])
    assert whole and not [number for number in whole if set(state.shards[number].wanted) & set(away)]
