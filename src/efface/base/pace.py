"""The scheduler of a process's background work, under one cap for the node on its cores and on its disk.

A lower priority would not do. The same process applies tombstones, which searches wait for; and a busy core slows its
neighbours through the caches and the disk, whatever its priority. So the work is charged for the CPU that it takes, on
the event loop and in threads, and for the time that its bytes take on the disk. It rests between short spells until
both are paid for. journal/scheduler.md has the reasons for the numbers.

A client's small write is not scheduled: everything here gives way to it.
"""

import asyncio
import resource
import time
import types
from collections import deque
from collections.abc import Callable, Coroutine, Generator, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from enum import IntEnum
from typing import Any, TypeVar

from efface.base.counters import SharedCounters
from efface.base.tasks import now_s

T = TypeVar("T")

CORES_SHARE = 0.75  # of a node's cores, while nobody searches
LEAST_SHARE = 1 / 8  # of that, however busy the serving processes are, if there is a core that they cannot use
YIELDED_SHARE = 1 / 4  # of a least share is left otherwise, once they have no time to spare
DISK_CALLS, LEAST_DISK_CALLS = 2.0, 0.5  # the same two limits on the mean number of calls that wait for the disk
SLOWEST_DISK_BYTES_PER_S = 16e6  # a wait counts only as far as bytes explain it, so small syncs run side by side
SPELL_S = 0.003  # of CPU between two looks at what is owed
SHORTEST_REST_S = 0.07  # The work comes back from each to cold caches.
LONGEST_REST_S = 0.1  # once the work has begun, since it may hold a lock that a write needs
LONGEST_DISK_REST_S = 0.5  # what moves many bytes holds no such lock
MOST_OWED_S = 2.0  # so that a minute of training in one thread does not hold a purge up for seven
AT_WORK_S = 0.25  # for how long after a spell a process counts as having such work
GIVING_WAY_S, GIVING_WAY_SHARE = 0.05, 1 / 3  # to clients' writes: the longest at a time, and in the long run
LOOK_AGAIN_S = 0.002
SMALL_WRITES_S = 2.0  # for so long after a small write, more are expected
LONG_STEP_S, FREE_TURNS = 0.001, 6  # A request is a chain of callbacks, and should not meet a long step at each link.
SHORTEST_STEP_S = 0.0001  # what a turn costs, even if its step does nothing
THREADS_TURN_S = 0.02  # after which a thread is taken to wait for the disk, or to run without the interpreter
PASS_GAP_S = 0.1  # between the purge of a shard and its verification
_ENDLESS_S = 1e9
_BLOCK_BYTES = 512


class Priority(IntEnum):
    """Each is a weight. Classes share the loop, and processes the node's allowance, in proportion, so none starves."""

    MAINTENANCE = 1
    REBUILD = 3
    PURGE = 4
    BULK = 8  # clients' large requests, which have no cap


@dataclass(slots=True)
class _Running:
    pace: "Pace"
    priority: Priority
    owes_disk: bool = False  # only then does it rest for the disk: other work may hold a lock that writes need


_running: ContextVar[_Running | None] = ContextVar("pace", default=None)


def spare_share(busy: float, least: float) -> float:
    """What other work may have of a node, given the share of their time for which its serving processes are busy."""
    return max(least, (1 - busy) ** 2)


class _Account:
    """One resource's use, as the time by which it is paid for. Time in which the work has waited counts as rest."""

    def __init__(self, longest_rest_s: float) -> None:
        self._longest_rest_s = longest_rest_s
        self.paid_at_s = self.rest_until_s = 0.0

    def charge(self, used_s: float, share: float) -> None:
        now, cost_s = now_s(), used_s / share
        self.paid_at_s = min(max(self.paid_at_s, now - cost_s) + cost_s, now + MOST_OWED_S)
        if self.paid_at_s >= now + SHORTEST_REST_S:
            self.rest_until_s = min(self.paid_at_s, now + self._longest_rest_s)


class _Line:
    """Those that wait for a turn of the loop. The class that has had the least for its weight goes first."""

    def __init__(self) -> None:
        self._waiting = {priority: deque[asyncio.Future[None]]() for priority in reversed(Priority)}
        self._served_s = dict.fromkeys(Priority, 0.0)
        self._front_s = 0.0

    def __bool__(self) -> bool:
        return any(self._waiting.values())

    def join(self, priority: Priority) -> asyncio.Future[None]:
        self._waiting[priority].append(turn := asyncio.get_running_loop().create_future())
        return turn

    def charge(self, priority: Priority, cpu_s: float) -> None:
        """A class saves nothing up while it has no work."""
        served_s = max(self._served_s[priority], self._front_s)
        self._served_s[priority] = served_s + max(cpu_s, SHORTEST_STEP_S) / priority

    def has(self, priority: Priority) -> bool:
        return bool(self._waiting[priority])

    def let_one_go(self) -> None:
        first = min(filter(self.has, self._waiting), key=self._served_s.__getitem__)
        self._front_s = max(self._front_s, self._served_s[first])
        if not (turn := self._waiting[first].popleft()).done():
            turn.set_result(None)


class Pace:
    """Shared by all the background work of one process. The coordinator's slot follows those of the stores."""

    def __init__(
        self, counters: SharedCounters, slot: int, stores: int, cores: float, cpu_s: Callable[[], float]
    ) -> None:
        self._counters, self._slot, self._stores, self._cpu_s = counters, slot, stores, cpu_s
        self.cores, self._has_own_core = max(1.0, CORES_SHARE * cores), cores >= counters.workers + 1
        self._cpu, self._disk = _Account(LONGEST_REST_S), _Account(LONGEST_DISK_REST_S)
        self._unpaid_s = 0.0  # of CPU, in this spell
        self._unwaited_s = 0.0  # what the bytes that no wait has been charged for would take on the slowest disk
        self._weight, self._weight_until_s = 1, 0.0  # of the highest class that has lately been at work
        self._is_in_step = self._is_turn_taken = False
        self._is_short = False  # at the last look, its share was less than a core
        self._thread: asyncio.Future[None] | None = None  # done once the latest thread has had its turn
        self._line = _Line()
        self._writes = self._purges = self._free_turns = 0
        self._way_since_s, self._way_left_s = -SMALL_WRITES_S, GIVING_WAY_S

    # The node's allowance

    def _part(self, weight: int) -> float:
        """This process's. The allowance goes to those that have a use for it."""
        now, slots = now_s(), range(self._stores + 1)
        claims = (self._counters.claim(slot) for slot in slots if slot != self._slot)
        return weight / (weight + sum(other for other, until_s in claims if until_s > now))

    def spare_cores_share(self, least: float) -> float:
        """As `spare_share`. But on the serving processes' own cores, even the least must not be what fails searches."""
        busy = self._counters.mean_busy()
        kept = 1.0 if self._has_own_core else min(1.0, max(YIELDED_SHARE, (1 - busy) / LEAST_SHARE))
        return spare_share(busy, kept * least)

    def share(self, weight: int) -> float:
        """In cores."""
        return self.cores * self.spare_cores_share(LEAST_SHARE) * self._part(weight)

    def would_slow_a_purge(self) -> bool:
        """Whether rebuilds would: one of this process, or that of another with which it shares a short allowance."""
        slots = range(self._stores) if self.share(Priority.REBUILD) < 1 else [self._slot]
        return any(self._counters.purging_until_s(slot) > now_s() for slot in slots)

    def charge(self, cpu_s: float, priority: Priority = Priority.MAINTENANCE) -> None:
        if priority is Priority.BULK:
            return
        if priority >= self._weight or now_s() > self._weight_until_s:
            self._weight, self._weight_until_s = priority, self._paid_at_s + 2 * AT_WORK_S
        self._unpaid_s += cpu_s
        if self._unpaid_s >= SPELL_S:
            self._cpu.charge(self._unpaid_s, share := self.share(self._weight))
            self._is_short, self._unpaid_s = share < 1, 0.0
            self._claim()

    def charge_disk(self, nbytes: int, waited_s: float) -> None:
        """Bytes may be written in one call, and waited for in the sync of a later one."""
        self._unwaited_s = min(self._unwaited_s + nbytes / SLOWEST_DISK_BYTES_PER_S, MOST_OWED_S)
        if (used_s := min(waited_s, self._unwaited_s)) > 0:
            self._unwaited_s -= used_s
            if running := _running.get():
                running.owes_disk = True
            calls = DISK_CALLS * spare_share(self._counters.mean_busy(), LEAST_DISK_CALLS / DISK_CALLS)
            self._disk.charge(used_s, calls * self._part(self._weight))
            self._claim()

    @property
    def _paid_at_s(self) -> float:
        return max(self._cpu.paid_at_s, self._disk.paid_at_s, now_s())

    def _claim(self) -> None:
        self._counters.set_claim(self._slot, self._weight, self._paid_at_s + AT_WORK_S)

    # Clients' small writes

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

    def _gives_way(self) -> bool:
        return bool(self._writes) and now_s() < self._way_since_s + self._way_left_s

    # Running

    async def run(self, work: Coroutine[Any, Any, T], priority: Priority = Priority.MAINTENANCE) -> T:
        """Begins once earlier work is paid for, and then rests, when a rest is due, wherever the work waits."""
        if priority is not Priority.BULK and _running.get() is None and (owed_s := self._paid_at_s - now_s()) > 0:
            try:
                await asyncio.sleep(owed_s)
            except BaseException:
                work.close()
                raise
        return await self._drive(work, _Running(self, priority))

    async def run_bulk(self, work: Coroutine[Any, Any, T]) -> T:
        """For a large request, such as a write or a preview. It takes turns and gives way, but never rests."""
        return await self.run(work, Priority.BULK)

    async def run_purge(self, work: Coroutine[Any, Any, T]) -> T:
        """For a purge or a verification that an erasure waits for."""
        self._purges += 1
        self._counters.set_purging_until_s(self._slot, now_s() + _ENDLESS_S)
        try:
            return await self.run(work, Priority.PURGE)
        finally:
            self._purges -= 1
            if not self._purges:
                self._counters.set_purging_until_s(self._slot, now_s() + PASS_GAP_S)

    @types.coroutine
    def _drive(self, work: Coroutine[Any, Any, T], running: _Running) -> Generator[Any, None, T]:
        error: BaseException | None = None
        is_capped = running.priority is not Priority.BULK
        while True:
            try:
                awaited = self._step(work, error, running)
            except StopIteration as stop:
                result: T = stop.value
                return result
            error = None
            try:
                yield awaited
                until_s = max(self._cpu.rest_until_s, self._disk.rest_until_s * running.owes_disk)
                running.owes_disk = False
                if is_capped and (rest_s := until_s - now_s()) > 0:
                    yield from asyncio.sleep(rest_s).__await__()
                if not self._is_in_step and (turn := self._take_turn(running.priority)):
                    yield from turn.__await__()
            except BaseException as thrown:  # a cancellation, or what the awaited raised: both are the work's
                error = thrown

    def _step(self, work: Coroutine[Any, Any, object], error: BaseException | None, running: _Running) -> object:
        if self._is_in_step:  # of work that this is part of
            return work.throw(error) if error else work.send(None)
        self._is_in_step, began_s, token = True, self._cpu_s(), _running.set(running)
        try:
            return work.throw(error) if error else work.send(None)
        finally:
            self._is_in_step, cpu_s = False, self._cpu_s() - began_s
            _running.reset(token)
            self._line.charge(running.priority, cpu_s)
            self.charge(cpu_s, running.priority)
            if running.priority is Priority.BULK and cpu_s > LONG_STEP_S:
                self._free_turns = FREE_TURNS

    def _take_turn(self, priority: Priority) -> asyncio.Future[None] | None:
        """A turn of the loop has one step, however many tasks there are. None if this turn is free."""
        if not self._is_turn_taken:
            self._is_turn_taken = True
            asyncio.get_running_loop().call_soon(self._pass_turn)
            if not (self._gives_way() or (self._thread and priority is not Priority.BULK)):
                return None
        elif self._thread and priority is Priority.BULK:
            self._end_threads_turn()
        return self._line.join(priority)

    def _pass_turn(self) -> None:
        loop = asyncio.get_running_loop()
        if self._free_turns:
            self._free_turns -= 1
            loop.call_soon(self._pass_turn)
        elif not self._line:
            self._is_turn_taken = False
        elif self._thread and not self._line.has(Priority.BULK):
            self._thread.add_done_callback(lambda _: self._pass_turn())
        elif self._gives_way():
            loop.call_later(LOOK_AGAIN_S, self._pass_turn)
        else:
            self._line.let_one_go()
            loop.call_soon(self._pass_turn)

    def give_turn_to(self, thread: asyncio.Future[Any]) -> None:
        """Less than a core gains nothing from threads side by side, which would pay for the interpreter's lock after
        each system call. A client's write does not wait for them."""
        if self._is_short and not self._thread:
            loop = asyncio.get_running_loop()
            self._thread = turn = loop.create_future()

            def end(_: object = None) -> None:
                timer.cancel()
                if self._thread is turn:
                    self._end_threads_turn()

            timer = loop.call_later(THREADS_TURN_S, end)
            thread.add_done_callback(end)

    def _end_threads_turn(self) -> None:
        if turn := self._thread:
            self._thread = None
            turn.set_result(None)


async def at_callers_pace(work: Coroutine[Any, Any, T]) -> T:
    """For a task that does a part of its creator's work, which may or may not be background work."""
    running = _running.get()
    return await (running.pace.run(work, running.priority) if running else work)


async def without_rests(work: Coroutine[Any, Any, T]) -> T:
    """For what holds a lock that clients' writes need. Background work would go to its rest with that."""
    return await (asyncio.ensure_future(work) if _running.get() else work)


def _bytes_moved() -> int:
    """What the calling thread has had read from a disk, and the pages that it has made dirty."""
    usage = resource.getrusage(resource.RUSAGE_THREAD)
    return (usage.ru_inblock + usage.ru_oublock) * _BLOCK_BYTES


async def in_thread(start: Callable[[Callable[[], T]], "asyncio.Future[T]"], work: Callable[[], T]) -> T:
    """Has `start` run the work in a thread, and charges it if the caller is background work."""
    if (running := _running.get()) is None or running.priority is Priority.BULK:
        return await start(work)
    cpu_s, nbytes, took_s = 0.0, 0, 0.0

    def measured() -> T:
        nonlocal cpu_s, nbytes, took_s
        before = time.thread_time(), _bytes_moved(), time.monotonic()
        try:
            return work()
        finally:
            cpu_s, nbytes = time.thread_time() - before[0], _bytes_moved() - before[1]
            took_s = time.monotonic() - before[2]

    running.pace.give_turn_to(thread := start(measured))
    try:
        return await thread
    finally:
        running.pace.charge(cpu_s, running.priority)
        running.pace.charge_disk(nbytes, took_s - cpu_s)
