"""Measures how busy a serving process is, for the node's background work and for the sharing out of connections."""

import asyncio
import contextlib
import os
import time
from collections.abc import Callable
from typing import NoReturn

from efface.base.tasks import to_tick_s

EVERY_S = 0.2


async def report_busy_share(report: Callable[[float, float, float], None], queued_s: Callable[[], float]) -> NoReturn:
    """Reports the share, the searches' own, and the time covered. `queued_s` is how long searches have taken."""
    with contextlib.ExitStack() as stack:
        scheduler = None
        with contextlib.suppress(FileNotFoundError):  # not every kernel keeps count
            scheduler = stack.enter_context(open("/proc/self/schedstat", "rb", buffering=0)).fileno()
        now = time.monotonic(), _busy_s(scheduler), queued_s()
        while True:
            await asyncio.sleep(to_tick_s(EVERY_S))
            then, now = now, (time.monotonic(), _busy_s(scheduler), queued_s())
            passed_s, busy_s, searching_s = now[0] - then[0], now[1] - then[1], now[2] - then[2]
            report(max(busy_s, searching_s) / passed_s, searching_s / passed_s, passed_s)


def _busy_s(scheduler: int | None) -> float:
    """Time on a CPU, that of long searches' threads too, and waiting for one."""
    waited_ns = 0 if scheduler is None else int(os.pread(scheduler, 64, 0).split()[1])
    return time.process_time() + waited_ns / 1e9
