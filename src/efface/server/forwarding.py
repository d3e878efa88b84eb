"""Plain searches of tenants that are whole on another node go there in one call for each beat and node.

The callee treats them as its own clients', but for the round: the call carries the caller's position. Whatever it does
not answer at once is handed back, and goes the way of any other search (scatter.py).
"""

import asyncio
from collections.abc import Coroutine
from typing import Any

from msgspec import Struct

from efface.api.service import Directed
from efface.base.errors import Overloaded
from efface.base.net.rpc import ANY, Address, Call
from efface.engine.query import Query
from efface.engine.search import SearchView
from efface.gate.gate import carried
from efface.server.drafts import Batch
from efface.server.front import Front
from efface.server.routes import Elsewhere, Routes
from efface.server.scanning import Scan, Scanner
from efface.server.scatter import GATHER_S, while_caller_waits

_SHORT_TEXT_CHARS = 200  # a longer query may take several turns, and a call's other searches would wait for it
_REPLY_BYTES = 8 << 20  # of one call

Replies = list[bytes | None]  # None for a refusal, and empty for one that is handed back


class Forwarded(Struct, gc=False):
    asker: Any
    route: Elsewhere
    query: Query
    open_calls: int = 0
    is_settled: bool = False


class PassOn(Call[Replies]):
    position: int
    tenants: list[bytes]
    queries: list[Query]


class Forwarder:
    def __init__(self, front: Front, routes: Routes, scanner: Scanner) -> None:
        self.front, self._routes, self._scanner = front, routes, scanner
        front.env.net.handle(PassOn, self._take)

    def send(self, batch: Batch, searches: list[Forwarded], tried: tuple[str, ...] = ()) -> None:
        chosen: dict[tuple[str, ...], str] = {}
        by_node: dict[str, list[Forwarded]] = {}
        for search in searches:
            if (node := chosen.get(holders := search.route.holders)) is None:
                node = chosen[holders] = self._choose(search.route, tried)
            if node and (text := search.query.text) and len(text) > _SHORT_TEXT_CHARS:
                _Sent(self, batch, [search], (*tried, node))
            else:
                by_node.setdefault(node, []).append(search)
        for node, some in by_node.items():
            if node:
                _Sent(self, batch, some, (*tried, node))
            else:
                _hand_back(batch, some)

    def _choose(self, route: Elsewhere, tried: tuple[str, ...]) -> str:
        candidates = self.front.readers.candidates(route.tenant.shards[0])
        return next((node for node in candidates if node in route.holders and node not in tried), "")

    def _take(self, call: PassOn) -> asyncio.Future[Replies] | Coroutine[Any, Any, Replies]:
        return self._take_later(call) if self.front.state.position < call.position else self._take_now(call)

    async def _take_later(self, call: PassOn) -> Replies:
        await self.front.mirror.reach(call.position)
        return await self._take_now(call)

    def _take_now(self, call: PassOn) -> asyncio.Future[Replies]:
        taken, routes = _Taken(len(call.queries)), self._routes.of(carried(call.position), call.tenants)
        scans = [
            Scan(view.key, view, query, taken, place)
            for place, (view, query) in enumerate(zip(routes, call.queries, strict=True))
            if isinstance(view, SearchView)
        ]
        taken.settle(len(routes) - len(scans))
        self._scanner.add(scans)
        return taken.done


class _Sent:
    """One call, at its caller. If it is late, another node is asked too, and the first answer counts."""

    def __init__(self, forwarder: Forwarder, batch: Batch, searches: list[Forwarded], tried: tuple[str, ...]) -> None:
        """It goes to the last node of `tried`."""
        front, self._loop, self._node = forwarder.front, asyncio.get_running_loop(), tried[-1]
        self._forwarder, self._readers, self._batch = forwarder, front.readers, batch
        self._searches, self._tried, self._began_s = searches, tried, self._loop.time()
        for search in searches:
            search.open_calls += 1
        call = PassOn(front.state.position, [each.route.key for each in searches], [each.query for each in searches])
        reply = asyncio.ensure_future(front.env.net.call(Address(self._node, "serve", ANY), call, GATHER_S))
        reply.add_done_callback(self._answered)
        self._timer = self._loop.call_later(wait_s := self._readers.hedge_s(self._node), self._hedge, wait_s)

    def _hedge(self, waited_s: float) -> None:
        self._readers.overdue(self._node)
        if not (waiting := [search for search in self._searches if not search.is_settled]):
            return
        if self._readers.may_hedge():
            self._forwarder.send(self._batch, waiting, self._tried)
        else:
            self._timer = self._loop.call_later(2 * waited_s, self._hedge, 2 * waited_s)

    def _answered(self, reply: asyncio.Future[Replies]) -> None:
        self._timer.cancel()
        if reply.cancelled() or reply.exception():
            self._readers.shun(self._node)
            replies: Replies = [b""] * len(self._searches)
        else:
            self._readers.answered(self._node, self._loop.time() - self._began_s)
            replies = reply.result()
        made, answers, refused = [], [], []
        for search, answer in zip(self._searches, replies, strict=True):
            search.open_calls -= 1
            if not search.is_settled and (answer or not search.open_calls):
                search.is_settled = True
                if answer is None:
                    refused.append(search.asker)
                else:
                    made.append(search)
                    answers.append(Directed.of(answer, search.route.header))
        if refused:
            self._batch.refuse(refused)
        if made:
            self._batch.answer([search.asker for search in made], [search.route for search in made], answers)


def _hand_back(batch: Batch, searches: list[Forwarded]) -> None:
    """For those that no node is left to be asked for."""
    if unasked := [search.asker for search in searches if not search.open_calls]:
        batch.hand_back(unasked)


class _Taken:
    """One call, at its callee."""

    def __init__(self, count: int) -> None:
        self.done: asyncio.Future[Replies] = asyncio.get_running_loop().create_future()
        self._replies: Replies = [b""] * count
        self._open, self._room_bytes, self._is_wanted = count, _REPLY_BYTES, while_caller_waits()

    def settle(self, count: int) -> None:
        self._open -= count
        if not self._open and not self.done.done():
            self.done.set_result(self._replies)

    def take(self, scans: list[Scan], replies: list[bytes]) -> None:
        self._room_bytes -= sum(map(len, replies))
        if self._room_bytes >= 0:
            for scan, reply in zip(scans, replies, strict=True):
                self._replies[scan.asker] = reply
        self.settle(len(scans))

    def fail(self, scans: list[Scan], failure: Exception) -> None:
        if isinstance(failure, Overloaded):
            for scan in scans:
                self._replies[scan.asker] = None
        self.settle(len(scans))

    def wants(self, scan: Scan) -> bool:
        return not self.done.done() and self._is_wanted()
