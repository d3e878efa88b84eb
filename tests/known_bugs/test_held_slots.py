"""One tenant, shard or caller holds what all need."""

import asyncio
import contextlib

from efface.api import schemas as s
from tests.known_bugs.marks import known_bug, need
from tests.known_bugs.simulated import simulated
from tests.simulation.archive_faults import impaired
from tests.simulation.plain import record, summary


@known_bug("hung_bundle_stops_all_writes")
@simulated()
async def test_writes_that_wait_for_the_bundle_hold_up_no_other_tenant(shop):
    def batch(number, *more):
        return [s.Record(f"r{number}-{n}", [f"p{n}", *more], [s.Chunk("some length " * 24)]) for n in range(1000)]

    async def keep_adding_subjects(number):
        while True:
            await importer.is_stored(*batch(number, "agent"))
            await asyncio.sleep(0.2)

    world, importer = shop.world, shop.other("importer")
    await shop.store(record("first", "text"))
    for number in range(4):
        await importer.store(*batch(number))
    with contextlib.ExitStack() as stack:
        for machine in world.machines.values():
            stack.enter_context(impaired(machine, world.config.settings.bundle_path, hangs=True))
        for number in range(4):
            world.spawn(keep_adding_subjects(number))
        await asyncio.sleep(2)
        assert [await shop.is_stored(record(f"r{n}", "text")) for n in range(3)] == [True] * 3


@known_bug("lost_shard_starves_workers")
@simulated(nodes=7, shards=8)
async def test_builds_that_wait_for_a_lost_shard_hold_up_no_other_tenants_jobs(shop):
    names, lost = [f"r{n}" for n in range(40)], {"n1", "n2", "n3"}
    small, large = [shop.other(f"small{n}") for n in range(8)], [shop.other(f"large{n}") for n in range(3)]
    for tenant in small + large:
        await tenant.store(*(record(name, "text") for name in names))
    for tenant in large:
        await tenant.spread(8)
        await tenant.store(*(summary(f"digest{n}", names) for n in range(10)))
    need(any(lost >= set(shard.members) for shard in large[0].shards), "a shard to lose")
    waiting = [tenant for tenant in small if not lost >= set(tenant.shards[0].members)]
    shop.lose(*lost)
    for tenant in waiting:
        await tenant.store(record("new", "new", embedded=False))
    shop.start_worker()
    await asyncio.sleep(60)
    assert [tenant.name for tenant in waiting if "new" not in await tenant.embedded()] == []
