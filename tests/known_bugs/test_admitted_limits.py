"""Limits that the manual admits, and that break a promise all the same."""

from tests.known_bugs.marks import known_bug
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within

RECORDS = [record("a", "canary", who="ada"), record("b", "text")]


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
