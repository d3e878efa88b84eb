"""Founding, spreading, balancing and repair keep a tenant's shards on the same three nodes."""

import random
from collections import Counter

import pytest

from efface.base.config.settings import Settings
from efface.cluster.control import commands as c
from efface.cluster.control.cells import by_cell, cell_of
from efface.placement import balance, plan
from efface.placement.load import Load, Survey
from tests.placement.model import apply, carry_out, founded, join, member, settle

EVEN = [1.0] * 120


def sizes_of_cells(state) -> list[int]:
    return sorted(map(len, by_cell(state.shards, range(len(state.shards))).values()))


def cells_of(state, tenant: bytes) -> int:
    return len(by_cell(state.shards, state.tenants[tenant].shards))


@pytest.mark.parametrize(("shards", "cells"), [(2, 1), (8, 1), (12, 2), (120, 15)])
@pytest.mark.parametrize("expected", [0, 10**8])
def test_a_tenant_fills_one_cell_before_the_next(shards, cells, expected):
    state = founded(45, 120)
    apply(state, c.PutTenant(b"small", b"", 1, 0), c.PutTenant(b"t", b"", shards, 0, "exact", "", True, expected))
    assert (len(set(state.tenants[b"t"].shards)), cells_of(state, b"t")) == (shards, cells)


def test_an_earlier_releases_entry_gives_the_shards_that_it_gave():
    state = founded(45, 120)
    apply(state, c.PutTenant(b"t", b"", 4, 0))
    assert state.tenants[b"t"].shards == (0, 1, 2, 3)


def test_tenants_that_give_their_size_fill_the_nodes_evenly():
    state, chunks = founded(45, 120), Counter[str]()
    for rank in range(1, 5001):
        size, key = 200_000_000 // rank, str(rank).encode()
        apply(state, c.PutTenant(key, b"", -(-size // 15_000_000), 0, "exact", "", True, size))
        for number in (shards := state.tenants[key].shards):
            chunks.update(dict.fromkeys(state.shards[number].wanted, size // len(shards)))
    assert max(chunks.values()) < 1.02 * min(chunks.values())
    assert [cells_of(state, key) for key in (b"1", b"2", b"3")] == [2, 1, 1]


def test_new_nodes_become_cells_that_take_whole_shards_and_part_no_large_tenant():
    state = founded(45, 120)
    apply(state, c.PutTenant(b"t", b"", 6, 0, "exact", "", True))
    for number in range(45, 60):
        join(state, member(number))
    while wants := balance.move_replicas(state, state.members, EVEN):
        carry_out(state, wants)
    assert sizes_of_cells(state) == [6] * 20
    assert cells_of(state, b"t") == 1


def test_a_lost_node_with_no_replacement_is_shared_out_and_its_cell_mended_later():
    state = founded(45, 120)
    carry_out(state, plan.replace_replicas(state, ["n0"], ["n0"], EVEN))
    assert max(balance.node_loads(state, EVEN).values()) == 9
    apply(state, c.Retire("n0", "admin"))
    join(state, member(45))
    assert (settle(state, EVEN), sizes_of_cells(state)) == (8, [8] * 15)


def test_a_node_that_is_away_moves_nothing():
    state = founded(45, 120)
    assert not balance.move_replicas(state, [name for name in state.members if name != "n0"], EVEN)


@pytest.mark.parametrize("seed", range(10))
def test_scattered_replicas_of_uneven_shards_end_in_even_cells(seed):
    state, rng = founded(12, 48), random.Random(seed)
    weights = [rng.uniform(1, 3) for _ in state.shards]
    carry_out(state, [c.Want(number, tuple(rng.sample(state.members, 3))) for number in range(48)])
    settle(state, weights)
    load = balance.node_loads(state, weights).values()
    assert len(set(map(cell_of, state.shards))) == 4
    assert max(load) < 1.15 * sum(load) / 12


def test_tenants_of_two_shards_take_the_cells_in_turn():
    state = founded(6, 8)
    apply(state, *(c.PutTenant(bytes([n]), b"", 2, 0, by_cell=True) for n in range(8)))
    assert Counter(n for tenant in state.tenants.values() for n in tenant.shards) == dict.fromkeys(range(8), 2)


def test_a_tenant_that_outgrows_its_shard_is_spread_within_its_cell():
    state, large = founded(45, 120), Load(30_000_000)
    apply(state, c.PutTenant(b"t", b"", 1, 0))
    survey = Survey([large, *(Load(10**6 - n) for n in range(119))], {(0, b"t"): large})
    apply(state, *balance.spread_tenants(state, survey, Settings()))
    assert (len(state.tenants[b"t"].shards), cells_of(state, b"t")) == (5, 1)


@pytest.mark.parametrize("lack", ["spare_bytes", "spare_chunks"])
def test_no_shard_moves_to_a_cell_with_a_node_that_lacks_disk_or_memory(lack):
    state = founded(3, 12)
    for number in range(3, 9):
        join(state, member(number))
    survey = Survey([Load(1000, 0, 1000)] * 12, {}, **{lack: {"n4": 1500}})
    while wants := balance.move_replicas(state, state.members, EVEN[:12], (), survey.has_room):
        carry_out(state, wants)
    assert sizes_of_cells(state) == [6, 6] and not any("n4" in shard.wanted for shard in state.shards)


@pytest.mark.parametrize("is_busy", [False, True])
def test_searches_part_a_large_tenant_only_once_they_keep_a_node_busy(is_busy):
    state = founded(45, 120)
    apply(state, c.PutTenant(b"t", b"", 8, 0, by_cell=True))
    loads = [Load(10**7, 3000 if number in state.tenants[b"t"].shards else 250) for number in range(120)]
    settle(state, balance.weights(Survey(loads, {}, is_busy=is_busy)))
    assert (cells_of(state, b"t") > 1) == is_busy


def test_the_machines_that_replace_a_zone_each_complete_one_cell():
    state = founded(45, 120)
    lost = [name for name, node in state.nodes.items() if node.member.zone == "a"]
    for number in range(45, 90, 3):
        join(state, member(number))
    carry_out(state, wants := plan.replace_replicas(state, lost, lost, EVEN))
    assert (len(wants), sizes_of_cells(state)) == (120, [8] * 15)


@pytest.mark.parametrize("away", [["n0"], ["n0", "n9"]], ids=["heard from", "just started"])
def test_a_named_replacement_gets_all_the_shards_of_its_cell_however_heavy(away):
    state = founded(9, 24)
    weights = [2.0 if "n0" in shard.wanted else 1.0 for shard in state.shards]
    join(state, member(9), replaces="n0")
    carry_out(state, plan.replace_replicas(state, away, (), weights))
    assert sizes_of_cells(state) == [8] * 3


@pytest.mark.parametrize("chunks_per_s", [0, 1_500_000])
def test_reports_that_are_seconds_apart_move_nothing_early_in_a_bulk_load(chunks_per_s):
    state = founded(45, 120)
    loads = [Load(200_000 if "n0" in shard.wanted else 125_000) for shard in state.shards]
    assert bool(settle(state, balance.weights(Survey(loads, {}, chunks_per_s=chunks_per_s)))) != bool(chunks_per_s)
