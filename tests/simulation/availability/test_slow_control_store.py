"""When etcd is slow for everybody, the nodes still let one of them append for all."""

import asyncio
import itertools
import math
from types import SimpleNamespace

import pytest

from efface.base.tasks import attempt, attempt_all
from efface.cluster.control.spacing import UNBROKEN_APPENDS
from tests.fakes.control_store import MemoryControlStore
from tests.simulation.control_log.test_proposals import propose
from tests.simulation.control_log.test_restored_etcd import OUTSIDE_ETCD
from tests.simulation.etcd import OUTSIDE
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within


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


async def erase_steadily(shop, nodes, seconds):
    """Returns the share that was acknowledged."""

    async def erase(number):
        await asyncio.sleep(number / 20)
        return await shop.through(nodes[number % len(nodes)]).try_to_erase(f"p{shop.world.loop.now_s}")

    ids = await attempt_all(map(erase, range(20 * seconds)))
    return sum(map(bool, ids)) / len(ids)


@simulated(nodes=11, etcd_writes_per_s=200)
async def test_erasures_are_acknowledged_while_each_write_takes_over_two_seconds(shop):
    await shop.store(record("r", "text"))
    shop.world.etcd_capacity.latency_s = 2.2
    await erase_steadily(shop, list(shop.world.machines), 15)
    assert await erase_steadily(shop, list(shop.world.machines), 20) > 0.85


async def longest_erasure_s(shop, link):
    """Through the other two voters, from 15 s after the appender's link to the store has gone bad."""
    world = shop.world

    async def erase(number):
        await asyncio.sleep(number / 4)
        began_s = world.loop.now_s
        is_acknowledged = await attempt(shop.through(f"n{2 + number % 2}").try_to_erase(f"p{began_s}"))
        return world.loop.now_s - began_s if is_acknowledged else math.inf

    def hold_s(sender, to, *_):
        return 2.4 if (sender.node, to) == ("n1", OUTSIDE) else 0

    await shop.store(record("r", "text"))
    if "stall" in link:
        world.etcd_capacity.latency_s = 1.4
        await attempt_all(map(erase, range(60)))
        world.etcd_capacity.latency_s = 0
    if "slow" in link:
        world.wires.slow_links.append(SimpleNamespace(hold_s=hold_s))
    else:
        world.wires.cuts.append(lambda sender, to: (sender.node, to) == ("n1", OUTSIDE))
    return max((await attempt_all(map(erase, range(240))))[60:])


@pytest.mark.parametrize("link", ["slow", "dead after a stall"])
@simulated(**OUTSIDE_ETCD, etcd_writes_per_s=200)
async def test_an_appender_with_a_bad_link_to_the_store_does_not_keep_the_others_waiting(shop, link):
    assert await longest_erasure_s(shop, link) < 1.5


@pytest.mark.parametrize("mishap", ["restart", "cut"])
@simulated(etcd_writes_per_s=200)
async def test_an_appender_that_is_never_idle_lets_another_voter_in(shop, mishap):
    world = shop.world
    await shop.store(record("r", "text"))
    world.etcd_capacity.latency_s = 0.1
    world.spawn(erase_steadily(shop, ["n1"], 30))
    await asyncio.sleep(1)
    if mishap == "restart":
        boot = world.etcd.state.nodes["n2"].boot
        world.machines["n2"].kill()
        world.machines["n2"].start()
        assert await within(5, lambda: world.etcd.state.nodes["n2"].boot != boot)
    else:
        shop.cut(("n2", "n1"))
        assert await erase_steadily(shop, ["n2"], 20) == 1


@simulated(etcd_writes_per_s=200)
async def test_a_proposal_that_comes_during_the_appenders_pause_waits_only_for_its_end(shop):
    shop.world.etcd_capacity.latency_s = 0.1
    for _ in range(3 * UNBROKEN_APPENDS):
        began_s = shop.world.loop.now_s
        await propose(shop.world, "n1")
        assert shop.world.loop.now_s < began_s + 0.5
