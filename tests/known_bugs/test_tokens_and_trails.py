"""A valid token is refused, or a trail lacks a read."""

import asyncio
import contextlib

from efface.api import schemas as s
from efface.base.errors import Refused
from efface.base.tasks import attempt
from efface.bundle.stores.objects import ArchiveError
from efface.bundle.stores.places import environment_for
from tests.known_bugs.marks import known_bug
from tests.simulation.control_log.test_recovery import apart
from tests.simulation.faults import Faults
from tests.simulation.plain import record
from tests.simulation.policies.test_requests import as_token, data, erasure
from tests.simulation.scripted import simulated


@known_bug("cut_off_node_refuses_new_token")
@simulated()
async def test_a_node_that_is_cut_off_does_not_call_a_new_token_invalid(shop):
    with Faults(shop.clients).cut(apart(["n1"])):
        await asyncio.sleep(5)
        token = await shop.through("n2").ask("create_token", {"role": "admin"})
        try:
            await attempt(shop.world.ask("cluster", node="n1", token=token.token.encode()))
        except Refused as refusal:
            assert refusal.status != 401


@known_bug("tenants_trail_lacks_access_request")
@simulated(nodes=1)
async def test_a_tenants_trail_shows_an_access_request_of_a_token_for_all_tenants(shop):
    await shop.store(record("T-1", "text", who="ann"))
    auditor = await shop.ask("create_token", {"role": "audit", "tenant": shop.name})
    await shop.ask("create_request", erasure("ann", tenants=[shop.name], type="access"))
    await data(shop)
    trail = await as_token(shop, auditor, "audit", s.Period())
    assert any("DSR-1" in line.detail for line in trail.entries)


@known_bug("own_keys_get_general_session_token")
def test_a_buckets_own_keys_are_not_sent_with_the_general_session_token():
    own = {"AWS_ACCESS_KEY_ID__OWN": "key", "AWS_SECRET_ACCESS_KEY__OWN": "secret"}
    with contextlib.suppress(ArchiveError):
        assert environment_for("s3://own/x", own | {"AWS_SESSION_TOKEN": "general"}).get("AWS_SESSION_TOKEN") == ""
