"""One tenant's data holds up the writes of other tenants on the same node."""

import asyncio

from efface.engine.index.runs import OpenRun
from efface.placement.full_disk import FULL_S, MISSED_S
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within
from tests.simulation.test_full_disks import leave_room, store_a_megabyte
from tests.simulation.test_heavy_writes import chinese


@known_bug("heavy_batch")
@simulated(nodes=1)
async def test_the_longest_sort_of_words_does_not_grow_with_the_record(shop, monkeypatch):
    sizes, sort = [], OpenRun.sorted
    monkeypatch.setattr(OpenRun, "sorted", lambda run, blocks: sizes.append(run.postings) or sort(run, blocks))
    await shop.store(record("short", *chinese("short", 2)))
    of_the_short = max(need(sizes, "a record's words to be sorted"))
    await shop.store(record("long", *chinese("long", 16)))
    assert max(sizes) < 2 * of_the_short


@known_bug("copies_fill_disks")
@simulated(nodes=5)
async def test_one_nearly_full_disk_of_five_stops_no_writes_though_its_replica_fits_nowhere_else(shop):
    await store_a_megabyte(shop)
    for outsider in sorted(shop.world.machines.keys() - shop.shards[0].members):
        leave_room(shop, outsider, 400_000)
    shop.nearly_fill(shop.shards[0].members[-1])
    await asyncio.sleep(FULL_S + 3 * MISSED_S)
    assert await within(20, lambda: shop.is_stored(record("new", "text")))
