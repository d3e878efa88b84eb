"""A call waits for a slow disk."""

import itertools

from efface.api import schemas as s
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.loop import current
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within
from tests.simulation.test_writes_at_the_limits import time_s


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
