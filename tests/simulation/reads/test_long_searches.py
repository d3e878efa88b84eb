"""A search that takes long does so away from the event loop, and what happens meanwhile does not spoil its answer."""

import asyncio
import contextlib
from collections import Counter

import pytest

from efface.api import schemas as s
from efface.base.errors import Overloaded
from efface.engine.index import reader
from efface.engine.storage.reader import ChunkReader
from efface.server import long_searches
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.storage import Drive

WORDS = [f"w{number}" for number in range(1500)]
LONG = s.Search(text=" ".join(WORDS), k=1000)


class Threads:
    """Tells the work of a search's thread from the loop's, and can keep a thread from ending."""

    def __init__(self, monkeypatch):
        self.where, self.begun, self.is_held = "loop", 0, False
        run = Drive.run

        async def watched(disk, work):
            if "_search_in_thread" not in repr(getattr(work, "func", "")):
                return await run(disk, work)
            self.begun += 1
            self.where = "thread"
            found = work()
            self.where = "loop"
            while self.is_held:
                await asyncio.sleep(0.001)
            return found

        monkeypatch.setattr(Drive, "run", watched)


async def fill(shop, count=60):
    await shop.store(*(s.Record(f"r{n}", [f"p{n}"], [s.Chunk(" ".join(WORDS[n::60]), [1.0])]) for n in range(count)))
    await asyncio.sleep(1)
    return {f"r{n}" for n in range(count)}


@simulated(nodes=1, index_memory_mb=1)
async def test_no_step_of_a_search_reads_thousands_of_rows_from_disk_and_none_is_read_twice(shop, monkeypatch):
    for n in range(100):
        await shop.store(s.Record(f"r{n}", ["ada"], [s.Chunk("t", [1.0] * 64)] * 450))
    await asyncio.sleep(1)
    threads, reads, read = Threads(monkeypatch), Counter(), ChunkReader._opened
    monkeypatch.setattr(
        ChunkReader, "_opened", lambda *given: reads.update({threads.where: len(given[1].locators)}) or read(*given)
    )
    reply = await shop.ask("search", s.Search([1.0] * 64, k=10))
    assert (len(reply.hits), reply.partial) == (10, True)
    assert reads["loop"] < 1000
    assert reads["thread"] == reader.lib.MAX_ON_DISK


@pytest.mark.parametrize("shards", [1, 3])
@pytest.mark.parametrize("vector", [None, [1.0]])
def test_no_step_of_a_keyword_search_grows_with_the_query_and_every_node_answers_alike(monkeypatch, shards, vector):
    @simulated(nodes=5, shards=3)
    async def script(shop):
        await shop.spread(shards)
        stored, request = await fill(shop), s.Search(vector, LONG.text, k=100)
        with monkeypatch.context() as patch:
            patch.setattr(reader, "_FEW_TERMS", 1 << 20, raising=False)
            expected = (await shop.ask("search", s.Search(vector, LONG.text, k=101))).hits
        assert {hit.record for hit in expected} == stored
        threads, longest, head = Threads(monkeypatch), Counter(), reader._head

        def note(sources, vector_bytes, text_bytes, *rest):
            longest[threads.where] = max(longest[threads.where], text_bytes)
            return head(sources, vector_bytes, text_bytes, *rest)

        monkeypatch.setattr(reader, "_head", note)
        for node in shop.world.machines:
            assert await shop.through(node).once("search", request) == s.Hits(expected, False, False)
        assert longest["loop"] < 100 < longest["thread"]

    script()


@simulated(nodes=1)
async def test_an_erasure_is_acknowledged_beside_a_long_search_and_completes_only_after_it(shop, monkeypatch):
    threads, other = Threads(monkeypatch), shop.other("other")
    await fill(shop)
    await other.store(record("r", "text"))
    threads.is_held = True
    early = shop.world.spawn(shop.ask("search", LONG))
    await reach("the search to begin", lambda: threads.begun, 0.01)
    assert (await other.status_after(30, await other.erase("ada"))).state == "complete"
    erasure = await shop.erase("p0")
    assert (await shop.status_after(10, erasure)).state != "complete"
    late = shop.world.spawn(shop.ask("search", LONG))
    threads.is_held = False
    await early
    assert "r0" not in {hit.record for hit in (await late).hits}
    assert (await shop.status_after(30, erasure)).state == "complete"


@simulated(nodes=1)
async def test_a_long_search_that_waits_for_its_turn_leaves_out_who_is_erased_meanwhile(shop, monkeypatch):
    threads, stored = Threads(monkeypatch), await fill(shop)
    threads.is_held = True
    first, second = (shop.world.spawn(shop.once("search", LONG)) for _ in range(2))
    await reach("a search to begin", lambda: threads.begun, 0.01)
    await shop.erase("p0")
    threads.is_held = False
    found = [{hit.record for hit in (await search).hits} for search in (first, second)]
    assert sorted(found, key=len) == [stored - {"r0"}, stored]


@pytest.mark.parametrize("nodes", [1, 5])
def test_long_searches_are_whole_while_their_tenant_is_spread(monkeypatch, nodes):
    @simulated(nodes=nodes, shards=3)
    async def script(shop):
        threads, stored = Threads(monkeypatch), await fill(shop)
        spreading = shop.world.spawn(shop.spread(3))
        while not spreading.done():
            threads.is_held = True
            searches = [shop.world.spawn(shop.through(node).ask("search", LONG)) for node in shop.world.machines]
            await asyncio.sleep(0.1)
            threads.is_held = False
            for reply in await asyncio.gather(*searches):
                assert (sorted(hit.record for hit in reply.hits), reply.partial) == (sorted(stored), False)

    script()


@simulated(nodes=1)
async def test_tenants_take_turns_with_long_searches_and_one_that_crowds_is_refused(shop, monkeypatch):
    monkeypatch.setattr(long_searches, "WAITING_A_TENANT", 5)
    threads, other, answered = Threads(monkeypatch), shop.other("other"), []
    await fill(shop), await fill(other)

    async def search(tenant):
        with contextlib.suppress(Overloaded):
            await tenant.once("search", LONG)
            answered.append(tenant)

    threads.is_held = True
    searches = [shop.world.spawn(search(shop)) for _ in range(10)]
    assert await within(1, lambda: sum(each.done() for each in searches) >= 4, 0.01)
    searches.append(shop.world.spawn(search(other)))
    await asyncio.sleep(0.1)
    threads.is_held = False
    await asyncio.gather(*searches)
    assert answered.index(other) == 1
    assert 5 <= answered.count(shop) <= 6


def disturb(monkeypatch, disturbance, times):
    """In the midst of so many passes over many words. Returns the list of those passes."""
    passes, search = [], reader.IndexReader._search

    def disturbed(index, entries, lives, query, flags):
        found = search(index, entries, lives, query, flags)
        if query.text == LONG.text and len(passes) < times:
            passes.append(disturbance(index))
        return found

    monkeypatch.setattr(reader.IndexReader, "_search", disturbed)
    return passes


def take_the_pin(index):
    index._arena.unpin(index._pin, index._reader.mine)


@simulated(nodes=1)
async def test_a_long_search_does_not_start_again_because_another_tenants_slice_closes(shop, monkeypatch):
    stored = await fill(shop)
    passes = disturb(monkeypatch, lambda index: index._arena.count_change(), 10)
    assert {hit.record for hit in (await shop.once("search", LONG)).hits} == stored
    assert len(passes) == 1


@simulated(nodes=1)
async def test_an_interrupted_search_is_whole_in_a_later_turn(shop, monkeypatch):
    stored, threads = await fill(shop), Threads(monkeypatch)
    disturb(monkeypatch, take_the_pin, 5)
    reply = await shop.once("search", LONG)
    assert ({hit.record for hit in reply.hits}, reply.partial, threads.begun) == (stored, False, 3)


@simulated(nodes=1)
async def test_a_search_that_is_always_interrupted_is_refused_and_holds_up_nobody(shop, monkeypatch):
    async def slowly(disk, work):
        if "_search_in_thread" in repr(getattr(work, "func", "")):
            await asyncio.sleep(0.4)
        return await run(disk, work)

    async def be_refused():
        with pytest.raises(Overloaded):
            await shop.once("search", LONG)

    other, run = shop.other("other"), Drive.run
    await fill(shop), await fill(other)
    monkeypatch.setattr(Drive, "run", slowly)
    passes = disturb(monkeypatch, take_the_pin, 1000)
    doomed = shop.world.spawn(be_refused())
    await reach("an interruption", lambda: passes, 0.01)
    assert (await other.once("search", s.Search(text=" ".join(WORDS[1:])))).hits
    assert not doomed.done()
    await doomed
    assert (await shop.status_after(30, await shop.erase("p0"))).state == "complete"
