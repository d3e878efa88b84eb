"""One person goes by two spellings, and the preview does not say so."""

from tests.known_bugs.marks import known_bug
from tests.known_bugs.simulated import simulated
from tests.simulation.plain import record


@known_bug("dotless_i_is_two_people")
@simulated(nodes=1)
async def test_an_address_with_a_dotless_i_is_erased_by_its_upper_case(shop):
    """The preview does list it as near, but the client's `erase` reads no preview."""
    await shop.store(record("t1", "passport", who="y\u0131ld\u0131z@example.com"))
    await shop.erase("YILDIZ@EXAMPLE.COM")
    assert not await shop.text("t1")
