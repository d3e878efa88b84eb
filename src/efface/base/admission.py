"""Admission of large calls: few run at once, the rest wait for a bounded time, and the askers take turns."""

import asyncio
import math
from collections import Counter
from collections.abc import AsyncIterator, Hashable
from contextlib import asynccontextmanager
from typing import NamedTuple

from efface.base.errors import Overloaded
from efface.base.tasks import now_s


class Limit(NamedTuple):
    """Of the calls that share one line in each process."""

    name: str  # of those calls, for a refusal
    places: int  # for one asker. All askers together have twice as many, so that no one of them fills the line
    patience_s: float  # the longest wait for a place. It is well below the callers' time-out
    most_waiting: float = math.inf  # calls of one asker
    spare: int = 0  # further places, for askers who hold none. Calls that keep their places for long need them


class _Waiting(NamedTuple):
    weight: int
    since_s: float


class Admission:
    def __init__(self, limit: Limit) -> None:
        self._limit, self._free, self._spare = limit, 2 * limit.places, limit.spare
        self._taken = Counter[Hashable]()
        self._waiting: dict[Hashable, dict[asyncio.Future[bool], _Waiting]] = {}  # by asker, in the order of turns

    @asynccontextmanager
    async def place(self, asker: Hashable = None, weight: int = 1) -> AsyncIterator[None]:
        """Holds so many places, or else all of the asker's. Raises Overloaded if they cannot be had in time."""
        weight = min(weight, self._limit.places)
        self._refuse_if_hopeless(asker)
        admitted: asyncio.Future[bool] = asyncio.get_running_loop().create_future()  # true for spare places
        self._waiting.setdefault(asker, {})[admitted] = _Waiting(weight, now_s())
        self._admit()
        try:
            if not admitted.done():
                await asyncio.wait([admitted], timeout=self._limit.patience_s)
            if not admitted.done():
                raise self._refusal()
            yield
        finally:
            if admitted.done():
                self._add_places(weight, are_spare=admitted.result())
                self._taken -= Counter({asker: weight})
            else:
                self._leave(asker, admitted)
            self._admit()

    def _refuse_if_hopeless(self, asker: Hashable) -> None:
        """A newcomer to a long line is refused at once, so that those who wait are served well within their time."""
        if line := self._waiting.get(asker):
            waited_s = now_s() - next(iter(line.values())).since_s
            if waited_s > self._limit.patience_s / 2 or len(line) >= self._limit.most_waiting:
                raise self._refusal()

    def _refusal(self) -> Overloaded:
        return Overloaded(f"too many {self._limit.name} are under way")

    def _admit(self) -> None:
        """A heavy call whose turn it is holds up lighter ones, or those could pass it for ever."""
        while self._free and (due := next(filter(self._is_within_share, self._waiting.items()), None)):
            if not self._admit_first_of(due[0], to_spare=False):
                break
        while self._spare and (without := [asker for asker in self._waiting if not self._taken[asker]]):
            if not self._admit_first_of(without[0], to_spare=True):
                break

    def _admit_first_of(self, asker: Hashable, to_spare: bool) -> bool:
        admitted, (weight, _) = next(iter(self._waiting[asker].items()))
        if weight > (self._spare if to_spare else self._free):
            return False
        self._add_places(-weight, to_spare)
        self._taken[asker] += weight
        admitted.set_result(to_spare)
        self._waiting[asker] = self._waiting.pop(asker)
        self._leave(asker, admitted)
        return True

    def _add_places(self, count: int, are_spare: bool) -> None:
        if are_spare:
            self._spare += count
        else:
            self._free += count

    def _is_within_share(self, its: tuple[Hashable, dict[asyncio.Future[bool], _Waiting]]) -> bool:
        asker, line = its
        return self._taken[asker] + next(iter(line.values())).weight <= self._limit.places

    def _leave(self, asker: Hashable, admitted: asyncio.Future[bool]) -> None:
        del self._waiting[asker][admitted]
        if not self._waiting[asker]:
            del self._waiting[asker]
