"""Searches go through each stage together: one freshness round, then tokens, decoding, the service and the replies.

The code and data of a stage so stay in the processor's caches. A batch only ever says yes: a search that fails a stage,
or that the service cannot answer at once, goes on as an ordinary exchange, which finds out why.

Searches are served in slices of bounded time, and the rest of the process has its turn between them. While there are
more than it can serve, the newest go first and those that have waited too long are refused, unless their tenant has
been served far less than the busiest. Those get a second wait, ahead of all others. The figures are in
journal/search-path.md.
"""

import asyncio
from collections import Counter, deque
from collections.abc import Callable
from functools import partial
from typing import NamedTuple, Protocol, TypeAlias

from msgspec import Struct

from efface.api.service import Service
from efface.base import tasks
from efface.base.errors import Overloaded
from efface.base.failures import failure_of
from efface.base.read_index import ReadIndex
from efface.server.http.capacity import Capacity
from efface.server.http.favour import Favour
from efface.server.http.router import SEARCH, Match

_WIDEST_SLICE = 64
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
    singles: deque[tuple[str, Single]]  # with their tenants

    @property
    def next_tenant(self) -> str:
        return self.singles[0][0] if self.singles else self.searches[0][1].tenant

    def refuse(self) -> None:
        _refuse(self.searches)
        for _, single in self.singles:
            single.answer(None)


class Batches:
    def __init__(self, service: Service, capacity: Capacity, clocks: Clocks) -> None:
        self._now_s, self._cpu_s = clocks
        self._service, self._capacity = service, capacity
        self._arrived: list[Search] = []
        self._cleared: deque[_Cleared] = deque()
        self._spared: deque[_Cleared] = deque()
        self._favour = Favour()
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
            if self._cleared or self._spared:
                turns = turns_to_wait - 1 if turns_to_wait else TURNS_BETWEEN_SLICES
                asyncio.get_running_loop().call_soon(self._serve, turns)
            else:
                self._is_serving, self._late_since_s = False, None

    def _serve_slice(self) -> None:
        self._cut(keep=1)  # or refusals could take all of its time
        now_s, slice_s = self._now_s(), self._capacity.slice_s
        ends_s = now_s + slice_s
        is_cutting = now_s < self._cutting_until_s
        while (queue := self._spared or self._cleared) and now_s < ends_s:
            place = self._least_served() if self._spared else -1 if is_cutting else 0
            batch = queue[place]
            if not batch.singles:  # which keep their place before the rest of the batch
                width = max(1, int(slice_s / max(self._cost_s, slice_s / _WIDEST_SLICE)))
                width = len(batch.searches) // -(-len(batch.searches) // width)  # no small remainder
                searches, batch.searches = batch.searches[:width], batch.searches[width:]
                if is_cutting or self._late_since_s is not None:
                    self._favour.count([search[1].tenant for search in searches], now_s)
                began_s = self._cpu_s()
                self._answer(searches, batch.at, batch.singles.append)
                self._cost_s += ((self._cpu_s() - began_s) / width - self._cost_s) / 4
                ends_s = min(ends_s, now_s + slice_s / 2)  # another of this width would not fit
            else:
                batch.singles.popleft()[1].run(batch.at)
            if not batch.searches and not batch.singles:
                del queue[place]
            now_s = self._now_s()
        while self._spared and self._spared[0].since_s + self._capacity.queue_s < now_s:
            self._spared.popleft().refuse()
        self._cut(keep=0)

    def _least_served(self) -> int:
        return min(range(len(self._spared)), key=lambda at: self._favour.served[self._spared[at].next_tenant])

    def _cut(self, keep: int) -> None:
        """Refuses the batches that are overdue, but for the newest few."""
        while len(self._cleared) > keep and self._is_overdue(self._now_s(), self._cleared[0].since_s):
            overdue = self._cleared.popleft()
            self._spare_some(overdue)
            overdue.refuse()

    def _spare_some(self, overdue: _Cleared) -> None:
        """Takes those out of it whose tenants are owed a turn."""
        favour, ahead = self._favour, Counter[str]()
        spared, searches, singles = _Cleared(overdue.at, self._now_s(), [], deque()), overdue.searches, overdue.singles
        overdue.searches, overdue.singles = [], deque()

        def batch_for(tenant: str) -> _Cleared:
            if not favour.is_owed(tenant, ahead[tenant]):
                return overdue
            ahead[tenant] += 1
            return spared

        for single in singles:
            batch_for(single[0]).singles.append(single)
        for search in searches:
            batch_for(search[1].tenant).searches.append(search)
        if ahead:
            spared.searches.sort(key=lambda search: favour.served[search[1].tenant])
            self._spared.append(spared)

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

    def _answer(self, searches: list[Search], at: ReadIndex, set_aside: Callable[[tuple[str, Single]], None]) -> None:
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
            set_aside((match.tenant, _single(search)))
        try:
            replies = service.search_many(tenants, requests, at)
        except Exception as error:
            failure_of(error, "a batch of searches")
            replies = [b""] * len(passed)
        for search, reply in zip(passed, replies, strict=True):
            if not reply:
                set_aside((search[1].tenant, _single(search)))
            elif not search[0].answer(reply):
                _single(search).answer(reply)


def _in_turns(searches: list[Search]) -> list[Search]:
    """Each tenant's first, then each one's second. A batch loses its end, so the busiest tenant is refused first."""
    counts: Counter[str] = Counter()

    def turn(search: Search) -> int:
        counts[tenant := search[1].tenant] += 1
        return counts[tenant]

    return sorted(searches, key=turn)


def _single(search: Search) -> Single:
    return search[0].single(*search[1:])


def _refuse(searches: list[Search]) -> None:
    for search in searches:
        if not search[0].answer(None):
            _single(search).answer(None)
