"""A restore goes ahead on what it cannot check. To refuse is a right answer."""

from tests.known_bugs.marks import known_bug
from tests.simulation.scripted import simulated
from tests.simulation.test_abandoned_places import abandon_both_and_erase


@known_bug("restore_from_old_places_forgets_erasure")
@simulated()
async def test_a_restore_from_two_abandoned_places_serves_nobody_erased_since(shop):
    if await shop.try_to_restore(await abandon_both_and_erase(shop)):
        await shop.settle()
        assert not await shop.found("secret")
