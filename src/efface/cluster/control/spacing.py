"""How long the erasures of a burst wait to share an entry of the log. A lone erasure never waits.

Every process of the cluster pays for each entry, so they are as far apart as the limit on `blocked` allows: the gap is
what is left of it after the slowest recent entry (journal/control-log.md).
"""

from collections import deque

from efface.base.tasks import now_s

BURST_CALLS, BURST_S = 16, 0.25  # so many erasure calls in this time are a burst
BUDGET_S = 0.075  # of the 100 ms; the rest is for the way to the log and back
LEAST_GAP_S, MOST_GAP_S = 0.025, 0.05
HALF_LIFE_S = 2.0  # of the memory of a slow entry


class Spacing:
    def __init__(self) -> None:
        self._came_s = deque([-BURST_S] * BURST_CALLS, BURST_CALLS)
        self._slowest_s = self._slowest_at_s = 0.0

    def note_erasure(self) -> None:
        self._came_s.append(now_s())

    def note_settled(self, took_s: float) -> None:
        """From the start of an append until the witnesses and the bundle had the entry."""
        if (took_s := min(took_s, BUDGET_S)) > self._slow_s():
            self._slowest_s, self._slowest_at_s = took_s, now_s()

    def _slow_s(self) -> float:
        return float(self._slowest_s * 0.5 ** ((now_s() - self._slowest_at_s) / HALF_LIFE_S))

    def gap_s(self) -> float:
        is_burst = now_s() - self._came_s[0] < BURST_S
        return min(max(BUDGET_S - self._slow_s(), LEAST_GAP_S), MOST_GAP_S) if is_burst else 0.0
