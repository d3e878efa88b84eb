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
from tests.simulation.scripted import reach, simulated
from tests.simulation.storage import Drive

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
    """Nothing is cached, and the threads that read for searches can be held once they have."""

    def __init__(self, monkeypatch):
        self.calls, self.held, run = 0, None, Drive.run

        async def watched(disk, work):
            if "ChunkReader.fetch" not in repr(getattr(work, "func", "")):
                return await run(disk, work)
            self.calls += 1
            work()
            while self.held:
                await asyncio.sleep(0.001)
            return None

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
