"""Search. Shards that are here and open are searched in shared memory, and the rest on other nodes.

Every search, a client's or another node's, waits for its turn in one queue, and passes the gate when that comes. Plain
ones do so in batches, which enter the index in one call. What a batch leaves is searched singly.
One that proves long waits its turn for a thread, and passes the gate again then.
"""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from functools import partial
from itertools import compress, groupby
from operator import attrgetter, not_
from typing import Any, TypeVar

import msgspec

from efface.api import schemas as s
from efface.api.service import Answers, Asked
from efface.base.errors import Overloaded, Refused, Unavailable
from efface.base.failures import failure_of
from efface.base.read_index import ReadIndex
from efface.cluster.control import commands as c
from efface.cluster.control.model import Tenant
from efface.engine.query import Gathered, Query, Statistics, TooLong
from efface.engine.search import Finished, LocalIndex, SearchView, merged, statistics_wanted
from efface.gate.gate import Standings, Verdict, carried
from efface.placement.load import CountSearches, SliceId
from efface.server.cache import ResultCache, hint_of
from efface.server.cache_custodian import CacheCustodian
from efface.server.fair_queue import FairQueue
from efface.server.forwarding import Forwarder, is_plain, pass_on
from efface.server.front import Front
from efface.server.long_searches import LongSearches
from efface.server.scatter import GATHER_S, NO_ROOM, Gather, Holding, Scatter, Share
from efface.server.vectors import check_model, unit

LAG_POLL_S = 0.001
LAG_POLLS = 25  # then another replica is asked
GATHER_LAG_POLLS = 1200  # longer than a store's longest step, in which all replicas may be at once
MOVE_POLLS = 4000
LONG_PATIENCE_S = 5.0  # of a client's long search, for its turn
OMISSION_S = 5.0  # for so long after a search has left a shard out, the node is not healthy
MESSAGE_WORDS = 16  # across nodes a search of more would mostly be made twice, so its first round only counts

_UNCOUNTED = 4096  # searches, before they are added to their slices' counts
_REPLY = b'{"hits":%b,"partial":false,"cached":false}'
_PARTIAL = b'{"hits":%b,"partial":true,"cached":false}'
_REEMBEDDING = b'{"hits":%b,"partial":true,"cached":false,"reembedding":true}'
_CACHED = b'{"hits":%b,"partial":false,"cached":true}'
_NOTHING = _REPLY % b"[]"
_NEW_MODEL = "the tenant's model has changed during this search"
_TOO_MANY = "too many searches wait for this tenant's replicas"
_encode = msgspec.msgpack.Encoder().encode
_answer_of = attrgetter("answer")

A = TypeVar("A", bound=Asked)
_Gated = Sequence[tuple[SearchView, Query]]


class _Search(msgspec.Struct, gc=False):
    key: bytes
    tenant: Tenant
    query: Query
    at: ReadIndex
    asked: "Asked | _Awaited"
    answer: Answers[Any]
    is_plain: bool  # it is to be tried in a batch next
    model_at: int  # the tenant's, when the search came
    lacks_vectors: bool  # as `Searcher._lacks_vectors` said then
    since_s: float = 0.0
    polls: int = 0
    awaited: int = 0  # the position of a move of the tenant's records that another node has told of
    statistics: Statistics | None = None  # of the whole tenant, once a first round has not settled the best matches
    is_counting: bool = False  # whether this round is only for those
    has_counted: bool = False
    # As they were when it passed the gate:
    shards: tuple[int, ...] = ()
    flipped_at: int = 0

    @property
    def wide_query(self) -> Query:
        if self.is_counting:
            return Query(text=self.query.text, language=self.query.language, only_count=True)
        return msgspec.structs.replace(self.query, statistics=self.statistics) if self.statistics else self.query

    def require_same_model(self) -> None:
        if self.query.vector and self.tenant.model_at != self.model_at:
            raise Unavailable(_NEW_MODEL)


class _Gathering(msgspec.Struct, gc=False):
    """Another node's search."""

    key: bytes
    call: Gather
    reply: asyncio.Future[Share]
    is_plain: bool = False
    since_s: float = 0.0


class _Awaited(msgspec.Struct):
    """Asks for one search by itself."""

    reply: asyncio.Future[bytes]

    @property
    def abandoned(self) -> bool:
        return self.reply.done()

    def answer(self, _: object, replies: Sequence[bytes | Exception]) -> None:
        if self.reply.done():
            return
        if isinstance(reply := replies[0], bytes):
            self.reply.set_result(reply)
        else:
            self.reply.set_exception(reply)


class Searcher:
    def __init__(self, front: Front, index: LocalIndex) -> None:
        self._front, self._index, self._env, self._state = front, index, front.env, front.state
        self._gate, self._metrics, self._loop = index.gate, front.env.metrics, asyncio.get_running_loop()
        self._lagging: list[_Search] = []
        self._holding, self._forwarder = Holding(), Forwarder(self._env.detours, self._gather)
        self._queue = FairQueue[Any](self._take_turn, _refuse, self._env.uptime_s)  # the loop's clock is coarse
        self._long = LongSearches[Share]()
        self._omitting: asyncio.TimerHandle | None = None
        self._searches: defaultdict[SliceId, int] = defaultdict(int)
        self._searched: list[bytes] = []  # the tenants of further ones, which were of all their shards
        self.cache = ResultCache(index.writes, self._loop.time)
        front.follower.on_command.append(self._on_command)
        self._env.net.handle(CountSearches, self._count_searches)
        CacheCustodian(front.follower, self.cache, index, self._long)

    def search_many(self, searches: Sequence[A], at: ReadIndex, answer: Answers[A]) -> list[A]:
        taken, left, key_of, living = [], [], self._front.tenant_key, self._front.living
        for asked in searches:
            if tenant := living(key := key_of(asked.tenant)):
                try:
                    taken.append(self._new(key, tenant, self._query(key, tenant, asked.request), at, asked, answer))
                    continue
                except (Refused, Unavailable):
                    pass
            left.append(asked)
        self._queue.add(taken)
        return left

    def search(self, tenant: str, request: s.Search, at: ReadIndex) -> bytes | asyncio.Future[bytes]:
        front = self._front
        key = front.tenant_key(tenant)
        if (known := front.living(key)) is None:
            if request.vector is not None:
                unit(request.vector)
            return _NOTHING
        asked = _Awaited(reply := self._loop.create_future())
        self._again(self._new(key, known, self._query(key, known, request), at, asked, asked.answer))
        return reply.result() if reply.done() else reply

    def _new(
        self, key: bytes, tenant: Tenant, query: Query, at: ReadIndex, asked: Asked | _Awaited, answer: Answers[Any]
    ) -> _Search:
        lacks_vectors = bool(self._state.reembedding) and self._lacks_vectors(key, query)
        return _Search(key, tenant, query, at, asked, answer, is_plain(query), tenant.model_at, lacks_vectors)

    def _query(self, key: bytes, tenant: Tenant, request: s.Search) -> Query:
        if (request.model or tenant.model) and request.vector is not None:
            check_model(request.model, tenant)
        vector = None if request.vector is None else unit(request.vector, tenant.dim)
        query = Query(vector, request.text, request.offset + request.k, request.candidates, request.kinds)
        query.language, query.all_words = tenant.language, request.match == "all"
        query.with_meta, query.collapse, query.offset = request.with_meta, request.collapse, request.offset
        if narrowing := request.filter:
            names = self._front.names
            names.check_asked(key, narrowing.subject or None, "`filter.subject`")
            query.subject = names.digest(key, "subject", narrowing.subject) if narrowing.subject else None
            query.meta = narrowing.meta or None
        return query

    def _lacks_vectors(self, key: bytes, query: Query) -> bool:
        """Whether it compares vectors, and a change of the tenant's model has yet to make all of them again."""
        return key in self._state.reembedding and query.vector is not None

    # In its turn

    def _take_turn(self, work: list[Any]) -> None:
        if (first := work[0]).is_plain:
            if others := [each for each in work if type(each) is _Gathering]:
                work = [each for each in work if type(each) is _Search]
                self._gather_together(others)
            if work:
                self._search_together(work)
        elif isinstance(first, _Gathering):
            self._gather_now(first)
        else:
            _settle(first, self._begin)

    def _again(self, search: _Search) -> None:
        """It gets a turn by itself."""
        search.is_plain = False
        self._queue.add([search])

    def _search_together(self, searches: list[_Search]) -> None:
        """Answers those whose tenants are here, whole and open."""
        passed, gated, view_of, at = [], [], self._index.view, None
        standings: Standings
        views: dict[bytes, SearchView | None]
        for search in searches:
            tenant = search.tenant
            if search.at is not at:
                at, standings, views = search.at, {}, {}
            if (key := search.key) not in views:
                views[key] = None if tenant.gone else view_of(search.at, key, tenant, tenant.shards, standings)
            if (view := views[key]) and tenant.model_at == search.model_at and not search.asked.abandoned:
                passed.append(search)
                gated.append((view, search.query))
            elif len(tenant.shards) == 1:  # nothing of it can be searched here now, so it needs no turn
                _settle(search, self._begin)
            else:
                self._again(search)
        try:
            replies = self._replies(gated, self._index.search_plain)
        except Exception as error:  # one of them will meet it again, and answer for it
            failure_of(error, "a batch of searches")
            replies = [b""] * len(gated)
        if not all(replies):
            for search in compress(passed, map(not_, replies)):
                self._again(search)
            passed, replies = [*compress(passed, replies)], [*filter(None, replies)]
        _answer(passed, replies)

    def _replies(self, searches: _Gated, find: Callable[[_Gated], list[bytes]]) -> list[bytes]:
        """From the cache, or else by `find`. Empty where that gives nothing."""
        cache, hints, reembedding = self.cache, self.cache.hints, self._state.reembedding
        recalled, lacking, fills = {}, [], []  # the last for the results that the cache wants
        for place, (view, query) in enumerate(searches):
            if reembedding and self._lacks_vectors(view.key, query):
                lacking.append(place)
            elif (hint := hint_of(query)) in hints and (hits := cache.get(view, _encode(query))):
                recalled[place] = _CACHED % hits
            elif cache.has_appetite():
                fills.append((place, hint, self._index.writes(view)))
        if recalled:
            self._metrics["efface_cache_hits_total"] += len(recalled)
            missed = [search for place, search in enumerate(searches) if place not in recalled]
            rest = iter(find(missed) if missed else ())
            found = [b"" if place in recalled else next(rest) for place in range(len(searches))]
        else:
            found = find(searches) if searches else []
        self._searched += [view.key for view, _ in compress(searches, found)]
        if len(self._searched) >= _UNCOUNTED:
            self._tally()
        replies = [hits and _REPLY % hits for hits in found]
        for place in lacking:
            replies[place] = found[place] and _REEMBEDDING % found[place]
        for place, reply in recalled.items():
            replies[place] = reply
        for place, hint, writes in fills:
            if found[place]:
                cache.put(searches[place][0], _encode(searches[place][1]), writes, found[place], hint)
        return replies

    def _search_singly(self, searches: _Gated) -> list[bytes]:
        return [self._index.search(view, query) for view, query in searches]

    def _begin(self, search: _Search) -> bytes | None:
        """The reply, if it is known at once."""
        try:
            return self._begin_briefly(search)
        except TooLong:
            if self._front.readers.others_are_quicker(search.shards):  # it may be this node's disk that it waits for
                self._scatter(search, Share([]))
                return None
            own = self._long.run(search.key, partial(self._search_long, search), LONG_PATIENCE_S)
            own.add_done_callback(partial(_settle, search, self._after_long))
            return None

    def _begin_briefly(self, search: _Search) -> bytes | None:
        tenant = search.tenant
        if search.asked.abandoned:
            raise Unavailable("its caller has gone")
        if tenant.gone:
            return _NOTHING
        search.require_same_model()
        search.shards, search.flipped_at = tenant.shards, tenant.flipped_at
        if search.awaited > search.flipped_at:
            if search.polls > MOVE_POLLS:
                raise Unavailable("this node lags the control log")
            self._front.follower.chase(search.awaited)
            self._retry_soon(search)
        elif view := self._index.view(search.at, search.key, tenant, tenant.shards):
            if reply := self._replies([(view, search.query)], self._search_singly)[0]:
                return reply
            self._search_widely(search)
        elif search.polls < LAG_POLLS and self._lags(search.at, tenant, tenant.shards):
            self._metrics["efface_gate_waits_total"] += not search.polls
            self._retry_soon(search)
        else:
            self._search_widely(search)
        return None

    def _lags(self, at: ReadIndex, tenant: Tenant, shards: Sequence[int]) -> bool:
        return any(self._gate.check(at, tenant, shard) is Verdict.LAGGING for shard in shards)

    def _retry_soon(self, search: _Search) -> None:
        search.polls += 1
        if not self._lagging:
            self._loop.call_later(LAG_POLL_S, self._retry_lagging)
        self._lagging.append(search)

    def _retry_lagging(self) -> None:
        searches, self._lagging = self._lagging, []
        lags, due = dict[bytes, bool](), []
        for search in searches:
            if search.key not in lags:
                lags[search.key] = self._lags(search.at, search.tenant, search.tenant.shards)
            if lags[search.key] and search.polls < LAG_POLLS:
                self._retry_soon(search)
            else:
                search.is_plain = not search.awaited and is_plain(search.query)
                due.append(search)
        self._queue.add(due)

    def _tally(self) -> None:
        for key, count in Counter(self._searched).items():
            for shard in self._state.tenants[key].shards:
                self._searches[shard, key] += count
        self._searched.clear()

    def _count_searches(self, _: CountSearches) -> list[tuple[SliceId, int]]:
        self._tally()
        counted, self._searches = self._searches, defaultdict(int)
        return list(counted.items())

    # Shards on several nodes

    def _search_widely(self, search: _Search) -> None:
        if self._holding.is_full():
            raise Overloaded(NO_ROOM)
        is_message = len((search.query.text or "").split(maxsplit=MESSAGE_WORDS)) > MESSAGE_WORDS
        needs_counts = is_message or bool(search.query.text and search.query.collapse)  # they choose a record's best
        search.is_counting = (
            needs_counts and not (search.has_counted or search.statistics) and not self._fits_on_a_node(search.shards)
        )
        own = self._share(search.at, search.key, search.tenant, search.shards, search.wide_query, whole=False)
        self._scatter(search, own)

    def _fits_on_a_node(self, shards: Sequence[int]) -> bool:
        first, *others = (self._state.shards[shard].trusted for shard in shards)
        return bool(set(first).intersection(*others))

    def _scatter(self, search: _Search, own: Share) -> None:
        elsewhere = [shard for shard in search.shards if shard not in own.shards]
        done = partial(_settle, search, self._merge)
        Scatter(
            self._front,
            search.key,
            elsewhere,
            search.wide_query,
            own,
            self._holding,
            self._forwarder,
            done,
            is_plain(search.query),
        )

    def _merge(self, search: _Search, shares: list[Share] | Refused | Unavailable) -> bytes | None:
        if not isinstance(shares, list):
            raise shares
        query, search.is_counting = search.wide_query, False
        search.require_same_model()
        search.awaited = max(search.tenant.flipped_at, shares[-1].flipped_at)
        if search.awaited > search.flipped_at:  # the moved records may have been in neither shard when it was asked
            self._again(search)
            return None
        omitted = len(search.shards) - sum([len(share.shards) for share in shares])
        self._metrics["efface_omitted_shards_total"] += omitted
        if omitted:
            self._report_omission()
        if omitted == len(search.shards):
            raise Unavailable("no replica of this tenant may answer now")
        found = [share.found for share in shares if share.found]
        if (statistics := None if omitted else statistics_wanted(found, query)) or query.only_count:
            search.statistics, search.has_counted = statistics, True
            self._again(search)
            return None
        hits = shares[-1].hits or merged(found, query)
        is_cut = shares[-1].is_cut or any(part.is_cut for part in found)
        return (_PARTIAL if omitted or is_cut else _REEMBEDDING if search.lacks_vectors else _REPLY) % hits

    def _report_omission(self) -> None:
        notices = self._env.notices
        notices.problem("partial_searches", "its searches leave out shards, since none of their replicas answers it")
        if self._omitting:
            self._omitting.cancel()
        self._omitting = self._loop.call_later(OMISSION_S, notices.clear, "partial_searches")

    def _share(
        self, at: ReadIndex, key: bytes, tenant: Tenant, shards: Sequence[int], query: Query, whole: bool
    ) -> Share:
        if not (view := self._view_of_open(at, key, tenant, shards)):
            return Share([])
        here = list(view.shards)
        if whole and not query.only_count and len(here) == len(shards) and (hits := self._index.search(view, query)):
            return Share(here, hits=hits)
        return Share(here, found) if (found := self._index.gather(view, query)) else Share([])

    def _view_of_open(self, at: ReadIndex, key: bytes, tenant: Tenant, shards: Sequence[int]) -> SearchView | None:
        here = [shard for shard in shards if self._gate.check(at, tenant, shard) is Verdict.OPEN]
        for shard in here:
            self._searches[shard, key] += 1
        return self._index.view(at, key, tenant, here)

    def _gather(self, calls: list[Gather]) -> list[asyncio.Future[Share]]:
        replies, ready = list[asyncio.Future[Share]](), []
        for call in calls:
            needed = max(call.position, *map(self._env.board.flipped, call.shards))
            if self._state.position < needed or self._lags(
                carried(call.position), self._state.tenants[call.tenant], call.shards
            ):
                replies.append(asyncio.create_task(self._gather_later(call, needed)))
            else:
                replies.append(self._loop.create_future())
                ready.append(_Gathering(call.tenant, call, replies[-1], _is_plain_and_whole(call)))
        self._queue.add(ready)
        return replies

    async def _gather_later(self, call: Gather, position: int) -> Share:
        await self._front.follower.reach(position)
        await self._outwait_lag(carried(call.position), self._state.tenants[call.tenant], call.shards, GATHER_LAG_POLLS)
        gathering = _Gathering(call.tenant, call, self._loop.create_future(), _is_plain_and_whole(call))
        self._queue.add([gathering])
        return await gathering.reply

    async def _outwait_lag(self, at: ReadIndex, tenant: Tenant, shards: Sequence[int], most_polls: int) -> None:
        for polls in range(most_polls):
            if not self._lags(at, tenant, shards):
                break
            self._metrics["efface_gate_waits_total"] += not polls
            await asyncio.sleep(LAG_POLL_S)

    def _gather_together(self, gatherings: list[_Gathering]) -> None:
        at, standings = carried(max([each.call.position for each in gatherings])), Standings()
        try:
            passed = [
                (each, view)
                for each in gatherings
                if not each.reply.done()
                and not (tenant := self._state.tenants[each.key]).gone
                and max(tenant.model_at, tenant.flipped_at) <= each.call.position
                and (view := self._index.view(at, each.key, tenant, each.call.shards, standings))
            ]
            found = self._index.search_plain([(view, each.call.query) for each, view in passed]) if passed else []
            for (each, _), hits in compress(zip(passed, found, strict=True), found):
                self._searched.append(each.key)
                each.reply.set_result(Share(each.call.shards, hits=hits))
        except Exception as error:  # one of them will meet it again, and answer for it
            failure_of(error, "a batch of searches")
        if len(self._searched) >= _UNCOUNTED:
            self._tally()
        self._queue.add([_Gathering(each.key, each.call, each.reply) for each in gatherings if not each.reply.done()])

    def _gather_now(self, gathering: _Gathering) -> None:
        if (reply := gathering.reply).done():
            return
        at, tenant = carried((call := gathering.call).position), self._state.tenants[gathering.key]
        try:
            try:
                share = _overtaken(call, tenant)
                reply.set_result(
                    share or self._to_send(self._share(at, call.tenant, tenant, call.shards, call.query, call.whole))
                )
            except TooLong:
                long = self._long.run(call.tenant, partial(self._gather_long, call), GATHER_S / 2)
                long.add_done_callback(partial(pass_on, reply))
                reply.add_done_callback(lambda _: long.cancel())
        except Exception as error:
            reply.set_exception(error)

    def _to_send(self, share: Share) -> Share:
        if not share.shards:
            raise Unavailable(f"no replica of this tenant on {self._env.node} can answer now")
        share.require_sendable()
        return share

    # Long searches, each in its turn

    async def _search_long(self, search: _Search) -> Share:
        await self._outwait_lag(search.at, search.tenant, search.shards, LAG_POLLS)
        if search.tenant.gone or search.tenant.flipped_at > search.flipped_at:
            return Share([])
        query, whole = search.wide_query, not search.statistics
        return await self._long_share(search.at, search.key, search.tenant, search.shards, query, whole)

    def _after_long(self, search: _Search, own: asyncio.Future[Share]) -> None:
        share = own.result()
        if search.tenant.gone or search.tenant.flipped_at > search.flipped_at:
            self._again(search)
        else:
            self._scatter(search, share)

    async def _gather_long(self, call: Gather) -> Share:
        at, tenant = carried(call.position), self._state.tenants[call.tenant]
        await self._outwait_lag(at, tenant, call.shards, LAG_POLLS)
        if overtaken := _overtaken(call, tenant):
            return overtaken
        share = await self._long_share(at, call.tenant, tenant, call.shards, call.query, call.whole)
        return _overtaken(call, tenant) or self._to_send(share)

    async def _long_share(
        self, at: ReadIndex, key: bytes, tenant: Tenant, shards: Sequence[int], query: Query, whole: bool
    ) -> Share:
        if not (view := self._view_of_open(at, key, tenant, shards)):
            return Share([])
        found = await self._index.search_long(
            view, query, whole and not query.only_count and len(view.shards) == len(shards)
        )
        if isinstance(found, Finished):
            return Share(list(view.shards), hits=found.hits, is_cut=found.is_cut)
        return Share(list(view.shards), found) if found else Share([])

    def _on_command(self, _: c.Entry, command: c.Command) -> None:
        if isinstance(command, c.Erase | c.ChangeModel):
            self.cache.drop(command.tenant)


def _is_plain_and_whole(call: Gather) -> bool:
    return call.whole and is_plain(query := call.query) and not query.only_count and not query.statistics


def _overtaken(call: Gather, tenant: Tenant) -> Share | None:
    """The reply, if the tenant has gone or its records have moved since the call was made."""
    if tenant.gone:
        return Share(call.shards, Gathered([], [], False))
    if call.query.vector and tenant.model_at > call.position:
        raise Unavailable(_NEW_MODEL)
    return Share([], flipped_at=tenant.flipped_at) if tenant.flipped_at > call.position else None


def _settle(search: _Search, step: Callable[..., bytes | None], *arguments: object) -> None:
    """Takes a search one step on. Its failure holds up no other search."""
    reply: bytes | Exception | None
    try:
        reply = step(search, *arguments)
    except Exception as error:
        reply = error
    if reply:
        search.answer([search.asked], [reply])


def _answer(searches: list[_Search], replies: Sequence[bytes | Exception]) -> None:
    start = 0
    for answer, some in groupby(searches, _answer_of):
        asked = [search.asked for search in some]
        answer(asked, replies[start : (start := start + len(asked))])


def _refuse(work: list[_Search | _Gathering]) -> None:
    searches, refusal = [], Overloaded(_TOO_MANY)
    for each in work:
        if isinstance(each, _Search):
            searches.append(each)
        elif not each.reply.done():
            each.reply.set_exception(refusal)
    _answer(searches, [refusal] * len(searches))
