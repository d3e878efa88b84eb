"""A hit's text, `meta` and filter are of one version, and a page of results is the same on any number of shards."""

import asyncio
import random
from itertools import count

import pytest

from efface.api import schemas as s
from efface.server.cache import STALE_S
from tests.simulation.plain import record
from tests.simulation.scripted import simulated

PUBLIC, PRIVATE = {"access": "public"}, {"access": "private"}


def search(shop, **fields):
    return shop.ask("search", s.Search(**{"text": "case", "with_meta": True, **fields}))


@simulated(nodes=1)
async def test_a_cached_hit_gets_no_meta_that_its_filter_rules_out(shop):
    public = s.Filter(meta=PUBLIC)
    await shop.store(record("r1", "case as it was", meta=PUBLIC), record("r2", "case", meta=PUBLIC))
    await asyncio.sleep(1)
    for _ in range(8):  # so that each serving process has it
        assert len((before := await search(shop, filter=public)).hits) == 2
    await shop.store(record("r1", "case as it is", meta=PRIVATE))
    soon = await search(shop, filter=public)
    await asyncio.sleep(STALE_S)
    found = await search(shop, filter=public)
    assert ([(hit.record, hit.meta) for hit in found.hits], found.partial) == ([("r2", PUBLIC)], False)
    assert soon.hits == (before if soon.cached else found).hits


@simulated(nodes=5, shards=4)
async def test_a_record_that_never_stands_still_is_given_whole_and_in_one_version_during_a_spread(shop):
    async def change():
        for turn in count(1):
            await shop.store(record("r0", f"case {turn}", meta={"turn": turn}))

    await shop.store(*(record(f"r{n}", "case 0", meta={"turn": 0}) for n in range(200)))
    await asyncio.sleep(1)
    changing, spreading = shop.world.spawn(change()), shop.world.spawn(shop.spread(3))
    while not spreading.done():
        found = await search(shop, k=1000)
        assert (len(found.hits), found.partial) == (200, False)
        assert all(hit.text == f"case {hit.meta['turn']}" for hit in found.hits)
        await asyncio.sleep(0.01)
    changing.cancel()


@pytest.mark.parametrize(("shards", "memory_mb"), [(1, 64), (1, 1), (4, 64), (4, 1)])
def test_pages_hold_each_ticket_once_with_its_meta(shards, memory_mb):
    def ticket(n):
        chunks = [s.Chunk("case" + " x" * (n + at), [1.0, (n + at) / 50] + [0.0] * 1022) for at in (2, 0, 1)]
        return s.Record(f"r{n}", [f"p{n}"], chunks * 2, meta={"n": n})

    @simulated(nodes=5, shards=4, index_memory_mb=memory_mb)
    async def script(shop):
        await shop.spread(shards)
        for first in 60, 30, 0:
            await shop.store(*map(ticket, range(first, first + 30)))
        await asyncio.sleep(1)
        vector = [1.0] + [0.0] * 1023
        for node in shop.world.machines:
            for mode in {}, {"vector": vector}, {"vector": vector, "text": None}:
                pages = [await search(shop.through(node), **mode, collapse=True, k=40, offset=at) for at in (0, 40, 80)]
                hits = [(hit.record, hit.chunk % 3, hit.meta) for page in pages for hit in page.hits]
                assert hits == [(f"r{n}", 1, {"n": n}) for n in range(90)]

    script()


@pytest.mark.parametrize("shards", [2, 3, 5])
@simulated(nodes=5, shards=5)
async def test_a_collapsed_search_shows_the_best_chunk_of_each_ticket_through_any_node(shop, shards):
    words, chance = [f"w{n}" for n in range(12)], random.Random(0)

    def ticket(n):
        return s.Record(f"r{n}", [f"p{n}"], [s.Chunk(word) for word in chance.sample(words, 3)])

    await shop.spread(shards)
    await shop.store(*map(ticket, range(60)))
    await asyncio.sleep(1)
    text, best = " ".join(words), {}
    for hit in (await search(shop, text=text, k=180)).hits:
        best.setdefault(hit.record, hit.score)
    assert len(best) == 60
    for node in shop.world.machines:
        found = await search(shop.through(node), text=text, k=60, collapse=True)
        assert {hit.record: hit.score for hit in found.hits} == best


def test_an_offset_past_the_last_possible_hit_is_refused():
    s.Search(text="case", k=10, offset=990)
    with pytest.raises(ValueError, match="`offset` and `k`"):
        s.Search(text="case", k=10, offset=991)
