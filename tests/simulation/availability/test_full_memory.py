"""Writes are refused when a shard's members are about to run out of memory, and everything else goes on."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.errors import Unavailable
from tests.simulation.plain import record, summary
from tests.simulation.scripted import simulated


async def make_short(shop, nodes):
    for name, machine in shop.world.machines.items():
        for env in machine.envs.values():
            env.is_short_of_memory = lambda name=name: name in nodes
    await asyncio.sleep(5)


@pytest.mark.parametrize("short", [["n1", "n2"], ["n2", "n3"], ["n1", "n2", "n3"]])
@simulated(nodes=3)
async def test_writes_stop_when_most_members_are_short_of_memory_and_erasures_go_on(shop, short):
    await shop.store(s.Record("r", ["ada"], [s.Chunk("hello")]), s.Record("kept", ["bob"], [s.Chunk("hello")]))
    await make_short(shop, short)
    with pytest.raises(Unavailable, match=f"the memory of {', '.join(short)} is nearly full"):
        await shop.once("write_records", s.WriteRecords([record("new", "text")]))
    with pytest.raises(Unavailable, match="nearly full"):
        await shop.once("write_artifacts", s.WriteArtifacts([summary("top", ["kept"], "text")]))
    assert not await shop.lease()
    assert (await shop.status_after(30, await shop.erase("ada"))).state == "complete"
    assert await shop.found("hello") == ["kept"]
    await make_short(shop, [])
    assert await shop.is_stored(record("new", "text"))
    assert await shop.lease()


@pytest.mark.parametrize("short", ["n1", "n2", "n3"])
@simulated(nodes=3)
async def test_one_member_that_is_short_of_memory_has_a_warning_and_stops_no_writes(shop, short):
    await shop.store(record("r", "text"))
    await make_short(shop, [short])
    assert await shop.is_stored(record("new", "text"))
    cluster = await shop.ask("cluster")
    assert cluster.healthy
    assert [short in warning for warning in cluster.warnings if "memory" in warning] == [True]


@simulated(nodes=3)
async def test_the_cluster_is_not_healthy_while_its_stores_alone_are_too_short_of_memory_to_write(shop):
    await shop.store(record("r", "text"))
    for name in "n1", "n2":
        for env in shop.world.machines[name].envs.values():
            env.is_short_of_memory = lambda env=env: env.me.role == "store"
    await asyncio.sleep(5)
    assert not await shop.is_stored(record("new", "text"))
    for name in shop.world.machines:
        cluster = await shop.through(name).ask("cluster")
        assert not cluster.healthy
        assert cluster.problems == ["shard 0 takes no writes, since the memory of n1, n2 is nearly full"]
        assert "n1, n2: its memory is nearly full" in cluster.warnings
    await make_short(shop, [])
    assert (await shop.ask("cluster")).healthy
