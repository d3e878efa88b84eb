"""Faults while a shard that was given up is being reloaded."""

import asyncio

from tests.damage import deleted, flipped
from tests.simulation.plain import record
from tests.simulation.replication.test_damaged_replicas import NAMES, fill, is_lost, restart_all
from tests.simulation.scripted import reach, simulated


@simulated()
async def test_a_reload_goes_on_without_a_node_that_dies(shop):
    await fill(shop)
    await shop.snapshot()
    restart_all(shop, deleted)
    await reach("the shard to be lost", lambda: is_lost(shop))
    giving_up = asyncio.create_task(shop.through("n1").give_up_first_shard())
    await reach("the refill", lambda: shop.world.etcd.state.snapshots.reloads, 0.001)
    shop.lose("n3")
    giving_up.cancel()
    await asyncio.sleep(120)
    assert not await is_lost(shop)


@simulated()
async def test_what_only_that_node_had_is_merged_on_its_return(shop):
    await fill(shop)
    await shop.snapshot()
    await shop.store(*(record(name, "words") for name in ("late", "erased meanwhile")))
    restart_all(shop, deleted, ["n1", "n2"])
    restart_all(shop, lambda data: data[:-20_000] + flipped(data[-20_000:-19_999]) + data[-19_999:], ["n3"])
    await reach("the shard to be lost", lambda: is_lost(shop))
    giving_up = asyncio.create_task(shop.through("n1").give_up_first_shard())
    await reach("the refill", lambda: shop.world.etcd.state.snapshots.reloads, 0.001)
    (away := shop.world.machines["n3"]).kill(power=True)
    giving_up.cancel()
    await reach("the refill's end", lambda: not shop.world.etcd.state.snapshots.reloads)
    assert await shop.found("words") == NAMES
    erasure = await shop.erase("of erased meanwhile")
    away.start()
    await shop.certificate(erasure)
    await shop.settle()
    assert await shop.found("words") == ["late", *NAMES]
