"""Erasures and searches go round a slow node. The first node begins as the appender of the log and of the bundle."""

import asyncio
import itertools

import pytest

from efface.api import schemas as s
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, every
from efface.cluster.control.calls import Propose
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.scenarios import is_a
from tests.simulation.scripted import simulated, within
from tests.simulation.slowness import SICKNESSES, slow_link
from tests.simulation.writes.test_writes_at_the_limits import time_s


@pytest.mark.parametrize("name", [name for name in SICKNESSES if "narrow" not in name])
@simulated()
async def test_erasures_and_searches_are_quick_from_five_seconds_after_the_first_node_sickens(shop, name):
    world, erasing, searching = shop.world, [], []
    await shop.store(*(record(f"r{n}", "common") for n in range(20)))
    await shop.snapshot()
    with SICKNESSES[name](world.machines["n1"]):
        for number in range(150):
            through = shop.through(f"n{2 + number % 2}")
            erasing.append(world.spawn(time_s(through.erase(f"person{number}"))))
            searching.append(world.spawn(time_s(through.ask("search", s.Search(text=f"common only{number}")))))
            await asyncio.sleep(0.1)
        blocked_s, searches_s = await asyncio.gather(*erasing), await asyncio.gather(*searching)
    assert max(blocked_s[50:]) < 0.1, [round(each, 2) for each in blocked_s]
    assert max(searches_s[50:]) < 0.05 and max(searches_s) < 0.5, [round(each, 2) for each in searches_s]


@simulated()
async def test_what_a_node_was_appending_when_it_was_found_slow_goes_to_the_next_appender(shop):
    """Far from etcd, it loses every race while another node appends."""
    world = shop.world

    async def propose(node):
        return (
            await world.machines[node]
            .envs[Address(node, "coordinator")]
            .net.call(Address(node, "log"), Propose([]), 10)
        )

    with slow_link(world.machines["n1"], delay_s=0.3):
        others = world.spawn(every(0.02, lambda: propose("n2")))
        await asyncio.sleep(1.0)
        assert await attempt(propose("n1"))
        others.cancel()


@pytest.mark.parametrize("call", ["search", "get_record"])
@simulated(nodes=5)
async def test_a_light_read_that_is_late_at_one_replica_soon_goes_to_another(shop, call):
    await shop.store(record("r", "common"))
    late, numbers = shop.shards[0].members[-1], itertools.count()
    through = shop.through(next(name for name in shop.world.machines if name not in shop.shards[0].members))
    sent = []

    def tap(_, to, asked):
        if is_a(asked, "Gather") or is_a(asked, "GetRecord"):
            sent.append(to.node)
            return 1.0 * (to.node == late and len(sent) > 20)
        return None

    async def read():
        request = s.Search(text=f"common only{next(numbers)}") if call == "search" else None
        return await time_s(through.ask(call, request, "r"))

    shop.world.wires.taps.append(tap)
    assert max([await read() for _ in range(20)]) < 0.05 and len(sent) == 20
    assert max([await read() for _ in range(20)]) < 0.05 and late in sent[20:]


async def store_past_memory(shop):
    await shop.store(*(record(f"r{n}", f"common word{n} " + "filler " * 300) for n in range(3000)))


@simulated(index_memory_mb=1)
async def test_searches_go_round_a_slow_disk(shop):
    async def is_quick():
        request = s.Search(text=f"common only{next(numbers)}")  # which no cache has
        return await time_s(shop.through(slow).ask("search", request)) < 0.5

    await store_past_memory(shop)
    slow, numbers = shop.shards[0].members[-1], itertools.count()
    need(await is_quick(), "a quick search")
    shop.world.machines[slow].throttle.read_s = 0.2
    need(not await is_quick(), "a search that reads the disk")
    assert await within(15, is_quick)


@simulated(index_memory_mb=1)
async def test_no_search_is_passed_on_or_fails_when_all_disks_are_slow(shop):
    await store_past_memory(shop)
    passed_on = []
    shop.world.wires.taps.append(lambda _, __, call: passed_on.append(call) if is_a(call, "Gather") else None)
    for machine in shop.world.machines.values():
        machine.throttle.read_s = 0.12
    for number in range(20):
        assert (await shop.once("search", s.Search(text=f"common only{number}"))).hits
    assert not passed_on
