"""Tells the node's background work how busy a serving process is."""

import asyncio
import time
from pathlib import Path
from typing import NoReturn

from efface.base.counters import SharedCounters

EVERY_S = 0.2
_SCHEDULER = Path("/proc/self/schedstat")


async def publish_busy_share(board: SharedCounters, worker: int) -> NoReturn:
    at_s, busy_s = time.monotonic(), _busy_s()
    while True:
        await asyncio.sleep(EVERY_S)
        (then_s, before_s), at_s, busy_s = (at_s, busy_s), time.monotonic(), _busy_s()
        board.set_busy(worker, (busy_s - before_s) / (at_s - then_s))


def _busy_s() -> float:
    """Time on a CPU, and waiting for one if the kernel keeps count of that."""
    waited_ns = int(_SCHEDULER.read_bytes().split()[1]) if _SCHEDULER.exists() else 0
    return time.thread_time() + waited_ns / 1e9
