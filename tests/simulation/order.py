"""Judges the order of writes: none lands over one that started after its caller had stopped waiting for it."""

from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass

from tests.simulation.loop import Violation

Write = tuple[str, str]  # the id of a record or an artifact, and its text


@dataclass
class Call:
    began: int
    is_bounded: bool = True  # false if its sender gave no `seen` and got no answer, so that it may land at any time


class WriteOrder:
    def __init__(self, tick: Callable[[], int]) -> None:
        self._tick = tick
        self._open: Counter[Write] = Counter()
        self._ended: dict[Write, int] = {}
        self._stored: dict[str, list[tuple[str, int, int]]] = {}  # by id: text, when it began and was acknowledged

    @contextmanager
    def calling(self, writes: Sequence[Write]) -> Iterator[Call]:
        call = Call(self._tick())
        self._open.update(writes)
        try:
            yield call
        finally:
            if call.is_bounded:
                self._open.subtract(writes)
                self._ended |= dict.fromkeys(writes, self._tick())

    def stored(self, call: Call, name: str, text: str) -> None:
        self._stored.setdefault(name, []).append((text, call.began, self._tick()))

    def forget(self) -> None:
        self._stored.clear()

    def saw(self, name: str, text: str, read_began: int) -> None:
        if self._open[name, text] or (ended := self._ended.get((name, text))) is None:
            return
        for later, began, acknowledged in self._stored.get(name, ()):
            if ended < began and acknowledged < read_began:
                raise Violation(f"late write: {name} holds {text!r}, which was sent before {later!r}")
