"""A disk has no room for a replica that it should take."""

import asyncio

from efface.shard.intake import RECALL_S
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.scenarios import NEVER_S, delay, is_a
from tests.simulation.scripted import reach, simulated
from tests.simulation.test_full_disks import leave_room, store_a_megabyte


@known_bug("copy_loses_room_while_primary_is_silent")
@simulated(shards=2)
async def test_a_copy_keeps_its_room_though_its_primary_is_silent_after_a_restart(shop):
    for tenant in shop, shop.other("other"):
        await store_a_megabyte(tenant)
    new = await shop.admit(replaces="n3")
    leave_room(shop, new.name, 1_600_000)
    delay(shop.clients, NEVER_S, lambda _, to, call: to.node == new.name and is_a(call, "Fingerprints"))
    new.start()
    await reach("a copy to begin", lambda: any(new.name in shard.holders for shard in shop.world.etcd.state.shards))
    new.kill()
    delay(shop.clients, NEVER_S, lambda sender, _, call: sender.node == new.name and is_a(call, "Measure"))
    await asyncio.sleep(5)
    new.start()
    await asyncio.sleep(2 * RECALL_S)
    shop.world.wires.taps.clear()
    await asyncio.sleep(40)
    assert sum(new.name in shard.holders for shard in shop.world.etcd.state.shards) == 1
    for tenant in shop, shop.other("other"):
        assert await tenant.is_stored(record("c", "text"))


@known_bug("leaving_node_deletes_before_the_copy")
@simulated(nodes=4)
async def test_a_leaving_node_that_restarts_keeps_its_replica_until_that_is_copied(shop):
    await store_a_megabyte(shop)
    [outsider] = set(shop.world.machines) - set(shop.shards[0].members)
    leave_room(shop, outsider, 400_000)
    leaving = shop.world.machines[shop.shards[0].members[-1]]
    await shop.ask("remove_node", id=leaving.name)
    await asyncio.sleep(20)
    need(len(shop.shards[0].trusted) == 3, "a leaving node that stands in")
    leaving.kill()
    await asyncio.sleep(5)
    leaving.start()
    await asyncio.sleep(60)
    assert len(shop.shards[0].trusted) == 3
