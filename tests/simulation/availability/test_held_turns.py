"""A write that waits for somebody else holds no place that other tenants need."""

import asyncio
import contextlib

from efface.api import schemas as s
from tests.simulation.archive_faults import impaired
from tests.simulation.plain import record
from tests.simulation.scripted import simulated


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
        assert [await shop.is_stored(record("first", f"text {n}")) for n in range(3)] == [True] * 3
