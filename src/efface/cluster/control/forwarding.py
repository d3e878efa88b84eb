"""One proposal's way to the log appender. Each voter gets one copy at most, and any copy's reply counts."""

import asyncio
from typing import Any, NamedTuple

from efface.base.errors import Unavailable
from efface.base.tasks import now_s
from efface.cluster.control import calls
from efface.cluster.control.log_appenders import LATE_S, LogAppenders


class _Copy(NamedTuple):
    reply: asyncio.Future[calls.Appended]
    sent_s: float

    @property
    def has_failed(self) -> bool:
        return self.reply.done() and isinstance(self.reply.exception(), Unavailable)


class Forwarding:
    def __init__(self, appenders: LogAppenders, call: calls.Forward) -> None:
        self._appenders, self.call = appenders, call
        self._copies: dict[str, _Copy] = {}
        self._passed: set[str] = set()  # voters that can append, but whose copy has failed or seems lost

    @property
    def may_land(self) -> bool:
        """Whether some voter may still append its copy."""
        return any(copy.has_failed or not copy.reply.done() for copy in self._copies.values())

    async def reply(self) -> calls.Appended | None:
        """None if this node should append by itself, or the deadline has come."""
        appenders = self._appenders
        while True:
            for node, copy in self._copies.items():
                if copy.reply.done() and not copy.has_failed:
                    appenders.note_reply(now_s() - copy.sent_s)
                    return copy.reply.result()
                seems_lost = now_s() > copy.sent_s + appenders.seems_lost_after_s(self.call.deadline_s - copy.sent_s)
                if node not in self._passed and (copy.has_failed or seems_lost):
                    self._passed.add(node)
                    appenders.look(node)
            appender, left_s = appenders.first(but=self._passed), self.call.deadline_s - now_s()
            if left_s <= 0 or not (appender or appenders.waits_for_voters):
                return None
            is_too_late = self._copies and left_s < LATE_S  # for one more copy
            if appender in self._copies:
                appenders.look_again(appender)
            elif appender and not is_too_late and (sent := appenders.send(appender, self.call)):
                self._copies[appender] = _Copy(sent, now_s())
            news: list[asyncio.Future[Any]] = [copy.reply for copy in self._copies.values() if not copy.reply.done()]
            await asyncio.wait([appenders.change, *news], timeout=min(LATE_S, left_s), return_when="FIRST_COMPLETED")

    def close(self) -> None:
        if self._copies and now_s() >= self.call.deadline_s - LATE_S:  # or a very slow store would teach nothing
            self._appenders.note_reply(now_s() - min(copy.sent_s for copy in self._copies.values()))
        for copy in self._copies.values():
            if not copy.reply.cancel():
                copy.reply.exception()  # taken, or the loop would report it
