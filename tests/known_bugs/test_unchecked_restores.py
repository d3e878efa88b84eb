"""A restore goes ahead on what it cannot check. To refuse is a right answer."""

from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.scripted import simulated
from tests.simulation.test_abandoned_places import abandon_both_and_erase
from tests.simulation.test_facts import sheets_of
from tests.simulation.test_following import deletion


@known_bug("restore_from_old_places_forgets_erasure")
@simulated()
async def test_a_restore_from_two_abandoned_places_serves_nobody_erased_since(shop):
    if await shop.try_to_restore(await abandon_both_and_erase(shop)):
        await shop.settle()
        assert not await shop.found("secret")


@known_bug("restore_misses_lost_sheet")
@simulated()
async def test_a_restore_undoes_no_deletion_whose_object_the_bundle_has_lost(shop):
    await shop.store(record("a", "secret"), record("b", "text"))
    taken, before = await shop.snapshot(), sheets_of(shop)
    await shop.store(deletion("a"))
    for name in need(sheets_of(shop).keys() - before, "an object with the deletion"):
        del shop.bundle.objects[name]
    if await shop.try_to_restore(taken):
        await shop.settle()
        assert not await shop.found("secret")
