"""A search whose rows are on a cold disk is parked, and what happens meanwhile does not spoil its answer."""

import asyncio
import contextlib

import numpy as np
import pytest

from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.engine.index.parking import Parking
from efface.engine.search import LocalIndex
from efface.gate.gate import Gate
from efface.server.cache import ResultCache
from tests.simulation.scripted import PATIENCE_S, reach, simulated
from tests.simulation.storage import Drive
from tests.simulation.writes.test_following import deletion

VECTORS = np.random.default_rng(1).standard_normal((900, 16)).tolist()
NEAR = s.Search(VECTORS[-1], k=3)
KINDS = [
    NEAR,
    s.Search(text="w3 word899"),
    s.Search(VECTORS[-1], "w3"),
    s.Search(VECTORS[-1], filter=s.Filter(meta={"n": 3}), with_meta=True),
    s.Search(text="w3", filter=s.Filter(subject="p899"), with_meta=True, collapse=True),
]


def record(n):
    return s.Record(f"r{n}", [f"p{n}"], [s.Chunk(f"w{n % 7} word{n} " + "-" * 6000, VECTORS[n])], meta={"n": n % 7})


async def fill(shop):
    for first in range(0, len(VECTORS), 100):
        await shop.store(*map(record, range(first, first + 100)))
    await asyncio.sleep(1)


class ColdDisks:
    """Nothing is cached, and the threads that read for searches can be held once they have, or before."""

    def __init__(self, monkeypatch, reads_late=False):
        self.calls, self.held, run = 0, None, Drive.run

        async def watched(disk, work):
            if "ChunkReader.fetch" not in repr(getattr(work, "func", "")):
                return await run(disk, work)
            self.calls += 1
            if not reads_late:
                work()
            while self.held:
                await asyncio.sleep(0.01)
            return work()

        monkeypatch.setattr(Drive, "run", watched)
        monkeypatch.setattr(Drive, "read_cached", lambda *_: b"")
        monkeypatch.setattr(ResultCache, "get", lambda *_: None)

    async def park(self, shop):
        async def ask():
            with contextlib.suppress(Unavailable):
                return await shop.once("search", NEAR)

        self.held, calls = True, self.calls
        search = shop.world.spawn(ask())
        await reach("the search to be parked", lambda: self.calls > calls, 0.01)
        return search


@pytest.mark.parametrize(("nodes", "shards"), [(1, 1), (4, 1), (5, 3)])
def test_every_kind_of_search_answers_alike_from_a_cold_disk_and_needs_no_second_scan(monkeypatch, nodes, shards):
    async def answers(shop):
        machines = shop.world.machines
        replies = [await shop.through(node).once("search", kind) for node in machines for kind in KINDS]
        return [[(hit.text, hit.meta, round(hit.score, 3)) for hit in reply.hits] for reply in replies]

    @simulated(nodes=nodes, shards=shards, index_memory_mb=1)
    async def script(shop):
        await shop.spread(shards)
        await fill(shop)
        monkeypatch.setattr(Drive, "read_cached", Drive.read)
        assert all(warm := await answers(shop))
        disks = ColdDisks(monkeypatch)
        monkeypatch.delattr(LocalIndex, "search_long")
        assert await answers(shop) == warm
        assert disks.calls >= len(warm)

    script()


@pytest.mark.parametrize("waits", [True, False])
def test_an_erasure_completes_only_after_a_parked_search_has_let_go_of_its_rows(monkeypatch, waits):
    @simulated(nodes=1, index_memory_mb=1)
    async def script(shop):
        await fill(shop)
        if not waits:  # then the verification must object
            monkeypatch.setattr(Parking, "outlast", lambda *_: asyncio.sleep(0))
        early = await (disks := ColdDisks(monkeypatch)).park(shop)
        erasure = await shop.erase("p899")
        assert (await shop.status_after(10, erasure)).state != "complete"
        late, disks.held = shop.world.spawn(shop.ask("search", NEAR)), None
        assert await early
        assert "r899" not in {hit.record for hit in (await late).hits}
        assert (await shop.status_after(60, erasure)).state == "complete"

    script()


@simulated(nodes=1, index_memory_mb=1)
async def test_a_parked_search_asks_the_gate_again(shop, monkeypatch):
    await fill(shop)
    search = await (disks := ColdDisks(monkeypatch)).park(shop)
    monkeypatch.setattr(Gate, "stayed", lambda *_: False)
    disks.held = None
    assert await search is None


async def release(disks, search):
    disks.held = None
    return await search


@pytest.mark.parametrize("nodes", [1, 4])
def test_a_redaction_waits_for_a_parked_search_whose_answer_no_cache_keeps(monkeypatch, nodes):
    @simulated(nodes=nodes, index_memory_mb=1)
    async def script(shop):
        await fill(shop)
        get, disks = ResultCache.get, ColdDisks(monkeypatch)
        early = await disks.park(shop)
        monkeypatch.setattr(ResultCache, "get", get)
        redacted = s.Record("r899", ["p899"], [s.Chunk("nothing", VECTORS[-1])], revision=2, redact=True)
        erasure = (await shop.ask("write_records", s.WriteRecords([redacted]))).results[0].erasure
        assert (await shop.status_after(10, erasure)).state != "complete"
        await release(disks, early)
        for node in [*shop.world.machines] * 3:
            assert "word899" not in str(await shop.through(node).ask("search", NEAR))
        await shop.certificate(erasure)

    script()


@simulated(nodes=1, index_memory_mb=1)
async def test_a_parked_search_finds_its_rows_though_a_compaction_has_moved_them(shop, monkeypatch):
    def segments():
        return {path for path in shop.world.machines["n1"].disk.paths() if path.endswith(".seg")}

    await fill(shop)
    kept = {hit.record for hit in (await shop.once("search", NEAR)).hits}
    monkeypatch.setattr("tests.simulation.world.CLIENT_S", 2 * PATIENCE_S)
    disks, before = ColdDisks(monkeypatch, reads_late=True), segments()
    search = await disks.park(shop)
    await shop.store(*(deletion(f"r{n}") for n in range(len(VECTORS)) if f"r{n}" not in kept))
    await reach("a compaction", lambda: not before & segments(), 1)
    found = await release(disks, search)
    assert ({hit.record for hit in found.hits}, found.partial) == (kept, False)


@pytest.mark.parametrize("reads_late", [False, True])
def test_searches_that_are_parked_throughout_a_spread_have_each_hit_once(monkeypatch, reads_late):
    @simulated(nodes=4, shards=3, index_memory_mb=1)
    async def script(shop):
        async def check(kind):
            found = await shop.once("search", kind)
            assert ([hit.record for hit in found.hits], found.partial) == (expected[kinds.index(kind)], False)

        await shop.spread(1)
        await fill(shop)
        kinds = NEAR, KINDS[1], KINDS[3]
        expected = [[hit.record for hit in (await shop.once("search", kind)).hits] for kind in kinds]
        disks, spreading = ColdDisks(monkeypatch, reads_late), shop.world.spawn(shop.spread(3))
        while not spreading.done():
            disks.held, checks = True, [shop.world.spawn(check(kind)) for kind in kinds]
            await asyncio.sleep(0.15)
            await release(disks, asyncio.gather(*checks))
        assert disks.calls

    script()


@pytest.mark.parametrize("dim", [16, 8])
def test_a_parked_search_is_not_answered_under_another_model(monkeypatch, dim):
    @simulated(nodes=1, index_memory_mb=1)
    async def script(shop):
        await fill(shop)
        search = await (disks := ColdDisks(monkeypatch)).park(shop)
        await shop.ask("reembed", s.Reembed(model="new", dim=dim))
        assert await release(disks, search) is None

    script()


@simulated(nodes=1, index_memory_mb=1)
async def test_a_parked_search_of_a_tenant_that_has_gone_finds_nothing(shop, monkeypatch):
    await fill(shop)
    search = await (disks := ColdDisks(monkeypatch)).park(shop)
    erasure = await shop.erase(everything=True)
    assert (await shop.status_after(10, erasure)).state != "complete"
    assert (await release(disks, search)).hits == []
    await shop.certificate(erasure)
