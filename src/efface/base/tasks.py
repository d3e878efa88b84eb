"""The few shapes of concurrency that the rules use. All time comes from the event loop, so a simulation can own it."""

import asyncio
import inspect
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable
from contextvars import ContextVar
from itertools import islice
from types import TracebackType
from typing import Any, NoReturn, Self, TypeVar, cast

from efface.base.errors import Internal, Unavailable
from efface.base.failures import Fatal, is_fatal

T = TypeVar("T")

# A duty sets it, so that a step which is repeated past a bug does not fail for ever unseen.
report_bug = ContextVar[Callable[[Internal], None] | None]("report_bug", default=None)


def now_s() -> float:
    return asyncio.get_running_loop().time()


def to_tick_s(interval_s: float) -> float:
    """About this long, for a loop that runs all the time: it ends at a multiple of the interval on the clock.

    A process that has slept wakes to cold caches, which costs more than most steps do. So its loops wake together, and
    with those of the node's other processes that they call. Loops slower than once a second are left as they are.
    """
    if not 0 < interval_s <= 1:
        return interval_s
    now = now_s()
    return round(now / interval_s + 1) * interval_s - now


class Signal:
    """Wakes everyone who waits. They look again at whatever they were waiting for."""

    def __init__(self) -> None:
        self._waiters: dict[asyncio.Future[None], Callable[[], object] | None] = {}

    def notify(self) -> None:
        for waiter, only_if in self._waiters.items():
            if only_if is None or _may_hold(only_if):
                _wake(waiter)

    async def wait(self, timeout_s: float | None = None, only_if: Callable[[], object] | None = None) -> None:
        """`only_if` is asked by `notify` itself, which is far cheaper than waking a task to ask."""
        loop = asyncio.get_running_loop()
        waiter = loop.create_future()
        self._waiters[waiter] = only_if
        timer = None if timeout_s is None else loop.call_later(timeout_s, _wake, waiter)
        try:
            await waiter
        finally:
            if timer:
                timer.cancel()
            del self._waiters[waiter]

    async def until(self, holds: Callable[[], object], timeout_s: float, otherwise: str) -> None:
        """Returns with the condition true, or raises Unavailable at the time-out."""
        if holds():
            return
        deadline_s = now_s() + timeout_s
        while not holds():
            if (left_s := deadline_s - now_s()) <= 0:
                raise Unavailable(otherwise)
            await self.wait(max(left_s, 0.001))


class Condition(Signal):
    """Resumes a task in `until` only when its condition holds. So `notify` must come after the change, not before."""

    def __init__(self) -> None:
        super().__init__()
        self._conditions: dict[asyncio.Future[None], Callable[[], object]] = {}

    def notify(self) -> None:
        for waiter in self._waiters:
            _wake(waiter)
        for waiter, holds in self._conditions.items():
            if not waiter.done() and holds():
                waiter.set_result(None)

    async def until(self, holds: Callable[[], object], timeout_s: float, otherwise: str) -> None:
        if holds():
            return
        loop = asyncio.get_running_loop()
        deadline_s = loop.time() + timeout_s
        while (left_s := deadline_s - loop.time()) > 0:
            self._conditions[waiter := loop.create_future()] = holds
            timer = loop.call_later(max(left_s, 0.001), _wake, waiter)
            try:
                await waiter
            finally:
                timer.cancel()
                del self._conditions[waiter]
            if holds():
                return
        raise Unavailable(otherwise)


def _may_hold(holds: Callable[[], object]) -> bool:
    try:
        return bool(holds())
    except Exception:  # it is the waiter's, which meets it when it asks again
        return True


def _wake(waiter: asyncio.Future[None]) -> None:
    if not waiter.done():
        waiter.set_result(None)


class Cancellation:
    """Of the current task, from now on. A step may hide it behind a failure, or behind a result that came just then."""

    def __init__(self) -> None:
        self._task = cast("asyncio.Task[object]", asyncio.current_task())
        self._earlier = self._task.cancelling()

    def check(self) -> None:
        if self._task.cancelling() > self._earlier:
            raise asyncio.CancelledError from None


def _report_if_bug(failure: Unavailable) -> None:
    if isinstance(failure, Internal) and (report := report_bug.get()):
        report(failure)


async def every(interval_s: float, step: Callable[[], Awaitable[object]], wake: Signal | None = None) -> NoReturn:
    """Repeats an idempotent step, sooner when woken. A step that finds something unavailable is left to the next."""
    cancellation = Cancellation()
    while True:
        try:
            await step()
        except Unavailable as failure:
            _report_if_bug(failure)
        cancellation.check()
        await (wake.wait if wake else asyncio.sleep)(to_tick_s(interval_s))


async def insist(step: Callable[[], Awaitable[T]], pause_s: float = 0.1) -> T:
    """Repeats a step until it is available."""
    cancellation = Cancellation()
    while True:
        try:
            return await step()
        except Unavailable as failure:
            _report_if_bug(failure)
        cancellation.check()
        await asyncio.sleep(pause_s)


async def attempt(work: Awaitable[T]) -> T | None:
    """The result, or None if it is unavailable."""
    try:
        return await work
    except Unavailable:
        return None


async def attempt_for_client(work: Awaitable[T]) -> T | None:
    """As `attempt`, but a bug of ours is raised, since the client would otherwise be told to try again."""
    try:
        return await work
    except Internal:
        raise
    except Unavailable:
        return None


async def attempt_all(work: Iterable[Awaitable[T]]) -> list[T | None]:
    """The results, obtained side by side, with None for each that is unavailable."""
    pending = list(work)
    if len(pending) == 1:
        return [await attempt(pending[0])]
    return await _gather(attempt, pending)


async def attempt_all_for_client(work: Iterable[Awaitable[T]]) -> list[T | None]:
    return await _gather(attempt_for_client, list(work))


async def _gather(wrap: Callable[[Awaitable[T]], Awaitable[T | None]], pending: list[Awaitable[T]]) -> list[T | None]:
    try:
        return list(await asyncio.gather(*map(wrap, pending)))
    except asyncio.CancelledError:
        for work in pending:  # a task that is cancelled before it has begun never reaches the work that it wraps
            if asyncio.isfuture(work):
                work.cancel()
            elif inspect.iscoroutine(work) and inspect.getcoroutinestate(work) == inspect.CORO_CREATED:
                work.close()
        raise


class TaskGroup(asyncio.TaskGroup):
    """The only kind to use. The first task to fail cancels the rest, and its own exception is raised.

    asyncio's hides a cancellation that comes with a failure, and a caller that tries again then never ends. Here only
    a fatal error wins over a cancellation, since nobody tries again after one.
    """

    def __init__(self) -> None:
        super().__init__()
        self._running: dict[asyncio.Task[Any], None] = {}

    async def __aenter__(self) -> Self:
        self._cancellation = Cancellation()
        return await super().__aenter__()

    def start(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        self._running[task := self.create_task(work)] = None
        task.add_done_callback(self._running.pop)
        return task

    async def __aexit__(
        self, kind: type[BaseException] | None, error: BaseException | None, frames: TracebackType | None
    ) -> None:
        try:
            while self._running and not kind:  # here, so that the group takes its own cancellation of the caller back
                await asyncio.wait(self._running)
        except asyncio.CancelledError as cancelled:
            kind, error, frames = type(cancelled), cancelled, cancelled.__traceback__
        try:
            await super().__aexit__(kind, error, frames)
        except ExceptionGroup as failures:
            first = max(failures.exceptions, key=is_fatal)
        else:
            return
        if not is_fatal(first):
            self._cancellation.check()
        raise first from first.__cause__


async def together(*work: Coroutine[Any, Any, object]) -> None:
    """Runs all side by side, in one group."""
    async with TaskGroup() as group:
        for one in work:
            group.start(one)


async def results_of(work: Iterable[Coroutine[Any, Any, T]]) -> list[T]:
    """Side by side. The first failure cancels the rest, since nobody would take their results."""
    async with TaskGroup() as group:
        tasks = list(map(group.start, work))
    return [task.result() for task in tasks]


def lasting(work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
    """A task that nobody awaits. If it ends uncancelled, the event loop is told, which ends a node's process."""

    def report(task: asyncio.Task[T]) -> None:
        if not task.cancelled():
            (ended := Fatal()).__cause__ = task.exception()
            task.get_loop().call_exception_handler({"message": "a lasting task has ended", "exception": ended})

    (task := asyncio.create_task(work)).add_done_callback(report)
    return task


async def paced(things: Iterable[T], size: int) -> AsyncIterator[list[T]]:
    """Batches, with a turn for the rest of the process between them."""
    rest = iter(things)
    while batch := list(islice(rest, size)):
        yield batch
        if len(batch) == size:
            await asyncio.sleep(0)


async def paced_by(things: Iterable[T], most: int, weight_of: Callable[[T], int]) -> AsyncIterator[list[T]]:
    """The same, where a batch ends once it weighs `most`. Nothing is taken from `things` before its turn."""
    batch, weight = list[T](), 0
    for thing in things:
        batch.append(thing)
        if (weight := weight + weight_of(thing)) >= most:
            yield batch
            batch, weight = [], 0
            await asyncio.sleep(0)
    if batch:
        yield batch
