"""Searches go through each stage together: one freshness round, then tokens, decoding, the service and the replies.

The code and data of a stage so stay in the processor's caches. A batch only ever says yes: a search that fails a stage,
or that the service cannot answer at once, goes on as an ordinary exchange, which finds out why.

Searches are served in slices of bounded time, and the rest of the process has its turn between them. While there are
more than it can serve, the newest go first and those that have waited too long are refused. The figures are in
journal/search-path.md.
"""

import asyncio
from collections import Counter, deque
from collections.abc import Callable
from functools import partial
from operator import methodcaller
from typing import NamedTuple, Protocol, TypeAlias

from msgspec import Struct

from efface.api.service import Service
from efface.base import tasks
from efface.base.errors import Overloaded
from efface.base.failures import failure_of
from efface.base.read_index import ReadIndex
from efface.server.http.capacity import Capacity
from efface.server.http.router import SEARCH, Match

_WIDEST_SLICE = 64
_SPARED = 4  # of a batch that is refused
TURNS_BETWEEN_SLICES = 6  # of the loop; a call between processes takes several, and an erasure makes several calls


class Clocks(NamedTuple):
    now_s: Callable[[], float] = tasks.now_s
    cpu_s: Callable[[], float] = tasks.now_s


class Single(Protocol):
    """A search as an ordinary exchange."""

    def run(self, at: ReadIndex | None) -> None: ...

    def answer(self, reply: bytes | None) -> bool: ...


class Asker(Protocol):
    abandoned: bool

    def answer(self, reply: bytes | None) -> bool:
        """Sends the service's reply, or for None a refusal. False if that takes an ordinary exchange."""

    def single(self, match: Match, token: bytes, body: bytes | bytearray) -> Single: ...


Search: TypeAlias = tuple[Asker, Match, bytes, bytes | bytearray]  # with its token and body


class _Cleared(Struct):
    """Searches whose round has ended."""

    at: ReadIndex
    since_s: float
    searches: list[Search]
    singles: deque[Single]


class Batches:
    def __init__(self, service: Service, capacity: Capacity, clocks: Clocks) -> None:
        self._now_s, self._cpu_s = clocks
        self._service, self._capacity = service, capacity
        self._arrived: list[Search] = []
        self._cleared: deque[_Cleared] = deque()
        self._is_serving = False
        self._cost_s = capacity.slice_s / _WIDEST_SLICE  # CPU of one search, lately
        self._late_since_s: float | None = None
        self._cutting_until_s = 0.0

    def add(self, search: Search) -> None:
        if not self._arrived:
            asyncio.get_running_loop().call_soon(self.begin_round)
        self._arrived.append(search)

    def begin_round(self) -> None:
        """For those that have arrived. One that arrives later needs a later round."""
        searches, self._arrived = self._arrived, []
        if searches:
            try:
                self._service.when_fresh(partial(self._round_ended, searches), False)
            except Overloaded:
                _refuse(searches)

    def _round_ended(self, searches: list[Search], at: ReadIndex | None) -> None:
        if not at or at.may_be_replaced:
            for search in searches:
                _single(search).run(at)
        elif self._cleared and self._cleared[-1].at is at:
            self._cleared[-1].searches += searches
        else:
            searches = _in_turns(searches) if self._cleared else searches
            self._cleared.append(_Cleared(at, self._now_s(), searches, deque()))
            if not self._is_serving:
                self._is_serving = True
                asyncio.get_running_loop().call_soon(self._serve)

    def _serve(self, turns_to_wait: int = 0) -> None:
        try:
            if not turns_to_wait:
                self._serve_slice()
        finally:
            if self._cleared:
                turns = turns_to_wait - 1 if turns_to_wait else TURNS_BETWEEN_SLICES
                asyncio.get_running_loop().call_soon(self._serve, turns)
            else:
                self._is_serving, self._late_since_s = False, None

    def _serve_slice(self) -> None:
        self._cut(keep=1)  # or refusals could take all of its time
        now_s, slice_s = self._now_s(), self._capacity.slice_s
        ends_s = now_s + slice_s
        place = -1 if now_s < self._cutting_until_s else 0
        while self._cleared and now_s < ends_s:
            batch = self._cleared[place]
            if not batch.singles:  # which keep their place before the rest of the batch
                width = max(1, int(slice_s / max(self._cost_s, slice_s / _WIDEST_SLICE)))
                width = len(batch.searches) // -(-len(batch.searches) // width)  # no small remainder
                searches, batch.searches = batch.searches[:width], batch.searches[width:]
                began_s = self._cpu_s()
                self._answer(searches, batch.at, batch.singles.append)
                self._cost_s += ((self._cpu_s() - began_s) / width - self._cost_s) / 4
                ends_s = min(ends_s, now_s + slice_s / 2)  # another of this width would not fit
            else:
                batch.singles.popleft().run(batch.at)
            if not batch.searches and not batch.singles:
                del self._cleared[place]
            now_s = self._now_s()
        self._cut(keep=0)

    def _cut(self, keep: int) -> None:
        """Refuses the batches that are overdue, but for the newest few."""
        while len(self._cleared) > keep and self._is_overdue(self._now_s(), self._cleared[0].since_s):
            overdue = self._cleared.popleft()
            spared, refused = _quiet_apart(overdue.searches)
            _refuse(refused)
            for single in overdue.singles:
                single.answer(None)
            if spared:
                self._answer(spared, overdue.at, methodcaller("run", overdue.at))

    def _is_overdue(self, now_s: float, since_s: float) -> bool:
        """A queue that a stall or a burst has left is worked off. Only one that stands is cut, as in CoDel."""
        capacity = self._capacity
        if now_s - since_s < capacity.queue_s:
            if now_s - since_s < capacity.queue_s / 2:
                self._late_since_s = None
            return False
        if self._late_since_s is None:
            self._late_since_s = now_s
        if now_s < self._cutting_until_s or now_s - self._late_since_s >= capacity.standing_queue_s:
            self._cutting_until_s = now_s + capacity.standing_queue_s
            return True
        return False

    def _answer(self, searches: list[Search], at: ReadIndex, set_aside: Callable[[Single], None]) -> None:
        service, permitted = self._service, set()
        passed, tenants, requests = [], [], []
        for search in searches:
            asker, match, token, body = search
            try:
                if (token, tenant := match.tenant) not in permitted:
                    SEARCH.authorize(service.grant(token), tenant)
                    permitted.add((token, tenant))
                if not asker.abandoned:
                    requests.append(match.decode(body))
                    tenants.append(tenant)
                    passed.append(search)
                    continue
            except Exception:  # the exchange meets it again, and answers for it
                pass
            set_aside(_single(search))
        try:
            replies = service.search_many(tenants, requests, at)
        except Exception as error:
            failure_of(error, "a batch of searches")
            replies = [b""] * len(passed)
        for search, reply in zip(passed, replies, strict=True):
            if not reply:
                set_aside(_single(search))
            elif not search[0].answer(reply):
                _single(search).answer(reply)


def _in_turns(searches: list[Search]) -> list[Search]:
    """Each tenant's first, then each one's second. A batch loses its end, so the busiest tenant is refused first."""
    counts: Counter[str] = Counter()

    def turn(search: Search) -> int:
        counts[tenant := search[1].tenant] += 1
        return counts[tenant]

    return sorted(searches, key=turn)


def _quiet_apart(searches: list[Search]) -> tuple[list[Search], list[Search]]:
    """A few of the tenants that have one search each among another's crowd, and the rest."""
    counts = Counter(search[1].tenant for search in searches)
    if len(counts) < 2 or 2 * max(counts.values()) <= len(searches):
        return [], searches
    quiet = [tenant for tenant, count in counts.items() if count == 1][:_SPARED]
    return [one for one in searches if one[1].tenant in quiet], [one for one in searches if one[1].tenant not in quiet]


def _single(search: Search) -> Single:
    return search[0].single(*search[1:])


def _refuse(searches: list[Search]) -> None:
    for search in searches:
        if not search[0].answer(None):
            _single(search).answer(None)
