"""A pipelining HTTP client that records every call. It repeats nothing by itself, so the record is what was sent.

Half of the time, the searches of a batch go on a search stream, beside the rest of it.
"""

import asyncio
import contextlib
import random
import ssl
import time
import tomllib
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple, Self, cast
from urllib.parse import SplitResult, urlsplit

import httptools

from efface.api import stream
from efface.base.errors import Unavailable
from efface.chaos.history import NO_REPLY, UNDECIDED, Call, Recorder
from efface.chaos.requests import Request

TIMEOUT_S = 3.0
PATIENCE_S = 120.0
_IDLE_CONNECTIONS = 8
_DECLINED_S = 30.0


class Target(NamedTuple):
    urls: list[str]
    token: str
    ca: Path | None
    first: int = 0  # the nodes of a restored cluster are counted on from the lost one's

    @classmethod
    def load(cls, client_toml: Path, first: int = 0) -> Self:
        settings = tomllib.loads(client_toml.read_text())
        ca = client_toml.parent / settings["ca"] if "ca" in settings else None
        return cls(settings["urls"], settings["token"], ca, first)


class _Endpoint(NamedTuple):
    address: SplitResult
    tls: ssl.SSLContext | None
    admin: bytes
    idle: dict[bool, list["_Connection"]]  # by whether they are streams


class _Connection(asyncio.Protocol):
    def __init__(self) -> None:
        self.transport: asyncio.Transport
        self.replies: list[tuple[int, bytes, float]] = []
        self._parser = httptools.HttpResponseParser(self)
        self._body = b""
        self._wanted = 0
        self._done = asyncio.Event()

    async def exchange(self, payload: bytes, count: int) -> None:
        self._wanted = count
        self._done.clear()
        self.transport.write(payload)
        await self._done.wait()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._done.set()

    def data_received(self, data: bytes) -> None:
        self._parser.feed_data(data)

    def on_body(self, body: bytes) -> None:
        self._body += body

    def on_message_complete(self) -> None:
        self.replies.append((self._parser.get_status_code(), self._body, time.monotonic()))
        self._body = b""
        if len(self.replies) == self._wanted:
            self._done.set()


class _Stream(_Connection):
    is_declined = False

    def __init__(self) -> None:
        super().__init__()
        self._frames, self._early = stream.Replies(), dict[int, tuple[int, bytes, float]]()

    def data_received(self, data: bytes) -> None:
        try:
            frames = self._frames.feed(data)
        except OSError:
            self.is_declined = True
            self.transport.abort()
            return
        self._early |= {n: (status, body, time.monotonic()) for n, status, body in frames if status != stream.GO_AWAY}
        while reply := self._early.pop(len(self.replies), None):
            self.replies.append(reply)
        if self._frames.is_open and len(self.replies) == self._wanted:
            self._done.set()


class Nodes:
    """Connections to every node of a cluster, counted from 0. With no recorder, nothing is recorded."""

    def __init__(self, target: Target, recorder: Recorder | None, rng: random.Random) -> None:
        self._endpoints: dict[int, _Endpoint] = {}
        self._recorder = recorder
        self._declined_until: dict[int, float] = {}  # As by a proxy, or a node that is stopping.
        self._rng = rng
        self.heard: set[int] = set()  # Those that have ever replied.
        self.turn_to(target)

    def turn_to(self, target: Target) -> None:
        """From now on `all` and `pick` mean this cluster. The nodes of an earlier one can still be called by number."""
        tls = ssl.create_default_context(cafile=target.ca) if target.urls[0].startswith("https") else None
        self.all = list(range(target.first, target.first + len(target.urls)))
        for node, url in zip(self.all, target.urls, strict=True):
            self._endpoints[node] = _Endpoint(urlsplit(url), tls, _credentials(target.token), {False: [], True: []})
        self._answering = set(self.all)

    def pick(self) -> int:
        """Mostly a node that answered its last call, so that one frozen node does not stall the load."""
        answering = [node for node in self.all if node in self._answering]
        return self._rng.choice(answering if answering and self._rng.random() < 0.97 else self.all)

    async def send(self, node: int, requests: Sequence[Request], timeout_s: float = TIMEOUT_S) -> list[Call]:
        ways = [b"/search HTTP/" in request.head and not request.token for request in requests]
        if not any(ways) or time.monotonic() < self._declined_until.get(node, 0) or self._rng.random() < 0.5:
            return await self._send(node, requests, timeout_s, False)
        parts = {way: [r for r, own in zip(requests, ways, strict=True) if own == way] for way in set(ways)}
        sent = await asyncio.gather(*(self._send(node, part, timeout_s, way) for way, part in parts.items()))
        calls = dict(zip(parts, map(iter, sent), strict=True))
        return [next(calls[way]) for way in ways]

    async def _send(self, node: int, requests: Sequence[Request], timeout_s: float, is_streamed: bool) -> list[Call]:
        admin = self._endpoints[node].admin
        if is_streamed:
            payload = b"".join(stream.search_frame(n, r.tenant.encode(), r.body) for n, r in enumerate(requests))
        else:
            payload = b"".join(r.head + (_credentials(r.token) if r.token else admin) + r.body for r in requests)
        connection, start = None, time.monotonic()
        with contextlib.suppress(OSError):
            async with asyncio.timeout(timeout_s):
                connection = await self._connection(node, is_streamed)
                start = time.monotonic()
                await connection.exchange(payload, len(requests))
        replies = self._release(node, connection, len(requests)) if connection else []
        if replies:
            self.heard.add(node)
        replies += [(NO_REPLY, b"", time.monotonic())] * (len(requests) - len(replies))
        calls = [
            Call(request.op, node, start, end, request.tenant, request.about, request.body, status, reply)
            for request, (status, reply, end) in zip(requests, replies, strict=True)
        ]
        if self._recorder and connection:
            for call in calls:
                self._recorder.add(call)
        (self._answering.discard if calls[-1].status in UNDECIDED else self._answering.add)(node)
        return calls

    async def ask(self, request: Request, node: int | None = None) -> Any:
        """One try. The JSON of a 200 reply, or else None."""
        (call,) = await self.send(self.pick() if node is None else node, [request])
        return call.json() if call.status == 200 else None

    async def insist(self, request: Request) -> Any:
        deadline = time.monotonic() + PATIENCE_S
        while True:
            (call,) = await self.send(self.pick(), [request])
            if call.status == 200:
                return call.json()
            if call.status not in UNDECIDED or call.end > deadline:
                raise Unavailable(f"the cluster did not take a call: {call}")
            await asyncio.sleep(0.1)

    def close(self) -> None:
        for endpoint in self._endpoints.values():
            for idle in endpoint.idle.values():
                while idle:
                    idle.pop().transport.abort()

    async def _connection(self, node: int, is_streamed: bool) -> _Connection:
        # The longest idle goes first, so that calls reach every serving process of a node.
        address, tls, admin, idle = self._endpoints[node]
        while idle[is_streamed]:
            if not (connection := idle[is_streamed].pop(0)).transport.is_closing():
                return connection
        port = address.port or (443 if tls else 80)
        loop = asyncio.get_running_loop()
        kind = _Stream if is_streamed else _Connection
        _, connection = await loop.create_connection(kind, address.hostname or "", port, ssl=tls)
        if is_streamed and not connection.transport.is_closing():
            try:
                await connection.exchange(stream.opening(b"", admin[:-2]), 0)
            except asyncio.CancelledError:
                connection.transport.abort()
                raise
        if isinstance(connection, _Stream) and connection.is_declined:
            self._declined_until[node] = time.monotonic() + _DECLINED_S
        if connection.transport.is_closing():
            raise ConnectionResetError
        return connection

    def _release(self, node: int, connection: _Connection, wanted: int) -> list[tuple[int, bytes, float]]:
        replies, connection.replies = connection.replies, []
        idle = self._endpoints[node].idle[isinstance(connection, _Stream)]
        if len(replies) == wanted and len(idle) < _IDLE_CONNECTIONS:
            idle.append(connection)
        else:
            connection.transport.abort()
        return replies


def _credentials(token: str) -> bytes:
    return f"Authorization: Bearer {token}\r\n\r\n".encode()
