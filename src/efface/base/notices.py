"""What a process has to tell the operator. Its node's steward collects it, and the heartbeats carry it."""

import logging

from msgspec import Struct

from efface.base.net.rpc import Call, Network

log = logging.getLogger(__name__)


class Notice(Struct, array_like=True, frozen=True, order=True):
    name: str  # of its kind, such as `disk_full`. It is a metric's label, so there are few.
    text: str  # for the operator, who sees it after the node's name. It holds no personal data.
    is_problem: bool  # a problem makes the cluster unhealthy, and a warning does not


class Checkup(Call[list[Notice]]):
    """Asks a process for its notices."""


class Notices:
    """A notice stands until it is cleared or replaced by one of the same name, or its process ends."""

    def __init__(self, net: Network) -> None:
        self._standing: dict[str, Notice] = {}
        net.handle(Checkup, lambda _: list(self._standing.values()))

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
