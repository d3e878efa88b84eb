"""Group commit for a steady stream of small writes: each waits a moment for others, and they then begin together.

They share their messages, syncs and wake-ups, which are half of a lone write's cost. But callers that each wait for a
reply before they write again would only be slowed. So the window follows a trial, which is a slot without it, and is
dropped if the rate falls from that. Such callers may write to any shard, so the trials must coincide: each cycle of the
wall clock has one, at its start or the stream's. Only speed depends on that clock. See journal/help-desk-costs.md.
"""

import asyncio
from collections.abc import Callable, Iterable

WINDOW_S = 0.1
ENOUGH_WRITES = 8  # to end a window early
SLOT_MS, SLOTS_A_CYCLE = 500, 20
LEAST_IN_TRIAL = 7  # writes. With fewer, many would wait for nobody
SLOW_S = 0.05  # writes that take longer anyway, as with a far bundle, have no time to spare
CONTESTED_SLOTS = 4
LEAST_SHARE, BY_CHANCE = 0.7, 4  # of the trial's rate, less so many writes


class CommitWindow:
    def __init__(self, wall_ms: Callable[[], int]) -> None:
        self._wall_ms, self._slot = wall_ms, 0
        self._in_slot = self._slow_in_slot = self._in_slot_before = self._under_way = 0
        self._in_trial, self._surplus = 0, 0.0  # the writes since the trial, beyond the fewest that keep the window
        self._overlap_slot = -SLOTS_A_CYCLE  # the last in which two were under way at once, so there are two callers
        self._is_in_use = self._has_had_trial = False
        self._contested: dict[bytes, int] = {}  # by record, with the slot
        self._waiting: list[asyncio.Future[None]] = []
        self._timer: asyncio.TimerHandle | None = None

    def arrive(self, records: Iterable[bytes], is_hurried: bool = False) -> asyncio.Future[None] | None:
        """What a write of these is to wait for, if anything. `leave` must follow. A hurried one ends the window."""
        if (slot := self._wall_ms() // SLOT_MS) != self._slot:
            self._begin_slot(slot)
        self._in_slot += 1
        if self._under_way:
            self._overlap_slot = slot
        self._under_way += 1
        if self._contested and not self._contested.keys().isdisjoint(records):
            return None
        if is_hurried or not self._is_in_use or len(self._waiting) + 1 >= ENOUGH_WRITES:
            return self._end_window() if self._waiting else None
        loop = asyncio.get_running_loop()
        self._timer = self._timer or loop.call_later(WINDOW_S, self._release)
        self._waiting.append(released := loop.create_future())
        return released

    def leave(self, took_s: float) -> None:
        self._under_way -= 1
        self._slow_in_slot += took_s > SLOW_S

    def note_contested(self, records: Iterable[bytes]) -> None:
        """The fence lets one sender's write of a record pass in each round trip, so theirs must be short."""
        self._contested |= dict.fromkeys(records, self._slot)

    def _begin_slot(self, slot: int) -> None:
        self._contested = {key: at for key, at in self._contested.items() if 0 <= slot - at <= CONTESTED_SLOTS}
        passed, count = slot - self._slot, self._in_slot
        if slot // SLOTS_A_CYCLE != self._slot // SLOTS_A_CYCLE:
            self._is_in_use = self._has_had_trial = False
        elif self._is_in_use:
            self._surplus += count - LEAST_SHARE * self._in_trial * passed
            self._is_in_use = self._surplus >= 0
        elif not self._has_had_trial and self._in_slot_before:  # or the stream may have begun within the slot
            has_callers, has_time = slot - self._overlap_slot <= SLOTS_A_CYCLE, 2 * self._slow_in_slot < count
            self._is_in_use = count >= LEAST_IN_TRIAL and passed == 1 and has_callers and has_time
            self._has_had_trial, self._in_trial, self._surplus = True, count, BY_CHANCE
        self._slot, self._in_slot, self._slow_in_slot, self._in_slot_before = slot, 0, 0, count * (passed == 1)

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
