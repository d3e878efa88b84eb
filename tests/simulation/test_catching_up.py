"""A replica that has been away catches up out of its disk's reserve only if no other node can take its place."""

import asyncio

from efface.base.room import room_on
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within
from tests.simulation.test_full_disks import leave_room, store_a_megabyte


async def catch_up_beside_writes(shop):
    await shop.store(record("first", "word"))
    await (other := shop.other("other")).store(record("first", "word"))
    need(other.shards[0] is not shop.shards[0], "two tenants on different shards")
    name = need(sorted({*shop.shards[0].members} & {*other.shards[0].members}), "a node with both shards")[-1]
    leave_room(shop, name, 700_000)
    (machine := shop.world.machines[name]).kill()
    await store_a_megabyte(shop)
    need(room_on(machine.disk).spare_bytes > 0, "room before the replica catches up")
    machine.start()
    for number in range(60):
        await asyncio.sleep(1)
        assert await within(10, lambda number=number: other.is_stored(record(f"r{number}", "word")))
    assert (await shop.status_after(60, await shop.erase("of first"))).state == "complete"


@simulated(nodes=5, shards=2, evict_after_s=3600.0)
async def test_a_replica_that_catches_up_on_a_nearly_full_disk_stops_no_other_shards_writes(shop):
    await catch_up_beside_writes(shop)
