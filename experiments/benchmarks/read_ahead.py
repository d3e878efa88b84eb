"""What Linux's read-ahead adds to the reads of background work, on cold files.

python experiments/benchmarks/read_ahead.py FOLDER      (such as that of rows_on_disk.py)
"""

import os
import random
import sys
import time
from collections.abc import Iterable
from pathlib import Path

import psutil

PATTERNS = {  # offsets in a file of some size, and the bytes read at each
    "whole files, in steps of 256 KB": (lambda size: range(0, size, 1 << 18), 1 << 18),
    "one record in 50, in order": (lambda size: sorted(random.sample(range(0, size, 7000), size // 350_000)), 7000),
    "runs of 40 records, one by one": (
        lambda size: [at + 7000 * n for at in range(0, size, 12 << 20) for n in range(40)],
        7000,
    ),
}


def measure(paths: Iterable[Path], pattern: str, advice: int) -> str:
    offsets, length = PATTERNS[pattern]
    files = [os.open(path, os.O_RDONLY) for path in paths]
    for file in files:
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
        os.posix_fadvise(file, 0, 0, advice)
    before, cpu_s, wall_s = psutil.Process().io_counters().read_bytes, time.process_time(), time.monotonic()
    asked = sum(len(os.pread(file, length, at)) for file in files for at in offsets(os.fstat(file).st_size))
    read, cpu_s = psutil.Process().io_counters().read_bytes - before, time.process_time() - cpu_s
    for file in files:
        os.close(file)
    return f"{read >> 20} MB for {asked >> 20}, {cpu_s * 1e3:.0f} ms of CPU in {(time.monotonic() - wall_s) * 1e3:.0f}"


if __name__ == "__main__":
    largest = sorted(Path(sys.argv[1]).rglob("*.seg"), key=lambda path: -path.stat().st_size)[:12]
    for pattern in PATTERNS:
        for name, advice in [("with", os.POSIX_FADV_NORMAL), ("without", os.POSIX_FADV_RANDOM)] * 3:
            print(f"{pattern}, {name}: {measure(largest, pattern, advice)}")
