"""A call that is refused for want of room keeps its place."""

import asyncio
import contextlib
from functools import partial
from unittest import mock

from efface.api import schemas as s
from efface.base.errors import Overloaded
from efface.server.http.capacity import Capacity
from tests.set_up import need
from tests.simulation import gateway
from tests.simulation.plain import record
from tests.simulation.scenarios import delay, is_a
from tests.simulation.scripted import simulated, within


async def is_served(shop, call, request):
    with contextlib.suppress(Overloaded):
        return await shop.once(call, request)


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
