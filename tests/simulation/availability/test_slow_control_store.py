"""When etcd is slow for everybody, the nodes still let one of them append for all."""

import asyncio
import itertools

from efface.base.tasks import attempt
from tests.fakes.control_store import MemoryControlStore
from tests.simulation.plain import record
from tests.simulation.scripted import simulated


@simulated(nodes=5)
async def test_the_voters_do_not_race_for_the_tip_of_a_slow_store(shop, monkeypatch):
    wins, append, delay_s = [], MemoryControlStore.append, 0.6

    async def append_slowly(store, after, entry, link, **options):
        await asyncio.sleep(delay_s)
        tip = await append(store, after, entry, link, **options)
        wins.append(tip.link == link)
        return tip

    async def erase(node):
        for number in itertools.count():
            await attempt(shop.through(node).try_to_erase(f"{node}-{number}"))
            await asyncio.sleep(0.2)

    await shop.store(record("r", "text"))
    monkeypatch.setattr(MemoryControlStore, "append", append_slowly)
    erasing = [shop.world.spawn(erase(node)) for node in shop.world.machines]
    await asyncio.sleep(10)
    wins.clear()
    await asyncio.sleep(20)
    assert wins.count(True) > 10 * wins.count(False)
    delay_s = 0
    for task in erasing:
        task.cancel()
