"""Health judges nodes, and not the links between them."""

import asyncio

from efface.api import schemas as s
from tests.known_bugs.marks import known_bug
from tests.known_bugs.simulated import simulated, within
from tests.simulation.plain import record, summary

NAMES = [f"r{n}" for n in range(40)]


@known_bug("one_link_stops_spread_tenants")
@simulated(nodes=5, shards=8)
async def test_a_spread_tenant_takes_artifacts_when_one_link_is_cut(shop):
    await shop.spread(8)
    await shop.store(*(record(name, "text") for name in NAMES))
    first = shop.shards[0]
    ends = first.primary, next(shard.primary for shard in shop.shards if shard.primary not in first.members)
    shop.cut(ends, ends[::-1])
    shop = shop.through(min(shop.world.machines.keys() - set(ends)))
    assert await within(60, lambda: shop.is_stored(summary("all", NAMES, "text")))


@known_bug("partial_but_healthy")
@simulated(nodes=7, shards=8)
async def test_a_node_whose_searches_are_partial_is_not_healthy(shop):
    await shop.spread(8)
    await shop.store(*(record(name, "text") for name in NAMES))
    node, far = next(  # so that no replica falls out of sync
        (node, shard.members)
        for node in shop.world.machines
        for shard in shop.shards
        if not any(set(led.members) & set(shard.members) for led in shop.shards if led.primary == node)
        and node not in shard.members
    )
    shop.cut(*((node, other) for other in far))
    shop = shop.through(node)
    for _ in range(20):
        hits = await shop.ask("search", s.Search(text="text", k=100))
        await asyncio.sleep(1)
    assert not (hits.partial and (await shop.ask("cluster")).healthy)
