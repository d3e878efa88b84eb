"""The planner reaches an even cluster with few copies, and then leaves it alone."""

import random
from collections import Counter

import pytest

from efface.base.config.settings import Settings
from efface.cluster.control import commands as c
from efface.placement import balance, plan
from efface.placement.load import Load, Survey
from tests.placement.model import apply, founded, join, member, settle


def replicas(state) -> Counter:
    return Counter(name for shard in state.shards for name in shard.wanted)


def zones_of(state) -> set[int]:
    return {len({state.nodes[name].member.zone for name in shard.wanted}) for shard in state.shards}


def test_new_nodes_get_their_share_of_replicas_and_primaries_with_no_needless_copy():
    state = founded(3, 24)
    for number in 3, 4, 5:
        join(state, member(number))
    assert settle(state, [1.0] * 24) <= 36
    assert max(replicas(state).values()) - min(replicas(state).values()) <= 2
    led = Counter(shard.primary for shard in state.shards)
    assert len(led) == 6 and max(led.values()) - min(led.values()) <= 2
    assert zones_of(state) == {3}


def test_a_new_zone_takes_one_replica_of_every_shard():
    state = founded(4, 8, zones="ab")
    join(state, member(4, zones="c"))
    assert settle(state, [1.0] * 8) == 8
    assert zones_of(state) == {3}


def test_a_hot_shards_nodes_are_relieved_of_their_other_shards():
    state = founded(6, 12)
    weights = balance.weights(Survey([Load(10**6, 20_000 if number == 0 else 100) for number in range(12)], {}))
    settle(state, weights)
    loads = balance.node_loads(state, weights)
    assert max(loads.values()) < 1.2 * min(loads.values())
    assert all(replicas(state)[name] <= 2 for name in state.shards[0].wanted)


def test_two_hot_shards_end_on_different_nodes():
    state = founded(6, 12)
    together = [number for number, shard in enumerate(state.shards) if set(shard.wanted) == set(state.shards[0].wanted)]
    settle(state, [20.0 if number in together[:2] else 1.0 for number in range(12)])
    assert set(state.shards[together[0]].wanted).isdisjoint(state.shards[together[1]].wanted)


@pytest.mark.parametrize("seed", range(20))
def test_moving_ends_and_noise_in_the_measurements_does_not_keep_it_going(seed):
    rng = random.Random(seed)
    state = founded(rng.randint(4, 30), rng.randint(8, 64), zones=rng.choice(["a", "ab", "abc", "aabcd"]))
    weights = [balance.EMPTY_WEIGHT + rng.paretovariate(1.5) for _ in state.shards]
    zones_before = min(zones_of(state))
    settle(state, weights)
    placements = [[set(shard.wanted) for shard in state.shards]]
    for _ in range(100):
        if settle(state, [weight * rng.uniform(0.97, 1.03) for weight in weights]):
            placements.append([set(shard.wanted) for shard in state.shards])
            assert placements[-1] not in placements[:-1]
    assert len(placements) < 10
    assert min(zones_of(state)) >= zones_before


def test_only_a_few_copies_are_under_way_and_none_involves_an_absent_node():
    state = founded(6, 60)
    for number in 6, 7, 8:
        join(state, member(number))
    present, weights = [name for name in state.nodes if name not in ("n0", "n6")], [1.0] * 60
    wants = balance.move_replicas(state, present, weights)
    assert len(wants) == balance.COPIES_A_NODE
    assert not any({"n0", "n6"} & {*want.nodes, *state.shards[want.shard].wanted} for want in wants)
    apply(state, *wants)
    assert balance.move_replicas(state, present, weights) == []
    assert plan.problems(state, ()) == [] and plan.changes(state)


def test_new_tenants_avoid_the_loaded_shards_unless_they_need_them():
    state = founded(3, 4)
    survey = Survey([Load(10**6), Load(1000), Load(0, 5000), Load()], {})
    apply(state, c.AvoidShards(balance.shards_to_avoid(balance.weights(survey))))
    apply(state, *(c.PutTenant(bytes([n]), b"", 1, 0) for n in range(4)), c.PutTenant(b"wide", b"", 3, 0))
    assert [state.tenants[bytes([n])].shards for n in range(4)] == [(1,), (3,), (1,), (3,)]
    assert state.tenants[b"wide"].shards == (1, 3, 0)


@pytest.mark.parametrize(
    ("nodes", "load", "shards"),
    [
        (6, Load(7_000_000, 100), 1),
        (6, Load(8_100_000, 100), 2),
        (6, Load(20_000_000, 100), 4),
        (6, Load(2_000_000, 50_000), 2),
        (3, Load(2_000_000, 50_000), 1),
    ],
    ids=["fits", "full", "far too full", "hot", "hot with no other nodes"],
)
def test_a_tenant_is_spread_when_that_helps(nodes, load, shards):
    state, settings = founded(nodes, 8), Settings(workers=4, stores=1)
    apply(state, c.PutTenant(b"t", b"", 1, 0))
    survey = Survey([load, Load(10**6), *[Load()] * 6], {(0, b"t"): load})
    apply(state, *balance.spread_tenants(state, survey, settings))
    assert len(state.tenants[b"t"].shards) == shards and 1 not in state.tenants[b"t"].shards
    assert balance.spread_tenants(state, survey, settings) == []
