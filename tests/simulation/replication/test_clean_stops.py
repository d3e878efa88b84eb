"""All nodes stop, and only a majority comes back. A shard that has dropped a replica meanwhile loses nothing."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.tasks import attempt
from tests.simulation.restores.test_lost_shards import bare, erase, found, outcomes, put, switch_off
from tests.simulation.scenarios import NEVER_S, delay, is_a


async def stop(world, name):
    process, service = world.machines[name].services[0]
    await world.loop.start(process, service.hand_over())
    switch_off(world, [name])


def start(world, names):
    for name in names:
        world.machines[name].holds = 0
        world.machines[name].start()


async def leave_two_in_sync(clients, *, is_clean=True, writes=True):
    """Stops every node. Returns the first to go, the two that were then in sync, and the rest."""
    world = clients.world
    await put(world, "t", "early", "ann")
    await put(world, "t", "shared", "bob")
    first, *last = world.etcd.state.shards[0].in_sync
    delay(clients, NEVER_S, lambda _, to, call: is_a(call, "Fingerprints") and to.node not in (first, *last))
    await stop(world, first) if is_clean else switch_off(world, [first])
    if writes:
        assert [await put(world, "t", "late", "cy"), await put(world, "t", "shared", "dan")] == ["stored"] * 2
    assert sorted(world.etcd.state.shards[0].trusted) == sorted(last)
    switch_off(world, world.machines)
    world.wires.taps.clear()
    return first, last, [name for name in world.machines if name not in (first, *last)]


@pytest.mark.parametrize(("is_clean", "writes"), [(True, False), (True, True), (False, True)])
def test_the_dropped_replica_and_the_spare_make_the_shard_whole(is_clean, writes):
    @bare(nodes=5, shards=1, evict_after_s=60.0)
    async def run(clients):
        world = clients.world
        first, last, rest = await leave_two_in_sync(clients, is_clean=is_clean, writes=writes)
        start(world, [first, *rest])
        assert await found(world, "t") == ["early", *["late"] * writes, "shared"]
        assert await put(world, "t", "next", "eve") == "stored"
        listed = await outcomes(world, await erase(world, "t", "dan" if writes else "bob"))
        assert [listed[name] for name in last] == ["revoked"] * 2
        assert await found(world, "t") == ["early", *["late"] * writes, "next"]

    run()


@pytest.mark.parametrize("emptied", ["dropped", "spare"])
def test_it_stays_lost_if_one_of_them_has_lost_its_disk(emptied):
    @bare(nodes=5, shards=1, evict_after_s=3600.0)
    async def run(clients):
        world = clients.world
        first, last, rest = await leave_two_in_sync(clients)
        world.machines[first if emptied == "dropped" else world.etcd.state.shards[0].joining[0]].swap_disk()
        start(world, [first, *rest])
        await asyncio.sleep(40)
        assert await attempt(world.ask("search", "t", s.Search(text="word"))) is None
        start(world, last)
        assert await found(world, "t") == ["early", "late", "shared"]

    run()
