"""An old copy of the bundle, or of one of its objects, passes for the present one."""

import contextlib

from efface.bundle.stores.objects import Conflict
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.scripted import simulated
from tests.simulation.test_facts import is_named, sheets_of


@known_bug("late_put_brings_sheet_back")
@simulated()
async def test_no_late_write_brings_an_erased_persons_digest_back_to_the_bundle(shop):
    await shop.store(record("a", "text", who="ada"), record("b", "text"))
    need(is_named(shop, "ada"), "her digest in the bundle")
    late = sheets_of(shop)
    await shop.certificate(await shop.erase("ada"))
    need(not is_named(shop, "ada"), "her digest to be purged")
    for name, data in late.items():
        with contextlib.suppress(Conflict):
            await shop.bundle.swap(name, data, None)
    assert not is_named(shop, "ada")
