"""A token or a peer is misjudged, or the audit trail misses what it did."""

import asyncio
import hashlib

from efface.api import schemas as s
from efface.base.tasks import attempt
from efface.cluster.control import commands as c
from efface.server.noting import FLOOD
from tests.known_bugs.marks import known_bug
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within
from tests.simulation.test_tokens import trail


@known_bug("power_cut_loses_counts_of_look_ups", strict=False)  # the cut may spare an unsynced sector
@simulated(nodes=1)
async def test_the_audit_trail_counts_a_flood_of_look_ups_though_the_power_is_cut(shop):
    await shop.store(record("r", "text", who="ada"))
    for _ in range(calls := FLOOD + 10):
        await shop.ask("preview", s.Preview([s.Target("ada")]))
    shop.world.machines["n1"].kill(power=True)
    shop.world.machines["n1"].start()
    lines = [detail for _, action, _, detail in await trail(shop.clients) if action == "look_up"]
    assert sum(int(line.split()[-4]) for line in lines) >= calls


@known_bug("any_member_gets_key_shares")
@simulated()
async def test_a_member_cannot_make_an_admin_token_that_no_operator_asked_for(shop):
    process, service = shop.world.machines["n3"].services[0]
    command = c.AddToken("tok-unasked", hashlib.sha256(b"unasked").digest(), "admin", None, "admin")
    await asyncio.wait([shop.world.loop.start(process, attempt(service.follower.propose(command)))])
    assert not await within(5, lambda: hashlib.sha256(b"unasked").digest() in shop.world.etcd.state.tokens)
