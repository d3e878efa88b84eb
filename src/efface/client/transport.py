"""Sends one HTTP request to one node over a kept connection, blocking or on asyncio.

A connection is used again only after a whole reply that no exception interrupted, so no call gets another's answer.
Every failure is an OSError. A kept connection that fails takes with it those that have been idle for longer: a restart
or a balancer has ended them too.

A signal handler, such as a time limit's, may raise TimeoutError between any two lines. So no loop here catches one,
and ours are told from the caller's by their `errno`.
"""

import asyncio
import math
import os
import select
import socket
import ssl
import threading
import time
import weakref
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import Future, wait
from contextlib import suppress
from functools import partial
from typing import Protocol, get_args

from efface.base.net.reset import reset_on_close
from efface.client.access import Node
from efface.client.dialling import dial
from efface.client.pool import CONNECT_TIMEOUT_S, DialPace, Pool
from efface.client.response import Response
from efface.client.streams import Streams
from efface.client.threaded_streams import threaded_streams
from efface.client.turns import Lane, Turn, Turns
from efface.client.waiting import TICK_S, Chore, KeptConnectionLost, ReplyWatcher, Watch, timed_out

READ_BYTES = 1 << 16


class Transport(Protocol):
    async def exchange(
        self, node: Node, request: bytes, timeout_s: float, watcher: ReplyWatcher | None = None
    ) -> Response:
        """With no reply watcher it is a probe, which is sent again unseen if a kept connection breaks."""

    def streams(self) -> Streams: ...

    def turn(self, lane: Lane, is_ailing: bool) -> Turn:
        """For one call, which holds it except while it pauses."""

    def start(self, chore: Chore) -> None:
        """Runs it in the background."""

    async def sleep(self, seconds: float, unless: Future[None] | None = None) -> None:
        """It ends early once `unless` is done."""

    def close(self) -> None: ...


class BlockingTransport:
    """Its coroutines block and never suspend, so they need no event loop. Threads may share it."""

    def __init__(self) -> None:
        self._pid = os.getpid()
        self._idle: defaultdict[Node, list[tuple[socket.socket, float]]] = defaultdict(list)  # and since when
        self._streams = [threaded_streams()]
        weakref.finalize(self, lambda streams: streams[0].close(), self._streams).atexit = False

    def _check_process(self) -> None:
        if self._pid != os.getpid():  # two processes that read one socket would get each other's replies
            self._streams[0] = threaded_streams()
            self.close()
            self._pid = os.getpid()

    def streams(self) -> Streams:
        self._check_process()
        return self._streams[0]

    async def exchange(
        self, node: Node, request: bytes, timeout_s: float, watcher: ReplyWatcher | None = None
    ) -> Response:
        self._check_process()
        pool, began = self._idle, time.monotonic()
        if kept := self._take_idle(node):
            try:
                return self._exchange_on(kept, node, request, timeout_s, watcher)
            except OSError as error:
                self._close_idle(node, began)
                _raise_unless_probe(error, watcher)
        connect = partial(dial, node, min(timeout_s, CONNECT_TIMEOUT_S))
        stream = self._dial_aside(connect, watcher) if watcher else connect()
        if pool is not self._idle and watcher is None:
            stream.close()
            raise ConnectionAbortedError("the client was closed")
        return self._exchange_on(stream, node, request, timeout_s, watcher)

    def _dial_aside(self, connect: Callable[[], socket.socket], watcher: ReplyWatcher) -> socket.socket:
        """In another thread, so that a call can leave a node that does not pick up."""
        dialled: Future[socket.socket] = Future()

        async def chore() -> None:
            try:
                dialled.set_result(connect())
            except Exception as error:
                dialled.set_exception(error)

        try:
            self.start(chore)
            while not wait([dialled], watcher.tick_s).done:
                if not watcher.is_worth_waiting():
                    raise timed_out()
            return dialled.result()
        except BaseException:
            dialled.add_done_callback(lambda late: None if late.exception() else late.result().close())
            raise

    def _take_idle(self, node: Node) -> socket.socket | None:
        """One with anything to read has been closed by the node, or is out of step with it."""
        with suppress(IndexError):
            while _is_ready(stream := self._idle[node].pop()[0], select.POLLIN, 0):
                stream.close()
            return stream
        return None

    def _close_idle(self, node: Node, before: float) -> None:
        idle = self._idle[node]
        for entry in [entry for entry in list(idle) if entry[1] < before]:
            with suppress(ValueError):  # another thread has taken it
                idle.remove(entry)
                entry[0].close()

    def _exchange_on(
        self, stream: socket.socket, node: Node, request: bytes, timeout_s: float, watcher: ReplyWatcher | None
    ) -> Response:
        pool = self._idle
        try:
            response = _converse(stream, request, timeout_s, watcher)
        except BaseException:
            reset_on_close(stream)
            stream.close()
            raise
        if response.keep_alive and pool is self._idle:
            pool[node].append((stream, time.monotonic()))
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

        threading.Thread(target=run, name="efface-probe", daemon=True).start()

    async def sleep(self, seconds: float, unless: Future[None] | None = None) -> None:
        if unless:
            wait([unless], seconds)
        else:
            time.sleep(seconds)

    def close(self) -> None:
        """A probe that is under way closes its own connection."""
        streams, self._streams[0] = self._streams[0], threaded_streams()
        streams.close()
        pool, self._idle = self._idle, defaultdict(list)
        while pool:
            for stream, _ in pool.popitem()[1]:
                stream.close()


def _raise_unless_probe(error: OSError, watcher: ReplyWatcher | None) -> None:
    """For the failure of a kept connection."""
    if not isinstance(error, ConnectionError):
        raise error
    if watcher:
        raise KeptConnectionLost(error.strerror or str(error)) from error


def _is_ready(stream: socket.socket, event: int, timeout_s: float) -> bool:
    poll = select.poll()
    poll.register(stream, event)
    return bool(poll.poll(timeout_s * 1000))


def _converse(stream: socket.socket, request: bytes, timeout_s: float, watcher: ReplyWatcher | None) -> Response:
    response, unsent = Response(), memoryview(request)
    while not response.complete:
        try:
            if unsent:
                unsent = unsent[stream.send(unsent[:READ_BYTES]) :]
            elif data := stream.recv(READ_BYTES):
                response.feed(data)
            else:
                raise ConnectionResetError("the node closed the connection")
        except (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError) as want:
            writes = bool(unsent) if isinstance(want, BlockingIOError) else isinstance(want, ssl.SSLWantWriteError)
            waited_s = 0.0
            event = select.POLLOUT if writes else select.POLLIN
            while not _is_ready(stream, event, tick_s := watcher.tick_s if watcher else TICK_S):
                waited_s += tick_s
                if waited_s >= timeout_s or (watcher and not watcher.is_worth_waiting()):
                    raise timed_out() from None
    return response


class AsyncioTransport:
    """Belongs to one event loop until that is closed."""

    def __init__(self) -> None:
        self._move_to(None)

    def _move_to(self, loop: asyncio.AbstractEventLoop | None) -> None:
        self._loop, self._pid = loop, os.getpid()
        self._pools: dict[Node, Pool] = {}
        self._pace = DialPace()
        self._turns = {(lane, is_ailing): Turns(is_ailing) for lane in get_args(Lane) for is_ailing in (False, True)}
        self._chores: set[asyncio.Task[None]] = set()
        self._streams = Streams(self.start)

    def _check_loop(self) -> None:
        """Connections that another loop or process reads would give this caller's reply to one of its own."""
        loop = asyncio.get_running_loop()
        if self._loop is None or self._loop.is_closed():
            self._move_to(loop)
        elif loop is not self._loop or self._pid != os.getpid():
            raise RuntimeError("this AsyncClient is in use by another event loop or process: make one for each")

    async def exchange(
        self, node: Node, request: bytes, timeout_s: float, watcher: ReplyWatcher | None = None
    ) -> Response:
        self._check_loop()
        loop = asyncio.get_running_loop()
        pool = self._pools.get(node) or self._pools.setdefault(node, Pool(node, self._pace))
        limit = asyncio.timeout(None)
        began, watch = loop.time(), Watch(timeout_s, watcher, partial(limit.reschedule, -math.inf))
        try:
            async with limit:
                if connection := pool.take_idle():
                    try:
                        return await pool.exchange(connection, request, watch.renew)
                    except OSError as error:
                        pool.close_idle(began)
                        _raise_unless_probe(error, watcher)
                watch.deadline = loop.time() + min(timeout_s, CONNECT_TIMEOUT_S)
                connection = await pool.take_next()
                watch.renew()
                return await pool.exchange(connection, request, watch.renew)
        except TimeoutError:
            if limit.expired():
                pool.close_idle(began)
                raise timed_out() from None
            raise
        finally:
            watch.stop()

    def streams(self) -> Streams:
        self._check_loop()
        return self._streams

    def turn(self, lane: Lane, is_ailing: bool) -> Turn:
        self._check_loop()
        return Turn(self._turns[lane, is_ailing])

    def start(self, chore: Chore) -> None:
        self._check_loop()
        task = asyncio.create_task(chore())
        self._chores.add(task)
        task.add_done_callback(self._chores.discard)

    async def sleep(self, seconds: float, unless: Future[None] | None = None) -> None:
        self._check_loop()
        await (asyncio.wait([asyncio.wrap_future(unless)], timeout=seconds) if unless else asyncio.sleep(seconds))

    def close(self) -> None:
        self._check_loop()
        for task in self._chores:
            task.cancel()
        streams, self._streams = self._streams, Streams(self.start)
        streams.close()
        while self._pools:
            self._pools.popitem()[1].close()
