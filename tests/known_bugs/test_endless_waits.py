"""A wait has no end, or no way back."""

import asyncio
import contextlib

from efface.api import schemas as s
from efface.base.errors import Refused
from tests.known_bugs.marks import known_bug, need
from tests.known_bugs.simulated import reach, simulated, within
from tests.simulation.archive_faults import move, unmounted
from tests.simulation.plain import record

RECORDS = [record(f"r{n}", "text", who="ada" if n else "ben") for n in range(40)]


@known_bug("restarts_reset_eviction")
@simulated(nodes=5, shards=5, evict_after_s=30.0)
async def test_rolling_restarts_do_not_put_off_the_eviction_of_a_dead_node(shop):
    await shop.spread(5)
    await shop.store(*RECORDS)
    shop.lose("n5")
    erasure = await shop.erase("ada")
    for name in 8 * ["n1", "n2", "n3", "n4"]:
        if (status := await shop.status_after(4, erasure)).state == "complete":
            break
        (machine := shop.world.machines[name]).kill()
        machine.start()
        await reach("a restart", lambda machine=machine: any(each.ready() for _, each in machine.services.values()))
    assert status.state == "complete", status.waiting_on


@known_bug("frozen_range_never_thaws")
@simulated(nodes=4, shards=4)
async def test_a_spread_to_a_full_disk_does_not_stop_writes(shop):
    await shop.store(*RECORDS)
    [outsider] = shop.world.machines.keys() - set(shop.shards[0].members)
    shop.nearly_fill(outsider)
    await asyncio.sleep(2)
    with contextlib.suppress(Refused):
        await shop.ask("put_tenant", s.TenantSettings(2))
    await asyncio.sleep(3)
    assert await within(60, lambda: shop.is_stored(*RECORDS))


@known_bug("restore_minority_down")
@simulated(evict_after_s=10.0)
async def test_a_restored_cluster_serves_though_one_node_dies_during_the_load(shop):
    await shop.store(*RECORDS)
    await shop.restore(await shop.snapshot())
    last = shop.world.machines["n6"]
    await reach("the load to begin", lambda: any(path.endswith(".seg") for path in last.disk.paths()), 0.001)
    shop.lose(last.name)
    assert await within(180, lambda: shop.once("get_record", id="r0"))


@known_bug("give_up_then_abandon_hangs")
@simulated(nodes=7, shards=2, evict_after_s=10.0)
async def test_a_shard_that_was_given_up_serves_once_the_snapshots_are_abandoned(shop):
    await shop.store(*RECORDS)
    await shop.snapshot()
    shop.lose(*shop.shards[0].members)
    with unmounted(shop.world, shop.world.config.settings.snapshot_dir):
        await shop.give_up_first_shard()
        await asyncio.sleep(5)
        need(await move(shop.world, bundle=False, abandon=True), "a move")
        assert await within(120, lambda: shop.is_stored(*RECORDS)), (await shop.ask("cluster")).problems
