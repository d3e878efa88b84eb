"""How a try waits for its reply, and how it fails, whatever carries it."""

import asyncio
import errno
import math
from collections.abc import Callable, Coroutine
from typing import Any, Protocol

TICK_S = 0.1
BEHIND_S = 0.005  # a loop that is later than this has replies waiting, and reads them before it blames a node

Chore = Callable[[], Coroutine[Any, Any, None]]


class KeptConnectionLost(ConnectionResetError):
    """Perhaps only closed for being idle, so it says nothing against the node. But the request may have arrived."""


def is_interruption(error: OSError) -> bool:
    """Whether it is the caller's own time limit, and says nothing of the node."""
    return isinstance(error, TimeoutError) and error.errno is None


def timed_out() -> TimeoutError:
    return TimeoutError(errno.ETIMEDOUT, "timed out")


class ReplyWatcher(Protocol):
    tick_s: float  # until it is asked next

    def is_worth_waiting(self) -> bool:
        """Asked after each tick without a reply."""


class Watch:
    """Asks a try's watcher after each tick of the event loop's clock, and calls `expire` when it is time to give up."""

    __slots__ = ("_expire", "_loop", "_timeout_s", "_timer", "_watcher", "deadline")

    def __init__(self, timeout_s: float, watcher: ReplyWatcher | None, expire: Callable[[], object]) -> None:
        self._watcher, self._expire, self._loop = watcher, expire, asyncio.get_running_loop()
        self._timeout_s, self.deadline = timeout_s, (now := self._loop.time()) + timeout_s
        self._tick_later(now)

    def renew(self) -> None:
        self.deadline = self._loop.time() + self._timeout_s

    def stop(self) -> None:
        self._timer.cancel()

    def _tick_later(self, now: float) -> None:
        tick_s = self._watcher.tick_s if self._watcher else TICK_S
        self._timer = self._loop.call_later(tick_s, self._tick, now + tick_s)

    def _tick(self, due: float) -> None:
        if (now := self._loop.time()) > due + BEHIND_S:
            self._timer = self._loop.call_later(BEHIND_S, self._tick, math.inf)
        elif now >= self.deadline or (self._watcher and not self._watcher.is_worth_waiting()):
            self._expire()
        else:
            self._tick_later(now)
