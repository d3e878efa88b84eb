"""How much of a record to seal as one block: a chunk, 2 KiB, or all of it. See journal/storage.md.

python -m experiments.storage_blocks
"""

import os
import random
import tempfile
import time
from pathlib import Path
from unittest.mock import patch

from efface.base.disk import RealDisk
from efface.base.items import Item
from efface.engine.storage import frames, reader
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.segment_store import SegmentStore
from experiments.storage import make_records

BLOCK_BYTES = {"a chunk": 500, "2 KiB": 2048, "4 KiB": 4096, "the record": 8192}


def measure_us(records: list[Item], block_bytes: int) -> tuple[float, float, float]:
    cipher = Cipher(os.urandom(32))
    with (
        tempfile.TemporaryDirectory() as root,
        patch.object(frames, "BLOCK_BYTES", block_bytes),
        patch.object(reader, "_FIRST_READ_BYTES", max(block_bytes, 2048) + 256),
    ):
        segment_store, chunks = (
            SegmentStore(RealDisk(Path(root)), "slice", cipher),
            reader.ChunkReader(Path(root), cipher),
        )
        start = time.thread_time()
        locators = [one for at in range(0, len(records), 250) for one in segment_store.put(records[at : at + 250])]
        put = time.thread_time() - start
        wanted = [random.choice(one) for one in random.sample(locators, len(records))]
        keys = [item.head.key for item in random.sample(records, len(records))]
        start = time.thread_time()
        for locator in wanted:
            chunks.read("slice", locator)
        middle = time.thread_time()
        for key in keys:
            segment_store.get_body(key)
        scale = 1e6 / len(records)
        return put * scale, (middle - start) * scale, (time.thread_time() - middle) * scale


def main() -> None:
    for dim in (64, 384):
        records = make_records(10_000, dim)
        rounds = [{name: measure_us(records, size) for name, size in BLOCK_BYTES.items()} for _ in range(7)]
        for name in BLOCK_BYTES:
            put, read, get = map(min, zip(*(one[name] for one in rounds), strict=True))
            print(f"{dim} dimensions, {name:<11} put {put:.1f} us, read a chunk {read:.1f}, get_body {get:.1f}")


if __name__ == "__main__":
    main()
