"""Recall@10, search time and build time of one large slice, on real text and on made-up data of several kinds.

python experiments/benchmarks/index_recall.py [SENTENCES.npz...]      (made by experiments/sentence_vectors.py)
"""

import asyncio
import hashlib
import json
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TypeVar

import numpy as np

from efface.base.items import Body, Chunk, Head, Item, Kind, RecordDetail, encode_detail
from efface.bench.workload import Workload
from efface.engine.index.arena import create_arena
from efface.engine.index.reader import IndexReader, Query
from efface.engine.index.writer import IndexHeap

T = TypeVar("T")
ROWS, QUERIES = 130_000, 500
SLICES = [(0, bytes(16))]


def unit(vectors: np.ndarray) -> np.ndarray:
    return (vectors / np.linalg.norm(vectors, axis=1, keepdims=True)).astype(np.float32)


def data_sets(sentences: list[str]) -> Iterator[tuple[str, np.ndarray, np.ndarray]]:
    """Name, vectors, and queries that are not among them."""
    rng = np.random.default_rng(1)
    for path in sentences:
        saved = np.load(path)
        for share in 8, 3, 1:
            yield Path(path).stem, saved["vectors"][: len(saved["vectors"]) // share], saved["queries"]
    for dim in (64, 384):
        workload = Workload(ROWS, 1, dim)
        vectors = np.vstack([block.vectors for block in workload.blocks(0)])
        yield f"reference {dim}", vectors, workload.query_vectors(rng, QUERIES)
    centres = rng.standard_normal((256, 64))[rng.integers(256, size=ROWS + QUERIES)]
    for name, vectors in [("noisy 64", centres / 2), ("uniform 64", 0)]:
        vectors = unit(vectors + rng.standard_normal(centres.shape))
        yield name, vectors[QUERIES:], vectors[:QUERIES]


def nearest_ten(vectors: np.ndarray, queries: np.ndarray) -> list[set[int]]:
    return [set(np.argpartition(scores, -10)[-10:].tolist()) for scores in queries @ vectors.T]


def recall(found: list[list[int]], truth: list[set[int]]) -> float:
    return float(np.mean([len(best.intersection(some)) for some, best in zip(found, truth, strict=True)])) / 10


async def at_once(work: Callable[[], T]) -> T:
    return work()


async def measure(vectors: np.ndarray, queries: np.ndarray, truth: list[set[int]]) -> str:
    arena, detail = create_arena(1, 1, 0), encode_detail(RecordDetail([], [], b"{}"))
    index, reader = IndexHeap(arena, 0, at_once).open(*SLICES[0], ""), IndexReader(arena, 0, None)
    keys = [hashlib.blake2b(b"%d" % row, digest_size=16).digest() for row in range(len(vectors))]
    entries = [
        (Item(Head(keys[row], Kind.RECORD), Body(str(row), "chunk", [Chunk("", vector.tobytes())], detail)), [1])
        for row, vector in enumerate(vectors)
    ]
    started = time.process_time()
    for start in range(0, len(entries), 1000):
        index.add(entries[start : start + 1000])
        while await index.maintain():
            pass
    built = time.process_time()
    replies = [reader.search(SLICES, Query(query.tobytes()))[0] for query in queries]
    searched = time.process_time()
    index.hide(keys[::10])
    await index.purge()
    purged = time.process_time()
    found = recall([[int(hit["record"]) for hit in json.loads(reply)] for reply in replies], truth)
    search_us, scanned = (searched - built) * 1e6 / len(queries), reader.work.scanned // len(queries)
    upkeep = f"build {built - started:.2f} s, remove a tenth {purged - searched:.3f} s"
    return f"recall {found:.3f}, {search_us:.0f} us a search, {scanned} scanned, {upkeep}"


if __name__ == "__main__":
    for name, vectors, queries in data_sets(sys.argv[1:]):
        outcome = asyncio.run(measure(vectors, queries, nearest_ten(vectors, queries)))
        print(f"{name} x {len(vectors)}: {outcome}", flush=True)
