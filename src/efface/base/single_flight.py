"""Callers that want the same thing at the same time share one task, which runs on when they give up."""

import asyncio
from collections.abc import Callable, Coroutine, Hashable
from typing import Any, Generic, TypeVar

K = TypeVar("K", bound=Hashable)
T = TypeVar("T")


class SingleFlight(Generic[K, T]):
    """A caller may get the result of work that began before its call. Where that is too old, the key must differ."""

    def __init__(self) -> None:
        self._running: dict[K, asyncio.Task[T]] = {}

    def start(self, key: K, work: Callable[[], Coroutine[Any, Any, T]]) -> asyncio.Task[T]:
        """The task of this key, which is begun unless one is under way. It must not be cancelled."""
        if (task := self._running.get(key)) is None or task.done():
            self._running[key] = task = asyncio.create_task(work())
            task.add_done_callback(lambda ended: self._end(key, ended))
        return task

    async def run(self, key: K, work: Callable[[], Coroutine[Any, Any, T]]) -> T:
        return await asyncio.shield(self.start(key, work))

    def _end(self, key: K, task: asyncio.Task[T]) -> None:
        if self._running.get(key) is task:
            del self._running[key]
        if not task.cancelled():
            task.exception()  # taken, since all its callers may have gone
