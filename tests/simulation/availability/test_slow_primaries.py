"""A primary whose disk or link is so slow that it commits nothing in time is relieved."""

import asyncio

import pytest

from tests.simulation.plain import record
from tests.simulation.scripted import simulated


def slow_disk(world, node):
    disk = world.machines[node].disk
    run = disk.run

    async def run_late(work):
        await asyncio.sleep(10)
        return await run(work)

    disk.run = run_late


def slow_link(world, node, late_s=1.5):
    world.wires.taps.append(lambda sender, to, _: late_s * (sender.node != to.node and node in (sender.node, to.node)))


def slower_link(world, node):
    slow_link(world, node, 4.0)


async def writes_go_on(shop, node):
    """All but the one that finds the fault."""
    await shop.through(node).is_stored(record("first", "text"))
    for number in range(20):
        await asyncio.sleep(2)
        assert await shop.through(node).is_stored(record(f"r{number}", "text"))


@pytest.mark.parametrize("slow", [slow_disk, slow_link, slower_link])
@pytest.mark.parametrize("nodes", [3, 5])
def test_a_slow_primary_is_relieved(nodes, slow):
    @simulated(nodes=nodes)
    async def run(shop):
        await shop.store(record("r", "text"))
        primary, _, other = shop.shards[0].members
        slow(shop.world, primary)
        await writes_go_on(shop, other)

    run()


@simulated()
async def test_a_primary_stays_if_all_disks_are_slow_alike(shop):
    await shop.store(record("r", "text"))
    term = shop.shards[0].term
    for machine in shop.world.machines.values():
        machine.disk.max_delay_s = 0.4
    await writes_go_on(shop, shop.shards[0].primary)
    assert shop.shards[0].term == term
