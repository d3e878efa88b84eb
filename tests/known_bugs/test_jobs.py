"""What the cluster cannot tell about models and workers."""

from efface.api import schemas as s
from efface.base.errors import Refused
from tests.known_bugs.marks import known_bug
from tests.simulation.scripted import simulated, within
from tests.simulation.test_first_vectors import post_day_and_month
from tests.simulation.test_model_changes import OLD, SAME_SIZE, complete, lease, records, search


@known_bug("unnamed_models_mix")
@simulated(nodes=1)
async def test_an_old_worker_gives_no_vector_to_a_new_model_with_no_name(shop):
    await shop.store(*records(OLD))
    try:
        await shop.ask("reembed", s.Reembed())
    except Refused:  # which is a right answer
        return
    for model in OLD, SAME_SIZE:
        await complete(shop, model, await lease(shop, None))
    await search(shop, SAME_SIZE, named=False)


@known_bug("rollup_without_parents_vector")
@simulated(nodes=1)
async def test_a_roll_up_waits_for_its_tenants_very_first_embedder(shop):
    await post_day_and_month(shop)
    assert not await within(5, lambda: shop.lease("summary"))
