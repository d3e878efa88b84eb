"""The index's share of a prepared search with the full working set: CPU, lines of memory and recall.

    python -m experiments.benchmarks.scan hold            prints where the index is, and keeps it until it is stopped
    python -m experiments.benchmarks.scan time PLACE      several processes search it at once, in batches with pauses

One index serves many trials of the kernel. EFFACE_KERNEL_LEVEL=1 times the AVX2 build.
"""

import argparse
import asyncio
import os
import signal
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.index import at_once, digest, load, recall
from efface.bench.workload import Workload
from efface.engine.index.arena import create_arena
from efface.engine.index.reader import IndexReader, Query, Work
from efface.engine.index.writer import IndexHeap
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.reader import ChunkReader

MOST_READERS = 16


def reader_of(place: str, slot: int) -> IndexReader:
    return IndexReader(os.open(place, os.O_RDWR), slot, ChunkReader(Path(), Cipher(None)))


async def hold(workload: Workload) -> None:
    arena = create_arena(1, MOST_READERS, 0)
    slices = await load(workload, IndexHeap(arena, 0, at_once))
    recall(workload, reader_of(place := f"/proc/{os.getpid()}/fd/{arena}", 0))
    print(f"{len(slices)} tenants are at {place}", flush=True)
    signal.pause()


def search(workload: Workload, options: argparse.Namespace, slot: int) -> list[float]:
    """For one search: microseconds, and then the reader's counts."""
    reader, rng, count = reader_of(options.place, slot), np.random.default_rng(), options.batch * options.batches
    packed = [reader.prepare([0], digest(tenant), Query(), 4 * workload.dim) for tenant in range(workload.tenants)]
    spent_s = 0.0
    for pause_s in 0, options.pause_ms / 1000:  # the first pass maps the pages
        prepared = [packed[tenant] for tenant in workload.query_tenants(rng, count).tolist()]
        vectors, before, spent_s = [each.tobytes() for each in workload.query_vectors(rng, count)], reader.work, 0.0
        for some in (slice(start, start + options.batch) for start in range(0, count, options.batch)):
            time.sleep(pause_s)
            asked, began_s = [bytearray(each) for each in vectors[some]], time.thread_time()
            if not all(reader.search_prepared(prepared[some], asked, reader.changes)):
                raise RuntimeError("a search was left unanswered")
            spent_s += time.thread_time() - began_s
    return [spent_s * 1e6 / count, *(np.subtract(reader.work, before) / count)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["hold", "time"])
    parser.add_argument("place", nargs="?")
    defaults = {"chunks": 2_000_000, "tenants": 1000, "dim": 384, "processes": 4, "batch": 50, "batches": 300}
    for name, default in {**defaults, "pause-ms": 5}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    workload = Workload(options.chunks, options.tenants, options.dim)
    if options.what == "hold":
        asyncio.run(hold(workload))
        return
    with ProcessPoolExecutor(options.processes) as pool:
        runs = [pool.submit(search, workload, options, slot) for slot in range(options.processes)]
        us, *counts = np.mean([run.result() for run in runs], axis=0)
    print(f"{us:.1f} us a search;", ", ".join(f"{n:.0f} {name}" for name, n in zip(Work._fields, counts, strict=True)))


if __name__ == "__main__":
    main()
