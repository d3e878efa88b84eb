"""Sends one HTTP request to one node over a kept connection, blocking or on asyncio. httptools parses the reply.

A connection is used again only after a whole reply, so a timed-out or cancelled call can never answer a later one.
One that is given up is reset, so that the kernel stops sending its request and the node drops it.
Every failure is an OSError. The servers may close an idle connection, so a kept one that breaks is replaced unseen.
"""

import asyncio
import math
import os
import socket
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import Any, Protocol, cast

import httptools

from efface.base.net.reset import reset_on_close
from efface.client.access import Node

CONNECT_TIMEOUT_S = 3.0
ASYNC_CONNECTIONS = 128
READ_BYTES = 1 << 16
TICK_S = 0.1

Vigil = Callable[[], bool]  # asked after each tick without a reply: whether to go on waiting
Chore = Callable[[], Coroutine[Any, Any, None]]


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
    async def exchange(self, node: Node, request: bytes, timeout_s: float, vigil: Vigil | None = None) -> Response:
        """With no vigil it is a probe, which waits for no turn."""

    def start(self, chore: Chore) -> None:
        """Runs it in the background."""

    async def sleep(self, seconds: float) -> None: ...

    def close(self) -> None: ...


class BlockingTransport:
    """Its coroutines block and never suspend, so they need no event loop. Threads may share it."""

    def __init__(self) -> None:
        self._pid = os.getpid()
        self._idle: defaultdict[Node, list[socket.socket]] = defaultdict(list)

    async def exchange(self, node: Node, request: bytes, timeout_s: float, vigil: Vigil | None = None) -> Response:
        if self._pid != os.getpid():  # two processes that read one socket would get each other's replies
            self.close()
            self._pid = os.getpid()
        with suppress(IndexError, ConnectionError):
            return self._exchange_on(self._idle[node].pop(), node, request, timeout_s, vigil)
        pool = self._idle
        stream = socket.create_connection((node.host, node.port), min(timeout_s, CONNECT_TIMEOUT_S))
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if node.tls:
            stream = node.tls.wrap_socket(stream, server_hostname=node.host)
        if pool is not self._idle and vigil is None:
            stream.close()
            raise ConnectionAbortedError("the client was closed")
        return self._exchange_on(stream, node, request, timeout_s, vigil)

    def _exchange_on(
        self, stream: socket.socket, node: Node, request: bytes, timeout_s: float, vigil: Vigil | None
    ) -> Response:
        response, pool, unsent, waited_s = Response(), self._idle, memoryview(request), 0.0
        try:
            if stream.gettimeout() != TICK_S:
                stream.settimeout(TICK_S)
            while not response.complete:
                try:
                    if unsent:
                        unsent = unsent[stream.send(unsent[:READ_BYTES]) :]
                    elif data := stream.recv(READ_BYTES):
                        response.feed(data)
                    else:
                        raise ConnectionResetError("the node closed the connection")
                    waited_s = 0.0
                except TimeoutError:
                    waited_s += TICK_S
                    if waited_s >= timeout_s or (vigil and not vigil()):
                        raise TimeoutError("timed out") from None
        finally:
            if not response.complete:
                reset_on_close(stream)
            if response.keep_alive and pool is self._idle:
                pool[node].append(stream)
            else:
                stream.close()
        return response

    def start(self, chore: Chore) -> None:
        def run() -> None:
            with suppress(StopIteration):
                chore().send(None)

        threading.Thread(target=run, name="efface-probe", daemon=True).start()

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)

    def close(self) -> None:
        """A probe that is under way closes its own connection."""
        pool, self._idle = self._idle, defaultdict(list)
        while pool:
            for stream in pool.popitem()[1]:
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

    def fail(self, error: OSError) -> None:
        if self._answered is not None and not self._answered.done():
            self._answered.set_exception(error)


class AsyncioTransport:
    """Belongs to one event loop until that is closed. Calls beyond ASYNC_CONNECTIONS at once wait their turn."""

    def __init__(self) -> None:
        self._move_to(None)

    def _move_to(self, loop: asyncio.AbstractEventLoop | None) -> None:
        self._loop, self._pid = loop, os.getpid()
        self._idle: defaultdict[Node, list[_Connection]] = defaultdict(list)
        self._turns = asyncio.Semaphore(ASYNC_CONNECTIONS)
        self._chores: set[asyncio.Task[None]] = set()

    def _check_loop(self) -> None:
        """Connections that another loop or process reads would give this caller's reply to one of its own."""
        loop = asyncio.get_running_loop()
        if self._loop is None or self._loop.is_closed():
            self._move_to(loop)
        elif loop is not self._loop or self._pid != os.getpid():
            raise RuntimeError("this AsyncClient is in use by another event loop or process: make one for each")

    async def exchange(self, node: Node, request: bytes, timeout_s: float, vigil: Vigil | None = None) -> Response:
        self._check_loop()
        if vigil is None:
            return await self._exchange(node, request, timeout_s, None)
        async with self._turns:
            return await self._exchange(node, request, timeout_s, vigil)

    async def _exchange(self, node: Node, request: bytes, timeout_s: float, vigil: Vigil | None) -> Response:
        loop = asyncio.get_running_loop()
        timer: asyncio.TimerHandle

        def tick() -> None:
            nonlocal timer
            if loop.time() >= deadline or (vigil and not vigil()):
                limit.reschedule(-math.inf)
            else:
                timer = loop.call_later(TICK_S, tick)

        deadline, timer = loop.time() + timeout_s, loop.call_later(TICK_S, tick)
        async with asyncio.timeout(None) as limit:
            try:
                idle = self._idle[node]
                if idle and not (connection := idle.pop()).stream.is_closing():
                    with suppress(ConnectionError):
                        return await self._exchange_on(connection, node, request)
                deadline = loop.time() + min(timeout_s, CONNECT_TIMEOUT_S)
                _, connection = await loop.create_connection(_Connection, node.host, node.port, ssl=node.tls)
                deadline = loop.time() + timeout_s
                return await self._exchange_on(connection, node, request)
            finally:
                timer.cancel()

    async def _exchange_on(self, connection: _Connection, node: Node, request: bytes) -> Response:
        answered: asyncio.Future[Response] = asyncio.get_running_loop().create_future()
        keep_alive = False
        try:
            connection.send(request, answered)
            response = await answered
            keep_alive = response.keep_alive
        finally:
            if keep_alive:
                self._idle[node].append(connection)
            else:
                if not connection.stream.is_closing():
                    reset_on_close(connection.stream.get_extra_info("socket"))
                connection.stream.abort()
        return response

    def start(self, chore: Chore) -> None:
        self._check_loop()
        task = asyncio.create_task(chore())
        self._chores.add(task)
        task.add_done_callback(self._chores.discard)

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    def close(self) -> None:
        self._check_loop()
        for task in self._chores:
            task.cancel()
        while self._idle:
            for connection in self._idle.popitem()[1]:
                connection.stream.abort()
