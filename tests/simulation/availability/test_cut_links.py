"""Writes and reads go round a cut link, and a node that finds no way says so."""

import asyncio

from efface.api import schemas as s
from efface.base.net.detours import Relay
from tests.simulation.plain import record, summary
from tests.simulation.scripted import simulated, within

NAMES = [f"r{n}" for n in range(40)]


@simulated(nodes=5, shards=8)
async def test_a_spread_tenant_takes_artifacts_when_one_link_is_cut(shop):
    await shop.spread(8)
    await shop.store(*(record(name, "text") for name in NAMES))
    first = shop.shards[0]
    ends = first.primary, next(shard.primary for shard in shop.shards if shard.primary not in first.members)
    shop.cut(ends, ends[::-1])
    shop = shop.through(min(shop.world.machines.keys() - set(ends)))
    assert await within(60, lambda: shop.is_stored(summary("all", NAMES, "text")))


async def far_from_a_shard(shop):
    """A node that leads no shard with a replica among this one's members, so that none falls out of sync."""
    await shop.spread(8)
    await shop.store(*(record(name, "text") for name in NAMES))
    return next(
        (node, shard.members)
        for node in shop.world.machines
        for shard in shop.shards
        if not any(set(led.members) & set(shard.members) for led in shop.shards if led.primary == node)
        and node not in shard.members
    )


@simulated(nodes=7, shards=8)
async def test_a_node_that_cannot_dial_any_replica_of_a_shard_searches_reads_and_writes_it(shop):
    node, far = await far_from_a_shard(shop)
    shop.cut(*((node, other) for other in far))
    shop = shop.through(node)

    async def finds_all():
        reply = await shop.once("search", s.Search(text="text", k=100))
        return not reply.partial and len(reply.hits) == len(NAMES)

    assert await within(20, finds_all)
    assert await within(60, lambda: shop.is_stored(*(record(name, "later") for name in NAMES)))
    assert [await shop.text(name) for name in NAMES] == ["later"] * len(NAMES)


@simulated(nodes=7, shards=8)
async def test_a_node_whose_searches_are_partial_is_not_healthy(shop):
    node, far = await far_from_a_shard(shop)
    shop.cut(*((node, other) for other in far))
    shop.world.wires.taps.append(lambda _, __, call: 1e6 if isinstance(call, Relay) else None)
    shop = shop.through(node)
    for _ in range(20):
        hits = await shop.ask("search", s.Search(text="text", k=100))
        await asyncio.sleep(1)
    assert hits.partial and not (await shop.ask("cluster")).healthy
    del shop.world.wires.taps[-2:]

    async def is_healthy():
        return (await shop.ask("cluster")).healthy

    assert await within(60, is_healthy)


@simulated(nodes=7, shards=8)
async def test_capitals_are_erased_through_a_node_that_cannot_dial_one_replica(shop):
    node, far = await far_from_a_shard(shop)
    shop.cut((node, far[0]))
    for number in range(6):
        assert await shop.through(node).try_to_erase(f"Ian{number}@x.org")
