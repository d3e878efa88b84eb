"""The cluster loses the fact that something was deleted or erased, and takes it back."""

import asyncio

from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.scripted import simulated
from tests.simulation.test_following import deletion


@known_bug("give_up_frees_erased_id")
@simulated(nodes=7, shards=2)
async def test_a_give_up_does_not_free_the_id_of_an_erased_record(shop):
    for each in (shops := [shop, shop.other("other")]):
        await each.store(record("b", "text"))
    shop = min(shops, key=lambda each: len({*each.shards[0].members} & {*each.world.etcd.state.control}))
    await shop.snapshot()
    await shop.store(record("a", "canary", who="ada"))
    holders = [shop.world.machines[name] for name in shop.shards[0].members]
    for machine in holders:
        machine.kill()
    erasure = await shop.erase("ada")
    await shop.give_up_first_shard()
    for machine in holders:
        machine.start()
    await shop.certificate(erasure)
    await shop.settle()
    await shop.put(record("a", "canary", who="agent"))
    assert not await shop.found("canary")


@known_bug("restore_undoes_deletion")
@simulated()
async def test_a_restore_brings_no_deleted_record_back(shop):
    await shop.store(record("a", "canary"), record("b", "text"))
    taken = await shop.snapshot()
    await shop.store(deletion("a"))
    await asyncio.sleep(6)
    await shop.restore(taken)
    await shop.settle()
    need(await shop.has_text("b", "text"), "the snapshot to be loaded")
    assert await shop.text("a") is None
