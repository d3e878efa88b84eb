"""Whose turn it is, for each kind of caller by itself."""

from collections import OrderedDict
from collections.abc import Hashable, Sequence
from typing import TypeVar

T = TypeVar("T")

CALLERS_KEPT = 4096


class Rota:
    """With one count for all, two callers that alternate would each begin at only every second place."""

    def __init__(self) -> None:
        self._turns: OrderedDict[Hashable, int] = OrderedDict()
        self._newcomers = 0

    def order(self, caller: Hashable, things: Sequence[T]) -> list[T]:
        """All of them, beginning one place further on at each call."""
        first = self.advance(caller, 1) % max(len(things), 1)
        return [*things[first:], *things[:first]]

    def advance(self, caller: Hashable, places: int) -> int:
        """Returns the turn that the caller had."""
        if (turn := self._turns.pop(caller, None)) is None:
            turn, self._newcomers = self._newcomers, self._newcomers + 1
        self._turns[caller] = turn + places
        if len(self._turns) > CALLERS_KEPT:
            self._turns.popitem(last=False)
        return turn
