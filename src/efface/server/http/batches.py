"""Searches go through each stage together: tokens, decoding, the service with its one round, and the replies.

The code and data of a stage so stay in the processor's caches. A batch only ever says yes: a search that fails a stage,
or that the service hands back, goes on as an ordinary exchange, which finds out why. The figures are in
journal/search-path.md.
"""

import asyncio
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, Protocol

from msgspec import Struct

from efface.api.service import Grant, Service
from efface.base.errors import Overloaded, Refused, Unavailable
from efface.base.read_index import ReadIndex
from efface.server.http.router import SEARCH, Match

Grants = dict[bytes, Grant | None]  # by token


class Head(Struct, gc=False):
    """What a request's line and headers say. All requests that repeat them byte for byte share one."""

    match: Match
    token: bytes
    body_bytes: int
    tenant: str
    is_search: bool
    decode: Callable[[bytes | bytearray], Any]
    grant: Grant | bool = False  # the last that was found to permit it

    @classmethod
    def of(cls, match: Match, token: bytes, body_bytes: int) -> "Head":
        return cls(match, token, body_bytes, match.tenant, match.route is SEARCH and body_bytes > 0, match.decode)


class Single(Protocol):
    """A search as an ordinary exchange."""

    def run(self, at: ReadIndex | None) -> None: ...

    def run_when_fresh(self) -> None: ...

    def answer(self, reply: bytes | None) -> bool: ...


class Caller(Protocol):
    abandoned: bool

    def answer(self, reply: bytes | None) -> bool:
        """Sends the service's reply, or for None a refusal. False if that takes an ordinary exchange."""

    def single(self, match: Match, token: bytes, body: bytes | bytearray) -> Single: ...


class Search(Struct, gc=False):
    caller: Caller
    head: Head
    body: bytes | bytearray

    @property
    def abandoned(self) -> bool:
        return self.caller.abandoned

    def single(self) -> Single:
        return self.caller.single(self.head.match, self.head.token, self.body)


class Batches:
    def __init__(self, service: Service) -> None:
        self._service = service
        self._arrived: list[Search] = []
        self.is_gathering = False  # whoever sets it will call `begin`

    def add(self, search: Search) -> None:
        if not self._arrived and not self.is_gathering:
            asyncio.get_running_loop().call_soon(self.begin)
        self._arrived.append(search)

    def begin(self) -> None:
        """For those that have arrived. One that arrives later needs a later round."""
        self.is_gathering = False
        if not self._arrived:
            return
        searches, self._arrived = self._arrived, []
        grants = self._grants({search.head.token for search in searches})
        if denied := _denied(searches, grants):  # by state that may be stale, so the round decides
            for place in denied:
                searches[place].single().run_when_fresh()
            searches = [search for place, search in enumerate(searches) if place not in denied]
        try:
            requests = [search.head.decode(search.body) for search in searches]
        except Exception:  # the exchange meets it again, and answers for it
            searches, requests = _decoded(searches)
        if searches:
            deliver = partial(self._deliver, grants)
            try:
                self._service.search_many([search.head.tenant for search in searches], requests, searches, deliver)
            except Overloaded:
                deliver(searches, [None] * len(searches), None)

    def _grants(self, tokens: Iterable[bytes]) -> Grants:
        try:
            return {token: self._service.grant(token) for token in tokens}
        except Unavailable:
            return dict.fromkeys(tokens)

    def _deliver(
        self, before: Grants, searches: Sequence[Search], replies: Sequence[bytes | None], at: ReadIndex | None
    ) -> None:
        if at and (grants := self._grants(before)) != before:  # after the round, so that a revocation is seen
            denied = _denied(searches, grants)
            replies = [b"" if place in denied else reply for place, reply in enumerate(replies)]
        for search, reply in zip(searches, replies, strict=True):
            if not reply and reply is not None:
                search.single().run(at)
            elif not search.caller.answer(reply):
                search.single().answer(reply)


def _denied(searches: Sequence[Search], grants: Grants) -> set[int]:
    """The places of those whose tokens do not permit them."""
    denied = set()
    for place, search in enumerate(searches):
        if (head := search.head).grant is not grants[head.token]:
            try:
                head.grant = SEARCH.authorize(grants[head.token], head.tenant)
            except Refused:
                denied.add(place)
    return denied


def _decoded(searches: list[Search]) -> tuple[list[Search], list[Any]]:
    sound, requests = [], []
    for search in searches:
        with suppress(Exception):
            requests.append(search.head.decode(search.body))
            sound.append(search)
            continue
        search.single().run_when_fresh()
    return sound, requests
