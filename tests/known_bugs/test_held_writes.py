"""One tenant's data holds up the writes of other tenants on the same node."""

import asyncio

from efface.placement.full_disk import FULL_S, MISSED_S
from tests.known_bugs.marks import known_bug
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
