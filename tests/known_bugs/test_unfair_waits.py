"""A call waits for a slow disk, or for another tenant's batch."""

import asyncio
import itertools

from efface.api import schemas as s
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation import world
from tests.simulation.loop import current
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within
from tests.simulation.test_heavy_writes import chinese
from tests.simulation.test_writes_at_the_limits import charge_for_parsing


async def time_s(work):
    began_s = (clock := asyncio.get_running_loop().time)()
    await work
    return clock() - began_s


def slow_reads(machine, read_s):
    """A process stands still after a step for as long as its reads would take."""
    loop, read, outside = machine.world.loop, machine.disk.read, current().context.copy()

    def read_slowly(*arguments):
        (process := current()).pauses += 1
        loop.call_later(read_s * process.pauses, loop.resume, process, context=outside)
        return read(*arguments)

    machine.disk.read = read_slowly


@known_bug("slow_disk_gets_searches")
@simulated(index_memory_mb=1)
async def test_searches_go_round_a_slow_disk(shop):
    async def is_quick():
        request = s.Search(text=f"common only{next(numbers)}")  # which no cache has
        return await time_s(shop.through(slow).ask("search", request)) < 0.5

    await shop.store(*(record(f"r{n}", f"common word{n} " + "filler " * 300) for n in range(3000)))
    slow, numbers = shop.shards[0].members[-1], itertools.count()
    need(await is_quick(), "a quick search")
    slow_reads(shop.world.machines[slow], 0.2)
    need(not await is_quick(), "a search that reads the disk")
    assert await within(120, is_quick)


@known_bug("heavy_batch_holds_writes")
@simulated()
async def test_a_batch_of_the_largest_records_holds_no_write_of_another_tenant_for_a_second(shop, monkeypatch):
    monkeypatch.setattr(world, "CLIENT_S", 60.0)
    await (quiet := shop.other("quiet")).store(record("first", "hello"))
    batch, waits_s = [record(f"r{n}", *chinese(n, 64)) for n in range(3)], []
    charge_for_parsing(monkeypatch, shop.world.loop)
    writing = shop.world.spawn(shop.is_stored(*batch))
    while not writing.done():
        waits_s.append(await time_s(quiet.store(record(f"r{len(waits_s)}", "hello"))))
        await asyncio.sleep(0.05)
    need(await writing, "the batch to be stored")
    assert max(waits_s) < 1, max(waits_s)
