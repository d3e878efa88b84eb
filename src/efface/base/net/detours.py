"""Takes calls round a cut link, through the same kind of process on a node that reaches both ends.

A call whose fate is unknown is never sent again here. It only casts doubt on the link, and later calls go round.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sequence
from itertools import islice
from typing import Any, cast

from efface.base.errors import Unavailable
from efface.base.net import wire
from efface.base.net.rpc import Address, Call, Network, Reply
from efface.base.notices import Knock
from efface.base.tasks import attempt, attempt_all, now_s

KNOCK_S = 1.0
LOOK_AGAIN_S = 2.0
RELAYS_AT_ONCE = 4


class Relay(Call[bytes]):
    """Asks the callee to make a call, once. The reply is that call's, encoded."""

    to: Address
    code: int
    body: bytes
    timeout_s: float


class Detours:
    def __init__(self, net: Network, me: str) -> None:
        self._net, self._me = net, me
        self._kinds: dict[int, type[Call[Any]]] = {wire.codec(Knock).code: Knock}
        self._via: dict[Address, str] = {}
        self._nodes: Sequence[str] = ()
        self._looked_s: dict[Address, float] = {}
        self._looks: dict[Address, asyncio.Future[None]] = {}
        net.handle(Relay, self._pass_on)

    def handle(self, kind: type[Call[Any]], handler: Callable[[Any], Any]) -> None:
        """Of a call that any node may make, and that this process therefore also relays."""
        self._net.handle(kind, handler)
        self._kinds[wire.codec(kind).code] = kind

    def call(self, to: Address, request: Call[Reply], timeout_s: float) -> Awaitable[Reply]:
        if self._via and (via := self._via.get(to)):
            self.doubt(to, self._nodes)
            return self._relay(via, to, request, timeout_s)
        return self._net.call(to, request, timeout_s)

    def doubt(self, to: Address, nodes: Sequence[str]) -> None:
        """For a caller whose call has failed or is late. Looks for a way, direct or through one of these nodes."""
        self._nodes = nodes
        is_due = to not in self._looks and now_s() >= self._looked_s.get(to, -math.inf) + LOOK_AGAIN_S
        if is_due and to.node != self._me:
            self._looks[to] = asyncio.ensure_future(self._look(to))

    async def _look(self, to: Address) -> None:
        try:
            via = None if await attempt(self._net.call(to, Knock(), KNOCK_S)) else await self._find_relay(to)
            if via:
                self._via[to] = via
            else:
                self._via.pop(to, None)
        finally:
            self._looked_s[to] = now_s()
            del self._looks[to]

    async def _find_relay(self, to: Address) -> str | None:
        """The one in use, or else the next in a ring, so that no one node relays for all."""
        others = (node for node in self._nodes if node not in (self._me, to.node))
        ring = iter(sorted(others, key=lambda node: (node != self._via.get(to), node < self._me, node)))
        while some := list(islice(ring, RELAYS_AT_ONCE)):
            answers = await attempt_all(self._relay(node, to, Knock(), KNOCK_S) for node in some)
            if any(answers):
                return some[answers.index(True)]
        return None

    async def _relay(self, via: str, to: Address, request: Call[Reply], timeout_s: float) -> Reply:
        codec = wire.codec(type(request))
        relay = Relay(to, codec.code, wire.encode(request), timeout_s)
        return cast(Reply, codec.reply.decode(await self._net.call(to._replace(node=via), relay, timeout_s)))

    async def _pass_on(self, relay: Relay) -> bytes:
        if (kind := self._kinds.get(relay.code)) is None:
            raise Unavailable(f"{self._me} does not relay this call")
        request = wire.codec(kind).request.decode(relay.body)
        return wire.encode(await self._net.call(relay.to, request, relay.timeout_s))
