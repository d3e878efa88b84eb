"""How the cost and recall of a search change as one tenant grows. Only the compact index is resident.

    python benchmarks/index_growth.py [--dim 384] SIZE...

The time is that of the scan, up to the candidates whose vectors would be read from disk. Recall is among those.
"""

import asyncio
import os
import time
from typing import Any

import click
import numpy as np
from index import at_once, digest, entries, spent_s, timing, work_since

from efface.bench.workload import CHUNKS_PER_RECORD, Workload
from efface.engine.index.arena import create_arena
from efface.engine.index.reader import IndexReader, Query
from efface.engine.index.writer import IndexHeap

SLICES = [(0, digest(0))]
QUERIES, JUDGED, K = 2000, 300, 10


class Reads:
    """Notes which rows a search asks the disk for."""

    def __init__(self) -> None:
        self.locators: set[int] = set()

    def fetch(self, asked: Any, may_wait: bool) -> None:
        for reads in asked:
            self.locators.update(reads.locators)
            reads.blocks = [b""] * len(reads.locators)

    def chunks_in(self, reads: Any) -> list[Any]:
        return [None] * len(reads.locators)

    metas_in = vectors_in = chunks_in

    def chunk_at(self, reads: Any, place: int) -> Any:
        raise LookupError

    def unwiped_buffers(self) -> int:
        return 0


class Truth:
    """The nearest rows of each query, among those seen so far."""

    def __init__(self, queries: np.ndarray) -> None:
        self.queries, self.seen = queries, 0
        self.scores, self.rows = np.full((len(queries), K), -np.inf), np.zeros((len(queries), K), np.int64)

    def see(self, vectors: np.ndarray) -> None:
        new = self.queries @ vectors.T
        for query in np.flatnonzero(new.max(axis=1) > self.scores.min(axis=1)):
            scores = np.r_[self.scores[query], new[query]]
            best = np.argpartition(scores, -K)[-K:]
            self.scores[query] = scores[best]
            self.rows[query] = np.r_[self.rows[query], self.seen + np.arange(len(vectors))][best]
        self.seen += len(vectors)


def measure(arena: int, queries: np.ndarray, truth: Truth) -> str:
    reads, found = Reads(), 0
    reader = IndexReader(arena, 0, reads)
    for query, rows in zip(truth.queries, truth.rows.tolist(), strict=True):
        reads.locators.clear()
        reader.search(SLICES, Query(query.tobytes()))
        found += len(reads.locators.intersection(rows))
    before, began = reader.work, time.process_time()
    reader._on_disk.clear()  # or it would pass over these
    for query in queries:  # one call has a budget of a few milliseconds
        reader.search_plain([([0], digest(0), Query(query.tobytes()))])
    search_us = (time.process_time() - began) * 1e6 / len(queries)
    return f"recall {found / truth.rows.size:.3f}, {search_us:.0f} us, {work_since(before, reader, len(queries))}"


async def grow(dim: int, sizes: list[int]) -> None:
    workload, arena = Workload(sizes[-1], 1, dim, words=1), create_arena(1, 1, 1)
    heap = IndexHeap(arena, 0, at_once)
    index = heap.open(*SLICES[0], "")
    queries = workload.query_vectors(np.random.default_rng(1), QUERIES)
    truth = Truth(queries[:JUDGED])
    for block in workload.blocks(0):
        rows = np.arange(len(block.vectors)).reshape(-1, CHUNKS_PER_RECORD) + truth.seen
        batch = [(item, locators) for (item, _), locators in zip(entries(block), rows.tolist(), strict=True)]
        truth.see(block.vectors)
        with timing("build"):
            index.add(batch)
            while await index.maintain():
                pass
        if truth.seen >= sizes[0]:
            sizes.pop(0)
            resident = os.fstat(arena).st_blocks * 512 / truth.seen
            costs = f"{spent_s['build'] * 1e6 / truth.seen:.1f} us to build and {resident:.0f} bytes a chunk"
            print(f"{truth.seen}: {measure(arena, queries, truth)}; {costs}", flush=True)


@click.command(help=__doc__)
@click.argument("sizes", type=int, nargs=-1, required=True)
@click.option("--dim", default=384)
def main(sizes: tuple[int, ...], dim: int) -> None:
    asyncio.run(grow(dim, sorted(sizes)))


if __name__ == "__main__":
    main()
