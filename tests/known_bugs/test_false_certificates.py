"""A certificate says what is not so."""

from efface.api import schemas as s
from tests.known_bugs.marks import known_bug
from tests.simulation.scripted import simulated


@known_bug("shared_record_not_found")
@simulated()
async def test_a_person_whose_record_went_with_another_is_not_reported_as_unknown(shop):
    await shop.store(s.Record("shared", ["ada", "ben"]))
    await shop.certificate(await shop.erase("ada"))
    await shop.certificate(erasure := await shop.erase("ben"))
    assert (await shop.ask("get_erasure", id=erasure)).found is not False
