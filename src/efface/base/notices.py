"""What a process has to tell the operator, and what it is told of the other nodes. Its coordinator asks for the one and
brings the other, and the heartbeats carry both."""

import logging
import math
from collections.abc import Callable

from msgspec import Struct

from efface.base.net.rpc import Call, Network
from efface.base.tasks import Signal, now_s

log = logging.getLogger(__name__)

SICK = "sick"  # the name of the problem for which a node loses its roles
BELIEVED_S = 4.0  # what a coordinator said before it got stuck


class Notice(Struct, array_like=True, frozen=True, order=True):
    name: str  # of its kind, such as `disk_full`. It is a metric's label, so there are few.
    text: str  # for the operator, who sees it after the node's name. It holds no personal data.
    is_problem: bool  # a problem makes the cluster unhealthy, and a warning does not


MEMORY_FULL = Notice("memory_full", "its memory is nearly full", False)


class Checkup(Call[list[Notice]]):
    """From a node's coordinator to each of its processes."""

    unfit: tuple[str, ...]
    slow: tuple[str, ...] = ()


class Knock(Call[bool]):
    """From another node, to see whether this process can be dialled."""


class Notices:
    """A notice stands until it is cleared or replaced by one of the same name, or its process ends."""

    def __init__(self, net: Network, is_short_of_memory: Callable[[], bool] = lambda: False) -> None:
        self._is_short_of_memory = is_short_of_memory
        self._standing: dict[str, Notice] = {}
        self._unfit: tuple[str, ...] = ()
        self._slow: tuple[str, ...] = ()
        self._told_s = -math.inf
        self.changed = Signal()  # when other nodes are unfit or slow than before
        net.handle(Checkup, self._checkup)
        net.handle(Knock, lambda _: True)

    @property
    def unfit(self) -> tuple[str, ...]:
        """The nodes that should hold no role while another can. It affects time, never safety."""
        return self._unfit if self._unfit and now_s() < self._told_s + BELIEVED_S else ()

    @property
    def slow(self) -> tuple[str, ...]:
        """The nodes that work, but far more slowly than most. Nothing should wait for one if another will do."""
        return self._slow if self._slow and now_s() < self._told_s + BELIEVED_S else ()

    def problem(self, name: str, text: str) -> None:
        self._post(Notice(name, text, True))

    def warning(self, name: str, text: str) -> None:
        self._post(Notice(name, text, False))

    def clear(self, name: str) -> None:
        if notice := self._standing.pop(name, None):
            log.info("no longer so: %s", notice.text)

    def _post(self, notice: Notice) -> None:
        if notice.name not in self._standing:
            log.warning("%s", notice.text)
        self._standing[notice.name] = notice

    def _checkup(self, call: Checkup) -> list[Notice]:
        if (call.unfit, call.slow) != (self._unfit, self._slow):
            self.changed.notify()
        self._unfit, self._slow, self._told_s = call.unfit, call.slow, now_s()
        return [*self._standing.values(), *[MEMORY_FULL] * self._is_short_of_memory()]
