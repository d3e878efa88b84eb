"""What the scheduler knows: how busy a serving process is, and how long the node's processes wait for a core."""

import asyncio
import contextlib
import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from efface.base.cores import CoreUse
from efface.base.tasks import to_tick_s

EVERY_S = 0.2


async def report_busy_share(report: Callable[[float, float], None]) -> NoReturn:
    """Reports the share, and the time over which it was measured. It steers background work and connections."""
    with contextlib.ExitStack() as files:
        counts = None
        with contextlib.suppress(OSError):
            counts = files.enter_context(open("/proc/self/schedstat", "rb", buffering=0)).fileno()
        at_s, busy_s = time.monotonic(), _busy_s(counts)
        while True:
            await asyncio.sleep(to_tick_s(EVERY_S))
            (then_s, before_s), at_s, busy_s = (at_s, busy_s), time.monotonic(), _busy_s(counts)
            report((busy_s - before_s) / (at_s - then_s), at_s - then_s)


def _busy_s(counts: int | None) -> float:
    """Time on a CPU, and waiting for one if the kernel keeps count of that."""
    waited_ns = 0 if counts is None else int(os.pread(counts, 64, 0).split()[1])
    return time.thread_time() + waited_ns / 1e9


def spin(seconds: float) -> float:
    began_s, until_s = time.monotonic(), time.thread_time() + seconds
    while time.thread_time() < until_s:
        pass
    return time.monotonic() - began_s - seconds


def _cpu_clock(pid: int) -> int:
    """What clock_getcpuclockid(3) gives, which Python lacks."""
    return ~pid << 3 | 2


class CoreMeter:
    """For the supervisor's children: all threads' work, and the main ones' waits. It needs the kernel's counts."""

    def __init__(self) -> None:
        self._children = Path(f"/proc/{os.getppid()}/task/{os.getppid()}/children")
        self._counts: dict[str, list[int]] = {}

    def read(self) -> CoreUse:
        before, self._counts = self._counts, {}
        with contextlib.suppress(OSError):  # one that has just ended costs a sample
            for pid in self._children.read_text().split():
                with open(f"/proc/{pid}/schedstat", "rb", buffering=0) as file:
                    self._counts[pid] = [time.clock_gettime_ns(_cpu_clock(int(pid))), int(file.read(64).split()[1])]
        pairs = [(now, before[pid]) for pid, now in self._counts.items() if pid in before]
        ran_s, waited_s = (sum(now[column] - then[column] for now, then in pairs) / 1e9 for column in (0, 1))
        return CoreUse(ran_s, waited_s, len(os.sched_getaffinity(0)))
