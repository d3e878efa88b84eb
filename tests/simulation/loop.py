"""An event loop with a virtual clock, on which many processes run, pause and die in a repeatable order.

A callback belongs to the process in whose context it was made. That of a paused process waits, and that of a dead one
never runs: not even its `finally` blocks do, as after SIGKILL.
"""

import asyncio
import heapq
from collections import deque
from collections.abc import Callable, Coroutine
from contextvars import Context, ContextVar, copy_context
from itertools import count
from typing import Any, TypeVar

from efface.base.errors import Refused, Unavailable

T = TypeVar("T")

STEP_S = 1e-5  # what a callback costs, so that time passes for a process that never sleeps

_OWNER: ContextVar["Process"] = ContextVar("owner")


class Violation(Exception):
    """A promise is broken. The message begins with the name of the check."""


class Process:
    def __init__(self, name: str) -> None:
        self.name = name
        self.dead = False
        self.pauses = 0
        self.on_sync: Callable[[int], None] = lambda _: None  # is told of each sync, with its bytes
        self.held: list[_Handle] = []
        self.context = Context()
        self.context.run(_OWNER.set, self)


class _Handle:
    __slots__ = ("args", "callback", "context")

    def __init__(self, callback: Callable[..., object], args: tuple[Any, ...], context: Context) -> None:
        self.callback: Callable[..., object] | None = callback
        self.args, self.context = args, context

    def cancel(self) -> None:
        self.callback, self.args = None, ()


class _Task(asyncio.Task[T]):
    """asyncio keeps tasks in sets, whose order would otherwise follow addresses."""

    serial = 0

    def __hash__(self) -> int:
        return self.serial


class VirtualLoop(asyncio.AbstractEventLoop):
    def __init__(self) -> None:
        self.now_s = 0.0
        self.steps = 0
        self.failure: BaseException | None = None
        self.excused: tuple[type[BaseException], ...] = (Unavailable, Refused, OSError)  # if nobody awaits them
        self._ready: deque[_Handle] = deque()
        self._timers: list[tuple[float, int, _Handle]] = []
        self._serials = count(1)
        self._clock = Process("clock")

    def run(self, main: Coroutine[Any, Any, T], most_steps: int) -> T:
        asyncio._set_running_loop(self)
        try:
            task = self.start(Process("world"), main)
            while not task.done() and not self.failure:
                self._turn()
                if self.steps > most_steps:
                    raise Violation(f"progress: {most_steps} steps were not enough, so something spins")
        finally:
            asyncio._set_running_loop(None)
        if self.failure:
            raise self.failure
        return task.result()

    def _turn(self) -> None:
        ready, timers = self._ready, self._timers
        if not ready:
            self.now_s = max(self.now_s, timers[0][0])
        while timers and timers[0][0] <= self.now_s:
            ready.append(heapq.heappop(timers)[2])
        for _ in range(len(ready)):
            handle = ready.popleft()
            if handle.callback is None:
                continue
            owner = handle.context[_OWNER]
            if owner.dead or owner.pauses:
                owner.held.append(handle)
                continue
            self.steps += 1
            self.now_s += STEP_S
            try:
                handle.context.run(handle.callback, *handle.args)
            except BaseException as error:
                if not owner.dead:
                    self.fail(error)

    def fail(self, error: BaseException) -> None:
        self.failure = self.failure or error

    def start(self, process: Process, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        return self.create_task(work, context=process.context.copy())

    def block(self, process: Process, seconds: float) -> None:
        """The callback that is running ends, and the process's next one waits."""
        process.pauses += 1
        self.call_later(seconds, self.resume, process, context=self._clock.context)

    def resume(self, process: Process) -> None:
        process.pauses -= 1
        if not process.pauses and not process.dead:
            self._ready += process.held
            process.held = []

    # What asyncio asks of a loop

    def time(self) -> float:
        return self.now_s

    def call_soon(self, callback: Callable[..., object], *args: Any, context: Context | None = None) -> Any:
        handle = _Handle(callback, args, context or copy_context())
        self._ready.append(handle)
        return handle

    def call_at(self, when: float, callback: Callable[..., object], *args: Any, context: Context | None = None) -> Any:
        handle = _Handle(callback, args, context or copy_context())
        heapq.heappush(self._timers, (when, next(self._serials), handle))
        return handle

    def call_later(
        self, delay: float, callback: Callable[..., object], *args: Any, context: Context | None = None
    ) -> Any:
        return self.call_at(self.now_s + delay, callback, *args, context=context)

    def create_future(self) -> asyncio.Future[Any]:
        return asyncio.Future(loop=self)

    def create_task(self, coro: Any, *, name: str | None = None, context: Context | None = None) -> Any:
        task = _Task.__new__(_Task)
        task.serial = next(self._serials)
        task.__init__(coro, loop=self, name=name, context=context)
        return task

    def get_debug(self) -> bool:
        return False

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        error = context.get("exception")
        if isinstance(error, Exception) and not isinstance(error, self.excused) and not current().dead:
            self.fail(error)


def current() -> Process:
    return _OWNER.get()


def note_sync(size: int) -> None:
    if process := _OWNER.get(None):
        process.on_sync(size)
