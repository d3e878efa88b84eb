"""A token or a peer is misjudged, or the audit trail misses what it did."""

import asyncio
import hashlib

from efface.api import schemas as s
from efface.base.errors import Refused, Unavailable
from efface.base.tasks import attempt
from efface.cluster.control import commands as c
from efface.server.noting import FLOOD
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.archive import SlowStore
from tests.simulation.bundling import bundle_away
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.test_etcd_writers import ADDED, forge_the_past_of_n5, log_of
from tests.simulation.test_eviction import cut_off
from tests.simulation.test_restored_etcd import OUTSIDE_ETCD
from tests.simulation.test_tokens import ask_as, trail


async def is_accepted(shop, token, call, node="n1"):
    try:
        await ask_as(shop.clients, token, call, node=node)
    except (Refused, Unavailable):
        return False
    return True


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


@known_bug("cut_off_node_takes_revoked_token")
@simulated()
async def test_a_cut_off_node_that_sees_only_an_abandoned_bundle_takes_no_revoked_token(shop):
    token, majority = await shop.ask("create_token", s.NewToken("admin")), shop.through("n1")
    need(await is_accepted(shop, token, "cluster", "n3"), "n3 to know the token")
    cut_off(shop, "n3")
    shop.world.machines["n3"].mounts[shop.archive.place] = SlowStore(shop.archive.place, shop.world.random)
    shop.world.stores["/new"] = SlowStore("/new", shop.world.random)
    with bundle_away(shop.world, "n1", "n2"):
        await majority.ask("move_snapshots", s.Places(None, "/new", abandon=True))
        await reach("the move to end", lambda: not shop.world.etcd.state.snapshots.moving)
        await majority.ask("revoke_token", id=token.id)
        assert not await is_accepted(shop, token, "cluster", "n3")


@known_bug("removed_node_appends_to_outside_etcd")
@simulated(nodes=5, **OUTSIDE_ETCD)
async def test_a_node_that_was_frozen_during_a_removal_takes_no_entry_from_the_removed_node(shop):
    await forge_the_past_of_n5(shop, shop.world.machines["n5"].freeze)
    for node in "n1", "n2", "n3":
        shop.world.machines[node].kill()
    shop.world.machines["n5"].thaw()
    assert not await within(20, lambda: ADDED.token_hash in log_of(shop.world, "n5").state.tokens)


@known_bug("any_member_gets_key_shares")
@simulated()
async def test_a_member_cannot_make_an_admin_token_that_no_operator_asked_for(shop):
    process, service = shop.world.machines["n3"].services[0]
    command = c.AddToken("tok-unasked", hashlib.sha256(b"unasked").digest(), "admin", None, "admin")
    await asyncio.wait([shop.world.loop.start(process, attempt(service.follower.propose(command)))])
    assert not await within(5, lambda: hashlib.sha256(b"unasked").digest() in shop.world.etcd.state.tokens)
