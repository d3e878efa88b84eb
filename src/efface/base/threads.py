"""Threads for calls that block. A hand-over and back takes a third of the CPU that it does through an executor, whose
futures and semaphores are Python; and every write is handed over three times.
"""

import asyncio
import threading
import weakref
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from queue import SimpleQueue
from typing import Any, TypeVar

T = TypeVar("T")

_Job = tuple["asyncio.Future[Any]", Callable[[], Any]]
_Inbox = SimpleQueue[_Job | None]


class Threads:
    """They are started as they are needed, and end when this is collected."""

    def __init__(self, most: int, name: str) -> None:
        self._most, self._name, self._pool = most, name, _Pool()
        weakref.finalize(self, self._pool.end)

    def start(self, work: Callable[[], T]) -> "asyncio.Future[T]":
        """Work that is cancelled before it has begun is not done."""
        outcome: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        with (pool := self._pool).lock:
            if pool.idle:
                pool.idle.pop().put((outcome, work))
            elif len(pool.inboxes) < self._most:
                threading.Thread(target=pool.serve, args=(inbox := _Inbox(),), name=self._name, daemon=True).start()
                pool.inboxes.append(inbox)
                inbox.put((outcome, work))
            else:
                pool.backlog.append((outcome, work))
        return outcome


class _Pool:
    """A job goes to the thread that worked last, whose caches are warm.

    A queue that all shared would give it to the coldest, and that one would wake the next to find nothing.
    """

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.inboxes: list[_Inbox] = []
        self.idle: list[_Inbox] = []
        self.backlog: deque[_Job] = deque()

    def serve(self, inbox: _Inbox) -> None:
        while self._do(inbox.get(), inbox):  # so that an idle thread holds nothing of its last job, such as content
            pass

    def _do(self, job: _Job | None, inbox: _Inbox) -> bool:
        while job:
            outcome, work = job
            try:
                settle, value = outcome.set_result, None if outcome.cancelled() else work()
            except BaseException as error:
                settle, value = outcome.set_exception, error
            with self.lock:  # before the caller hears, so that its next job needs no other thread
                if not (job := self.backlog.popleft() if self.backlog else None):
                    self.idle.append(inbox)
            with suppress(RuntimeError):  # the loop has closed
                outcome.get_loop().call_soon_threadsafe(_settle, outcome, settle, value)
            if not job:
                return True
        return False

    def end(self) -> None:
        for inbox in self.inboxes:
            inbox.put(None)


def _settle(outcome: "asyncio.Future[Any]", settle: Callable[[Any], None], value: object) -> None:
    if not outcome.done():
        settle(value)
