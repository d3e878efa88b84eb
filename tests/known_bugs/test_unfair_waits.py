"""A call waits for a slow disk, for another tenant's batch, or for calls that came after it."""

import asyncio
import contextlib
import itertools
from functools import partial
from unittest import mock

from efface.api import schemas as s
from efface.base.errors import Overloaded
from efface.server.http.capacity import Capacity
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation import gateway, world
from tests.simulation.loop import current
from tests.simulation.plain import record
from tests.simulation.scenarios import delay, is_a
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


async def is_served(shop, call, request):
    with contextlib.suppress(Overloaded):
        return await shop.once(call, request)


@known_bug("refused_call_goes_to_the_back")
@mock.patch.object(gateway, "Capacity", partial(Capacity, requests=8))
@simulated(nodes=1)
async def test_a_call_that_a_full_serving_process_refuses_is_served_before_thousands_that_came_later(shop):
    def put(name):
        return is_served(shop, "write_records", s.WriteRecords([s.Record(name, ["ada"])]))

    async def keep_writing(name):
        while True:
            served.append(await put(name))
            await asyncio.sleep(0 if served[-1] else 1)

    await shop.store(record("first", "text"))
    served = []
    delay(shop.clients, 0.2, lambda _, __, call: is_a(call, "WriteRecords"))
    for number in range(8):
        shop.world.spawn(keep_writing(f"r{number}"))
    await asyncio.sleep(1)
    need(not await put("mine"), "a call to be refused")
    has_turn = await within(60, lambda: put("mine"), 1)
    need(has_turn or sum(map(bool, served)) > 2000, "the others to be served")
    assert has_turn
