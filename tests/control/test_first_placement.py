from collections import Counter

import pytest

from efface.base.config.settings import Member
from efface.cluster.control.placement import first_placement, spare_order


@pytest.mark.parametrize(("nodes", "shards"), [(6, 16), (12, 32), (45, 120), (48, 120)])
@pytest.mark.parametrize("stores", [2, 3, 4])
def test_a_nodes_replicas_are_spread_over_its_stores(nodes, shards, stores):
    members = [Member(f"n{n}", "host", 1000 + n, "abc"[3 * n // nodes]) for n in range(nodes)]
    placement = first_placement(members, shards)
    held = Counter((node, number % stores) for number, names in enumerate(placement) for node in names)
    assert max(held.values()) <= -(-8 // stores) + 1


def test_the_spares_for_a_lost_zone_are_spread_over_the_other_nodes():
    names = [f"n{n}" for n in range(1, 46)]
    taken = Counter(min(names[15:], key=spare_order(shard, names).__getitem__) for shard in range(120))
    assert max(taken.values()) <= 10  # the mean is 4
