"""Measures how busy a serving process is, for the node's background work and for the sharing out of connections."""

import asyncio
import time
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from efface.base.tasks import to_tick_s

EVERY_S = 0.2
_SCHEDULER = Path("/proc/self/schedstat")


async def report_busy_share(report: Callable[[float, float], None], queued_s: Callable[[], float]) -> NoReturn:
    """Reports the share, and the time over which it was measured. `queued_s` is how long searches have had to wait."""
    now = time.monotonic(), _busy_s(), queued_s()
    while True:
        await asyncio.sleep(to_tick_s(EVERY_S))
        then, now = now, (time.monotonic(), _busy_s(), queued_s())
        passed_s, *busy_s = (later - earlier for later, earlier in zip(now, then, strict=True))
        report(max(busy_s) / passed_s, passed_s)


def _busy_s() -> float:
    """Time on a CPU, that of long searches' threads too, and waiting for one if the kernel keeps count of that."""
    waited_ns = int(_SCHEDULER.read_bytes().split()[1]) if _SCHEDULER.exists() else 0
    return time.process_time() + waited_ns / 1e9
