"""A prepared search gets the answer of an ordinary one, whatever has changed since it was prepared."""

import asyncio
import itertools
from collections import Counter

import numpy as np
import pytest

from efface.api import schemas as s
from efface.base.errors import Overloaded, Refused
from efface.engine.index.reader import IndexReader
from efface.engine.search import LocalIndex
from efface.gate.gate import Gate, Verdict
from efface.server.fair_queue import WIDEST_BATCH
from efface.server.http.router import Match
from efface.server.prepared import PreparedSearches
from efface.server.search import Searcher
from efface.server.vectors import unit
from tests.simulation.plain import result_of
from tests.simulation.scripted import reach, simulated

STORED = np.random.default_rng(1).normal(size=(40, 8))
_seeds = itertools.count()


def near(number: int) -> bytes:
    """A vector that no cache knows."""
    return unit((STORED[number] + np.random.default_rng(next(_seeds)).normal(size=8) / 100).tolist())


def prepared_count(shop) -> int:
    envs = (env for machine in shop.world.machines.values() for env in machine.envs.values())
    return sum(env.metrics["efface_prepared_searches_total"] for env in envs)


async def nearest(shop, number: int, **fields) -> str | None:
    found = await shop.once("search", s.Search(near(number), **fields))
    return found.hits[0].record if found.hits else None


async def prepare(shop, **fields):
    """Returns the tenant as asked through one node, by both transports."""
    shop = shop.through("n1")

    async def is_prepared() -> bool:
        before = prepared_count(shop)
        assert [await nearest(shop, 0, **fields) for _ in range(8)] == ["r0"] * 8
        return prepared_count(shop) == before + 8

    await reach("searches to be prepared", is_prepared)
    return shop


async def fill(shop, shards=1):
    await shop.clients.put_tenant(shop.name, shards)
    chunks = ([s.Chunk("a", each.tolist()), s.Chunk("b", (each + 1).tolist())] for each in STORED)
    await shop.store(*(s.Record(f"r{n}", [f"p{n}"], its, meta={"n": n}) for n, its in enumerate(chunks)))


@pytest.mark.parametrize("shards", [1, 3])
@simulated(shards=3)
async def test_both_paths_give_the_same_reply(shop, monkeypatch, shards):
    await fill(shop, shards)
    shop, options = await prepare(shop), [{"k": 100}, {"with_meta": True}, {"collapse": True, "offset": 3}]
    options += [{"kinds": ["chunk"], "candidates": 5}, {"kinds": ["summary"]}, {"kinds": ["summary", "chunk"]}]
    asked = [s.Search(near(n), **fields) for fields in options for n in range(12)]
    before, replies = prepared_count(shop), [await shop.once("search", each) for each in asked]
    assert prepared_count(shop) - before >= len(asked) * 2 / 3
    monkeypatch.setattr(PreparedSearches, "take", lambda _, searches, *__: searches)
    monkeypatch.setattr("efface.server.cache.ResultCache.get", lambda *_: None)
    assert replies == [await shop.once("search", each) for each in asked]


@simulated()
async def test_a_batch_is_neither_decoded_nor_taken_apart(shop, monkeypatch):
    await fill(shop)
    shop, calls, ask = await prepare(shop), [], IndexReader._ask
    monkeypatch.setattr(IndexReader, "_ask", lambda *given: calls.append(given[2]) or ask(*given))
    monkeypatch.delattr(Match, "decode")
    monkeypatch.delattr(Searcher, "_new")
    found = await asyncio.gather(*(nearest(shop, n % 40) for n in range(150)))
    monkeypatch.undo()
    assert found == [f"r{n % 40}" for n in range(150)]
    assert len(calls) < 10 and max(calls) <= WIDEST_BATCH


@simulated()
async def test_a_crowd_takes_turns_by_tenant(shop, monkeypatch):
    await fill(shop)
    await fill(small := shop.other("small"))
    shop, small, order, ask = await prepare(shop), await prepare(small), [], IndexReader._ask

    def slowly(reader, requests, count, *more):
        shop.world.loop.now_s += count * 50e-6
        return ask(reader, requests, count, *more)

    async def note(tenant) -> None:
        await nearest(tenant, 1)
        order.append(tenant.name)

    monkeypatch.setattr(IndexReader, "_ask", slowly)
    await asyncio.gather(*map(note, [shop] * 400 + [small]))
    assert order.index("small") < 200


def cost_by_depth(shop, monkeypatch, costs_s):
    """A search for so many hits takes so long in the index."""
    ask, search_prepared = IndexReader._ask, LocalIndex.search_prepared

    def prepared_slowly(index, at, usable, searches, vectors):
        shop.world.loop.now_s += sum(costs_s[each.query.k] for each in searches) - len(searches) * costs_s[10]
        return search_prepared(index, at, usable, searches, vectors)

    def slowly(reader, requests, count, *more):
        shop.world.loop.now_s += count * costs_s[10]
        return ask(reader, requests, count, *more)

    monkeypatch.setattr(IndexReader, "_ask", slowly)
    monkeypatch.setattr(LocalIndex, "search_prepared", prepared_slowly)


@simulated()
async def test_in_a_backlog_searches_stay_prepared_and_in_batches_and_right(shop, monkeypatch):
    await fill(shop)
    await fill(other := shop.other("other"))
    shop, other, calls, ask = await prepare(shop), await prepare(other), [], IndexReader._ask
    await other.erase("p1")
    await prepare(other)
    monkeypatch.setattr(IndexReader, "_ask", lambda *given: calls.append(given[2]) or ask(*given))
    cost_by_depth(shop, monkeypatch, {10: 50e-6})
    before, asked = prepared_count(shop), [(tenant, n % 40) for n in range(400) for tenant in (shop, other)]
    found = await asyncio.gather(*itertools.starmap(nearest, asked))
    assert [each == f"r{n}" for each, (_, n) in zip(found, asked, strict=True)] == [
        each != (other, 1) for each in asked
    ]
    assert prepared_count(shop) - before == len(asked) and len(calls) < len(asked) / 20


@pytest.mark.parametrize("flood", ["cheap", "dear"])
@simulated()
async def test_an_overload_starves_no_tenant_that_asks_for_less_than_its_share(shop, monkeypatch, flood):
    """One tenant asks for 1.4 times what the process can do, and the other for a tenth."""
    await fill(shop)
    await fill(other := shop.other("other"))
    shops, costs_s = {"cheap": await prepare(shop), "dear": await prepare(other, k=11)}, {10: 200e-6, 11: 2000e-6}
    cost_by_depth(shop, monkeypatch, costs_s)
    loop, served, refused, searches = shop.world.loop, Counter(), Counter(), []

    async def search(name, k):
        try:
            assert await nearest(shops[name], 3, k=k) == "r3"
            served[name] += 1
        except Overloaded:
            refused[name] += 1

    began_s, offered_s, before = loop.now_s, Counter(), prepared_count(shop)
    while (passed_s := loop.now_s - began_s) < 1:
        for name, k in ("cheap", 10), ("dear", 11):
            while offered_s[name] < passed_s * (1.4 if name == flood else 0.1):
                offered_s[name] += costs_s[k]
                searches.append(asyncio.create_task(search(name, k)))
        await asyncio.sleep(0.001)
    await asyncio.gather(*searches)
    assert list(refused) == [flood] and len(served) == 2
    assert prepared_count(shop) - before == served.total()  # so none cost more than it does when calm


@simulated()
async def test_an_erasure_is_seen_at_once_and_a_shut_gate_is_not_passed(shop, monkeypatch):
    await fill(shop)
    shop = await prepare(shop)
    for number in range(1, 6):
        await shop.erase(f"p{number}")
        assert await nearest(shop, number) != f"r{number}"
    await prepare(shop)
    verdict, before = Gate._verdict, prepared_count(shop)
    monkeypatch.setattr(Gate, "_verdict", lambda g, *given: Verdict.LAGGING if g._node == "n1" else verdict(g, *given))
    assert await nearest(shop, 9) == "r9" and prepared_count(shop) == before


@simulated()
async def test_hits_are_dropped_if_the_replica_closes_during_the_search(shop, monkeypatch):
    await fill(shop)
    shop, stayed = await prepare(shop), Gate.stayed
    before = prepared_count(shop)
    monkeypatch.setattr(Gate, "stayed", lambda gate, *given: gate._node != "n1" and stayed(gate, *given))
    assert await nearest(shop, 9) == "r9" and prepared_count(shop) == before


@simulated(shards=3)
async def test_it_follows_its_tenant_to_more_shards(shop):
    await fill(shop)
    shop = await prepare(shop)
    await shop.clients.put_tenant(shop.tenant, 3)
    for _ in range(20):
        assert [await nearest(shop, n) for n in range(40)] == [f"r{n}" for n in range(40)]
        await asyncio.sleep(0.5)
    assert len(shop.shards) == 3  # The new ones had no slice at first, and making one counts as no change of the index.
    await prepare(shop)


@simulated()
async def test_it_is_refused_or_partial_after_a_change_of_model_and_empty_once_the_tenant_has_gone(shop):
    await fill(shop)
    shop = await prepare(shop)
    await shop.ask("reembed", s.Reembed(model="new"))
    for _ in range(2):
        with pytest.raises(Refused, match="model"):
            await nearest(shop, 0)
    for _ in range(8):
        assert (await shop.once("search", s.Search(near(0), model="new"))).reembedding
    await fill(other := shop.other("other"))
    await (other := await prepare(other)).erase(everything=True)
    assert [await nearest(other, 0) for _ in range(8)] == [None] * 8
    await asyncio.sleep(1)
    assert not await other.is_stored(s.Record("r0", ["p0"], [s.Chunk("a", STORED[0].tolist())]))
    assert [await nearest(other, 0) for _ in range(8)] == [None] * 8


@simulated()
async def test_a_tenant_that_has_gone_is_not_searched_whatever_the_gate_and_the_index_say(shop):
    await fill(shop)
    shop = await prepare(shop)
    for _, service in shop.world.machines["n1"].services.values():
        service.searcher._state.tenants[shop.world.digests.tenant(shop.name)].gone = True
    assert [await nearest(shop, 0) for _ in range(8)] == [None] * 8


@simulated()
async def test_it_is_refused_if_a_whole_change_of_model_has_passed_since_it_was_last_made(shop):
    await fill(shop)
    shop = await prepare(shop)
    await shop.ask("reembed", s.Reembed(model="new"))

    async def has_ended() -> bool:
        if jobs := (await shop.ask("lease_jobs", s.Lease(["embed"], 64, 30, model="new"))).jobs:
            await shop.ask("complete_jobs", s.CompleteJobs(list(map(result_of, jobs))))
        return not shop.world.etcd.state.reembedding

    await reach("the change to end", has_ended)
    for _ in range(2):
        with pytest.raises(Refused, match="model"):
            await nearest(shop, 0)


@simulated()
async def test_it_fills_the_cache_and_gives_way_to_it_and_to_pages(shop):
    await fill(shop)
    shop, asked = await prepare(shop), s.Search(near(3))
    before = prepared_count(shop)
    assert [(await shop.once("search", asked)).cached for _ in range(3)] == [False, True, True]
    assert all([(await shop.once("search", s.Search(near(3), paged=True))).next for _ in range(8)])
    assert prepared_count(shop) == before + 1
