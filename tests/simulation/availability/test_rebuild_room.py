"""A rebuild stores each item again, on a disk that may not have room for that."""

import asyncio

import pytest

from efface.base.room import room_on
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within


async def rebuild_with_little_room(shop, tenants=1):
    """Of 6 MB, with 2 MB above the reserve of one disk. Returns the operation and that disk."""
    for number in range(tenants):
        await shop.other(f"t{number}").store(*(record(f"r{n}", "." * 30_000 + " text") for n in range(200 // tenants)))
    taken = await shop.snapshot()
    (disk := shop.world.machines["n2"].disk).fill(disk.used_bytes // 2 + 3_000_000)
    return (await shop.ask("rebuild", id=taken)).operation, disk


@pytest.mark.parametrize("tenants", [1, 20])
@simulated()
async def test_a_rebuild_fails_and_fills_no_disk_if_a_replica_does_not_fit_twice(shop, tenants):
    async def has_ended():
        assert room_on(disk).spare_bytes > 1_000_000
        found = await shop.ask("get_operation", id=operation)
        return found.state != "running" and found

    operation, disk = await rebuild_with_little_room(shop, tenants)
    await shop.certificate(await shop.other("t0").erase(record="r0"))
    ended = await within(200, has_ended, 0.05)
    assert not shop.world.etcd.state.snapshots.rebuilding
    assert ended.state == "failed" and "the disk of n2 needs" in ended.detail
    assert await shop.other("t0").is_stored(record("new", "text"))


@simulated()
async def test_a_rebuild_goes_on_if_room_is_made_meanwhile(shop):
    operation, disk = await rebuild_with_little_room(shop)
    await asyncio.sleep(70)
    assert (await shop.ask("get_operation", id=operation)).state == "running"
    disk.capacity_bytes = None
    assert await within(60, lambda: not shop.world.etcd.state.snapshots.rebuilding)
    assert (await shop.ask("get_operation", id=operation)).state == "done"


@simulated(encrypt=False)
async def test_no_erasure_of_plain_files_waits_for_a_rebuild_that_waits_for_room(shop):
    operation, disk = await rebuild_with_little_room(shop)
    await asyncio.sleep(10)
    tenant = shop.other("t0")
    assert (await tenant.status_after(20, await tenant.erase(record="r0"))).state == "complete"
    assert (await shop.ask("get_operation", id=operation)).state == "running"
    disk.capacity_bytes = None
    assert await within(60, lambda: not shop.world.etcd.state.snapshots.rebuilding)
    assert (await shop.ask("get_operation", id=operation)).state == "done"
