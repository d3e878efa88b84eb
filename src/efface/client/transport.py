"""Sends one HTTP request to one node over a kept connection, blocking or on asyncio. httptools parses the reply.

A connection is used again only after a whole reply, so a timed-out or cancelled call can never answer a later one.
Every failure is an OSError. The servers may close an idle connection, so a kept one that breaks is replaced unseen.
"""

import asyncio
import socket
import time
from collections import defaultdict
from contextlib import suppress
from typing import Protocol, cast

import httptools

from efface.client.access import Node

CONNECT_TIMEOUT_S = 3.0
ASYNC_CONNECTIONS = 128
READ_BYTES = 1 << 16


class Response:
    """Grows as bytes are fed in. The `on_` methods are the parser's callbacks."""

    __slots__ = ("_parser", "_parts", "complete", "keep_alive", "status")

    def __init__(self) -> None:
        self._parts: list[bytes] = []
        self.complete = self.keep_alive = False
        self.status = 0
        self._parser = httptools.HttpResponseParser(self)

    def feed(self, data: bytes) -> None:
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            raise OSError("the reply is not HTTP") from error
        if self.complete:
            del self._parser  # it points back here, and the cycle would keep the body until the next collection

    def on_body(self, part: bytes) -> None:
        self._parts.append(part)

    def on_message_complete(self) -> None:
        self.status = self._parser.get_status_code()
        self.keep_alive = self._parser.should_keep_alive()
        self.complete = True

    @property
    def body(self) -> bytes:
        return b"".join(self._parts)


class Transport(Protocol):
    async def exchange(self, node: Node, request: bytes, timeout_s: float) -> Response: ...

    async def sleep(self, seconds: float) -> None: ...

    def close(self) -> None: ...


class BlockingTransport:
    """Its coroutines block and never suspend, so they need no event loop. Threads may share it."""

    def __init__(self) -> None:
        self._idle: defaultdict[Node, list[socket.socket]] = defaultdict(list)

    async def exchange(self, node: Node, request: bytes, timeout_s: float) -> Response:
        with suppress(IndexError, ConnectionError):
            return self._exchange_on(self._idle[node].pop(), node, request, timeout_s)
        stream = socket.create_connection((node.host, node.port), min(timeout_s, CONNECT_TIMEOUT_S))
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if node.tls:
            stream = node.tls.wrap_socket(stream, server_hostname=node.host)
        return self._exchange_on(stream, node, request, timeout_s)

    def _exchange_on(self, stream: socket.socket, node: Node, request: bytes, timeout_s: float) -> Response:
        response = Response()
        try:
            if stream.gettimeout() != timeout_s:
                stream.settimeout(timeout_s)
            stream.sendall(request)
            while not response.complete:
                if not (data := stream.recv(READ_BYTES)):
                    raise ConnectionResetError("the node closed the connection")
                response.feed(data)
        finally:
            if response.keep_alive:
                self._idle[node].append(stream)
            else:
                stream.close()
        return response

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)

    def close(self) -> None:
        while self._idle:
            for stream in self._idle.popitem()[1]:
                stream.close()


class _Connection(asyncio.Protocol):
    stream: asyncio.Transport
    _response: Response
    _answered: asyncio.Future[Response] | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.stream = cast(asyncio.Transport, transport)

    def send(self, request: bytes, answered: asyncio.Future[Response]) -> None:
        self._response, self._answered = Response(), answered
        self.stream.write(request)

    def data_received(self, data: bytes) -> None:
        if self._answered is None or self._answered.done():
            self.stream.abort()
            return
        try:
            self._response.feed(data)
        except OSError as error:
            self.fail(error)
        else:
            if self._response.complete:
                self._answered.set_result(self._response)

    def connection_lost(self, exc: Exception | None) -> None:
        self.fail(ConnectionResetError("the node closed the connection"))

    def time_out(self) -> None:
        self.fail(TimeoutError("timed out"))

    def fail(self, error: OSError) -> None:
        if self._answered is not None and not self._answered.done():
            self._answered.set_exception(error)


class AsyncioTransport:
    """Belongs to one event loop. Calls beyond ASYNC_CONNECTIONS at once wait their turn."""

    def __init__(self) -> None:
        self._idle: defaultdict[Node, list[_Connection]] = defaultdict(list)
        self._turns = asyncio.Semaphore(ASYNC_CONNECTIONS)

    async def exchange(self, node: Node, request: bytes, timeout_s: float) -> Response:
        async with self._turns:
            idle = self._idle[node]
            if idle and not (connection := idle.pop()).stream.is_closing():
                with suppress(ConnectionError):
                    return await self._exchange_on(connection, node, request, timeout_s)
            async with asyncio.timeout(min(timeout_s, CONNECT_TIMEOUT_S)):
                loop = asyncio.get_running_loop()
                _, connection = await loop.create_connection(_Connection, node.host, node.port, ssl=node.tls)
            return await self._exchange_on(connection, node, request, timeout_s)

    async def _exchange_on(self, connection: _Connection, node: Node, request: bytes, timeout_s: float) -> Response:
        loop = asyncio.get_running_loop()
        answered: asyncio.Future[Response] = loop.create_future()
        timer = loop.call_later(timeout_s, connection.time_out)
        keep_alive = False
        try:
            connection.send(request, answered)
            response = await answered
            keep_alive = response.keep_alive
        finally:
            timer.cancel()
            if keep_alive:
                self._idle[node].append(connection)
            else:
                connection.stream.abort()
        return response

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    def close(self) -> None:
        while self._idle:
            for connection in self._idle.popitem()[1]:
                connection.stream.abort()
