"""Waits that nothing ends, though a majority is up."""

import asyncio
from unittest.mock import patch

from efface.snapshots import slices
from tests.known_bugs.marks import known_bug
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated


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
