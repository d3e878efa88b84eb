"""Blocking work of several slices, done in shared calls of a thread. A failure belongs to the slice that met it."""

from collections import deque
from collections.abc import Iterable, Iterator
from functools import partial

from efface.base.disk import Disk


class Steps:
    """The iterator yields how much work each of its steps has been."""

    def __init__(self, steps: Iterator[int]) -> None:
        self._steps = steps
        self._failure: Exception | None = None

    def take(self) -> int | None:
        """None once it has ended or failed."""
        try:
            return next(self._steps, None)
        except Exception as failure:
            self._failure = failure
            return None

    def raise_failure(self) -> None:
        if failure := self._failure:
            self._failure = None  # its frames may hold content
            raise failure


def take_some(waiting: deque[Steps], most: int) -> None:
    """For one call."""
    while waiting and most > 0:
        if (work := waiting[0].take()) is None:
            waiting.popleft()
        most -= work or 0


async def take_all(disk: Disk, steps: Iterable[Steps], most_a_call: int) -> None:
    """One after another."""
    waiting = deque(steps)
    while waiting:
        await disk.run(partial(take_some, waiting, most_a_call))
