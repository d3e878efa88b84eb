"""The index alone on the reference workload: CPU for writes, searches, a purge and an inspection, memory and recall.

    python benchmarks/index.py [--chunks 4000000] [--dim 64] [--tenants 1000]

Searches go to tenants in proportion to their size, each with a new vector, so caches are as cold as in service.
"""

import asyncio
import hashlib
import json
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

import click
import numpy as np

from efface.base.items import Body, Chunk, Head, Item, Kind, RecordDetail, encode_detail
from efface.bench.workload import CHUNKS_PER_RECORD, Records, Workload, record_id
from efface.engine.index.arena import create_arena
from efface.engine.index.reader import IndexReader, Query, Work
from efface.engine.index.writer import IndexHeap, SliceIndex
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.reader import ChunkReader

T = TypeVar("T")
DETAIL = encode_detail(RecordDetail(["person"], [], b"{}"))
SEARCHES, SEARCHES_A_BATCH = 30_000, 30
RECALL_QUERIES = 400
PURGE_PASSES = 2
spent_s: dict[str, float] = {}


@contextmanager
def timing(name: str) -> Iterator[None]:
    start = time.process_time()
    yield
    spent_s[name] = spent_s.get(name, 0) + time.process_time() - start


def report(name: str, count: int, unit: str, extra: str = "") -> None:
    print(f"{name:18}{spent_s[name] * 1e6 / count:9.2f} us a {unit:7}{spent_s[name]:7.2f} s  {extra}", flush=True)


async def at_once(work: Callable[[], T]) -> T:
    return work()


def digest(number: int) -> bytes:
    return hashlib.blake2b(b"%d" % number, digest_size=16).digest()


def entries(block: Records) -> list[tuple[Item, range]]:
    chunks = [Chunk(block.text(row), vector.tobytes()) for row, vector in enumerate(block.vectors)]
    made = []
    for place, number in enumerate(block.numbers.tolist()):
        head = Head(digest(number), Kind.RECORD, version=1, subjects=digest(-(number // 12)))
        rows = slice(place * CHUNKS_PER_RECORD, (place + 1) * CHUNKS_PER_RECORD)
        made.append((Item(head, Body(record_id(number), "chunk", chunks[rows], DETAIL)), range(1, 5)))
    return made


async def load(workload: Workload, heap: IndexHeap) -> list[SliceIndex]:
    slices = [heap.open(0, digest(tenant), "") for tenant in range(workload.tenants)]
    for tenant, index in enumerate(slices):
        for block in workload.blocks(tenant):
            batch = entries(block)
            with timing("add"):
                index.add(batch)
            with timing("maintain"):
                while await index.maintain():
                    pass
    report("add", workload.records, "record")
    report("maintain", workload.records, "record", f"{heap.used_bytes / workload.chunks:.0f} bytes a chunk in all")
    return slices


def work_since(before: Work, reader: IndexReader, searches: int) -> str:
    counts = zip(Work._fields, reader.work, before, strict=True)
    return ", ".join(f"{(now - then) // searches} {name}" for name, now, then in counts)


def search(name: str, reader: IndexReader, tenants: list[int], queries: list[Query]) -> None:
    """In batches, as a serving process does it."""
    asked = [((0,), digest(tenant), query) for tenant, query in zip(tenants, queries, strict=True)]
    before = reader.work
    with timing(name):
        for start in range(0, len(asked), SEARCHES_A_BATCH):
            batch = asked[start : start + SEARCHES_A_BATCH]
            for hits, (_, tenant, query) in zip(reader.search_plain(batch), batch, strict=True):
                if not hits:
                    reader.search([(0, tenant)], query)
    report(name, len(asked), "search", work_since(before, reader, len(asked)))


def searches(workload: Workload, reader: IndexReader) -> None:
    rng = np.random.default_rng(1)
    for name in ("first touch", "vector", "keyword", "hybrid", "subject filter", "chunks only"):
        tenants = workload.query_tenants(rng, SEARCHES).tolist()
        vectors = [vector.tobytes() for vector in workload.query_vectors(rng, SEARCHES)]
        texts = [text.tobytes().decode() for text in workload.query_texts(rng, SEARCHES)]
        queries = [
            Query(
                None if name == "keyword" else vector,
                text if name in ("keyword", "hybrid") else None,
                subject=digest(-int(workload.starts[tenant] // 12 + 1)) if name == "subject filter" else None,
                kinds=["chunk"] if name == "chunks only" else None,
            )
            for tenant, vector, text in zip(tenants, vectors, texts, strict=True)
        ]
        search(name, reader, tenants, queries)


def recall(workload: Workload, reader: IndexReader) -> None:
    rng = np.random.default_rng(2)
    for tenant in (tenant for tenant in (0, 2, 9, 29, 99, 199, 999) if tenant < workload.tenants):
        vectors = np.vstack([block.vectors for block in workload.blocks(tenant)])
        queries, found, before = workload.query_vectors(rng, RECALL_QUERIES), 0, reader.work
        for query, scores in zip(queries, queries @ vectors.T, strict=True):
            tenth = np.partition(scores, -10)[-10]
            hits = json.loads(reader.search([(0, digest(tenant))], Query(query.tobytes()))[0])
            found += sum(hit["score"] >= tenth - 1e-5 for hit in hits)
        each = work_since(before, reader, RECALL_QUERIES)
        print(f"tenant {tenant:3}: {len(vectors):7} chunks, recall {found / RECALL_QUERIES / 10:.3f}, {each}")


async def erase(workload: Workload, slices: list[SliceIndex]) -> None:
    """A tenth of the records, from every tenant."""
    for number in range(PURGE_PASSES):
        for tenant, index in enumerate(slices):
            keys = [
                *map(digest, range(workload.starts[tenant] + number, workload.starts[tenant + 1], 10 * PURGE_PASSES))
            ]
            with timing("hide"):
                index.hide(keys)
            with timing("purge"):
                await index.purge()
            with timing("inspect"):
                findings = await index.inspect(bool, lambda keys: (), audit=False)
            if not findings.clean:
                raise RuntimeError(f"the purge left {findings.orphans} orphans")
    report("hide", workload.records // 10, "record")
    report("purge", workload.records // 10, "record")
    report("inspect", workload.records // 10, "record")


async def small_adds(workload: Workload, slices: list[SliceIndex]) -> None:
    rng, number = np.random.default_rng(3), workload.records
    for size, calls in (1, 20_000), (10, 3000):
        for tenant in workload.query_tenants(rng, calls).tolist():
            batch = entries(workload.draw_records(tenant, np.arange(number, number := number + size), rng))
            with timing(f"add {size} at a time"):
                slices[tenant].add(batch)
                while slices[tenant].due:
                    await slices[tenant].maintain()
        report(f"add {size} at a time", size * calls, "record")


@click.command()
@click.option("--chunks", default=4_000_000)
@click.option("--tenants", default=1000)
@click.option("--dim", default=64)
def main(chunks: int, tenants: int, dim: int) -> None:
    async def run() -> None:
        workload, arena = Workload(chunks, tenants, dim), create_arena(1, 1, 0)
        slices = await load(workload, IndexHeap(arena, 0, at_once))
        reader = IndexReader(arena, 0, ChunkReader(Path(), Cipher(None)))  # every row is in memory
        searches(workload, reader)
        recall(workload, reader)
        await erase(workload, slices)
        await small_adds(workload, slices)

    asyncio.run(run())


if __name__ == "__main__":
    main()
