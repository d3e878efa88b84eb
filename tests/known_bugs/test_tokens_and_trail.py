"""A token is misjudged, or the audit trail misses what it did."""

from efface.api import schemas as s
from efface.base.errors import Refused, Unavailable
from efface.base.net.rpc import Address
from efface.server.noting import FLOOD
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.archive import SlowStore
from tests.simulation.bundling import bundle_away
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated
from tests.simulation.test_eviction import cut_off
from tests.simulation.test_tokens import ask_as, trail


async def is_accepted(shop, token, call, node="n1"):
    try:
        await ask_as(shop.clients, token, call, node=node)
    except (Refused, Unavailable):
        return False
    return True


async def look_ups(shop):
    return [detail for _, action, _, detail in await trail(shop.clients) if action == "look_up"]


@known_bug("kill_loses_counts_of_look_ups")
@simulated(nodes=1)
async def test_the_audit_trail_counts_a_flood_of_look_ups_though_its_process_is_killed(shop):
    await shop.store(record("r", "text", who="ada"))
    for _ in range(calls := FLOOD + 10):
        await shop.ask("preview", s.Preview([s.Target("ada")]))
    shop.world.machines["n1"].kill_process(Address("n1", "serve", 0))
    assert sum(int(line.split()[-4]) for line in await look_ups(shop)) >= calls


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
