"""Waits that nothing ends, though a majority is up."""

import asyncio
from unittest.mock import patch

from efface.snapshots import slices
from tests.known_bugs.marks import known_bug
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within


@known_bug("erasure_waits_for_slice")
@simulated(nodes=1)
async def test_an_erasure_completes_while_another_tenants_slice_is_being_saved(shop):
    async def for_hours(section, number, tenant, *more, save=slices.save):
        if tenant == shop.world.digests.tenant("large"):
            is_saving.set()
            await asyncio.sleep(25 * 3600)
        await save(section, number, tenant, *more)

    is_saving = asyncio.Event()
    for tenant in shop, shop.other("large"):
        await tenant.store(record("r", "text", who="ada"))
    with patch.object(slices, "save", for_hours):
        await shop.ask("create_snapshot")
        await reach("the slice's save to begin", is_saving.is_set)
        status = await shop.status_after(600, await shop.erase("ada"))
    assert status.state == "complete", status.waiting_on


@known_bug("give_up_without_shares")
@simulated(nodes=7, evict_after_s=5.0)
async def test_a_shard_that_is_given_up_serves_though_few_nodes_have_shares_of_the_snapshots_key(shop):
    world = shop.world
    await shop.store(record("r", "text"))
    doomed = shop.shards[0].holders
    away = [machine for name, machine in world.machines.items() if name not in doomed][-1]
    away.kill()
    await shop.snapshot()
    shop.lose(*doomed)
    away.start()
    await shop.give_up_first_shard()
    assert await within(120, lambda: shop.once("get_record", id="r")), (await shop.ask("cluster")).problems
