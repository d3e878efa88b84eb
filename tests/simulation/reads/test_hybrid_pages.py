"""Replicas rank by approximations of their own, so the same ones answer a hybrid search's pages by `offset`."""

import asyncio

import numpy as np
import pytest

from efface.api import schemas as s
from efface.base.tasks import now_s
from efface.engine.search import LocalIndex
from tests.simulation.scenarios import delay, is_a
from tests.simulation.scripted import simulated

VECTORS = np.random.default_rng(1).normal(size=(60, 8)).tolist()


@pytest.fixture
def searched(monkeypatch):
    """Each node that has searched its index, with the shards that it took together."""
    found = set()

    def watch(name, views_in):
        real = getattr(LocalIndex, name)

        def watched(index, first, *more):
            found.update((index.gate._node, *view.shards) for view in views_in(first))
            return real(index, first, *more)

        monkeypatch.setattr(LocalIndex, name, watched)

    for name in "search", "gather":
        watch(name, lambda view: [view])
    watch("search_plain", lambda searches: [view for view, _ in searches])
    return found


async def fill(shop, shards=1):
    await shop.clients.put_tenant(shop.tenant, shards)
    await shop.store(*(s.Record(f"r{n}", ["ada"], [s.Chunk(f"w{n % 3}", each)]) for n, each in enumerate(VECTORS)))


async def pages(shop, searched, vector, nodes=None) -> frozenset:
    """Asks each node for one page. Returns who has searched for every one of them."""
    searchers, hits = set(), []
    for node in (nodes := nodes or shop.world.machines):
        searched.clear()
        page = await shop.through(node).once("search", s.Search(vector, "w1", offset=len(hits)))
        assert not page.partial
        hits += [hit.record for hit in page.hits]
        searchers.add(frozenset(searched))
    assert len(searchers) == 1 and len(set(hits)) == 10 * len(nodes)
    return searchers.pop()


@pytest.mark.parametrize("shards", [1, 4])
@simulated(nodes=5, shards=4)
async def test_the_same_replicas_answer_each_page_and_all_share_the_searches(shop, searched, shards):
    await fill(shop, shards)
    used = {node for vector in VECTORS[:20] for node, *_ in await pages(shop, searched, vector)}
    assert used == {node for shard in shop.shards for node in shard.trusted}


@simulated(shards=1)
async def test_a_replica_that_takes_long_keeps_its_pages(shop, searched):
    await fill(shop)
    delay(shop.clients, 0.8, lambda _, __, call: is_a(call, "Gather"))
    await pages(shop, searched, VECTORS[0])


@simulated(shards=1)
async def test_the_other_nodes_soon_agree_on_a_stand_in_for_a_frozen_one(shop, searched):
    await fill(shop)
    [(chosen, _)] = await pages(shop, searched, VECTORS[0])
    await asyncio.sleep(1)  # for the cache
    shop.world.machines[chosen].freeze()
    began_s = now_s()
    await pages(shop, searched, VECTORS[0], sorted(shop.world.machines.keys() - {chosen}))
    assert now_s() - began_s < 1
    shop.world.machines[chosen].thaw()


@simulated(shards=1)
async def test_a_node_searches_its_own_replica_if_every_call_takes_too_long(shop):
    await fill(shop)
    delay(shop.clients, 5, lambda _, __, call: is_a(call, "Gather"))
    for node in shop.world.machines:
        page = await shop.through(node).once("search", s.Search(VECTORS[0], "w1", offset=0))
        assert len(page.hits) == 10 and not page.partial


@simulated(shards=1)
async def test_only_a_page_by_offset_leaves_a_node_that_has_a_replica(shop, searched):
    await fill(shop)

    async def searchers(**fields) -> list[str]:
        found = []
        for node in shop.world.machines:
            searched.clear()
            await shop.through(node).once("search", s.Search(VECTORS[0], "w1", **fields))
            found += [searcher for searcher, _ in searched]
        return found

    assert await searchers() == await searchers(k=200) == list(shop.world.machines)
    assert await searchers(paged=True, candidates=150) == list(shop.world.machines)
    assert await searchers(candidates=100, k=11) == list(shop.world.machines)
    assert len(set(await searchers(offset=10, candidates=100))) == len(set(await searchers(offset=0, k=12))) == 1
