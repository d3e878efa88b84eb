"""One try of a call at one node, what that shows of the node, and the copies of a late read that go to others.

A hedge can only supply an answer. Time-outs, failures and retries follow the first try alone. Every copy starts after
the call has, so each hides whoever was erased before the call.
"""

import time
from contextlib import suppress

from efface.base.latency import Budget
from efface.client.access import Node
from efface.client.node_health import NodeHealth
from efface.client.reply_watcher import Hedge, NodeReplyWatcher, Patience
from efface.client.response import Response
from efface.client.routing import ROUTES, Router
from efface.client.searches import Search
from efface.client.transport import Transport
from efface.client.turns import AT_ONCE, Lane
from efface.client.waiting import KeptConnectionLost, ReplyWatcher, is_interruption

READ_PATIENCE_S = 2.0  # how long a light read's first try waits for its reply
SILENCE_S = 0.4  # how long it waits for a node that answers no probe either
SAVED_TRIES = 2 * AT_ONCE  # hedges, and failovers without a pause, beyond a tenth of the calls


class Call:
    """What the tries of one call share."""

    __slots__ = ("body", "hedged", "lane", "method", "path", "tenant", "tried")

    def __init__(self, method: bytes, path: str, body: bytes | Search, tenant: str | None, lane: Lane) -> None:
        self.method, self.path, self.body, self.tenant, self.lane = method, path, body, tenant, lane
        self.tried: list[Node] = []
        self.hedged: tuple[Node, ...] = ()


class Ailing:
    """The tenants whose last read or write got nowhere on several nodes, as those of a lost shard do.

    Their calls say nothing of a node, are not hedged, and wait for turns of their own.
    """

    def __init__(self) -> None:
        self._kinds: set[tuple[Lane, str | None]] = set()

    def __contains__(self, call: Call) -> bool:
        return (call.lane, call.tenant) in self._kinds

    def add(self, call: Call) -> None:
        if len(self._kinds) >= ROUTES:
            self._kinds.clear()
        if call.lane in ("read", "write"):
            self._kinds.add((call.lane, call.tenant))

    def discard(self, call: Call) -> None:
        self._kinds.discard((call.lane, call.tenant))


class Attempts:
    def __init__(self, router: Router, node_health: NodeHealth, transport: Transport) -> None:
        self._router, self._node_health, self._transport = router, node_health, transport
        self._hedges = Budget(SAVED_TRIES)
        self.ailing = Ailing()
        self._unstreamed: set[ReplyWatcher] = set()  # the searches that are under way as plain HTTP

    async def make(self, call: Call, node: Node, wait_s: float, silence_s: float) -> Response:
        """Gives the node up after `wait_s`, or after `silence_s` in which it has answered nothing at all."""
        call.tried.append(node)
        if len(self._router.nodes) == 1:
            return await self._exchange(call, node, wait_s, Patience())
        if call.lane != "read":
            return await self._ask(call, node, wait_s, silence_s, None)
        self._hedges.earn()
        return await self._ask(call, node, wait_s, silence_s, lambda late: self._hedge(call, late))

    async def _ask(self, call: Call, node: Node, wait_s: float, silence_s: float, hedge: Hedge | None) -> Response:
        node_health, under_way = self._node_health, self._router.under_way[call.lane][node]
        watcher = NodeReplyWatcher(node_health, node, silence_s, hedge)
        try:
            under_way.add(watcher)
            response = await self._exchange(call, node, wait_s, watcher)
        except OSError as error:
            if is_interruption(error):
                raise
            waited_s = time.monotonic() - watcher.began
            if watcher.answer:
                node_health.reads.note(node, 2 * waited_s)  # a guess, since nobody waits to see
                call.tried[-1], answer = watcher.answer  # if that is partial, this node may yet have a whole one
                return answer
            if hedge and isinstance(error, TimeoutError) and node_health.was_heard(node, time.monotonic() - SILENCE_S):
                self._note_failed_read(call, node)  # it may only be waiting for a lost shard, as any node would
            elif not isinstance(error, KeptConnectionLost):
                node_health.shun(node, waited_s, error)
            raise
        finally:
            under_way.discard(watcher)
        if response.status >= 500:
            node_health.suspect(node)
        else:
            node_health.heard(node)
        if hedge and response.status >= 500:
            self._note_failed_read(call, node)
        elif hedge and response.status != 429:  # a node that sheds its load does so quickly
            node_health.reads.note(node, time.monotonic() - watcher.began)
        return response

    async def _exchange(self, call: Call, node: Node, wait_s: float, watcher: ReplyWatcher) -> Response:
        transport = self._transport
        if not isinstance(search := call.body, Search):
            return await transport.exchange(node, node.request(call.method, call.path, search), wait_s, watcher)
        streams = transport.streams()
        if search.fits_a_frame and (stream := streams.to(node)):
            return await streams.search(stream, search, wait_s, watcher)
        request, overlaps = node.request(call.method, call.path, search.http_body()), bool(self._unstreamed)
        try:
            self._unstreamed.add(watcher)
            response = await transport.exchange(node, request, wait_s, watcher)
        finally:
            self._unstreamed.discard(watcher)
        if response.is_direct and (overlaps or streams.are_in_use) and not streams.to(node):
            streams.want(node)
        return response

    def _note_failed_read(self, call: Call, node: Node) -> None:
        """A tenant whose reads fail everywhere would drive all others to the luckiest node."""
        if call not in self.ailing:
            self._node_health.reads.note_failure(node)

    def _hedge(self, call: Call, late: NodeReplyWatcher) -> bool:
        if late.is_past_hedging:
            self.ailing.add(call)
        if call in self.ailing:
            return False
        node = self._router.stand_in(call.tenant, (*call.tried, *call.hedged))
        if node is None or not self._hedges.spend():
            return False

        async def ask() -> None:
            with suppress(OSError):
                response = await self._ask(call, node, READ_PATIENCE_S, SILENCE_S, lambda _: False)
                if response.status in (200, 404):
                    late.answer = node, response

        call.hedged += (node,)
        self._transport.start(ask)
        return True
