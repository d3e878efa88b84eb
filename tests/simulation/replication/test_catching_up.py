"""A replica that has been away catches up out of its disk's reserve only if its shard cannot do without it."""

import asyncio

import pytest

from efface.base.room import room_on
from efface.shard.intake import FEW_BYTES, RELIEF_S
from efface.shard.upkeep import SWEEP_S
from tests.set_up import need
from tests.simulation.availability.test_full_disks import leave_room, store_a_megabyte
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within


async def return_with_no_room(shop):
    """Returns the node's machine, and a tenant on a shard of which it has missed nothing."""
    await shop.store(record("first", "word"))
    await (other := shop.other("other")).store(record("first", "word"))
    need(other.shards[0] is not shop.shards[0], "two tenants on different shards")
    name = need(sorted({*shop.shards[0].members} & {*other.shards[0].members}), "a node with both shards")[-1]
    leave_room(shop, name, 700_000)
    (machine := shop.world.machines[name]).kill()
    await store_a_megabyte(shop)
    need(room_on(machine.disk).spare_bytes > 0, "room before the replica catches up")
    machine.start()
    return machine, other


async def write_for_a_minute(tenant):
    for number in range(60):
        await asyncio.sleep(1)
        assert await within(10, lambda number=number: tenant.is_stored(record(f"w{number}", "word")))


async def catch_up_beside_writes(shop):
    machine, other = await return_with_no_room(shop)
    await write_for_a_minute(other)
    assert (await shop.status_after(60, await shop.erase("of first"))).state == "complete"
    assert room_on(machine.disk).spare_bytes > 0
    return machine


@simulated(nodes=5, shards=2, evict_after_s=3600.0)
async def test_a_replica_that_catches_up_on_a_nearly_full_disk_stops_no_other_shards_writes(shop):
    await catch_up_beside_writes(shop)


@simulated(shards=2, evict_after_s=3600.0)
async def test_a_replica_that_no_other_node_can_take_catches_up_and_stops_no_writes(shop):
    machine = await catch_up_beside_writes(shop)
    await write_for_a_minute(shop)
    machine.disk.remove("ballast")
    assert await within(60, lambda: machine.name in shop.shards[0].trusted)


@pytest.mark.parametrize("lost", ["primary", "backup"])
@simulated(shards=2, evict_after_s=200.0)
async def test_a_replica_with_no_room_is_kept_and_uses_the_reserve_once_another_is_lost(shop, lost):
    machine, _ = await return_with_no_room(shop)
    await asyncio.sleep(2 * RELIEF_S)
    shard = shop.shards[0]
    assert machine.name in shard.holders and machine.name not in shard.members
    shop.lose(next(name for name in shard.members if (name == shard.primary) == (lost == "primary")))
    erasure = await shop.erase("of first")
    assert await within(30, lambda: machine.name in shop.shards[0].trusted)
    assert (await shop.status_after(300, erasure)).state == "complete"


@simulated(shards=3, stores=2, evict_after_s=3600.0)
async def test_replicas_that_catch_up_together_leave_a_disk_above_its_reserve(shop):
    *grown, other = tenants = [shop, shop.other("second"), shop.other("other")]
    for tenant in tenants:
        await tenant.store(record("first", "word"))
    need(len({id(tenant.shards[0]) for tenant in tenants}) == 3, "three tenants on different shards")
    leave_room(shop, "n3", 1_600_000)
    (machine := shop.world.machines["n3"]).kill()
    for tenant in grown:
        await store_a_megabyte(tenant)
    machine.start()
    await write_for_a_minute(other)
    assert sum("n3" in tenant.shards[0].trusted for tenant in tenants) == 2


@simulated(shards=2, evict_after_s=3600.0)
async def test_a_replica_that_has_missed_only_edits_stops_no_writes(shop):
    await store_a_megabyte(shop)
    await (other := shop.other("other")).store(record("first", "word"))
    leave_room(shop, "n3", 400_000)
    (machine := shop.world.machines["n3"]).kill()
    await shop.store(*(record(f"r{number}", "edit " * 10_000) for number in range(20)))
    machine.start()
    await write_for_a_minute(other)


@pytest.mark.parametrize("has_writes", [False, True])
@simulated(evict_after_s=3600.0)
async def test_a_replica_that_has_missed_only_edits_makes_room_for_them_by_sweeping(shop, has_writes):
    names = [f"r{number}" for number in range(400)]
    await shop.store(record("first", "word"))
    for name in names:
        await shop.store(record(name, "word " * 10_000))
    leave_room(shop, node := shop.shards[0].members[-1], 15_000_000)
    (machine := shop.world.machines[node]).kill()
    for name in names:
        await shop.store(record(name, "edit " * 10_000))
    machine.start()
    for number in range(200 * has_writes):
        await shop.store(record("first", f"word {number}"))
    need(not await within(20, lambda: node in shop.shards[0].trusted), "the copy to stop for want of room")
    assert await within(4 * SWEEP_S, lambda: node in shop.shards[0].trusted)


@pytest.mark.parametrize("missed", ["edits", "new records, inside its reserve"])
@pytest.mark.parametrize("nodes", [3, 5])
def test_a_replica_that_catches_up_does_not_fill_its_disk(missed, nodes):
    @simulated(nodes=nodes, evict_after_s=3600.0)
    async def script(shop):
        names = [f"r{number}" for number in range(60)]
        await shop.store(*(record(name, "word " * 10_000 * (missed == "edits") + "first") for name in names))
        leave_room(shop, name := shop.shards[0].members[-1], 100_000 if missed == "edits" else -50_000)
        (machine := shop.world.machines[name]).kill()
        need(not room_on(machine.disk).is_exhausted, "a reserve")
        await shop.store(*(record(name, "edit " * 10_000) for name in names))
        machine.start()
        assert not await within(60, lambda: room_on(machine.disk).spare_bytes < -2 * FEW_BYTES, 0.05)
        assert await shop.is_stored(record("new", "text"))
        assert (await shop.status_after(90, await shop.erase("of r0"))).state == "complete"
        machine.disk.remove("ballast")
        await shop.settle()

    script()


@simulated(evict_after_s=3600.0)
async def test_a_replica_inside_its_reserve_that_lacks_a_few_bytes_catches_up(shop):
    await store_a_megabyte(shop)
    leave_room(shop, "n3", -50_000)
    (machine := shop.world.machines["n3"]).kill()
    await shop.store(record("missed", "text"))
    machine.start()
    assert await within(20, lambda: "n3" in shop.shards[0].trusted)


@simulated(evict_after_s=3600.0)
async def test_a_replica_that_its_shard_needs_stops_short_of_exhausting_its_disk(shop):
    await shop.store(record("first", "word"))
    leave_room(shop, "n3", 100_000)
    (machine := shop.world.machines["n3"]).kill()
    for part in range(6):
        await shop.store(*(record(f"r{part}/{number}", "text " * 10_000) for number in range(20)))
    shop.lose("n2")
    machine.start()
    assert not await within(60, lambda: room_on(machine.disk).is_exhausted, 0.05)
    machine.disk.remove("ballast")
    assert await within(60, lambda: shop.is_stored(record("new", "text")))
