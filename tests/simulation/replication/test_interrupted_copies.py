"""A joining replica that falls silent is dropped, and compared anew on its return."""

import asyncio

from efface.api import schemas as s
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.scenarios import is_a
from tests.simulation.scripted import reach, simulated, within


@simulated()
async def test_a_copy_under_writes_ends_though_it_is_interrupted_again_and_again(shop):
    await shop.store(record("r", "text"))
    behind = shop.world.machines[shop.shards[0].members[2]]
    behind.kill()
    for at in range(0, 6000, 1000):
        await shop.store(*(s.Record(f"r{n}", ["ann"], [s.Chunk("text")]) for n in range(at, at + 1000)))
    shop.world.wires.taps.append(lambda _, to, call: 0.8 * (to.node == behind.name and is_a(call, "Replicate")))
    drops = 0

    async def write():
        for number in range(10**6):
            await shop.is_stored(record(f"w{number}", "text"))
            await asyncio.sleep(0.2)

    async def interrupt():
        nonlocal drops
        while True:
            await reach("it to join", lambda: behind.name in shop.shards[0].members, 0.1)
            await asyncio.sleep(3)
            behind.freeze()
            await reach("it to be dropped", lambda: behind.name not in shop.shards[0].members, 0.1)
            drops += 1
            behind.thaw()

    behind.start()
    work = [shop.world.spawn(write()), shop.world.spawn(interrupt())]
    assert await within(300, lambda: behind.name in shop.shards[0].trusted, 0.1)
    need(drops >= 2, "interruptions")
    for each in work:
        each.cancel()
