"""Sends one HTTP request to one node over a kept connection, blocking or on asyncio.

A connection is used again only after a whole reply, so a timed-out or cancelled call can never answer a later one.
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
from concurrent.futures import Future, wait
from contextlib import suppress
from functools import partial
from typing import Any, Protocol

from efface.base.net.reset import reset_on_close
from efface.client.access import Node
from efface.client.pool import CONNECT_TIMEOUT_S, DialPace, Pool
from efface.client.response import Response
from efface.client.turns import Lane, Turn, Turns

READ_BYTES = 1 << 16
TICK_S = 0.1
BEHIND_S = 0.005  # a timer that is later than this shows a busy loop, which may have yet to read the reply

Chore = Callable[[], Coroutine[Any, Any, None]]


class Vigil(Protocol):
    tick_s: float  # until it is asked next

    def is_worth_waiting(self) -> bool:
        """Asked after each tick without a reply."""


class Transport(Protocol):
    async def exchange(self, node: Node, request: bytes, timeout_s: float, vigil: Vigil | None = None) -> Response:
        """With no vigil it is a probe."""

    def turn(self, lane: Lane, is_ailing: bool) -> Turn:
        """For one call, which holds it except while it pauses."""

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
        dial = partial(_dial, node, min(timeout_s, CONNECT_TIMEOUT_S))
        stream = self._dial_aside(dial, vigil) if vigil else dial()
        if pool is not self._idle and vigil is None:
            stream.close()
            raise ConnectionAbortedError("the client was closed")
        return self._exchange_on(stream, node, request, timeout_s, vigil)

    def _dial_aside(self, dial: Callable[[], socket.socket], vigil: Vigil) -> socket.socket:
        """In another thread, so that a call can leave a node that does not pick up."""
        dialled: Future[socket.socket] = Future()

        async def chore() -> None:
            try:
                dialled.set_result(dial())
            except Exception as error:
                dialled.set_exception(error)

        self.start(chore)
        while not wait([dialled], vigil.tick_s).done:
            if not vigil.is_worth_waiting():
                dialled.add_done_callback(lambda late: None if late.exception() else late.result().close())
                raise TimeoutError("timed out")
        return dialled.result()

    def _exchange_on(
        self, stream: socket.socket, node: Node, request: bytes, timeout_s: float, vigil: Vigil | None
    ) -> Response:
        response, pool, unsent, waited_s = Response(), self._idle, memoryview(request), 0.0
        try:
            while not response.complete:
                if stream.gettimeout() != (tick_s := vigil.tick_s if vigil else TICK_S):
                    stream.settimeout(tick_s)
                try:
                    if unsent:
                        unsent = unsent[stream.send(unsent[:READ_BYTES]) :]
                    elif data := stream.recv(READ_BYTES):
                        response.feed(data)
                    else:
                        raise ConnectionResetError("the node closed the connection")
                    waited_s = 0.0
                except TimeoutError:
                    waited_s += tick_s
                    if waited_s >= timeout_s or (vigil and not vigil.is_worth_waiting()):
                        raise TimeoutError("timed out") from None
        finally:
            if not response.complete:
                reset_on_close(stream)
            if response.keep_alive and pool is self._idle:
                pool[node].append(stream)
            else:
                stream.close()
        return response

    def turn(self, lane: Lane, is_ailing: bool) -> Turn:
        """Each caller is a thread, so there are few, and none waits."""
        return Turn(Turns())

    def start(self, chore: Chore) -> None:
        def run() -> None:
            with suppress(StopIteration):
                chore().send(None)

        threading.Thread(target=run, name="efface-client", daemon=True).start()

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)

    def close(self) -> None:
        """A probe that is under way closes its own connection."""
        pool, self._idle = self._idle, defaultdict(list)
        while pool:
            for stream in pool.popitem()[1]:
                stream.close()


def _dial(node: Node, timeout_s: float) -> socket.socket:
    stream = socket.create_connection((node.host, node.port), timeout_s)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return node.tls.wrap_socket(stream, server_hostname=node.host) if node.tls else stream


class AsyncioTransport:
    """Belongs to one event loop until that is closed."""

    def __init__(self) -> None:
        self._move_to(None)

    def _move_to(self, loop: asyncio.AbstractEventLoop | None) -> None:
        self._loop, self._pid = loop, os.getpid()
        self._pools: dict[Node, Pool] = {}
        self._turns: dict[tuple[Lane, bool], Turns] = {}
        self._pace = DialPace()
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
        loop = asyncio.get_running_loop()
        pool = self._pools.get(node) or self._pools.setdefault(node, Pool(node, self._pace))
        timer: asyncio.TimerHandle

        def tick(due: float) -> None:
            nonlocal timer
            if (now := loop.time()) > due + BEHIND_S:
                timer = loop.call_later(BEHIND_S, tick, math.inf)
            elif now >= deadline or (vigil and not vigil.is_worth_waiting()):
                limit.reschedule(-math.inf)
            else:
                tick_s = vigil.tick_s if vigil else TICK_S
                timer = loop.call_later(tick_s, tick, now + tick_s)

        began, first_s = loop.time(), vigil.tick_s if vigil else TICK_S
        deadline, timer = began + timeout_s, loop.call_later(first_s, tick, began + first_s)
        async with asyncio.timeout(None) as limit:
            try:
                if connection := pool.take_idle():
                    with suppress(ConnectionError):
                        return await pool.exchange(connection, request)
                deadline = loop.time() + min(timeout_s, CONNECT_TIMEOUT_S)
                connection = await pool.take_next()
                deadline = loop.time() + timeout_s
                return await pool.exchange(connection, request)
            finally:
                timer.cancel()

    def turn(self, lane: Lane, is_ailing: bool) -> Turn:
        self._check_loop()
        key = lane, is_ailing
        return Turn(self._turns.get(key) or self._turns.setdefault(key, Turns(is_ailing)))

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
        while self._pools:
            self._pools.popitem()[1].close()
