"""How long a small synced append takes beside a node's overwriting, with and without the scheduler's cap on the disk.

    python experiments/disk_flood.py FOLDER

journal/scheduler.md has the results.
"""

import asyncio
import mmap
import multiprocessing
import os
import random
import sys
import time
from pathlib import Path

import numpy as np

from efface.base.counters import ServerLoad, SharedCounters
from efface.base.disk import RealDisk
from efface.base.pace import Pace

STORES, FILE_BYTES, PLACE_BYTES, PLACES, SECONDS = 8, 64 << 20, 7000, 256, 2.5


async def overwrite(folder: Path, memory: mmap.mmap, slot: int, way: str, calls: memoryview) -> None:
    disk, pace = RealDisk(folder), Pace(SharedCounters(memory, 1), slot, STORES, 64, time.thread_time)
    if "cap" not in way:
        pace.charge_disk = lambda *_: None

    def call() -> None:
        for offset in sorted(random.randrange(FILE_BYTES - PLACE_BYTES) for _ in range(PLACES)):
            disk.write(str(slot), offset, bytes(PLACE_BYTES))
        disk.sync(str(slot))

    async def purge() -> None:
        while True:
            await (disk.run_in_turn("", call) if "turns" in way else disk.run(call))
            calls[slot] += 1

    await asyncio.wait([asyncio.ensure_future(pace.run_purge(purge()))], timeout=SECONDS)
    os._exit(0)


def measure(folder: Path, way: str) -> None:
    memory, calls = mmap.mmap(-1, 1 << 20), memoryview(mmap.mmap(-1, 8 * STORES)).cast("q")
    SharedCounters(memory, 1).set_load(0, ServerLoad(0.4))
    writers = [
        multiprocessing.Process(target=lambda slot=slot: asyncio.run(overwrite(folder, memory, slot, way, calls)))
        for slot in range(0 if way == "calm" else STORES)
    ]
    for writer in writers:
        writer.start()
    took_ms, end_s = [], time.monotonic() + SECONDS
    with (folder / "log").open("wb", buffering=0) as log:
        while (began_s := time.monotonic()) < end_s:
            log.write(bytes(512))
            os.fdatasync(log.fileno())
            took_ms.append(1000 * (time.monotonic() - began_s))
            time.sleep(0.005)
    for writer in writers:
        writer.join()
    median, tail = np.percentile(took_ms, [50, 95])
    print(f"{way}: p50 {median:.1f} ms, p95 {tail:.1f} ms, {sum(calls) * PLACES / SECONDS:.0f} places a second")


if __name__ == "__main__":
    root = Path(sys.argv[1])
    for store in range(STORES):
        with (root / str(store)).open("wb", buffering=0) as file:
            for _ in range(FILE_BYTES >> 16):
                file.write(bytes(1 << 16))
            os.fsync(file.fileno())
    for _ in range(3):
        for each in "calm", "side by side", "turns", "cap", "turns and cap":
            measure(root, each)
