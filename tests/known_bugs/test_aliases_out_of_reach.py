"""An erasure must block her at once, and so does not wait long for the shard that has her aliases."""

from tests.known_bugs.marks import known_bug
from tests.simulation.lineage.test_kept_meta import meta_of
from tests.simulation.policies.test_erased_aliases import open_ticket
from tests.simulation.policies.test_requests import ADA, alias
from tests.simulation.scenarios import NEVER_S, delay, is_a
from tests.simulation.scripted import simulated


@known_bug("erasure_goes_without_aliases")
@simulated()
async def test_a_plain_erasure_keeps_her_alias_out_of_rebuilds_while_her_shard_is_away(shop):
    await open_ticket(shop, "u1")
    await alias(shop, "u1", ADA)
    delay(shop.clients, NEVER_S, lambda _, __, call: is_a(call, "ReadAliases"))
    await shop.certificate(await shop.erase("u1"))
    assert await meta_of(shop, "digest") == {"queue": "billing"}
