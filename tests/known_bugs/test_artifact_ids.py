"""An id is the caller's choice, and may name a person."""

from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.plain import record, summary
from tests.simulation.scripted import simulated


@known_bug("artifact_id_keeps_address")
@simulated(nodes=1)
async def test_no_search_shows_an_erased_address_in_the_id_of_a_rebuilt_artifact(shop):
    await shop.store(record("hers", "secret", who="ada@example.com"), record("his", "kept"))
    await shop.store(summary("notes on ada@example.com", ["hers", "his"], "secret and kept"))
    await shop.certificate(await shop.erase("ada@example.com"))
    await shop.serve()
    found = need(await shop.found("kept"), "the bystander's record")
    assert not [name for name in found if "ada@example.com" in name]
