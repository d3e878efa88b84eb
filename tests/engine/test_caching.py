"""Rows come back into memory after a start, and when memory is short it goes to the tenant that is searched."""

import os

import pytest

from efface.cluster.control.model import Tenant
from efface.engine.caching import RowCache
from efface.engine.index.heap import Blocks
from efface.engine.query import Query
from efface.engine.slice import Slice
from efface.engine.storage.reader import ChunkReader
from tests.engine.rig import TENANT, Rig
from tests.engine.test_start import VECTORS, fill, leftovers, wide
from tests.storage.samples import digest

QUERIES = [Query(vector.tobytes()) for vector in VECTORS[-20:]] + [Query(text="u5v0 u6v0")]


@pytest.fixture
async def rig():
    await fill(rig := Rig())
    await rig.restart()
    yield rig
    rig.close()


async def cache(*slices: Slice) -> None:
    assert not await RowCache(slices[0].context.heap, lambda: list(slices)).fill()


async def test_after_a_start_searches_leave_the_disk_and_answer_the_same(rig, monkeypatch):
    before = list(map(rig.search, QUERIES))
    assert rig.slice.index.has_rows_on_disk
    await cache(rig.slice)
    monkeypatch.setattr(rig.disk, "read", None)
    assert list(map(rig.search, QUERIES)) == before and not rig.slice.index.has_rows_on_disk


@pytest.mark.parametrize("when", ["before", "while it is read", "after"])
async def test_no_erased_row_stays_in_the_cache(rig, when, monkeypatch):
    def erase_first(reader, *given):
        rig.erase("p5")
        read_ahead(reader, *given)

    if when == "before":
        rig.erase("p5")
    elif when == "while it is read":
        read_ahead = ChunkReader.read_ahead
        monkeypatch.setattr(ChunkReader, "read_ahead", erase_first)
    await cache(rig.slice)
    rig.erase("p5")
    assert {hit["record"] for hit in rig.search(QUERIES[-1])} == {"r6"}
    assert await leftovers(rig, "p5") == {}
    heap = rig.slice.context.heap
    memory = bytes(heap.arena.bytes[heap.arena.region(0) :][: 8 * heap.used_bytes])
    assert b"u6v0" in memory and not any(f"u{number}v0".encode() in memory for number in range(5, 3000, 200))


async def test_content_that_rotted_is_found_as_it_is_cached(rig):
    path = rig.disk.paths()[1]
    rig.disk.flip_bit(path, rig.disk.size(path) - 10)
    await RowCache(rig.slice.context.heap, lambda: [] if rig.failures else [rig.slice]).fill()
    assert rig.failures[0] == (rig.slice, True)


async def test_short_memory_goes_to_the_tenant_that_is_searched(rig):
    context, arena = rig.slice.context, rig.slice.context.heap.arena
    rig.state.tenants[digest("idle")] = Tenant(b"")
    idle = Slice(context, 0, digest("idle"))
    idle.admit([wide(number) for number in range(1, 3000)])
    idle.admit([wide(number, seqno=5000) for number in range(1, 10)])
    arena.budget_bytes = context.heap.used_bytes
    rows = RowCache(context.heap, lambda: [idle, rig.slice])
    await rows.fill()
    assert not idle.index.has_rows_on_disk
    arena.note_searches(TENANT, 1000)
    await rows.fill()
    assert idle.index.has_rows_on_disk and context.heap.spare_bytes > -(2 << 20)
    assert rig.slice.index.has_cached_rows
    idle.close()


async def test_trimming_gives_back_holes_and_nothing_else(rig):
    heap, before = rig.slice.context.heap, list(map(rig.search, QUERIES))
    blocks = Blocks(heap.heap, 1)
    taken = [blocks.store(b"x" * (700 << 10)) for _ in range(40)]
    for offset in taken[::2]:
        blocks.free(offset)
    heap.arena.budget_bytes, resident = 0, os.fstat(rig._arena).st_blocks
    await RowCache(heap, list).trim()
    assert 512 * (resident - os.fstat(rig._arena).st_blocks) > 10 << 20
    assert all(heap.arena.bytes[offset : offset + (700 << 10)] == b"x" * (700 << 10) for offset in taken[1::2])
    assert list(map(rig.search, QUERIES)) == before
