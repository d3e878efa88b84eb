"""What a small commit costs its thread: in a segment and the manifest, or in a journal of content.

    python experiments/commit_journal.py [FOLDER]

The journal is given its best case: a direct write into zeros, with no sealing and no checkpoint. journal/write-path.md
says why it was not taken.
"""

import mmap
import os
import sys
import tempfile
import time
from collections import Counter

COMMITS = 300
ITEM_BYTES = 20 << 10
TABLE_BYTES = 512 << 10
SLOT_BYTES = 64


def filled(path: str, size: int, flags: int = 0) -> int:
    with open(path, "wb") as file:
        file.write(bytes(size))
        file.flush()
        os.fsync(file)
    return os.open(path, os.O_RDWR | flags)


def measure(folder: str) -> None:
    item = memoryview(mmap.mmap(-1, ITEM_BYTES))  # aligned, as a direct write needs
    segment, manifest = filled(f"{folder}/segment", TABLE_BYTES), filled(f"{folder}/manifest", 4096)
    journal = filled(f"{folder}/journal", COMMITS * ITEM_BYTES, os.O_DIRECT | os.O_DSYNC)

    def in_segment(number: int) -> None:
        os.pwrite(segment, item[:SLOT_BYTES], (1 + number) * SLOT_BYTES)
        os.pwrite(segment, item, TABLE_BYTES + number * ITEM_BYTES)

    def with_manifest(number: int) -> None:
        in_segment(number)
        os.fdatasync(segment)
        os.pwrite(segment, item[:SLOT_BYTES], 0)
        os.pwrite(manifest, item[:32], 0)
        os.fdatasync(manifest)

    def with_journal(number: int) -> None:
        in_segment(COMMITS + number)
        os.pwrite(journal, item, number * ITEM_BYTES)

    for commit in with_manifest, with_journal:
        spent = Counter[str]()
        for number in range(COMMITS):
            time.sleep(0.005)
            cpu_ns, wall_ns = time.thread_time_ns(), time.monotonic_ns()
            commit(number)
            spent.update(cpu=time.thread_time_ns() - cpu_ns, wall=time.monotonic_ns() - wall_ns)
        print(commit.__name__, *(f"{clock} {ns / COMMITS / 1000:.0f} us" for clock, ns in spent.items()))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=sys.argv[1] if sys.argv[1:] else None) as scratch:
        measure(scratch)
