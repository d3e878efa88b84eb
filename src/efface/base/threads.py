"""Threads for calls that block. A hand-over and back takes a third of the CPU that it does through an executor, whose
futures and semaphores are Python; and every write is handed over three times.
"""

import asyncio
import threading
import weakref
from collections.abc import Callable
from contextlib import suppress
from queue import SimpleQueue
from typing import Any, TypeVar

T = TypeVar("T")

_Job = tuple["asyncio.Future[Any]", Callable[[], Any]]


class Threads:
    """They are started as they are needed, and end when this is collected."""

    def __init__(self, most: int, name: str) -> None:
        self._most, self._name, self._started = most, name, 0
        self._jobs: SimpleQueue[_Job | None] = SimpleQueue()
        self._open: list[None] = []  # one for each job that has not ended; a list changes atomically
        weakref.finalize(self, self._jobs.put, None)

    def start(self, work: Callable[[], T]) -> "asyncio.Future[T]":
        """Work that is cancelled before it has begun is not done."""
        outcome: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        if len(self._open) >= self._started < self._most:
            threading.Thread(target=_serve, args=(self._jobs, self._open), name=self._name, daemon=True).start()
            self._started += 1
        self._open.append(None)
        self._jobs.put((outcome, work))
        return outcome


def _serve(jobs: "SimpleQueue[_Job | None]", open_: list[None]) -> None:
    while _do(jobs.get(), open_):  # so that an idle thread holds nothing of its last job, which may be content
        pass
    jobs.put(None)


def _do(job: _Job | None, open_: list[None]) -> bool:
    if job is None:
        return False
    outcome, work = job
    try:
        settle, value = outcome.set_result, None if outcome.cancelled() else work()
    except BaseException as error:
        settle, value = outcome.set_exception, error
    open_.pop()
    with suppress(RuntimeError):  # the loop has closed
        outcome.get_loop().call_soon_threadsafe(_settle, outcome, settle, value)
    return True


def _settle(outcome: "asyncio.Future[Any]", settle: Callable[[Any], None], value: object) -> None:
    if not outcome.done():
        settle(value)
