"""A spread, a restore and a reload each go on without what they cannot have."""

import asyncio
import contextlib

import pytest

from efface.api import schemas as s
from efface.base.errors import Refused
from efface.shard.calls import TakeRecords
from efface.snapshots.calls import Load
from tests.set_up import need
from tests.simulation.archive_faults import move, unmounted
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within

RECORDS = [record(f"r{n}", "text", who="ada" if n else "ben") for n in range(40)]


@simulated(nodes=4, shards=2)
async def test_a_spread_to_a_full_disk_does_not_stop_writes(shop):
    await shop.store(*RECORDS)
    [outsider] = shop.world.machines.keys() - set(shop.shards[0].members)
    assert outsider in shop.world.etcd.state.shards[1].members
    shop.nearly_fill(outsider)
    await asyncio.sleep(2)
    with contextlib.suppress(Refused):
        await shop.ask("put_tenant", s.TenantSettings(2))
    await asyncio.sleep(3)
    assert await within(60, lambda: shop.is_stored(*RECORDS))
    await shop.snapshot()
    assert shop.world.etcd.state.spreading


@simulated(nodes=4, shards=4)
async def test_a_range_that_is_frozen_as_the_disk_fills_is_still_moved(shop):
    await shop.store(*RECORDS)

    def is_frozen():
        return shop.world.etcd.state.tenants[shop.world.digests.tenant(shop.name)].move

    shop.world.wires.taps.append(lambda _, __, call: 3.0 if isinstance(call, TakeRecords) and call.items else None)
    await shop.ask("put_tenant", s.TenantSettings(2))
    await reach("a range to freeze", is_frozen, 0.001)
    shop.nearly_fill(shop.shards[1].primary)
    assert await within(60, lambda: not is_frozen())


@pytest.mark.parametrize("nodes", [3, 5])
def test_a_restored_cluster_serves_though_one_node_dies_during_the_load(nodes):
    simulated(nodes=nodes, evict_after_s=10.0)(lose_a_node_during_the_load)()


async def lose_a_node_during_the_load(shop):
    await shop.store(*RECORDS)
    await shop.restore(await shop.snapshot())
    await reach("a restore", lambda: shop.world.etcd.state.snapshots.restoring, 0.001)
    last = shop.world.machines[shop.shards[0].members[-1]]
    await reach("the load to begin", lambda: any(path.endswith(".seg") for path in last.disk.paths()), 0.001)
    shop.lose(last.name)
    assert await within(180, lambda: shop.once("get_record", id="r0"))
    assert len(await shop.found("text")) == len(RECORDS)
    await shop.store(record("new", "text"))
    await shop.certificate(await shop.erase("ada"))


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


@simulated(evict_after_s=3600.0)
async def test_a_restore_takes_back_a_node_that_it_has_left_out(shop):
    def delay(_, __, call):
        return 8.0 if isinstance(call, Load) else None

    await shop.store(*RECORDS)
    for name in "abcde":
        await shop.other(name).store(*RECORDS)
    await shop.restore(await shop.snapshot())
    shop.world.wires.taps.append(delay)
    await reach("a restore", lambda: shop.world.etcd.state.snapshots.restoring, 0.001)
    *_, second, third = shop.shards[0].members
    (away := shop.world.machines[third]).kill()
    await reach("the node to be left out", lambda: third not in shop.shards[0].members)
    away.start()
    await asyncio.sleep(5)
    need(shop.world.etcd.state.snapshots.restoring, "the load to last")
    shop.lose(second)
    assert await within(240, lambda: shop.once("get_record", id="r0"))
