"""Measures how busy a serving process is, for the node's background work and for the sharing out of connections."""

import asyncio
import time
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from efface.base.tasks import to_tick_s

EVERY_S = 0.2
_SCHEDULER = Path("/proc/self/schedstat")


async def report_busy_share(report: Callable[[float, float], None]) -> NoReturn:
    """Reports the share, and the time over which it was measured."""
    at_s, busy_s = time.monotonic(), _busy_s()
    while True:
        await asyncio.sleep(to_tick_s(EVERY_S))
        (then_s, before_s), at_s, busy_s = (at_s, busy_s), time.monotonic(), _busy_s()
        report((busy_s - before_s) / (at_s - then_s), at_s - then_s)


def _busy_s() -> float:
    """Time on a CPU, and waiting for one if the kernel keeps count of that."""
    waited_ns = int(_SCHEDULER.read_bytes().split()[1]) if _SCHEDULER.exists() else 0
    return time.thread_time() + waited_ns / 1e9
