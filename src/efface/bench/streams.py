"""Sends ready-made searches over a few streams to each node, as connections.py does over plain HTTP."""

import asyncio
import contextlib
import itertools
import time
from binascii import a2b_base64
from collections.abc import Sequence

from efface.api.stream import STAND_IN
from efface.bench.connections import RECONNECT_S, TIME_OUT_S, TIMED_OUT, Call, Settle
from efface.client.access import Node
from efface.client.response import Response
from efface.client.searches import Search
from efface.client.stream import Stream

STREAMS_A_NODE = 4  # so that a node can spread one generator's searches over its processes
_VECTOR = b'"vector":"'


def streamed(tenant: bytes, body: bytes) -> Search:
    """The search whose body over HTTP is this."""
    before, found, rest = body.partition(_VECTOR)
    vector, _, after = rest.partition(b'"')
    return Search(tenant, before + STAND_IN + after if found else body, a2b_base64(vector))


class _Sent:
    __slots__ = ("call", "pool")

    def __init__(self, pool: "StreamPool", call: Call) -> None:
        self.pool, self.call = pool, call

    def done(self) -> bool:
        return self not in self.pool.unanswered

    def set_result(self, response: Response | None, /) -> None:
        del self.pool.unanswered[self]
        if response:
            self.pool.settle(self.call, response.status, response.body)
        else:
            self.pool.waiting.append(self.call)


class StreamPool:
    def __init__(self, nodes: Sequence[Node], routes: Sequence[Sequence[int]], settle: Settle) -> None:
        self.settle, self._turn = settle, 0
        self.unanswered: dict[_Sent, None] = {}
        self.waiting: list[Call] = []  # for a stream
        self._nodes = [node for node in nodes for _ in range(STREAMS_A_NODE)]
        self._streams: list[Stream | None] = [None] * len(self._nodes)
        self._all = range(len(self._nodes))
        self._routes = [
            [index * STREAMS_A_NODE + n for n in range(STREAMS_A_NODE) for index in route] or self._all
            for route in routes
        ]

    def keep_connected(self, _: Sequence[int]) -> list[asyncio.Task[None]]:
        return [asyncio.create_task(self._keep_one(place)) for place in self._all]

    def send(self, call: Call) -> None:
        for route in self._routes[call.tenant], self._all:
            for _ in route:
                self._turn += 1
                if (stream := self._streams[route[self._turn % len(route)]]) and stream.is_open:
                    call.sent, self.unanswered[sent := _Sent(self, call)] = time.monotonic(), None
                    stream.send(call.request, sent)
                    return
        self.waiting.append(call)

    def sweep(self) -> None:
        """Gives up on overdue calls, and sends those again whose stream was lost."""
        overdue = time.monotonic() - TIME_OUT_S
        for sent in list(itertools.takewhile(lambda sent: sent.call.sent < overdue, self.unanswered)):
            del self.unanswered[sent]
            self.settle(sent.call, TIMED_OUT, b"")
        for stream in self._streams:
            if stream and stream.oldest_s < overdue:
                stream.retire()
        waiting, self.waiting = self.waiting, []
        for call in waiting:
            if call.due < overdue:
                self.settle(call, TIMED_OUT, b"")
            else:
                self.send(call)

    async def _keep_one(self, place: int) -> None:
        while True:
            with contextlib.suppress(OSError):
                stream = self._streams[place] = await Stream.open(self._nodes[place])
                try:
                    while stream.is_open:
                        await asyncio.sleep(RECONNECT_S)
                finally:
                    stream.retire()
                continue
            await asyncio.sleep(RECONNECT_S)
