"""Pages by a cursor give every hit once, whoever answers them and whatever happens between them."""

import asyncio
from base64 import urlsafe_b64decode
from itertools import cycle

import numpy as np
import pytest
from msgspec.structs import replace

from efface.api import limits
from efface.api import schemas as s
from efface.base.errors import Refused
from tests.simulation.scripted import simulated

VECTORS = np.random.default_rng(1).normal(size=(1100, 8)).tolist()
MODES = {"vector": s.Search(VECTORS[0]), "words": s.Search(text="case"), "hybrid": s.Search(VECTORS[0], "case w1")}


def ticket(n, chunks=1, text=""):
    own = [s.Chunk(text or f"case w{n % 3}" + " x" * (n % 7), VECTORS[n + 100 * at]) for at in range(chunks)]
    return s.Record(f"ticket-{n}", [f"person-{n}"], own)


def names(hits):
    return [(hit.record, hit.chunk, hit.artifact) for hit in hits]


async def pages(shop, request):
    """Each is asked of another node."""
    request = replace(request, paged=True)
    for node in cycle(shop.world.machines):
        page = await shop.through(node).ask("search", request)
        assert not page.partial
        yield page
        if not page.next:
            return
        request = replace(request, cursor=page.next)


@pytest.mark.parametrize("shards", [1, 4])
@simulated(nodes=5, shards=4)
async def test_the_pages_hold_what_one_deep_search_finds(shop, shards):
    await shop.clients.put_tenant(shop.tenant, shards)
    await shop.store(*(ticket(n, chunks=2) for n in range(40)))
    await shop.store(s.Artifact("ticket-1", "summary", [s.Parent(record="ticket-1")], None, "case", VECTORS[999]))
    for request in MODES.values():
        for collapse, count in (False, 81), (True, 41):
            request = replace(request, collapse=collapse, with_meta=collapse)
            found = [page.hits async for page in pages(shop, request)]
            assert list(map(len, found)) == [10] * (count // 10) + [1]
            whole = await shop.ask("search", replace(request, k=100))
            assert names(hit for hits in found for hit in hits) == names(whole.hits) and whole.next is None


@pytest.mark.parametrize("mode", MODES)
@simulated(shards=2)
async def test_no_hit_repeats_or_is_skipped_while_records_come_change_move_and_are_erased(shop, mode):
    await shop.store(*map(ticket, range(60)))
    served, erased = [], set()
    async for page in pages(shop, MODES[mode]):
        assert not erased & {hit.record for hit in page.hits}
        served += [int(hit.record.removeprefix("ticket-")) for hit in page.hits]
        if len(served) == 20:
            await shop.spread(2)
        if len(served) <= 30:
            unserved = max(n for n in range(60) if n not in served and f"ticket-{n}" not in erased)
            for n in served[-1], served[-2], unserved:
                await shop.erase(f"person-{n}")
                erased.add(f"ticket-{n}")
            await shop.store(ticket(served[-3], text="case" + " y" * 30), ticket(60 + len(served), text="case w1"))
            await asyncio.sleep(1)  # for the cache
    assert len(served) == len(set(served))
    assert {n for n in [*range(60), 70, 80, 90] if f"ticket-{n}" not in erased} <= set(served)


@simulated(nodes=1)
async def test_a_cached_page_has_its_cursor_and_an_erasure_drops_it(shop):
    await shop.store(*map(ticket, range(30)))
    first = await shop.ask("search", s.Search(text="case", paged=True))
    request = s.Search(text="case", cursor=first.next)
    second, *again = [await shop.ask("search", request) for _ in range(5)]
    assert any(page.cached for page in again) and all(replace(page, cached=False) == second for page in again)
    await shop.erase(record=second.hits[0].record)
    assert names((await shop.ask("search", request)).hits)[:9] == names(second.hits[1:])


@simulated(nodes=1)
async def test_the_pages_end_at_the_most_hits_that_a_search_can_have(shop):
    await shop.store(*map(ticket, range(1100)))
    found = [page async for page in pages(shop, replace(MODES["hybrid"], k=333))]
    assert [len(page.hits) for page in found] == [333, 333, 333, 1]
    assert len({hit.record for page in found for hit in page.hits}) == limits.HITS


@simulated(nodes=1)
async def test_a_cursor_shows_nothing_of_its_hits_and_serves_no_other_search(shop):
    for tenant in shop, shop.other("other"):
        await tenant.store(*map(ticket, range(30)))
    request = s.Search(VECTORS[0], "case", paged=True)
    cursor = (await shop.ask("search", request)).next
    assert b"ticket" not in urlsafe_b64decode(cursor)
    request = replace(request, cursor=cursor)
    assert len((await shop.ask("search", replace(request, k=15, candidates=200, with_meta=True))).hits) == 15

    async def refusal(tenant, **changes):
        with pytest.raises(Refused) as refused:
            await tenant.once("search", replace(request, **changes))
        assert (refused.value.status, refused.value.code) == (400, "bad_cursor")
        return refused.value.message

    others = {"vector": VECTORS[1], "text": "w1", "match": "all", "kinds": ["chunk"], "collapse": True}
    for field, value in (others | {"filter": s.Filter(subject="person-1")}).items():
        assert "another search" in await refusal(shop, **{field: value})
    for tenant in "other", "unknown":
        assert "another search" in await refusal(shop.other(tenant))
    for bad in cursor[:-4], cursor[4:], cursor.swapcase(), f"{cursor} ", "0", "\u00e9":
        assert "the `next` of an earlier page" in await refusal(shop, cursor=bad)


def test_an_offset_cannot_go_with_a_cursor():
    with pytest.raises(ValueError, match="`offset` cannot go with"):
        s.Search(text="case", offset=10, cursor="x")
