"""Search. Shards that are here and open are searched in shared memory, and the rest on other nodes.

Plain searches go in batches, which only ever say yes. What a batch hands back is searched singly, after its round.
"""

import asyncio
from collections.abc import Callable, Coroutine, Sequence
from functools import partial
from typing import Any

import msgspec

from efface.api import schemas as s
from efface.api.service import Asker, Deliver, Directed
from efface.base.errors import Overloaded, Refused, Unavailable
from efface.base.failures import failure_of
from efface.base.read_index import ReadIndex
from efface.cluster.control import commands as c
from efface.cluster.control.model import Tenant
from efface.engine.query import Query
from efface.engine.search import LocalIndex, SearchView, merged
from efface.gate.rounds import Rounds
from efface.server.cache_custodian import CacheCustodian
from efface.server.directions import header_for
from efface.server.drafts import Batch, Drafts
from efface.server.forwarding import Forwarded, Forwarder
from efface.server.front import Front
from efface.server.gathering import LAG_POLL_S, Gatherer
from efface.server.hit_meta import add_meta
from efface.server.routes import Routes
from efface.server.scanning import REPLY, Scan, Scanner
from efface.server.scatter import NO_ROOM, Holding, Scatter, Share
from efface.server.vectors import unit

LAG_POLLS = 12  # then another replica is asked
MOVE_POLLS = 2000

_PARTIAL = b'{"hits":%b,"partial":true,"cached":false}'
_NOTHING = REPLY % b"[]"


class _Search(msgspec.Struct, gc=False):
    key: bytes
    tenant: Tenant
    query: Query
    at: ReadIndex
    reply: asyncio.Future[bytes]
    polls: int = 0
    awaited: int = 0  # the position of a move of the tenant's records that another node has told of
    # As they were when it passed the gate:
    shards: tuple[int, ...] = ()
    flipped_at: int = 0

    def is_wanted(self) -> bool:
        return not self.reply.done()


class Searcher:
    def __init__(self, front: Front, index: LocalIndex, rounds: Rounds) -> None:
        self._front, self._index, self._rounds, self._state = front, index, rounds, front.state
        self._metrics, self._loop = front.env.metrics, asyncio.get_running_loop()
        self._scanner = scanner = Scanner(front.env, index)
        self._routes, self._drafts = Routes(front, index), Drafts(index.gate)
        self._forwarder, self._gatherer = Forwarder(front, self._routes, scanner), Gatherer(front, index, scanner)
        self._lagging: list[_Search] = []
        self._holding = Holding()
        self.cache = scanner.cache
        front.mirror.on_command.append(self._on_command)
        CacheCustodian(front.mirror, self.cache, self._drafts, index)

    def search_many(
        self, tenants: Sequence[str], requests: Sequence[s.Search], askers: Sequence[Asker], deliver: Deliver
    ) -> None:
        batch = Batch(self._drafts, deliver, self._state.position)
        self._rounds.when_fresh(batch.round_ended)
        self._rounds.hurry()
        try:
            scans, elsewhere, unusual = self._sort(batch, tenants, requests, askers)
        except Exception as error:  # one of them will meet it again, and answer for it
            failure_of(error, "a batch of searches")
            scans, elsewhere, unusual = [], [], list(askers)
        if elsewhere:
            self._forwarder.send(batch, elsewhere)
        if scans:
            self._scanner.add(scans, at_once=True)
        if unusual:
            batch.hand_back(unusual)

    def _sort(
        self, batch: Batch, tenants: Sequence[str], requests: Sequence[s.Search], askers: Sequence[Asker]
    ) -> tuple[list[Scan], list[Forwarded], list[Asker]]:
        latest = self._drafts.latest
        routes = self._routes.of(latest, tenants) if latest else [None] * len(tenants)
        scans, unusual = [], []
        elsewhere: list[Forwarded] = []
        for route, request, asker in zip(routes, requests, askers, strict=True):
            if route is None or request.kinds is not None or request.filter or request.with_meta:
                unusual.append(asker)
                continue
            vector = request.vector
            if vector is not None and (type(vector) is not bytes or not 0 < len(vector) == 4 * route.tenant.dim):
                try:  # packed ones of the right size are scaled by the index
                    vector = unit(vector, route.tenant.dim)
                except Refused:
                    unusual.append(asker)
                    continue
            query = Query(vector, request.text, request.k, request.candidates)
            if type(route) is SearchView:
                scans.append(Scan(route.key, route, query, batch, asker))
            else:
                elsewhere.append(Forwarded(asker, route, query))  # type: ignore[arg-type]  # there are only the two kinds
        return scans, elsewhere, unusual

    def search(
        self, tenant: str, request: s.Search, at: ReadIndex
    ) -> bytes | asyncio.Future[bytes] | Coroutine[Any, Any, bytes]:
        front = self._front
        key = front.tenant_key(tenant)
        if (known := front.living(key)) is None:
            if request.vector is not None:
                unit(request.vector)
            return _NOTHING
        search = _Search(key, known, self._query(key, known, request), at, self._loop.create_future())
        reply = self._begin(search) or search.reply
        return add_meta(front, at, key, reply) if request.with_meta else reply

    def _query(self, key: bytes, tenant: Tenant, request: s.Search) -> Query:
        vector = None if request.vector is None else unit(request.vector, tenant.dim)
        query = Query(vector, request.text, request.k, request.candidates, request.kinds)
        if narrowing := request.filter:
            names = self._front.names
            names.check_asked(key, narrowing.subject or None, "`filter.subject`")
            query.subject = names.digest(key, "subject", narrowing.subject) if narrowing.subject else None
            query.meta = narrowing.meta or None
        return query

    def _begin(self, search: _Search) -> bytes | None:
        """The reply, if it is known at once."""
        tenant = search.tenant
        if tenant.gone:
            return _NOTHING
        search.shards, search.flipped_at = tenant.shards, tenant.flipped_at
        if search.awaited > search.flipped_at:
            if search.polls > MOVE_POLLS:
                raise Unavailable("this node lags the control log")
            self._front.mirror.chase(search.awaited)
            self._retry_soon(search)
        elif view := self._index.view(search.at, search.key, tenant, tenant.shards):
            scanned = self._scanner.search(view, search.query, search.is_wanted)
            scanned.add_done_callback(partial(_settle, search, self._scanned))
        elif search.polls < LAG_POLLS and self._gatherer.lags(search.at, tenant, tenant.shards):
            self._metrics["efface_gate_waits_total"] += not search.polls
            self._retry_soon(search)
        else:
            self._search_widely(search)
        return None

    def _scanned(self, search: _Search, scanned: asyncio.Future[bytes]) -> bytes | None:
        reply = scanned.result()
        if search.tenant.flipped_at > search.flipped_at:  # while it waited for its turn
            return self._begin(search)
        if not reply:
            self._search_widely(search)
        return reply

    def _retry_soon(self, search: _Search) -> None:
        search.polls += 1
        if not self._lagging:
            self._loop.call_later(LAG_POLL_S, self._retry_lagging)
        self._lagging.append(search)

    def _retry_lagging(self) -> None:
        searches, self._lagging = self._lagging, []
        for search in searches:
            _settle(search, self._begin)

    # Shards on several nodes

    def _search_widely(self, search: _Search) -> None:
        if self._holding.is_full():
            raise Overloaded(NO_ROOM)
        own = None
        if view := self._gatherer.open_view(search.at, search.key, search.tenant, search.shards):
            if (found := self._scanner.gather(view, search.query, search.is_wanted, is_begun=False)).done():
                found.result()  # it has been refused, so no other node should begin
            own = view.shards, self._gatherer.share(view, found)
        done = partial(_settle, search, self._merge)
        Scatter(self._front, search.key, search.shards, search.query, own, self._holding, search.is_wanted, done)

    def _merge(self, search: _Search, shares: list[Share] | Unavailable) -> bytes | None:
        if isinstance(shares, Unavailable):
            raise shares
        search.awaited = max([search.tenant.flipped_at] + [share.flipped_at for share in shares])
        if search.awaited > search.flipped_at:  # the moved records may have been in neither shard when it was asked
            return self._begin(search)
        omitted = len(search.shards) - sum([len(share.shards) for share in shares])
        self._metrics["efface_omitted_shards_total"] += omitted
        if omitted == len(search.shards):
            raise Unavailable("no replica of this tenant may answer now")
        found = [share.found for share in shares if share.found]
        reply = shares[-1].reply or (_PARTIAL if omitted else REPLY) % merged(found, search.query)
        return Directed.of(reply, header_for(self._front, search.tenant))

    def _on_command(self, _: c.Entry, command: c.Command) -> None:
        if isinstance(command, c.Erase):
            self.cache.drop(command.tenant)


def _settle(search: _Search, step: Callable[..., bytes | None], *arguments: object) -> None:
    """Takes a search one step on. Its failure holds up no other search."""
    try:
        if (reply := step(search, *arguments)) and not search.reply.done():
            search.reply.set_result(reply)
    except Exception as error:
        if not search.reply.done():
            search.reply.set_exception(error)
