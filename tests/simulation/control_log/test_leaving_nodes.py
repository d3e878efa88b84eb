"""A node that hands its replicas over keeps them until they have been copied."""

import asyncio

from tests.set_up import need
from tests.simulation.availability.test_full_disks import leave_room, store_a_megabyte
from tests.simulation.scripted import simulated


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
