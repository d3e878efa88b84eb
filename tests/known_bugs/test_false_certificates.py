"""A certificate says what is not so."""

import asyncio

from msgspec.structs import replace

from efface.api import schemas as s
from efface.base.net.rpc import Address
from efface.proof.check import Invalid
from efface.proof.custody import Clean
from tests.known_bugs.marks import known_bug
from tests.known_bugs.simulated import SlowLog, reach, simulated
from tests.proof.issuer import POSITION, Issuer
from tests.proof.test_check import judge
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


@known_bug("certificate_counts_too_many")
@simulated(shards=8)
async def test_a_node_that_missed_an_erasure_and_a_spread_counts_no_record_twice(shop):
    await shop.store(*ADAS)
    shop.world.machines["n3"].kill()
    erasure = await shop.erase("ada")
    await asyncio.sleep(10)
    await shop.spread(8)
    shop.world.machines["n3"].start()
    assert (await shop.certificate(erasure)).get("records", 0) <= len(ADAS)


@known_bug("repeat_doubles_count")
@simulated(shards=4, purge_interval_s=120.0)
async def test_an_erasure_that_is_repeated_after_a_spread_counts_no_record_twice(shop):
    await shop.store(*ADAS)
    async with shop.purges_held():
        erasure = await shop.erase("ada")
        await shop.spread(4)
        await shop.erase("ada")
    assert (await shop.certificate(erasure)).get("records", 0) <= len(ADAS)


@known_bug("tenant_count_too_high")
@simulated(shards=4)
async def test_a_node_that_slept_through_a_spread_counts_no_record_of_a_tenant_twice(shop):
    await shop.store(*ADAS)
    shop = shop.through("n1")
    shop.world.machines["n3"].freeze()
    await shop.spread(4)
    erasure = await shop.erase(everything=True)
    shop.world.machines["n3"].thaw()
    assert (await shop.certificate(erasure)).get("records", 0) <= len(ADAS)


@known_bug("counts_what_was_gone")
@simulated()
async def test_erasing_a_record_that_is_gone_counts_nothing(shop):
    await shop.store(*ADAS)
    await shop.certificate(await shop.erase("ada"))
    assert not (await shop.certificate(await shop.erase(record="r0"))).get("records")


@known_bug("shared_record_not_found")
@simulated()
async def test_a_person_whose_record_went_with_another_is_not_reported_as_unknown(shop):
    await shop.store(s.Record("shared", ["ada", "ben"]))
    await shop.certificate(await shop.erase("ada"))
    await shop.certificate(erasure := await shop.erase("ben"))
    assert (await shop.ask("get_erasure", id=erasure)).found is not False


@known_bug("restore_certifies_nothing_found")
@simulated()
async def test_a_restore_does_not_certify_that_an_erasure_found_nothing(shop):
    await shop.store(*ADAS, record("other", "text"))
    taken, slow = await shop.snapshot(), SlowLog(shop.bundle.place, shop.world.random)
    slow.objects, shop.world.stores[slow.place] = shop.bundle.objects, slow
    keys = {name for name in slow.objects if name.startswith("keys/")}
    erasure = await shop.erase("ada")
    await reach("the snapshot's keys to be replaced", lambda: keys - slow.objects.keys(), 0.001)
    await shop.restore(taken)
    await shop.certificate(erasure)
    assert (await shop.ask("get_erasure", id=erasure)).found is not False


@known_bug("found_nothing_after_tenant_left")
@simulated()
async def test_a_crash_after_a_tenants_erasure_does_not_certify_that_a_person_was_unknown(shop):
    await shop.store(*ADAS)
    erasure = await shop.erase("ada")
    await shop.erase(everything=True)
    for machine in shop.world.machines.values():
        machine.kill()
        machine.start()
    await shop.certificate(erasure)
    assert (await shop.ask("get_erasure", id=erasure)).found is not False


@known_bug("verify_takes_foreign_receipt")
def test_receipts_from_two_histories_do_not_mix_at_different_positions():
    issuer, later = Issuer(), POSITION + 1
    ours = issuer.verified("n1", [0, 3], position=POSITION)
    forked = issuer.signer("n2", b"f" * 32).receipt("n2", "node", 1, [Clean(0, later), Clean(3, later)], 1)
    try:
        judge(issuer.certify(custodians=[ours, replace(ours, name="n2", receipts=[forked])]), issuer.key)
    except Invalid:
        return
    raise AssertionError("the certificate is called valid")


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
