"""One tenant's data holds up the writes of other tenants on the same node."""

import asyncio

import pytest

from efface.base.room import room_on
from efface.placement.full_disk import FULL_S, MISSED_S
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within
from tests.simulation.test_full_disks import leave_room, store_a_megabyte


@known_bug("copies_fill_disks")
@simulated(nodes=5)
async def test_one_nearly_full_disk_of_five_stops_no_writes_though_its_replica_fits_nowhere_else(shop):
    await store_a_megabyte(shop)
    for outsider in sorted(shop.world.machines.keys() - shop.shards[0].members):
        leave_room(shop, outsider, 400_000)
    shop.nearly_fill(shop.shards[0].members[-1])
    await asyncio.sleep(FULL_S + 3 * MISSED_S)
    assert await within(20, lambda: shop.is_stored(record("new", "text")))


@known_bug("catch_up_inside_reserve")
@pytest.mark.parametrize("missed", ["edits", "new records, inside its reserve"])
@simulated(evict_after_s=3600.0)
async def test_a_replica_that_catches_up_does_not_fill_its_disk(shop, missed):
    names = [f"r{number}" for number in range(60)]
    await shop.store(*(record(name, "word " * 10_000 * (missed == "edits") + "first") for name in names))
    leave_room(shop, "n3", 100_000 if missed == "edits" else -50_000)
    (machine := shop.world.machines["n3"]).kill()
    need(not room_on(machine.disk).is_exhausted, "a reserve")
    await shop.store(*(record(name, "edit " * 10_000) for name in names))
    machine.start()
    assert not await within(60, lambda: room_on(machine.disk).spare_bytes < -2_000_000, 0.05)
