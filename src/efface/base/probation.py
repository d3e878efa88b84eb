"""Keeps something that fails again and again from being thrown out and taken back each time."""

import math

from efface.base.tasks import now_s

FIRST_S = 4.0
LONGEST_S = 16.0
MEMORY_S = 30.0  # a lapse that comes later than this after the end of a probation counts as the first


class Probation:
    """After one lapse there is none. After each further one it must stay well for twice as long, without a break."""

    def __init__(self) -> None:
        self.is_running = False
        self._length_s = 0.0
        self._well_since_s = math.inf
        self._ended_s = -math.inf

    def lapse(self) -> None:
        if not self.is_running:
            is_repeat = now_s() < self._ended_s + MEMORY_S
            self._length_s = min(max(FIRST_S, 2 * self._length_s), LONGEST_S) if is_repeat else 0.0
        self.is_running, self._well_since_s = True, math.inf

    def note(self, is_well: bool) -> None:
        """What the latest look found."""
        self._well_since_s = min(self._well_since_s, now_s()) if is_well else math.inf
        if now_s() - self._well_since_s >= self._length_s:
            self.end()

    def end(self) -> None:
        if self.is_running:
            self.is_running, self._ended_s = False, now_s()
