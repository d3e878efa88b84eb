"""Work that is owed waits for ever, or for another tenant's."""

import asyncio
from unittest.mock import patch

from efface.api import schemas as s
from efface.erasure import custody
from efface.shard.jobs import cascading
from tests.known_bugs.marks import known_bug
from tests.simulation.lineage.test_cascades import answer
from tests.simulation.plain import record, summary
from tests.simulation.scripted import simulated, within


@known_bug("words_only_tenant_gets_no_summary")
@simulated(nodes=1)
async def test_a_tenant_that_never_embeds_gets_its_summaries(shop):
    await shop.store(s.Record("r", ["ada"], [s.Chunk("charged twice")]))
    await shop.store(summary("digest", ["r"]))

    async def leased():
        return (await shop.once("lease_jobs", s.Lease(["summary"], 16, 30))).jobs

    assert await within(300, leased, 5)


@known_bug("wide_cascade_misses_minute")
@simulated(nodes=1)
async def test_a_small_cascade_does_not_wait_for_another_tenants_long_one(shop):
    large, sweep = shop.other("large"), cascading._sweep

    async def slowly(primary, tenant, records):
        await asyncio.sleep(100 * (tenant == shop.world.digests.tenant(large.name)))
        return await sweep(primary, tenant, records)

    with patch.object(cascading, "_sweep", slowly):
        for each in large, shop:
            await each.store(record("r", "text"))
            await each.store(answer("a", "r"))
            await each.store(s.Record("r", deleted=True, cascade=True))
            await asyncio.sleep(2)
        await asyncio.sleep(60)
        assert not await shop.ask("get_artifact", id="a")


@known_bug("leaving_tenants_starve_purges")
@simulated(nodes=1, purge_interval_s=1.0)
async def test_an_erasure_completes_while_other_tenants_keep_leaving(shop):
    leaving, inspect = [shop.other(f"t{n}") for n in range(150)], custody.ReplicaCustodian._leftovers
    for each in shop, *leaving:
        await each.store(record("r1", "text", who="ada"), record("r2", "text", who="bob"))

    async def slowly(*given, **more):
        await asyncio.sleep(2)
        return await inspect(*given, **more)

    async def leave():
        for n, each in enumerate(leaving):
            await each.erase("ada")
            if n >= 3:
                await leaving[n - 3].erase(everything=True)
            await asyncio.sleep(0.5)

    with patch.object(custody.ReplicaCustodian, "_leftovers", slowly):
        shop.world.spawn(leave())
        await asyncio.sleep(5)
        assert (await shop.status_after(60, await shop.erase("ada"))).state == "complete"
