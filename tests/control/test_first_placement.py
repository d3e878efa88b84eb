from collections import Counter

import pytest

from efface.base.config.settings import Member
from efface.cluster.control import commands as c
from efface.cluster.control.cells import cell_of
from efface.cluster.control.placement import first_placement, spare_order
from efface.cluster.control.state import ClusterState
from tests.placement.model import apply


def in_three_zones(nodes):
    return [Member(f"n{n}", "host", 1000 + n, "abc"[3 * n // nodes]) for n in range(nodes)]


@pytest.mark.parametrize(("nodes", "shards"), [(6, 16), (12, 32), (45, 120), (48, 120)])
@pytest.mark.parametrize(("version", "stores"), [(7, 2), (7, 3), (7, 4), *((8, stores) for stores in range(2, 9))])
def test_a_nodes_replicas_are_spread_over_its_stores(nodes, shards, version, stores):
    placement = first_placement(in_three_zones(nodes), shards, version)
    held = Counter((node, number % stores) for number, names in enumerate(placement) for node in names)
    assert max(held.values()) <= -(-8 // stores) + (version == 7)


@pytest.mark.parametrize("expected_chunks", [0, 1000])
def test_the_first_tenants_lie_in_different_cells(expected_chunks):
    apply(state := ClusterState(), c.SetVersion(8), c.Found(in_three_zones(45), ["n0"], 120, b"admin"))
    for number in range(15):
        apply(state, c.PutTenant(bytes([number]), b"", 1, 8, by_cell=True, expected_chunks=expected_chunks))
    assert len({cell_of(state.shards[tenant.shards[0]]) for tenant in state.tenants.values()}) == 15


def test_the_spares_for_a_lost_zone_are_spread_over_the_other_nodes():
    names = [f"n{n}" for n in range(1, 46)]
    taken = Counter(min(names[15:], key=spare_order(shard, names).__getitem__) for shard in range(120))
    assert max(taken.values()) <= 10  # the mean is 4
