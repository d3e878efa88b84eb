"""Faults while a shard that was given up is being refilled."""

import asyncio

from tests.damage import deleted
from tests.known_bugs.marks import known_bug
from tests.simulation.scripted import reach, simulated
from tests.simulation.test_damaged_replicas import fill, is_lost, restart_all


@known_bug("node_dies_during_a_refill")
@simulated()
async def test_a_refill_goes_on_without_a_node_that_dies(shop):
    await fill(shop)
    await shop.snapshot()
    restart_all(shop, deleted)
    await reach("the shard to be lost", lambda: is_lost(shop))
    giving_up = asyncio.create_task(shop.through("n1").give_up_first_shard())
    await reach("the refill", lambda: shop.world.etcd.state.snapshots.refills, 0.001)
    shop.lose("n3")
    giving_up.cancel()
    await asyncio.sleep(120)
    assert not await is_lost(shop)
