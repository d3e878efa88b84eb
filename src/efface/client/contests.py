"""Lets a client's concurrent writes of one record share their tries.

The fence passes one call for a record in each round trip. Alone, writes that come faster than that would pile up for
ever, and each would be sent again for every one that wins. But one call may name a record many times. So a write waits
for the try that is under way, which would only fence it, and then goes at once with all that have waited.
"""

import threading
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any

from msgspec.structs import replace

from efface.api import limits
from efface.base.errors import Refused
from efface.base.parts import in_parts
from efface.client.tries import Try, id_of, with_nonce

SHARED_BYTES = limits.MIB
# For how many pauses a try holds later ones up, since it may have gone to a silent node: at first a third of a second.
# Each that is passed doubles that for its record, or tries that are only slow would keep fencing each other.
LEAST_PAUSES, MOST_PAUSES = 8, 64


@dataclass(eq=False)
class _Entrant:
    item: bytes
    last: Try | None = None  # once that has ended
    reply: Any = None  # with only this item's result. None if the try has failed, and the item must go by itself
    taken: list["_Entrant"] = field(default_factory=list)  # those that it sends for
    stirred: Future[None] = field(default_factory=Future)  # done once it has a reason to look again


@dataclass
class _Contest:
    waiting: list[_Entrant] = field(default_factory=list)
    sender: _Entrant | None = None
    patience: int = LEAST_PAUSES

    def leave(self, entrant: _Entrant, its_try: Try) -> None:
        """Wherever a signal has interrupted a sender, the others go on."""
        answered, entrant.taken = entrant.taken, []
        for each in answered:
            each.last = its_try
        if self.sender is entrant:
            self.sender = None
        self.waiting = [each for each in self.waiting if each is not entrant]
        for each in (*answered, *self.waiting[: not self.sender]):
            if not each.stirred.done():
                each.stirred.set_result(None)


Send = Callable[[list[bytes], Try], Awaitable[Any]]


class Contests:
    """For threads and for tasks. A caller that gives up leaves at once, so no later `seen` carries its write."""

    def __init__(self, pause: Callable[[Future[None]], Awaitable[None]]) -> None:
        self._pause, self._lock = pause, threading.Lock()
        self._open: dict[tuple[bytes, str], _Contest] = {}

    def is_open(self, scope: bytes, item: bytes) -> bool:
        """Items of one `scope` may go in one request."""
        return bool(self._open) and _name(scope, item) in self._open

    @contextmanager
    def first_try(self, scope: bytes, item: bytes) -> Iterator[None]:
        """Around one that its caller sends alone."""
        name, entrant, contest = _name(scope, item), _Entrant(item), _Contest()
        try:
            with self._lock:
                contest = self._open.setdefault(name, contest)
                contest.sender = contest.sender or entrant
            yield
        finally:
            self._leave(name, contest, entrant, Try(None))

    async def enter(
        self, scope: bytes, item: bytes, newest_seen: Callable[[], str | None], send: Send
    ) -> tuple[Try, Any]:
        """One try, by this caller or another, and its reply. No earlier try of the item may be in doubt."""
        name, entrant = _name(scope, item), _Entrant(item)
        contest, shared, ahead, pauses = _Contest(), Try(None), None, 0
        try:
            with self._lock:
                (contest := self._open.setdefault(name, contest)).waiting.append(entrant)
            while entrant.last is None:
                shared.seen = newest_seen()  # before any of its callers can have given up
                if contest.sender is not ahead:
                    ahead, pauses = contest.sender, 0
                if some := self._take(contest, entrant, pauses >= contest.patience):
                    shared.seen = with_nonce(shared.seen, [each.item for each in some])
                    await _send_for(some, shared, send)
                    return shared, entrant.reply
                await self._pause(entrant.stirred)
                entrant.stirred, pauses = Future(), pauses + 1  # before it looks again
            return entrant.last, entrant.reply
        finally:
            self._leave(name, contest, entrant, shared)

    def _leave(self, name: tuple[bytes, str], contest: _Contest, entrant: _Entrant, its_try: Try) -> None:
        with self._lock:
            contest.leave(entrant, its_try)
            if not (contest.waiting or contest.sender) and self._open.get(name) is contest:
                del self._open[name]

    def _take(self, contest: _Contest, sender: _Entrant, may_pass: bool) -> list[_Entrant]:
        """The oldest, if the sender is their first. So a failure that it raises is one of its own write."""
        with self._lock:
            if (contest.sender and not may_pass) or contest.waiting[:1] != [sender]:
                return []
            if contest.sender:
                contest.patience = min(2 * contest.patience, MOST_PAUSES)
            some = next(in_parts(contest.waiting[: limits.BATCH], SHARED_BYTES, lambda each: len(each.item)))
            contest.sender, sender.taken, contest.waiting = sender, some, contest.waiting[len(some) :]
            return some


async def _send_for(some: list[_Entrant], shared: Try, send: Send) -> None:
    try:
        reply = await send([each.item for each in some], shared)
        for each, result in zip(some, reply.results, strict=True):
            each.reply = replace(reply, results=[result])
    except Refused:  # which may be the fault of only one
        pass
    except BaseException:
        shared.is_doubted = True
        raise


def _name(scope: bytes, item: bytes) -> tuple[bytes, str]:
    return scope, id_of(item)
