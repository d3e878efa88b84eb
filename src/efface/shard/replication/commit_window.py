"""Group commit for a steady stream of small writes: each waits a moment for others, and they then begin together.

They share their messages, syncs and wake-ups, which are half of a lone write's cost. But callers that each wait for a
reply before they write again would only be slowed. So every cycle begins with a trial that has no window, and the
window stays shut for the rest of a cycle in which the rate has fallen from that. Such callers may write to any shard,
so all primaries take their cycles from the wall clock. Only speed depends on it. See journal/help-desk-costs.md.
"""

import asyncio
from collections.abc import Callable, Iterable

WINDOW_S = 0.1
ENOUGH_WRITES = 8  # to end a window early
SLOT_MS, SLOTS_A_CYCLE = 500, 20  # the trial is the first
LEAST_IN_TRIAL = 7  # writes. With fewer, many would wait for nobody
SLOW_S = 0.05  # writes that take longer anyway, as with a far bundle, have no time to spare
CONTESTED_SLOTS = 4
LEAST_SHARE, BY_CHANCE = 0.6, 3  # of the trial's rate, less so many writes


class CommitWindow:
    def __init__(self, wall_ms: Callable[[], int]) -> None:
        self._wall_ms, self._slot = wall_ms, 0
        self._in_trial = self._slow_in_trial = self._since_trial = self._under_way = 0
        self._overlap_slot = -SLOTS_A_CYCLE  # the last in which two were under way at once, so there are two callers
        self._is_in_use = False
        self._contested: dict[bytes, int] = {}  # by record, with the slot
        self._waiting: list[asyncio.Future[None]] = []
        self._timer: asyncio.TimerHandle | None = None

    def arrive(self, records: Iterable[bytes]) -> asyncio.Future[None] | None:
        """What a write of these is to wait for, if anything. `leave` must follow its end."""
        if (slot := self._wall_ms() // SLOT_MS) != self._slot:
            self._begin_slot(slot)
        if slot % SLOTS_A_CYCLE:
            self._since_trial += 1
        else:
            self._in_trial += 1
        if self._under_way:
            self._overlap_slot = slot
        self._under_way += 1
        if self._contested and not self._contested.keys().isdisjoint(records):
            return None
        if not self._is_in_use or len(self._waiting) + 1 >= ENOUGH_WRITES:
            return self._end_window() if self._waiting else None
        loop = asyncio.get_running_loop()
        self._timer = self._timer or loop.call_later(WINDOW_S, self._release)
        self._waiting.append(released := loop.create_future())
        return released

    def leave(self, took_s: float) -> None:
        self._under_way -= 1
        self._slow_in_trial += took_s > SLOW_S

    def note_contested(self, records: Iterable[bytes]) -> None:
        """The fence lets one sender's write of a record pass in each round trip, so theirs must be short."""
        self._contested |= dict.fromkeys(records, self._slot)

    def _begin_slot(self, slot: int) -> None:
        self._contested = {key: at for key, at in self._contested.items() if 0 <= slot - at <= CONTESTED_SLOTS}
        (cycle, place), (last_cycle, last_place) = divmod(slot, SLOTS_A_CYCLE), divmod(self._slot, SLOTS_A_CYCLE)
        self._slot = slot
        if cycle != last_cycle:
            self._in_trial = self._slow_in_trial = self._since_trial = 0
            self._is_in_use = False
        elif not last_place:
            has_time = 2 * self._slow_in_trial < self._in_trial
            is_steady = self._in_trial >= LEAST_IN_TRIAL and slot - self._overlap_slot <= SLOTS_A_CYCLE
            self._is_in_use = place == 1 and has_time and is_steady
        else:
            least = LEAST_SHARE * self._in_trial * (place - 1) - BY_CHANCE
            self._is_in_use &= place > 0 and self._since_trial >= least

    def _end_window(self) -> asyncio.Future[None]:
        """The write that ends it goes last, so all keep their order."""
        self._waiting.append(released := asyncio.get_running_loop().create_future())
        asyncio.get_running_loop().call_soon(self._release)
        return released

    def _release(self) -> None:
        if self._timer:
            self._timer.cancel()
        waiting, self._waiting, self._timer = self._waiting, [], None
        for released in waiting:
            if not released.done():
                released.set_result(None)
