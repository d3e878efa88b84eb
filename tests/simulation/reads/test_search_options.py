"""Weights, phrases, paths and alternatives give the same hits on every node, and none of an erased person."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from efface.api import limits
from efface.api import schemas as s
from efface.server.search_phrases import Phrase
from tests.simulation.reads.test_search_cursors import VECTORS, names, pages, ticket
from tests.simulation.scripted import simulated

spread = pytest.mark.parametrize("shards", [1, 4])
EITHER = s.Filter(meta={"$or": [{"via.channel": "web"}, {"n": {"$gte": 28}, "via.channel": "email"}], "n": {"$ne": 0}})


async def everywhere(shop, request):
    replies = [await shop.through(node).ask("search", request) for node in shop.world.machines]
    assert all(names(reply.hits) == names(replies[0].hits) and not reply.partial for reply in replies)
    return replies[0].hits


def numbers(hits):
    return sorted(int(hit.record.removeprefix("ticket-")) for hit in hits)


@spread
@simulated(nodes=5, shards=4)
async def test_a_score_is_the_weighted_sum_of_the_two_ranks(shop, shards):
    await shop.clients.put_tenant(shop.tenant, shards)
    await shop.store(*map(ticket, range(40)))
    by_vector = names(await everywhere(shop, s.Search(VECTORS[0], k=100)))
    by_words = names(await everywhere(shop, s.Search(text="w1", k=100)))
    for vector, text in (1, 1), (3, 0.5), (0.1, 10), (1, 0), (0, 1):
        scores = {name: vector / (60 + rank) for rank, name in enumerate(by_vector, 1)}
        for rank, name in enumerate(by_words, 1):
            scores[name] += text / (60 + rank)
        hits = await everywhere(shop, s.Search(VECTORS[0], "w1", weights=s.Weights(vector, text)))
        expected = pytest.approx([hit.score for hit in hits], abs=1e-6)
        assert [scores[name] for name in names(hits)] == expected
        assert sorted(scores.values(), reverse=True)[:10] == expected


@spread
@simulated(nodes=5, shards=4)
async def test_a_phrase_finds_only_its_words_in_a_row(shop, shards):
    await shop.clients.put_tenant(shop.tenant, shards)
    texts = "declined card", "a long story of how my Card, declined again, failed", "card was declined"
    await shop.store(*(ticket(n, chunks=2, text=texts[n % 3]) for n in range(45)))
    await shop.erase("person-1")
    for vector in None, VECTORS[0]:
        request = s.Search(vector, "card declined", match="phrase", collapse=True)
        whole = await everywhere(shop, replace(request, k=100))
        assert numbers(whole) == list(range(4, 45, 3))
        assert names([hit async for page in pages(shop, request) for hit in page.hits]) == names(whole)
        assert names(await everywhere(shop, replace(request, offset=3, k=4))) == names(whole[3:7])
        assert len(await everywhere(shop, replace(request, k=100, collapse=False))) == 28


@simulated(nodes=1)
async def test_a_phrase_says_so_if_too_many_hits_have_its_words(shop):
    await shop.store(*(ticket(n, text="not to be") for n in range(limits.HITS)))
    await shop.store(replace(ticket(1000, text="it is to be or not to be at all"), meta={"rare": True}))
    request = s.Search(text="be or", match="phrase")
    assert numbers(await everywhere(shop, request)) == [1000]
    assert len(await everywhere(shop, replace(request, text="to be"))) == 10
    await shop.store(replace(ticket(1001, text="it is to be not so at all"), meta={"rare": True}))
    reply = await shop.ask("search", request := replace(request, text="be not"))
    assert (reply.hits, reply.partial, reply.too_common) == ([], True, True)
    assert numbers(await everywhere(shop, replace(request, filter=s.Filter(meta={"rare": True})))) == [1001]


@simulated(nodes=1)
async def test_no_certificate_comes_while_erased_hits_wait_to_be_read_for_a_phrase(shop):
    cut_from, request, other = Phrase.cut_from, s.Search(text="card declined", match="phrase"), shop.other("other")

    async def slowly(phrase, found):
        await asyncio.sleep(4 * (b"long" in found))
        return await cut_from(phrase, found)

    await shop.store(ticket(0, text="card declined"))
    await other.store(ticket(0, text="card declined, at long last"))
    with patch.object(Phrase, "cut_from", slowly):
        shop.world.spawn(other.ask("search", request))
        await asyncio.sleep(0.1)
        waiting = shop.world.spawn(shop.ask("search", request))
        await asyncio.sleep(0.1)
        await shop.certificate(await shop.erase("person-0"))
        assert waiting.done()


@spread
@simulated(nodes=5, shards=4)
async def test_searches_and_scans_take_paths_and_alternatives(shop, shards):
    await shop.clients.put_tenant(shop.tenant, shards)
    metas = ({"n": n, "via": {"channel": "email" if n % 10 else "web"}} for n in range(32))
    await shop.store(*(replace(ticket(n), meta=meta) for n, meta in enumerate(metas)))
    await shop.erase("person-20")
    expected = [10, 28, 29, 30, 31]
    for request in s.Search(VECTORS[0]), s.Search(text="case"), s.Search(VECTORS[0], "case"):
        assert numbers(await everywhere(shop, replace(request, filter=EITHER))) == expected
    assert sorted(record.meta["n"] for record in (await shop.ask("scan", s.Scan(EITHER))).records) == expected
