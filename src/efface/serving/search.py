"""Search. When every shard of the tenant is here and open, it is answered in one step from shared memory."""

import asyncio
from collections import defaultdict
from collections.abc import Coroutine
from typing import Any

import msgspec

from efface.api import schemas as s
from efface.api.vectors import unit
from efface.control import commands as c
from efface.control.model import Tenant
from efface.erasure.calls import VerifyCache
from efface.errors import Unavailable
from efface.gate.gate import Gate, Verdict
from efface.index.query import Gathered, Query
from efface.index.reader import IndexReader, merge
from efface.net.rpc import ANY, Address, Call
from efface.oversight.load import CountSearches, SliceId
from efface.serving.cache import Entry, ResultCache
from efface.serving.front import Front
from efface.shard.routing import across_moves, moved
from efface.tasks import attempt_all

LAG_POLL_S = 0.001
LAG_POLLS = 25
GATHER_S = 2.0

_REPLY = b'{"hits":%b,"partial":false,"cached":false}'
_PARTIAL = b'{"hits":%b,"partial":true,"cached":false}'
_CACHED = b'{"hits":%b,"partial":false,"cached":true}'
_NOTHING = _REPLY % b"[]"
_encode = msgspec.msgpack.Encoder().encode


class Gather(Call[Gathered]):
    position: int
    tenant: bytes
    shard: int
    query: Query


class Searcher:
    def __init__(self, front: Front, index: IndexReader) -> None:
        self._front, self._index, self._env, self._state = front, index, front.env, front.state
        self._gate, self._board, self._metrics = Gate(front.mirror), front.env.board, front.env.metrics
        self._now_s = asyncio.get_running_loop().time
        self.cache = ResultCache()
        self._searches: defaultdict[SliceId, int] = defaultdict(int)
        self._env.net.handle(CountSearches, self._count_searches)
        front.mirror.on_command.append(self._on_command)
        self._env.net.handle(Gather, self._gather)
        self._env.net.handle(VerifyCache, self._verify_cache)

    def search(self, tenant: str, request: s.Search) -> bytes | Coroutine[Any, Any, bytes]:
        front = self._front
        key = front.tenant_key(tenant)
        known = front.living(key)
        vector = None if request.vector is None else unit(request.vector, known.dim if known else None)
        if known is None:
            return _NOTHING
        query = Query(vector, request.text, request.k, request.candidates, request.kinds)
        if narrowing := request.filter:
            query.subject = front.digests.of(key, "subject", narrowing.subject) if narrowing.subject else None
            query.meta = narrowing.meta
        return self._search_here(key, known, query) or across_moves(
            front.mirror, known, lambda: self._search_widely(key, known, query)
        )

    def _count_searches(self, _: CountSearches) -> list[tuple[SliceId, int]]:
        counted, self._searches = self._searches, defaultdict(int)
        return list(counted.items())

    def _stood_still(self, slices: list[SliceId], opened: int) -> bool:
        """After a search: whether no shard has closed, or given up records to one that our state does not know of."""
        board = self._board
        for name in slices:
            self._searches[name] += 1
            opened -= board.serving(name[0])
            if board.flipped(name[0]) > self._state.position:
                return False
        return not opened

    def _open(self, tenant: Tenant, shards: tuple[int, ...]) -> int:
        """0 unless the gate is open for all these shards; else a number that changes if one of them ever closes."""
        seen = 0
        for shard in shards:
            seen += self._board.serving(shard)
            if self._gate.check(tenant, shard) is not Verdict.OPEN:
                return 0
        return seen

    def _search_here(self, key: bytes, tenant: Tenant, query: Query) -> bytes | None:
        shards, index = tenant.shards, self._index
        if not (opened := self._open(tenant, shards)):
            return None
        asked, now_s = _encode(query), self._now_s()
        writes = index.generation(shards[0], key) if len(shards) == 1 else sum(index.generation(n, key) for n in shards)
        if hits := self.cache.get(key, tenant, asked, opened, writes, now_s):
            self._metrics["efface_cache_hits_total"] += 1
            return _CACHED % hits
        slices = [(shard, key) for shard in shards]
        hits, partial = index.search(slices, query)
        if partial or not self._stood_still(slices, opened):
            return None
        self.cache.put(key, asked, Entry(tenant.erased_at, opened, writes, now_s, hits))
        return _REPLY % hits

    async def _search_widely(self, key: bytes, tenant: Tenant, query: Query) -> bytes:
        await self._outwait_lag(tenant, tenant.shards)
        if tenant.gone:
            return _NOTHING
        if reply := self._search_here(key, tenant, query):
            return reply
        shards = tenant.shards
        parts = [self._gather_here(key, tenant, shard, query) for shard in shards]
        elsewhere = [shard for shard, part in zip(shards, parts, strict=True) if part is None]
        found = [*filter(None, parts), *filter(None, await attempt_all(self._ask(key, n, query) for n in elsewhere))]
        self._metrics["efface_omitted_shards_total"] += len(shards) - len(found)
        if not found:
            raise Unavailable("no replica of this tenant may answer now")
        hits, partial = merge(found, query)
        return (_PARTIAL if partial or len(found) < len(shards) else _REPLY) % hits

    async def _outwait_lag(self, tenant: Tenant, shards: tuple[int, ...]) -> None:
        for polls in range(LAG_POLLS):
            if all(self._gate.check(tenant, shard) is not Verdict.LAGGING for shard in shards):
                return
            self._metrics["efface_gate_waits_total"] += not polls
            await asyncio.sleep(LAG_POLL_S)

    def _gather_here(self, key: bytes, tenant: Tenant, shard: int, query: Query) -> Gathered | None:
        if not (opened := self._open(tenant, (shard,))):
            return None
        gathered = self._index.gather([(shard, key)], query)
        return gathered if self._stood_still([(shard, key)], opened) and not gathered.partial else None

    async def _ask(self, key: bytes, shard: int, query: Query) -> Gathered:
        call, net = Gather(self._state.position, key, shard, query), self._env.net
        return await self._front.readers.ask(shard, lambda node: net.call(Address(node, "serve", ANY), call, GATHER_S))

    def _gather(self, call: Gather) -> Gathered | Coroutine[Any, Any, Gathered]:
        tenant = self._state.tenants[call.tenant] if self._state.position >= call.position else None
        if tenant and not tenant.gone and tenant.flipped_at <= call.position:
            return self._gather_here(call.tenant, tenant, call.shard, call.query) or self._gather_later(call)
        return self._gather_later(call)

    async def _gather_later(self, call: Gather) -> Gathered:
        await self._front.mirror.reach(max(call.position, self._board.flipped(call.shard)))
        tenant = self._state.tenants[call.tenant]
        for _ in range(10):
            await self._outwait_lag(tenant, (call.shard,))
        if tenant.gone:
            return Gathered([], [], False)
        if tenant.flipped_at > call.position:
            raise moved()
        if gathered := self._gather_here(call.tenant, tenant, call.shard, call.query):
            return gathered
        raise Unavailable(f"the replica of shard {call.shard} on {self._env.node} cannot answer now")

    # The cache as part of this node's custody

    def _on_command(self, _: c.Entry, command: c.Command) -> None:
        if isinstance(command, c.Erase):
            self.cache.drop(command.tenant)

    async def _verify_cache(self, call: VerifyCache) -> None:
        await self._front.mirror.reach(call.position)
        tenants = self._state.tenants
        self.cache.drop_void(lambda key: self._open(tenants[key], tenants[key].shards))
        if stale := self.cache.find_stale(lambda key: tenants[key].erased_at):
            self._metrics['efface_leftovers_found_total{kind="cache"}'] += len(stale)
            for key in stale:
                self.cache.drop(key)
            raise Unavailable("verification found entries in a cache")
