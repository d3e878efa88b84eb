"""Announces an entry of erasures and has the bundle hold it, once for all who wait for it.

It is only a short cut. It leaves what it has achieved in the node's shared counters, and whoever answers an erasure
still does whatever the shared counters do not show to be done.
"""

import asyncio
from collections.abc import Awaitable, Callable

from efface.base.counters import SharedCounters
from efface.base.tasks import attempt_all, now_s
from efface.cluster.control.spacing import Spacing

SETTLE_S = 0.12  # from a proposal's arrival. It is well within the time after which a log appender is passed by

Step = Callable[[int], Awaitable[object]]


class Settling:
    def __init__(self, counters: SharedCounters, spacing: Spacing, announce: Step, hold: Step) -> None:
        self._counters, self._spacing, self._announce, self._hold = counters, spacing, announce, hold
        self._running: dict[int, asyncio.Task[None]] = {}

    async def wait(self, position: int, came_s: float) -> None:
        if position > min(self._counters.announced(), self._counters.bundled()):
            if position not in self._running:
                self._running[position] = asyncio.create_task(self._settle(position, self._spacing.began_s))
            await asyncio.wait([self._running[position]], timeout=came_s + SETTLE_S - now_s())

    async def _settle(self, position: int, began_s: float) -> None:
        async def take(step: Step, note: Callable[[int], None]) -> None:
            await step(position)
            note(position)

        counters = self._counters
        try:
            await attempt_all(
                [take(self._hold, counters.raise_bundled), take(self._announce, counters.raise_announced)]
            )
        finally:
            del self._running[position]
        self._spacing.note_settled(now_s() - began_s)
