"""One tenant's data holds up the writes of other tenants on the same node."""

import asyncio

from efface.base.room import room_on
from efface.engine.index.runs import OpenRun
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
@simulated(nodes=5, shards=2, evict_after_s=3600.0)
async def test_a_replica_that_catches_up_on_a_nearly_full_disk_stops_no_other_shards_writes(shop):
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
