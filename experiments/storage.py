"""Times one slice on a real disk: put, load, reads, shredding and inspection, and how long each stalls the event loop.

python experiments/storage.py [--records 130000] [--dim 64] [--plain]
"""

import argparse
import asyncio
import gc
import os
import random
import tempfile
import time
from collections.abc import Awaitable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

import uvloop

from efface.base.disk import RealDisk
from efface.base.items import Body, Chunk, Head, Item, Kind
from efface.engine.lineage.encoding import encode
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.inspect import inspect
from efface.engine.storage.reader import ChunkReader
from efface.engine.storage.segment_store import SegmentStore

T = TypeVar("T")
FIRST = 1 << 32


def make_records(count: int, dim: int) -> list[Item]:
    chunks = [Chunk(os.urandom(60).hex(), os.urandom(4 * dim)) for _ in range(4)]
    return [
        Item(
            Head(os.urandom(16), Kind.RECORD, FIRST + n, 1, FIRST + n, os.urandom(16), chunks=4),
            Body(f"record-{n}", "chunk", chunks, os.urandom(30)),
        )
        for n in range(count)
    ]


def make_summaries(records: int, dim: int) -> list[Item]:
    sizes = [200] * (records // 50) + [4000] * (records // 1000)
    body = Body("summary", "summary", [Chunk("x" * 1000, os.urandom(4 * dim))], b"")
    sources = (encode(random.sample(range(FIRST, FIRST + records), size)) for size in sizes)
    return [Item(Head(os.urandom(16), Kind.ARTIFACT, sources=one, chunks=1), body) for one in sources]


@contextmanager
def timed(name: str, count: int) -> Iterator[None]:
    start = time.thread_time()
    yield
    print(f"{name:<40}{(time.thread_time() - start) / count * 1e6:8.2f} us of CPU each")


async def watched(name: str, work: Awaitable[T]) -> T:
    """Reports the time taken, and the latest that a 1 ms timer fired meanwhile."""
    gc.freeze()  # a collection of this script's own items is not the segment store's pause
    task, start, stall_s = asyncio.ensure_future(work), time.perf_counter(), 0.0
    while not task.done():
        before = time.perf_counter()
        await asyncio.sleep(0.001)
        stall_s = max(stall_s, time.perf_counter() - before - 0.001)
    print(f"{name:<40}{(time.perf_counter() - start) * 1e3:8.1f} ms, longest stall {stall_s * 1e3:.1f} ms")
    return task.result()


async def measure(root: Path, count: int, dim: int, cipher: Cipher) -> None:
    disk, records = RealDisk(root), make_records(count, dim)
    segment_store, locators = SegmentStore(disk, "slice", cipher), []
    with timed("put, 250 records a batch", count):
        for at in range(0, count, 250):
            locators += segment_store.put(records[at : at + 250])
    with timed("put, 1 record a batch", 2000):
        for item in records[-2000:]:
            segment_store.put([item])
    print(f"{'disk bytes a chunk':<40}{segment_store.nbytes / (count + 2000) / 4:8.1f}")
    segment_store.put(make_summaries(count, dim))
    await segment_store.shred()

    with timed("load", len(segment_store)):
        segment_store = SegmentStore(disk, "slice", cipher)
        for _ in segment_store.load():
            pass
    print(f"{'memory bytes a key':<40}{segment_store._table.row_bytes / len(segment_store):8.1f}")
    reader, wanted = (
        ChunkReader(root, cipher),
        [random.choice(one) for one in random.choices(locators[:-2000], k=100_000)],
    )
    with timed("read a chunk", len(wanted)):
        for locator in wanted:
            reader.read("slice", locator)
    keys = [item.head.key for item in records]
    for name, batches in (
        ("scattered", [random.sample(keys, 200) for _ in range(200)]),
        ("in a run", [keys[at : at + 200] for at in random.choices(range(count - 200), k=200)]),
    ):
        with timed(f"get_many, 200 records {name}", 200 * 200):
            for batch in batches:
                segment_store.get_many(batch)

    keys_wanted = random.choices(keys, k=40_000)
    with timed("get_body, scattered", len(keys_wanted)):
        for key in keys_wanted:
            segment_store.get_body(key)

    await segment_store.shred()
    tombstones = os.urandom(16 * 8000)
    for audit in (False, True):
        look = inspect(disk, "slice", cipher, tombstones, audit=audit, upto=segment_store.shredded)
        await watched(f"inspect, audit={audit}", look)
    for erased in (12, count // 10):
        segment_store.drop(random.sample(keys, erased))
        written = await watched(f"shred {erased} scattered records", segment_store.shred())
    print(f"{'bytes written for each of content':<40}{written / erased / (4 * (120 + 4 * dim)):8.2f}")
    await watched(
        "inspect after that", inspect(disk, "slice", cipher, tombstones, audit=False, upto=segment_store.shredded)
    )
    await watched("destroy", segment_store.destroy())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=130_000)
    parser.add_argument("--dim", type=int, default=64)
    parser.add_argument("--plain", action="store_true", help="turn encryption off")
    options = parser.parse_args()
    cipher = Cipher(None if options.plain else os.urandom(32))
    with tempfile.TemporaryDirectory() as root:
        uvloop.run(measure(Path(root), options.records, options.dim, cipher))


if __name__ == "__main__":
    main()
