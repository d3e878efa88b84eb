"""The one queue for a serving process's work in the index, whether a client or another node has asked for it.

Light work is done in order, a slice of bounded time at once, and the rest of the process has its turn between slices.
Heavy work is done a step at a time, with tenants taking turns. A queue that a stall or a burst has left is worked off.
Once one stands, as in CoDel, work is refused as it arrives: a tenant may have only as much waiting, by its cost, as
there is room left. So the tenants that ask for most are refused first. The figures are in journal/search-path.md.
"""

import asyncio
from bisect import bisect
from collections import defaultdict, deque
from collections.abc import Callable
from itertools import accumulate, groupby
from typing import Generic, NamedTuple, Protocol, TypeVar

SLICE_S = 0.003
LATE_S = 0.025
STANDING_S = 0.25  # for so long the queue must be late before work is refused, and calm before none is again
HEAVY_S = 0.0005
_LIGHTEST_S = 0.00005  # what work is taken to cost until it is known to cost more
_A_CALL_S = 0.0001  # of a slice's time is no tenant's
_ROOM_S = 0.02  # of work, at most. It shrinks while other things take so much time that this is late too
_BEGUN_ROOM = 3  # times as much for the parts of a search on which other nodes are at work already
_TURNS_BETWEEN_SLICES = 6  # of the loop; a call between processes takes several, and an erasure makes several calls


class Work(Protocol):
    key: bytes  # its tenant's
    is_begun: bool


W = TypeVar("W", bound=Work)


class Worker(NamedTuple, Generic[W]):
    """None of these may raise."""

    do_light: Callable[[list[W]], list[W]]  # returns what has proved heavy, and is still to be done
    step: Callable[[W], bool]  # returns whether more is left of it
    refuse: Callable[[list[W]], None]
    wanted: Callable[[list[W]], list[W]]  # drops what its callers have given up


class Turns(Generic[W]):
    def __init__(self, worker: Worker[W], now_s: Callable[[], float], cpu_s: Callable[[], float]) -> None:
        self._worker, self._now_s, self._cpu_s = worker, now_s, cpu_s
        self._call_soon = asyncio.get_running_loop().call_soon
        self._light: deque[tuple[float, list[W]]] = deque()  # each with the time at which it came
        self._heavy: dict[bytes, deque[tuple[float, W]]] = {}  # by tenant, with the one whose turn it is first
        self._costs_s: dict[bytes, float] = {}  # of one piece of work, lately, where that is more than the lightest
        self._is_serving = self._is_heavys_turn = False
        self._unrested_s = self._overrun_s = 0.0
        self._late_since_s: float | None = None
        self._refusing_until_s, self._room_s = 0.0, _ROOM_S
        self._waiting_s: defaultdict[bytes | None, float] | None = None  # by tenant, and for None in all

    def add(self, work: list[W], is_heavy: bool = False, at_once: bool = False) -> None:
        """With `at_once`, an idle process does the first slice in this call."""
        if (now_s := self._now_s()) < self._refusing_until_s:
            work = self._admitted(work)
        if is_heavy:
            self._add_heavy(work, now_s)
        elif work:
            self._light.append((now_s, work))
        if work and not self._is_serving:
            self._is_serving = True
            self._serve(0 if at_once else 1)

    def _add_heavy(self, work: list[W], since_s: float) -> None:
        for each in work:
            self._heavy.setdefault(each.key, deque()).append((since_s, each))

    def _serve(self, turns_to_wait: int) -> None:
        if turns_to_wait:
            self._call_soon(self._serve, turns_to_wait - 1)
            return
        try:
            if self._light or self._heavy:
                self._is_heavys_turn = not self._light or (bool(self._heavy) and not self._is_heavys_turn)
                since_s = self._step() if self._is_heavys_turn else self._do_slice()
                self._waiting_s = None
                self._note_wait(since_s)
        finally:
            if not self._light and not self._heavy:
                self._is_serving, self._late_since_s, self._unrested_s = False, None, 0.0
            elif self._unrested_s < SLICE_S / 3:
                self._call_soon(self._serve, 1)  # so that the reply has left before the next is made
            else:
                self._unrested_s = 0.0
                self._call_soon(self._serve, _TURNS_BETWEEN_SLICES)

    def _do_slice(self) -> float:
        since_s, cost_of = self._light[0][0], self._costs_s.get
        work: list[W] = []
        costs_s: list[float] = []
        while self._light and (left_s := SLICE_S - sum(costs_s)) > 0:
            came_s, lot = self._light.popleft()
            some = lot[: int(left_s / _LIGHTEST_S * 1.25) + 1]
            each_s = [cost_of(each.key, _LIGHTEST_S) for each in some]
            if max(each_s) > HEAVY_S:
                self._add_heavy([each for each, s in zip(some, each_s, strict=True) if s > HEAVY_S], came_s)
                lot = [each for each, s in zip(some, each_s, strict=True) if s <= HEAVY_S] + lot[len(some) :]
                width = 0
            else:  # a small remainder is not worth a slice of its own
                fits = len(some) == len(lot) and sum(each_s) < left_s + SLICE_S / 4
                width = len(lot) if fits else bisect(list(accumulate(each_s)), left_s) + 1
            work += lot[:width]
            costs_s += each_s[:width]
            if width < len(lot):
                self._light.appendleft((came_s, lot[width:]))
        if self._now_s() - since_s > LATE_S / 2 and len(wanted := self._worker.wanted(work)) < len(work):
            work, costs_s = wanted, [cost_of(each.key, _LIGHTEST_S) for each in wanted]
        if work:
            began_s = self._cpu_s()
            heavy = self._worker.do_light(work)
            self._unrested_s += (spent_s := self._cpu_s() - began_s)
            if heavy:
                self._add_heavy(heavy, since_s)
            else:
                self._share_out(spent_s - _A_CALL_S, work, costs_s)
        return since_s

    def _share_out(self, spent_s: float, work: list[W], costs_s: list[float]) -> None:
        """Only a slice's whole time is known. Its tenants differ from slice to slice, so each gets its own cost."""
        expected_s = sum(costs_s)
        is_lightest = expected_s < (len(work) + 0.5) * _LIGHTEST_S
        if (ratio := spent_s / expected_s) > 1.5 or (ratio < 0.75 and not is_lightest):
            for each, cost_s in zip(work, costs_s, strict=True):
                self._set_cost(each.key, cost_s * ratio)

    def _set_cost(self, key: bytes, cost_s: float) -> None:
        if cost_s > _LIGHTEST_S:
            self._costs_s[key] = cost_s
        else:
            self._costs_s.pop(key, None)

    def _step(self) -> float:
        waiting = self._heavy.pop(key := next(iter(self._heavy)))
        since_s, work = waiting.popleft()
        if self._worker.wanted([work]):
            began_s = self._cpu_s()
            if self._worker.step(work):
                work.is_begun = True
                waiting.append((self._now_s(), work))
            self._unrested_s += (spent_s := self._cpu_s() - began_s)
            self._overrun_s = max(0.0, spent_s - SLICE_S)
            self._set_cost(key, (self._costs_s.get(key, spent_s) + spent_s) / 2)
        waiting += self._heavy.pop(key, ())  # what the step itself has added
        if waiting:
            self._heavy[key] = waiting
        return since_s

    # Overload

    def _note_wait(self, since_s: float) -> None:
        waited_s = (now_s := self._now_s()) - since_s
        if now_s < self._refusing_until_s:
            waited_s -= 3 * self._overrun_s  # no lack of room would shorten the wait for a few long steps
            change = 0.9 if waited_s > LATE_S else 1.02 if self._light or self._heavy else 1.5
            self._room_s = min(max(self._room_s * change, SLICE_S), _ROOM_S)
            if waited_s > 2 * LATE_S:
                self._thin_out()
        elif waited_s < LATE_S / 2 and (self._is_heavys_turn or not self._heavy):
            self._late_since_s = None
        elif waited_s > LATE_S:
            if self._late_since_s is None:
                self._late_since_s = since_s + LATE_S
            elif now_s - self._late_since_s >= STANDING_S:
                self._refusing_until_s, self._late_since_s, self._room_s = now_s + STANDING_S, None, _ROOM_S
                self._thin_out()

    def _thin_out(self) -> None:
        """Judges all that waits as if it were arriving, the newest first."""
        waiting = [(since_s, False, each) for since_s, lot in self._light for each in lot]
        waiting += [(since_s, True, each) for queue in self._heavy.values() for since_s, each in queue]
        waiting.sort(key=lambda entry: entry[0])
        self._light, self._heavy, self._waiting_s = deque(), {}, None
        kept = set(map(id, self._admitted([each for _, _, each in reversed(waiting)])))
        for (since_s, is_heavy), entries in groupby(waiting, lambda entry: entry[:2]):
            work = [each for _, _, each in entries if id(each) in kept]
            if is_heavy:
                self._add_heavy(work, since_s)
            elif work:
                self._light.append((since_s, work))

    def _admitted(self, work: list[W]) -> list[W]:
        """Refuses the rest. Towards others, a tenant counts for at most half of the room, so none alone can fill it."""
        cost_of, room_s, most_s, half_s = self._costs_s.get, self._room_s, self._room_s / 3, self._room_s / 2
        if (waiting_s := self._waiting_s) is None:
            waiting_s = self._waiting_s = defaultdict(float)
            keys = [each.key for _, lot in self._light for each in lot]
            for key in keys + [key for key, queue in self._heavy.items() for _ in queue]:
                waiting_s[key] += min(cost_of(key, _LIGHTEST_S), most_s)
            waiting_s[None] = sum([min(own_s, half_s) for own_s in waiting_s.values()])
        admitted, refused, all_s = [], [], waiting_s[None]
        for each in work:
            own_s = waiting_s[key := each.key]
            others_s = all_s - min(own_s, half_s)
            if 2 * own_s + others_s < (_BEGUN_ROOM * room_s if each.is_begun else room_s):
                waiting_s[key] = own_s = own_s + min(cost_of(key, _LIGHTEST_S), most_s)
                all_s = others_s + min(own_s, half_s)
                admitted.append(each)
            else:
                refused.append(each)
        waiting_s[None] = all_s
        if refused:
            self._refusing_until_s = self._now_s() + STANDING_S
            self._worker.refuse(refused)
        return admitted
