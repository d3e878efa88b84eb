"""What the cluster cannot tell about workers."""

from tests.known_bugs.marks import known_bug
from tests.simulation.scripted import simulated, within
from tests.simulation.test_first_vectors import post_day_and_month


@known_bug("rollup_without_parents_vector")
@simulated(nodes=1)
async def test_a_roll_up_waits_for_its_tenants_very_first_embedder(shop):
    await post_day_and_month(shop)
    assert not await within(5, lambda: shop.lease("summary"))
