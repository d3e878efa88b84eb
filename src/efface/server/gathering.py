"""One node's share of a search that another node, or another part of this process, puts together (scatter.py)."""

import asyncio
from collections.abc import Coroutine, Sequence
from functools import partial
from typing import Any

from efface.base.errors import Unavailable
from efface.base.read_index import ReadIndex
from efface.cluster.control.model import Tenant
from efface.engine.query import Gathered
from efface.engine.search import LocalIndex, SearchView
from efface.gate.gate import Verdict, carried
from efface.server.front import Front
from efface.server.scanning import Scanner
from efface.server.scatter import Gather, Share, while_caller_waits

LAG_POLL_S = 0.002
LAG_POLLS = 125


class Gatherer:
    def __init__(self, front: Front, index: LocalIndex, scanner: Scanner) -> None:
        self._front, self._index, self._scanner = front, index, scanner
        self._env, self._state, self._gate = front.env, front.state, index.gate
        front.env.net.handle(Gather, self._gather)

    def lags(self, at: ReadIndex, tenant: Tenant, shards: Sequence[int]) -> bool:
        return any(self._gate.check(at, tenant, shard) is Verdict.LAGGING for shard in shards)

    def open_view(self, at: ReadIndex, key: bytes, tenant: Tenant, shards: Sequence[int]) -> SearchView | None:
        """Of those of the shards that may be read here."""
        here = [shard for shard in shards if self._gate.check(at, tenant, shard) is Verdict.OPEN]
        return self._index.view(at, key, tenant, here)

    def share(self, view: SearchView, found: asyncio.Future[Any]) -> asyncio.Future[Share]:
        share: asyncio.Future[Share] = asyncio.get_running_loop().create_future()
        found.add_done_callback(partial(self._found, list(view.shards), share))
        return share

    def _found(self, shards: list[int], share: asyncio.Future[Share], found: asyncio.Future[Any]) -> None:
        if (failure := found.exception() or (None if found.result() else self._closed())) and not share.done():
            share.set_exception(failure)
        elif not share.done():
            result = found.result()
            share.set_result(Share(shards, reply=result) if isinstance(result, bytes) else Share(shards, result))

    def _closed(self) -> Unavailable:
        return Unavailable(f"no replica of this tenant on {self._env.node} can answer now")

    def _gather(self, call: Gather) -> Share | asyncio.Future[Share] | Coroutine[Any, Any, Share]:
        needed = max(call.position, *map(self._env.board.flipped, call.shards))
        if self._state.position < needed or self._call_lags(call):
            return self._gather_later(call, needed)
        return self._gather_now(call)

    def _call_lags(self, call: Gather) -> bool:
        return self.lags(carried(call.position), self._state.tenants[call.tenant], call.shards)

    async def _gather_later(self, call: Gather, position: int) -> Share:
        await self._front.mirror.reach(position)
        for polls in range(LAG_POLLS):
            if not self._call_lags(call):
                break
            self._env.metrics["efface_gate_waits_total"] += not polls
            await asyncio.sleep(LAG_POLL_S)
        share = self._gather_now(call)
        return share if isinstance(share, Share) else await share

    def _gather_now(self, call: Gather) -> Share | asyncio.Future[Share]:
        tenant = self._state.tenants[call.tenant]
        if tenant.gone:
            return Share(call.shards, Gathered([], [], False))
        if tenant.flipped_at > call.position:
            return Share([], flipped_at=tenant.flipped_at)
        if not (view := self.open_view(carried(call.position), call.tenant, tenant, call.shards)):
            raise self._closed()
        if call.whole and len(view.shards) == len(call.shards):
            return self.share(view, self._scanner.search(view, call.query, while_caller_waits()))
        return self.share(view, self._scanner.gather(view, call.query, while_caller_waits(), is_begun=True))
