"""Background work takes what the node's serving processes can spare, and never less than an eighth of its time.

A lower priority would not do. The same process applies tombstones, which searches wait for; and a busy core slows its
neighbours through the caches and the disk, whatever its priority. So the work rests between short spells.
"""

import asyncio
import types
from collections.abc import Callable, Coroutine, Generator
from typing import Any, TypeVar

from efface.base.counters import SharedCounters
from efface.base.tasks import now_s

T = TypeVar("T")

LEAST_SHARE = 1 / 8
SPELL_S = 0.003  # of CPU between two rests
LONGEST_REST_S = 0.1  # the work may hold a lock that a write needs
AT_WORK_S = 0.25  # for how long after a spell a store process counts as having such work
PASS_GAP_S = 0.1  # between the purge of a shard and its verification
_ENDLESS_S = 1e9


class Pace:
    """Shared by all the background work of one store process."""

    def __init__(self, board: SharedCounters, slot: int, stores: int, cpu_s: Callable[[], float]) -> None:
        self._board, self._slot, self._stores, self._cpu_s = board, slot, stores, cpu_s
        self._spell_began_s = self._spell_began_cpu_s = 0.0
        self._purges = 0

    def share(self) -> float:
        """Of one core. The node's allowance goes to those of its store processes that have a use for it."""
        allowance = self._stores * max(LEAST_SHARE, (1 - self._board.mean_busy()) ** 2)
        at_work = sum(self._board.at_work_until_s(slot) > now_s() for slot in range(self._stores))
        return min(1.0, allowance / max(1, at_work))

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

    def _rest_s(self) -> float:
        now, cpu_s = now_s(), self._cpu_s()
        if now >= self._spell_began_s and (used_s := cpu_s - self._spell_began_cpu_s) >= SPELL_S:
            self._board.set_at_work_until_s(self._slot, now + AT_WORK_S)
            spell_s = now - self._spell_began_s  # what it spent waiting, as for the disk, counts as rest
            owed_s = min(used_s, spell_s) / self.share() - spell_s
            self._spell_began_s, self._spell_began_cpu_s = now + min(max(owed_s, 0.0), LONGEST_REST_S), cpu_s
        return self._spell_began_s - now

    async def rest(self) -> None:
        """Between two steps of work. The rest of the process has a turn at least."""
        await self.run(asyncio.sleep(0))

    async def run(self, work: Coroutine[Any, Any, T]) -> T:
        """Rests, when a rest is due, wherever the work waits."""
        return await self._drive(work)

    @types.coroutine
    def _drive(self, work: Coroutine[Any, Any, T]) -> Generator[Any, None, T]:
        error: BaseException | None = None
        while True:
            try:
                awaited = work.throw(error) if error else work.send(None)
            except StopIteration as stop:
                result: T = stop.value
                return result
            error = None
            try:
                yield awaited
                if (rest_s := self._rest_s()) > 0:
                    yield from asyncio.sleep(rest_s).__await__()
            except BaseException as thrown:  # a cancellation, or what the awaited raised: both are the work's
                error = thrown
