"""Limits that the manual admits, and that break a promise all the same."""

import asyncio

from tests.known_bugs.marks import known_bug
from tests.simulation.bundling import Backup, running_on
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within

RECORDS = [record("a", "canary", who="ada"), record("b", "text")]


@known_bug("old_folders_without_bundle")
@simulated(shares_bundle=False)
async def test_old_copies_of_all_folders_bring_nobody_back_without_a_shared_bundle(shop):
    await shop.store(*RECORDS)
    await asyncio.sleep(5)
    backup = Backup(shop.world)
    await shop.certificate(await shop.erase("ada"))
    await asyncio.sleep(1)  # or a simulated call that is still on its way would tell the old folders of the present
    with running_on(shop.world, backup):
        assert not await within(30, lambda: shop.once("get_record", id="a"))


@known_bug("restore_forgets_first_subjects")
@simulated()
async def test_a_restore_does_not_part_a_new_record_from_its_person(shop):
    await shop.store(record("b", "text"))
    taken = await shop.snapshot()
    await shop.store(record("a", "canary", who="ada"))
    await shop.restore(taken)
    await shop.certificate(await shop.erase("ada"))
    await shop.settle()
    assert not await within(10, lambda: shop.is_stored(record("a", "canary", who="bob")))
