"""Measures what a node's processes and its data folder use, spending about 1% of a core at most on memory and disk."""

import contextlib
import os
import threading
import time
from collections import defaultdict
from copy import copy
from pathlib import Path

import psutil

from efface.node.calls import Used

KINDS = "serve", "store", "log", "coordinator", "etcd"


class Meter:
    def __init__(self, root_pid: int, data: Path) -> None:
        self._root, self._data = psutil.Process(root_pid), data
        self._lock = threading.Lock()
        self._used = Used(0.0, 0, 0)
        self._sizes_due = 0.0

    def read(self) -> Used:
        """Blocks, so call it in a thread."""
        with self._lock:
            tree = [self._root, *self._root.children(recursive=True)]
            # A process that is reaped during the walk is missed once, and a counter must not fall.
            by_kind: defaultdict[str, float] = defaultdict(float)
            for kind, cpu_s in map(_cpu_s, tree):
                by_kind[kind] += cpu_s
            self._used.cpu_s, self._used.cpu_s_by_kind = max(self._used.cpu_s, sum(by_kind.values())), dict(by_kind)
            if time.monotonic() >= self._sizes_due:
                began_s = time.thread_time()
                self._used.memory_bytes = sum(map(_memory_bytes, tree))
                self._used.disk_bytes = _disk_bytes(self._data)
                self._sizes_due = time.monotonic() + 100 * (time.thread_time() - began_s)
            return copy(self._used)


def _cpu_s(process: psutil.Process) -> tuple[str, float]:
    """With the kind of process."""
    try:
        times, name = process.cpu_times(), process.name().removeprefix("efface-")
    except psutil.Error:
        return "other", 0.0
    kind = next((kind for kind in KINDS if name.startswith(kind[:8])), "other")  # Linux keeps 15 bytes of a name
    return kind, times.user + times.system + times.children_user + times.children_system


def _memory_bytes(process: psutil.Process) -> int:
    try:
        return int(process.memory_full_info().pss)
    except psutil.Error:
        return 0


def _disk_bytes(root: Path) -> int:
    total = 0
    for folder, _, names in os.walk(root):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                total += os.lstat(os.path.join(folder, name)).st_blocks * 512
    return total
