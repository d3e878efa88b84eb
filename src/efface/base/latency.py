"""Which of several nodes to ask, and when to ask a second, from how long their answers have taken.

journal/hedging.md has the reasons for the numbers.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable
from typing import Generic, TypeVar

Node = TypeVar("Node", bound=Hashable)

MEMORY_S = 0.5
FAILURE_S = 0.5
# A node within this of the best gets its full share of the calls, and a slower one steeply less.
NEAR_TIMES, NEAR_S, STEEPNESS = 1.15, 0.005, 12
# One that is passed over gets a call when both have gone by, or after the longest time, to show if it has recovered.
TRIAL_TURNS, TRIAL_S, LONGEST_TRIAL_S = 64, 1.0, 30.0
LEAST_HEDGE_S, LONGEST_HEDGE_S = 0.02, 1.0
_UP = 1.05
_DOWN = _UP ** (-1 / 99)  # the two steps balance at the 99th percentile


class _Record:
    __slots__ = ("credit", "is_overdue", "mean_s", "noted_s", "tail_s", "tried_s", "turns")

    def __init__(self) -> None:
        self.mean_s, self.tail_s = 0.0, LEAST_HEDGE_S
        self.noted_s = self.tried_s = -math.inf
        self.is_overdue = False
        self.credit, self.turns = 0.0, 0


class Latencies(Generic[Node]):
    def __init__(self, now_s: Callable[[], float], nodes: Iterable[Node] = ()) -> None:
        """Threads may share it if all the nodes are given here."""
        self._now_s = now_s
        self._records = defaultdict[Node, _Record](_Record, {node: _Record() for node in nodes})

    def note(self, node: Node, took_s: float) -> None:
        self._average(record := self._records[node], took_s)
        if took_s > record.tail_s:
            record.tail_s = min(record.tail_s * _UP, LONGEST_HEDGE_S)
        elif record.tail_s > LEAST_HEDGE_S:
            record.tail_s *= _DOWN

    def note_failure(self, node: Node) -> None:
        """It counts as a slow answer, or a node that fails at once would seem the best."""
        self._average(self._records[node], FAILURE_S)

    def _average(self, record: _Record, took_s: float) -> None:
        """Over time and not over calls, so that one batch that came late counts once."""
        now_s = self._now_s()
        record.mean_s += (took_s - record.mean_s) * -math.expm1((record.noted_s - now_s) / MEMORY_S)
        record.noted_s = record.tried_s = now_s

    def set_overdue(self, node: Node, is_overdue: bool) -> None:
        """A node that has stopped answering gives no samples, so it is passed over from its first late call."""
        (record := self._records[node]).is_overdue = is_overdue
        if is_overdue:
            record.tried_s = self._now_s()

    def rank(self, node: Node) -> tuple[bool, float]:
        record = self._records[node]
        return record.is_overdue, record.mean_s

    def takes_turn(self, node: Node, among: Iterable[Node]) -> bool:
        """Whether the node whose turn it is should get this call."""
        record = self._records[node]
        if not record.is_overdue:
            if record.mean_s <= NEAR_S:
                return True
            if record.mean_s <= (near_s := self._near_s(record, among)):
                return True
            record.credit += (near_s / record.mean_s) ** STEEPNESS
            if record.credit >= 1:
                record.credit -= 1
                return True
        record.turns += 1
        return False

    def is_overdue(self, node: Node) -> bool:
        return self._records[node].is_overdue

    def _near_s(self, record: _Record, among: Iterable[Node]) -> float:
        best_s = record.mean_s
        for other in map(self._records.__getitem__, among):
            if 0 < other.mean_s < best_s and not other.is_overdue:
                best_s = other.mean_s
        return NEAR_TIMES * best_s + NEAR_S

    def is_due_a_trial(self, node: Node) -> bool:
        """True once, for a node that keeps being passed over."""
        record, now_s = self._records[node], self._now_s()
        if is_due := now_s >= record.tried_s + (TRIAL_S if record.turns >= TRIAL_TURNS else LONGEST_TRIAL_S):
            record.tried_s, record.turns = now_s, 0
        return is_due

    def hedge_s(self, node: Node) -> float:
        """Its own 99th percentile, unless every other node's is lower: a sick node must not raise its own bar."""
        own = self._records[node]
        if own.tail_s <= LEAST_HEDGE_S:
            return LEAST_HEDGE_S
        return min(own.tail_s, max((each.tail_s for each in self._records.values() if each is not own), default=1.0))


class Budget:
    """Second tries may be a tenth of all calls, so that they cannot turn a slow cluster into an overloaded one."""

    def __init__(self, saved: int) -> None:
        """It can save up so many, for the calls that are under way when a node falls silent."""
        self._most = self._left = float(saved)

    def earn(self) -> None:
        if self._left < self._most:
            self._left += 0.1

    def spend(self) -> bool:
        if has_one := self._left >= 1:
            self._left -= 1
        return has_one
