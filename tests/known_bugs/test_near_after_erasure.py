"""The client looks for near ids once she is hidden, and her aliases are hidden with her."""

from tests.known_bugs.marks import known_bug
from tests.simulation.plain import record
from tests.simulation.policies.test_request_matches import near_of
from tests.simulation.policies.test_requests import ADA, alias
from tests.simulation.scripted import simulated


@known_bug("near_forgets_aliases_of_erased")
@simulated(shards=2)
async def test_whoever_is_filed_under_her_alias_is_still_near_once_she_is_erased(shop):
    await alias(shop, "u1", ADA, "crm-7")
    await shop.store(*(record(who, "text", who=who) for who in ("u1", ADA, "crm-7")))
    await shop.erase("u1")
    assert await near_of(shop, "u1") == [ADA, "crm-7"]
