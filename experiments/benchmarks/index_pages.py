"""What `meta`, `collapse` and rows on disk add to a vector search of one tenant, and what a new axis costs its purge.

python experiments/benchmarks/index_pages.py [reference|helpdesk] [CHUNKS] [MEMORY_MB]
"""

import asyncio
import hashlib
import json
import os
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import numpy as np

from efface.base.disk import RealDisk
from efface.base.items import Body, Chunk, Head, Item, Kind, RecordDetail, encode_detail
from efface.bench.helpdesk.tickets import HelpDesk
from efface.bench.workload import Workload
from efface.engine.index.arena import create_arena
from efface.engine.index.reader import IndexReader, Query
from efface.engine.index.writer import IndexHeap
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.reader import ChunkReader
from efface.engine.storage.segment_store import SegmentStore

T = TypeVar("T")
CHUNKS, QUERIES, FOLDER, SLICES = 10, 300, "0/tenant", [(0, bytes(16))]
DETAIL = encode_detail(RecordDetail([], [], b'{"agent":"agent-17","status":"open","time":"2026-05-01T10:00:00Z"}'))
CASES: list[dict[str, Any]] = [
    {},
    {"collapse": True},
    {"k": 40},
    {"k": 40, "collapse": True},
    {"k": 40, "with_meta": True},
]


async def at_once(work: Callable[[], T]) -> T:
    return work()


def item_of(number: int, vectors: np.ndarray) -> Item:
    head = Head(
        hashlib.blake2b(b"%d" % number, digest_size=16).digest(), Kind.RECORD, number + 1, 1, chunks=len(vectors)
    )
    return Item(head, Body(str(number), "chunk", [Chunk("t" * 120, each.tobytes()) for each in vectors], DETAIL))


def cool(root: Path) -> None:
    for path in (root / FOLDER).iterdir():
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


async def main(root: Path, profile: str = "helpdesk", chunks: str = "200000", memory_mb: str = "8000") -> None:
    workload = HelpDesk(int(chunks), 1, 768) if profile == "helpdesk" else Workload(int(chunks), 1, 384)
    vectors, rng = np.vstack([block.vectors for block in workload.blocks(0)]), np.random.default_rng(1)
    disk, cipher, arena = RealDisk(root), Cipher(bytes(32)), create_arena(1, 1, int(memory_mb))
    store, stored = SegmentStore(disk, FOLDER, cipher), ChunkReader(disk, cipher)
    list(store.load())
    index = IndexHeap(arena, 0, at_once).open(*SLICES[0], FOLDER, read=partial(stored.vectors, FOLDER))
    reader = IndexReader(arena, 0, stored)
    for first in range(0, len(vectors), 2000):
        starts = range(first, min(first + 2000, len(vectors)), CHUNKS)
        items = [item_of(at, vectors[at : at + CHUNKS]) for at in starts]
        index.add(list(zip(items, store.put(items), strict=True)))
        while await index.maintain():
            pass
    await store.sync()
    for case in CASES:
        queries, before = workload.query_vectors(rng, QUERIES), reader.work
        asked, began_s = [Query(each.tobytes(), **case) for each in queries], time.thread_time()
        replies = [reader.search(SLICES, each)[0] for each in asked]
        search_us = (time.thread_time() - began_s) * 1e6 / QUERIES
        found = [{int(hit["record"]) + hit["chunk"] for hit in json.loads(reply)[:10]} for reply in replies[:100]]
        truth = np.argpartition(queries[:100] @ vectors.T, -10)[:, -10:]
        recall = np.mean([len(some.intersection(best)) for some, best in zip(found, truth, strict=True)]) / 10
        scanned, rescored = ((now - then) // QUERIES for now, then in zip(reader.work[:2], before[:2], strict=True))
        print(
            f"{case}: {search_us:.0f} us, {scanned} scanned, {rescored} rescored, {recall:.3f} of the nearest ten rows"
        )
    cold_s = np.zeros(2)
    for each in workload.query_vectors(rng, 20):
        cool(root)
        cold_s -= time.thread_time(), time.perf_counter()
        reader.search(SLICES, Query(each.tobytes()))
        cold_s += time.thread_time(), time.perf_counter()
    print("with a cold page cache: {:.0f} us of CPU, in {:.0f} us".format(*cold_s * 1e6 / 20))
    if anchors := index._parts[0].anchors:
        index.hide([anchors[0].key])
        began_s = time.thread_time()
        await index.purge()
        print(f"the purge of an anchor: {time.thread_time() - began_s:.2f} s")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=".") as folder:
        asyncio.run(main(Path(folder), *sys.argv[1:]))
