"""Searches of this node's own replicas, once they have passed the gate: each in its turn, from the cache if it can."""

import asyncio
from collections import Counter
from collections.abc import Callable
from itertools import groupby
from operator import attrgetter
from typing import Any, Protocol

import msgspec

from efface.base.environment import Environment
from efface.base.errors import Overloaded
from efface.base.failures import failure_of
from efface.engine.query import Gathered, Query
from efface.engine.search import LocalIndex, SearchView, Steps, finished
from efface.placement.load import CountSearches, SliceId
from efface.server.cache import ResultCache
from efface.server.turns import Turns, Worker
from efface.server.vectors import unit

REPLY = b'{"hits":%b,"partial":false,"cached":false}'
TOO_MANY = "this node has more searches than it can serve"

_CACHED = b'{"hits":%b,"partial":false,"cached":true}'
_COUNTED_A_SLICE = 8  # stand for the rest, in the load that placement goes by
_encode = msgspec.msgpack.Encoder().encode
_sink_of = attrgetter("sink")

IsWanted = Callable[[], bool]  # whether its caller still waits. It is asked before each step


class Sink(Protocol):
    """Where the outcomes of some scans go. Each scan comes once."""

    def take(self, scans: list["Scan"], replies: list[Any]) -> None:
        """A reply is empty if a shard has closed meanwhile, or a row could not be read."""

    def fail(self, scans: list["Scan"], failure: Exception) -> None: ...

    def wants(self, scan: "Scan") -> bool: ...


class Scan(msgspec.Struct, gc=False):
    key: bytes
    view: SearchView
    query: Query
    sink: Sink
    asker: Any = None  # the sink's own
    is_part: bool = False  # of a search of several nodes, so that its reply is a `Gathered`
    is_begun: bool = False
    steps: Steps[Any] | None = None  # what is left of a long one


class Scanner:
    def __init__(self, env: Environment, index: LocalIndex) -> None:
        self._index, self._metrics, self._loop = index, env.metrics, asyncio.get_running_loop()
        self.cache = ResultCache(index.writes, self._loop.time)
        self._turns = Turns(Worker(self._scan_plain, self._scan_singly, _refuse, _wanted), self._loop.time, env.cpu_s)
        self.add = self._turns.add
        self._searched: Counter[tuple[bytes, tuple[int, ...]]] = Counter()
        env.net.handle(CountSearches, self._count_searches)

    def search(self, view: SearchView, query: Query, is_wanted: IsWanted) -> asyncio.Future[bytes]:
        """The finished reply."""
        return self._singly(Scan(view.key, view, query, _Awaited(self._loop.create_future(), is_wanted)))

    def gather(
        self, view: SearchView, query: Query, is_wanted: IsWanted, is_begun: bool
    ) -> asyncio.Future[Gathered | None]:
        sink = _Awaited(self._loop.create_future(), is_wanted)
        return self._singly(Scan(view.key, view, query, sink, None, True, is_begun))

    def _singly(self, scan: Scan) -> asyncio.Future[Any]:
        self.add([scan], is_heavy=True)
        return scan.sink.reply  # type: ignore[attr-defined,no-any-return]  # it is an _Awaited

    def _scan_plain(self, scans: list[Scan]) -> list[Scan]:
        views, queries = [scan.view for scan in scans], [scan.query for scan in scans]
        try:
            if self.cache.is_worth_a_look():
                replies = finished(self._by_cache(views, queries, singly=False))
            else:
                replies = [hits and REPLY % hits for hits in self._index.search_plain(views, queries)]
        except Exception as error:  # one of them will meet it again, and answer for it
            failure_of(error, "a batch of searches")
            return scans
        left = []
        if not all(replies):
            left = [scan for scan, reply in zip(scans, replies, strict=True) if not reply]
            scans, replies = (
                [scan for scan, reply in zip(scans, replies, strict=True) if reply],
                [*filter(None, replies)],
            )
        for view in views[:: (every := len(views) // _COUNTED_A_SLICE + 1)]:
            self._searched[view.place] += every
        start = 0
        for sink, group in groupby(scans, _sink_of):
            some = list(group)
            sink.take(some, replies[start : (start := start + len(some))])
        return left

    def _scan_singly(self, scan: Scan) -> bool:
        view = scan.view
        try:
            if scan.steps is None:
                if (query := scan.query).vector:  # one from a batch may have no direction
                    query.vector = unit(query.vector)
                scan.steps = self._index.gather(view, query) if scan.is_part else self._by_cache([view], [query], True)
            next(scan.steps)
            return True
        except StopIteration as end:
            self._searched[view.place] += 1
            scan.sink.take([scan], [end.value] if scan.is_part else end.value)
        except Exception as error:
            scan.sink.fail([scan], failure_of(error, "a search"))
        return False

    def _by_cache(self, views: list[SearchView], queries: list[Query], singly: bool) -> Steps[list[bytes]]:
        """Empty where the index gives nothing."""
        cache, replies, missed = self.cache, [], []
        fills = {}  # by place, for the results that the cache wants: the query, and the writes before the search
        for place, view in enumerate(views):
            if hits := cache.get(view, asked := _encode(queries[place])):
                self._metrics["efface_cache_hits_total"] += 1
                replies.append(_CACHED % hits)
                continue
            replies.append(b"")
            missed.append(place)
            if cache.has_appetite():
                fills[place] = asked, self._index.writes(view)
        if singly and missed:
            found = [(yield from self._index.search(views[0], queries[0]))]
        else:
            found = self._index.search_plain([views[place] for place in missed], [queries[place] for place in missed])
        for place, hits in zip(missed, found, strict=True):
            if hits:
                replies[place], view = REPLY % hits, views[place]
                if place in fills and view.erased_at == view.tenant.erased_at:  # else its tombstone has passed by
                    cache.put(view, *fills[place], hits)
        return replies

    def _count_searches(self, _: CountSearches) -> list[tuple[SliceId, int]]:
        counted: Counter[SliceId] = Counter()
        for (key, shards), count in self._searched.items():
            counted.update({(shard, key): count for shard in shards})
        self._searched.clear()
        return list(counted.items())


class _Awaited:
    def __init__(self, reply: asyncio.Future[Any], is_wanted: IsWanted) -> None:
        self.reply, self._is_wanted = reply, is_wanted

    def take(self, scans: list[Scan], replies: list[Any]) -> None:
        self.reply.set_result(replies[0])

    def fail(self, scans: list[Scan], failure: Exception) -> None:
        if not self.reply.done():
            self.reply.set_exception(failure)

    def wants(self, scan: Scan) -> bool:
        return not self.reply.done() and self._is_wanted()


def _refuse(scans: list[Scan]) -> None:
    for sink, group in groupby(scans, _sink_of):
        sink.fail(list(group), Overloaded(TOO_MANY))


def _wanted(scans: list[Scan]) -> list[Scan]:
    wanted = []
    for scan in scans:
        if scan.sink.wants(scan):
            wanted.append(scan)
        else:
            scan.sink.fail([scan], Overloaded(TOO_MANY))
    return wanted
