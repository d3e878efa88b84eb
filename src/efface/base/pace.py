"""One cap on the cores of all of a node's background work: what its serving processes can spare, down to an eighth.

A lower priority would not do. The same process applies tombstones, which searches wait for; and a busy core slows its
neighbours through the caches and the disk, whatever its priority. So the work is charged for the CPU that it takes, on
the event loop and in threads, and rests between short spells until that is paid for.
"""

import asyncio
import time
import types
from collections import deque
from collections.abc import Callable, Coroutine, Generator, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any, TypeVar

from efface.base.counters import SharedCounters
from efface.base.tasks import now_s

T = TypeVar("T")

LEAST_SHARE = 1 / 8
SPELL_S = 0.003  # of CPU between two looks at what is owed
SHORTEST_REST_S = 0.07  # The work comes back from each to cold caches.
LONGEST_REST_S = 0.1  # once the work has begun, since it may hold a lock that a write needs
MOST_OWED_S = 2.0  # so that a minute of training in one thread does not hold a purge up for seven
AT_WORK_S = 0.25  # for how long after a spell a process counts as having such work
GIVING_WAY_S, GIVING_WAY_SHARE = 0.05, 1 / 3  # to clients' writes: the longest at a time, and in the long run
LOOK_AGAIN_S = 0.002
SMALL_WRITES_S = 2.0  # for so long after a small write, more are expected
LONG_STEP_S, FREE_TURNS = 0.001, 6  # A request is a chain of callbacks, and should not meet a long step at each link.
THREADS_TURN_S = 0.02  # after which a thread is taken to wait for the disk, or to run without the interpreter
PASS_GAP_S = 0.1  # between the purge of a shard and its verification
_ENDLESS_S = 1e9

_pace_of_task: ContextVar["Pace | None"] = ContextVar("pace", default=None)


class Pace:
    """Shared by all the background work of one process. The coordinator's slot follows those of the stores."""

    def __init__(self, board: SharedCounters, slot: int, stores: int, cpu_s: Callable[[], float]) -> None:
        self._board, self._slot, self._stores, self._cpu_s = board, slot, stores, cpu_s
        self._paid_at_s = self._rest_until_s = 0.0
        self._unpaid_s = 0.0  # of CPU, in this spell
        self._is_in_step = False
        self._is_short = False  # at the last look, its share was less than a core
        self._thread: asyncio.Future[None] | None = None  # done once the latest thread has had its turn
        self._line: deque[asyncio.Future[None]] | None = None  # for the next turns of the loop, once this one is taken
        self._writes = self._purges = 0
        self._way_since_s, self._way_left_s = -SMALL_WRITES_S, GIVING_WAY_S

    def share(self) -> float:
        """In cores. The node's allowance goes to those of its processes that have a use for it."""
        allowance = self._stores * max(LEAST_SHARE, (1 - self._board.mean_busy()) ** 2)
        now = now_s()
        others = sum(self._board.at_work_until_s(slot) > now for slot in range(self._stores + 1) if slot != self._slot)
        return allowance / (1 + others)

    def would_slow_a_purge(self) -> bool:
        """Whether more work would: one of this process, or that of another with which it shares a short allowance."""
        slots = range(self._stores) if self.share() < 1 else [self._slot]
        return any(self._board.purging_until_s(slot) > now_s() for slot in slots)

    async def run_purge(self, work: Coroutine[Any, Any, T]) -> T:
        """For a purge or a verification that an erasure waits for."""
        self._purges += 1
        self._board.set_purging_until_s(self._slot, now_s() + _ENDLESS_S)
        try:
            return await self.run(work)
        finally:
            self._purges -= 1
            if not self._purges:
                self._board.set_purging_until_s(self._slot, now_s() + PASS_GAP_S)

    @contextmanager
    def giving_way(self) -> Iterator[None]:
        """Around a client's small write. It needs ten turns of the loop, and would meet a step of the work in each."""
        self._count_writes(1)
        try:
            yield
        finally:
            self._count_writes(-1)

    @property
    def has_small_writes(self) -> bool:
        return bool(self._writes) or now_s() < self._way_since_s + SMALL_WRITES_S

    def _count_writes(self, more: int) -> None:
        passed_s = (now := now_s()) - self._way_since_s
        left_s = self._way_left_s + passed_s * (-1 if self._writes else GIVING_WAY_SHARE)
        self._way_since_s, self._way_left_s = now, min(max(left_s, 0.0), GIVING_WAY_S)
        self._writes += more

    def charge(self, cpu_s: float) -> None:
        """Whatever time has passed since the last spell, as in waiting for the disk, counts as rest."""
        self._unpaid_s += cpu_s
        if self._unpaid_s >= SPELL_S:
            now, cost_s = now_s(), self._unpaid_s / self.share()
            self._paid_at_s = min(max(self._paid_at_s, now - cost_s) + cost_s, now + MOST_OWED_S)
            if self._paid_at_s >= now + SHORTEST_REST_S:
                self._rest_until_s = min(self._paid_at_s, now + LONGEST_REST_S)
            self._is_short, self._unpaid_s = cost_s > self._unpaid_s, 0.0
            self._board.set_at_work_until_s(self._slot, self._paid_at_s + AT_WORK_S)

    async def run(self, work: Coroutine[Any, Any, T]) -> T:
        """Begins once earlier work is paid for, and then rests, when a rest is due, wherever the work waits."""
        if _pace_of_task.get() is None and (owed_s := self._paid_at_s - now_s()) > 0:
            try:
                await asyncio.sleep(owed_s)
            except BaseException:
                work.close()
                raise
        return await self._drive(work)

    @types.coroutine
    def _drive(self, work: Coroutine[Any, Any, T]) -> Generator[Any, None, T]:
        error: BaseException | None = None
        while True:
            try:
                awaited = self._step(work, error)
            except StopIteration as stop:
                result: T = stop.value
                return result
            error = None
            try:
                yield awaited
                if (rest_s := self._rest_until_s - now_s()) > 0:
                    yield from asyncio.sleep(rest_s).__await__()
                if not self._is_in_step and (turn := self._take_turn()):
                    yield from turn.__await__()
            except BaseException as thrown:  # a cancellation, or what the awaited raised: both are the work's
                error = thrown

    def _take_turn(self) -> asyncio.Future[None] | None:
        """A turn of the loop has one step, however many tasks there are. None if this turn is free."""
        loop = asyncio.get_running_loop()
        if self._line is None:
            self._line = deque()
            loop.call_soon(self._pass_turn, self._line)
            if not (self._gives_way() or self._thread):
                return None
        self._line.append(turn := loop.create_future())
        return turn

    def _pass_turn(self, line: deque[asyncio.Future[None]]) -> None:
        loop = asyncio.get_running_loop()
        if not line:
            self._line = None
        elif self._thread:
            self._thread.add_done_callback(lambda _: self._pass_turn(line))
        elif self._gives_way():
            loop.call_later(LOOK_AGAIN_S, self._pass_turn, line)
        else:
            if not (turn := line.popleft()).done():
                turn.set_result(None)
            loop.call_soon(self._pass_turn, line)

    def give_turn_to(self, thread: asyncio.Future[Any]) -> None:
        """Less than a core gains nothing from threads side by side, which would pay for the interpreter's lock after
        each system call."""
        if self._is_short and not self._thread:
            loop = asyncio.get_running_loop()
            self._thread = turn = loop.create_future()

            def end(_: object = None) -> None:
                timer.cancel()
                if not turn.done():
                    self._thread = None
                    turn.set_result(None)

            timer = loop.call_later(THREADS_TURN_S, end)
            thread.add_done_callback(end)

    def _gives_way(self) -> bool:
        return bool(self._writes) and now_s() < self._way_since_s + self._way_left_s

    def _step(self, work: Coroutine[Any, Any, object], error: BaseException | None) -> object:
        if self._is_in_step:  # of work that this is part of
            return work.throw(error) if error else work.send(None)
        self._is_in_step, began_s, token = True, self._cpu_s(), _pace_of_task.set(self)
        try:
            return work.throw(error) if error else work.send(None)
        finally:
            self._is_in_step = False
            _pace_of_task.reset(token)
            self.charge(self._cpu_s() - began_s)


class BulkPace(Pace):
    """For clients' large writes. They take turns and give way as background work does, but have no cap."""

    def __init__(self, background: Pace) -> None:
        super().__init__(background._board, background._slot, background._stores, background._cpu_s)
        self._background, self._free_turns = background, 0

    def charge(self, cpu_s: float) -> None:
        if cpu_s > LONG_STEP_S:
            self._free_turns = FREE_TURNS

    def _gives_way(self) -> bool:
        return self._background._gives_way()

    def _pass_turn(self, line: deque[asyncio.Future[None]]) -> None:
        if self._free_turns:
            self._free_turns -= 1
            asyncio.get_running_loop().call_soon(self._pass_turn, line)
        else:
            super()._pass_turn(line)


async def at_callers_pace(work: Coroutine[Any, Any, T]) -> T:
    """For a task that does a part of its creator's work, which may or may not be background work."""
    pace = _pace_of_task.get()
    return await (pace.run(work) if pace else work)


async def without_rests(work: Coroutine[Any, Any, T]) -> T:
    """For what holds a lock that clients' writes need. Background work would go to its rest with that."""
    return await (asyncio.ensure_future(work) if _pace_of_task.get() else work)


async def in_thread(start: Callable[[Callable[[], T]], "asyncio.Future[T]"], work: Callable[[], T]) -> T:
    """Has `start` run the work in a thread, and charges it if the caller is background work."""
    if (pace := _pace_of_task.get()) is None:
        return await start(work)
    used_s = 0.0

    def measured() -> T:
        nonlocal used_s
        began_s = time.thread_time()
        try:
            return work()
        finally:
            used_s = time.thread_time() - began_s

    pace.give_turn_to(thread := start(measured))
    try:
        return await thread
    finally:
        pace.charge(used_s)
