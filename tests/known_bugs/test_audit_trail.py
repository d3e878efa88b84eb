"""Repeats of a look-up that the audit trail loses."""

import asyncio

from efface.api import schemas as s
from efface.base.net.rpc import Address
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.scripted import simulated


@known_bug("killed_process_loses_look_ups")
@simulated(nodes=1)
async def test_a_look_up_is_in_the_trail_though_its_process_is_killed(shop):
    async def look_ups():
        return sum(entry.action == "look_up" for entry in (await shop.ask("audit", s.Page())).entries)

    await shop.store(record("r", "text", who="ada"))
    await shop.ask("preview", s.Preview([s.Target("ada")]))
    await asyncio.sleep(0.1)
    need(await look_ups() == 1, "the first look-up to be listed")
    await shop.ask("preview", s.Preview([s.Target("ada")]))
    shop.world.machines["n1"].kill_process(Address("n1", "serve", 0))
    await asyncio.sleep(70)
    assert await look_ups() == 2
