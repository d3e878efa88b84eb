"""What a store does for each of its tenants while nothing happens."""

import asyncio
from unittest.mock import PropertyMock, patch

from efface.engine.index.part import Part
from efface.engine.slice import Slice
from efface.shard import upkeep
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated


@simulated(shards=1, stores=1)
async def test_a_scrape_of_the_metrics_walks_over_the_tenants_in_steps(shop):
    for number in range(5):
        await shop.other(f"t{number}").store(record("a", "text"))
    [(process, service), *_] = shop.world.machines["n1"].services.values()
    with patch.object(upkeep, "SLICES_A_STEP", 2), patch.object(upkeep, "_gauges_of", wraps=upkeep._gauges_of) as step:
        assert "\nefface_records 5\n" in await shop.world.loop.start(process, service.metrics())
    assert max(len(call.args[1]) for call in step.call_args_list) == 2


@simulated(shards=1, stores=1)
async def test_a_whole_shard_is_weighed_only_for_the_balancer(shop):
    await shop.store(record("a", "text"))
    with patch.object(Slice, "nbytes", new_callable=PropertyMock, return_value=1) as weigh:
        await asyncio.sleep(20)
    assert weigh.call_count <= 3 * 5


@simulated(shards=1, stores=1)
async def test_a_part_that_has_outgrown_its_lists_is_trained_with_no_further_write(shop):
    await shop.store(record("a", "text"))
    await shop.settle()
    due, trained = set(), set()

    def look_at_growth(part):
        due.add(part)
        part.is_settled = False
        return True

    async def train(part, *_):
        trained.add(part)

    async def are_all_trained():
        return len(trained) == 3

    needs_training = property(lambda part: part in due - trained)
    with patch.multiple(Part, look_at_growth=look_at_growth, needs_training=needs_training, train=train):
        await reach("a training on each replica", are_all_trained)
