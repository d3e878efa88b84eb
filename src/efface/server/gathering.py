"""Searches for other nodes. They wait in the same queue as this node's own, and pass the gate when their turn comes."""

import asyncio
from collections.abc import Callable
from functools import partial
from itertools import compress
from typing import Any

import msgspec

from efface.base.errors import Unavailable
from efface.base.failures import failure_of
from efface.cluster.control.model import Tenant
from efface.engine.query import Gathered, Query, TooLong
from efface.engine.search import LocalIndex, Parked
from efface.gate.gate import Standings, carried
from efface.server.fair_queue import FairQueue
from efface.server.forwarding import is_plain, pass_on
from efface.server.front import Front
from efface.server.local_shards import LAG_POLLS, LocalShards, resumed_share
from efface.server.scatter import GATHER_S, Gather, Share

GATHER_LAG_POLLS = 1200  # longer than a store's longest step, in which all replicas may be at once
NEW_MODEL = "the tenant's model has changed during this search"


class Gathering(msgspec.Struct, gc=False):
    """Another node's search."""

    key: bytes
    call: Gather
    reply: asyncio.Future[Share]
    is_plain: bool = False
    since_s: float = 0.0


class Gatherer:
    def __init__(self, front: Front, index: LocalIndex, local: LocalShards, queue: FairQueue[Any]) -> None:
        self._front, self._env, self._state = front, front.env, front.state
        self._index, self._local, self._queue, self._loop = index, local, queue, asyncio.get_running_loop()

    def take(self, calls: list[Gather]) -> list[asyncio.Future[Share]]:
        replies, ready = list[asyncio.Future[Share]](), []
        for call in calls:
            needed = max(call.position, *map(self._env.counters.flipped, call.shards))
            if self._state.position < needed or self._local.lags(
                carried(call.position), self._state.tenants[call.tenant], call.shards
            ):
                replies.append(asyncio.create_task(self._gather_later(call, needed)))
            else:
                replies.append(self._loop.create_future())
                ready.append(Gathering(call.tenant, call, replies[-1], _is_plain_and_whole(call)))
        self._queue.add(ready)
        return replies

    async def _gather_later(self, call: Gather, position: int) -> Share:
        await self._front.follower.reach(position)
        await self._local.outwait_lag(
            carried(call.position), self._state.tenants[call.tenant], call.shards, GATHER_LAG_POLLS
        )
        gathering = Gathering(call.tenant, call, self._loop.create_future(), _is_plain_and_whole(call))
        self._queue.add([gathering])
        return await gathering.reply

    def search_together(self, gatherings: list[Gathering]) -> None:
        at, standings = carried(max([each.call.position for each in gatherings])), Standings()
        parked: dict[tuple[bytes, int], Parked] = {}
        try:
            passed = [
                (each, view)
                for each in gatherings
                if not each.reply.done()
                and not (tenant := self._state.tenants[each.key]).gone
                and max(tenant.model_at, tenant.next_model_at, tenant.language_at, tenant.moved_at)
                <= each.call.position
                and (view := self._index.view(at, each.key, tenant, each.call.shards, standings))
            ]
            gated = [(view, each.call.query) for each, view in passed]
            found = self._index.search_plain(gated, parked) if gated else []
            for (each, _), hits in compress(zip(passed, found, strict=True), found):
                self._local.count_whole([each.key])
                each.reply.set_result(Share(each.call.shards, hits=hits))
        except Exception as error:  # one of them will meet it again, and answer for it
            failure_of(error, "a batch of searches")
        left = []
        for each in gatherings:
            if own := parked.get((each.key, id(each.call.query))):
                self._local.count_whole([each.key])
                self._park(each, own)
            elif not each.reply.done():
                left.append(Gathering(each.key, each.call, each.reply))
        self._queue.add(left)

    def search_alone(self, gathering: Gathering) -> None:
        at, tenant = carried((call := gathering.call).position), self._state.tenants[gathering.key]
        self._settle(
            gathering, partial(self._local.share, at, call.tenant, tenant, call.shards, call.query, call.whole)
        )

    def _park(self, gathering: Gathering, parked: Parked) -> None:
        outcome, view = parked.outcome, parked.view
        outcome.add_done_callback(lambda _: self._settle(gathering, partial(resumed_share, view, outcome)))
        gathering.reply.add_done_callback(lambda _: outcome.cancel())

    def _settle(self, gathering: Gathering, share: Callable[[], Share]) -> None:
        if (reply := gathering.reply).done():
            return
        call = gathering.call
        try:
            try:
                reply.set_result(_overtaken(call, self._state.tenants[gathering.key]) or self._to_send(share()))
            except Parked as parked:
                self._park(gathering, parked)
            except TooLong:
                long = self._local.long.run(call.tenant, partial(self._gather_long, call), GATHER_S / 2)
                long.add_done_callback(partial(pass_on, reply))
                reply.add_done_callback(lambda _: long.cancel())
        except Exception as error:
            reply.set_exception(error)

    def _to_send(self, share: Share) -> Share:
        if not share.shards:
            raise Unavailable(f"no replica of this tenant on {self._env.node} can answer now")
        share.require_sendable()
        return share

    async def _gather_long(self, call: Gather) -> Share:
        at, tenant = carried(call.position), self._state.tenants[call.tenant]
        await self._local.outwait_lag(at, tenant, call.shards, LAG_POLLS)
        if overtaken := _overtaken(call, tenant):
            return overtaken
        share = await self._local.long_share(at, call.tenant, tenant, call.shards, call.query, call.whole)
        return _overtaken(call, tenant) or self._to_send(share)


def _is_plain_and_whole(call: Gather) -> bool:
    return call.whole and is_plain(query := call.query) and not query.only_count and not query.statistics


def require_model(query: Query, tenant: Tenant, position: int) -> None:
    """Of a query that was checked at this position. A next model's stays good when that becomes the present one."""
    is_kept = query.model in (tenant.next_version, tenant.promoted) if query.model else tenant.model_at <= position
    if query.vector and not is_kept:
        raise Unavailable(NEW_MODEL)


def require_language(query: Query, tenant: Tenant) -> None:
    if query.text and query.language != tenant.language:
        raise Unavailable("the tenant's language has just changed")


def _overtaken(call: Gather, tenant: Tenant) -> Share | None:
    """The reply, if the tenant has gone or its records have moved since the call was made."""
    if tenant.gone:
        return Share(call.shards, Gathered([], [], False))
    require_model(call.query, tenant, call.position)
    require_language(call.query, tenant)
    return Share([], moved_at=tenant.moved_at) if tenant.moved_at > call.position else None
