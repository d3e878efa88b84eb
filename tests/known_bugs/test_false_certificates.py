"""A certificate says what is not so."""

import asyncio

from efface.api import schemas as s
from efface.base.net.rpc import Address
from tests.known_bugs.marks import known_bug
from tests.known_bugs.simulated import simulated
from tests.simulation.plain import record

ADAS = [record(f"r{n}", "text", who="ada") for n in range(40)]


@known_bug("lowered_eviction_keeps_index")
@simulated()
async def test_no_process_of_a_revoked_node_keeps_its_key_after_evict_after_s_is_lowered(shop):
    await shop.store(*ADAS)
    store, shop = shop.world.machines["n3"].ends[Address("n3", "store", 0)].process, shop.through("n1")
    shop.world.wires.cuts.append(lambda sender, to: "n3" in (sender.node, to.node))
    await asyncio.sleep(5)
    await shop.ask("put_settings", {"evict_after_s": 15})
    status = await shop.status_after(60, await shop.erase("ada"))
    await asyncio.sleep(10)
    assert status.state != "complete" or store.dead


@known_bug("shared_record_not_found")
@simulated()
async def test_a_person_whose_record_went_with_another_is_not_reported_as_unknown(shop):
    await shop.store(s.Record("shared", ["ada", "ben"]))
    await shop.certificate(await shop.erase("ada"))
    await shop.certificate(erasure := await shop.erase("ben"))
    assert (await shop.ask("get_erasure", id=erasure)).found is not False


@known_bug("one_link_revokes_living_node")
@simulated(shards=4, evict_after_s=12.0)
async def test_a_node_that_was_never_away_or_sick_is_not_revoked(shop):
    await shop.spread(4)
    await shop.store(*ADAS)
    shop.cut(("n1", "n2"))
    await asyncio.sleep(6)
    shop, states = shop.through("n3"), {}
    erasure = await shop.erase("ada")
    for _ in range(200):
        for node in (await shop.ask("cluster")).nodes:
            states.setdefault(node.name, set()).add(node.state)
        if (await shop.status_after(1, erasure)).state == "complete":
            break
    revoked = [name for name, outcome in await shop.outcomes(erasure) if outcome == "revoked"]
    assert all(states[name] & {"away", "sick"} for name in revoked), (revoked, states)
