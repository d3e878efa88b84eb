"""Long work on an event loop goes in strides, and all else on the loop gets whole turns between two of them.

Yielding once is not enough. A tombstone or a small write needs several turns, and would meet a stride in each, or one
of every task that has any. So a process takes one stride at a time, and rests after a long one.
"""

import asyncio
import math
from collections.abc import Callable

SLIGHT_US = 1000  # such work waits for no stride
LONG_S = 0.02
REST_SHARE = 1 / 8
LONGEST_REST_S = 0.02


class Strides:
    def __init__(self, cpu_s: Callable[[], float]) -> None:
        self._cpu_s, self._taken = cpu_s, asyncio.Lock()

    async def take(self, effort_us: float = math.inf) -> None:
        """Waits for the caller's turn. Its stride lasts until it next waits for anything."""
        if effort_us > SLIGHT_US:
            await self._taken.acquire()
            asyncio.get_running_loop().call_soon(self._end, self._cpu_s())

    def _end(self, began_s: float) -> None:
        if (took_s := self._cpu_s() - began_s) < LONG_S:
            self._taken.release()
        else:
            asyncio.get_running_loop().call_later(min(took_s * REST_SHARE, LONGEST_REST_S), self._taken.release)
