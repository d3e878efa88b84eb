"""Lets a client's concurrent writes of one record share their tries.

The fence passes one call for a record in each round trip. Alone, writes that come faster than that would pile up for
ever, and each would be sent again for every one that wins. But one call may name a record many times.
"""

import threading
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import Any

import msgspec
from msgspec.structs import replace

from efface.api import limits
from efface.base.errors import Refused
from efface.base.parts import in_parts

SHARED_BYTES = limits.MIB


@dataclass
class Try:
    seen: str | None
    is_doubted: bool = False  # it may have been stored though no reply says so


@dataclass(eq=False)
class _Entrant:
    item: bytes
    last: Try | None = None  # once that has ended
    reply: Any = None  # with only this item's result. None if the try has failed, and the item must go by itself


@dataclass
class _Contest:
    waiting: list[_Entrant] = field(default_factory=list)
    is_sending: bool = False


class _Named(msgspec.Struct):
    id: Any = None


Send = Callable[[list[bytes], Try], Awaitable[Any]]
_decode_named = msgspec.json.Decoder(_Named).decode


class Contests:
    """For threads and for tasks. A caller that gives up leaves at once, so no later `seen` carries its write."""

    def __init__(self, pause: Callable[[], Awaitable[None]]) -> None:
        self._pause, self._lock = pause, threading.Lock()
        self._open: dict[tuple[bytes, str], _Contest] = {}

    def is_open(self, scope: bytes, item: bytes) -> bool:
        """Items of one `scope` may go in one request."""
        return bool(self._open) and _name(scope, item) in self._open

    async def enter(
        self, scope: bytes, item: bytes, newest_seen: Callable[[], str | None], send: Send
    ) -> tuple[Try, Any]:
        """One try, by this caller or another, and its reply. No earlier try of the item may be in doubt."""
        name, entrant = _name(scope, item), _Entrant(item)
        with self._lock:
            (contest := self._open.setdefault(name, _Contest())).waiting.append(entrant)
        try:
            while entrant.last is None:
                shared = Try(newest_seen())  # before any of its callers can have given up
                if some := self._take(contest, entrant):
                    await _send_for(contest, some, shared, send)
                else:
                    await self._pause()
        finally:
            with self._lock:
                contest.waiting = [each for each in contest.waiting if each is not entrant]
                if not (contest.waiting or contest.is_sending) and self._open.get(name) is contest:
                    del self._open[name]
        return entrant.last, entrant.reply

    def _take(self, contest: _Contest, sender: _Entrant) -> list[_Entrant]:
        """The oldest, if the sender is among them. So a failure that it raises is one of its own write."""
        with self._lock:
            first = [] if contest.is_sending else contest.waiting[: limits.BATCH]
            if sender not in (some := next(in_parts(first, SHARED_BYTES, lambda each: len(each.item)), [])):
                return []
            contest.is_sending, contest.waiting = True, contest.waiting[len(some) :]
            return some


async def _send_for(contest: _Contest, some: list[_Entrant], shared: Try, send: Send) -> None:
    try:
        reply = await send([each.item for each in some], shared)
        for each, result in zip(some, reply.results, strict=True):
            each.reply = replace(reply, results=[result])
    except Refused:  # which may be the fault of only one
        pass
    except BaseException:
        shared.is_doubted = True
        raise
    finally:
        contest.is_sending = False
        for each in some:
            each.last = shared


def _name(scope: bytes, item: bytes) -> tuple[bytes, str]:
    return scope, str(_decode_named(item).id) if item.startswith(b"{") else ""
