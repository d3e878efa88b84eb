"""An asynchronous client's connections to one node.

A TLS handshake costs a node as much as dozens of searches, so callers that give up must not cause one each. Connections
are therefore made by the pool, a few at a time, and not by a call; and one whose caller has gone is kept until its
reply has come, and then used again.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import cast

from efface.base.net.reset import reset_on_close
from efface.client.access import Node
from efface.client.dialling import open_connection
from efface.client.response import Response

CONNECT_TIMEOUT_S = 3.0
FEWEST_DIALS, MOST_DIALS = 2, 16  # at once: each that succeeds allows one more, and a failure only the fewest
# A handshake costs the client too, and one that is behind for lack of CPU would only fall further behind by dialling.
IDLE_S_A_DIAL, LONGEST_DIAL_GAP_S, SAVED_DIALS = 0.005, 0.05, 4
UNHEEDED = 128  # connections that wait for a reply which nobody wants
UNHEEDED_S = 10.0


class Connection(asyncio.Protocol):
    stream: asyncio.Transport
    _response: Response
    _answered: asyncio.Future[Response] | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.stream = cast(asyncio.Transport, transport)

    def send(self, request: bytes, answered: asyncio.Future[Response], on_part: Callable[[], None]) -> None:
        self._response, self._answered, self._on_part = Response(), answered, on_part
        if self.stream.is_closing():
            self.connection_lost(None)
        else:
            self.stream.write(request)

    def redirect(self, answered: asyncio.Future[Response]) -> None:
        """Gives the reply that is on its way to another future."""
        self._answered = answered
        if self._response.complete:
            answered.set_result(self._response)

    def data_received(self, data: bytes) -> None:
        if self._answered is None or self._response.complete:
            self.stream.abort()
            return
        try:
            self._response.feed(data)
        except OSError as error:
            self.fail(error)
            self.stream.abort()
        else:
            if not self._response.complete:
                self._on_part()
            elif not self._answered.done():
                self._answered.set_result(self._response)

    def connection_lost(self, exc: Exception | None) -> None:
        self.fail(ConnectionResetError("the node closed the connection"))

    def fail(self, error: OSError) -> None:
        if self._answered is not None and not self._answered.done():
            self._answered.set_exception(error)

    def reset(self) -> None:
        """The kernel stops sending its request, and the node drops it."""
        if not self.stream.is_closing():
            with suppress(OSError):  # under TLS, the socket closes a moment before the stream says so
                reset_on_close(self.stream.get_extra_info("socket"))
        self.stream.abort()


class DialPace:
    """Shared by the pools of one event loop. A further connection is paid for with time that the loop had to spare."""

    def __init__(self) -> None:
        self._saved = float(SAVED_DIALS)
        self._at_s, self._cpu_s = time.monotonic(), time.thread_time()

    def allows_one(self) -> bool:
        at_s, cpu_s = time.monotonic(), time.thread_time()
        passed_s = at_s - self._at_s
        earned = max((passed_s - cpu_s + self._cpu_s) / IDLE_S_A_DIAL, passed_s / LONGEST_DIAL_GAP_S)
        self._saved, self._at_s, self._cpu_s = min(self._saved + earned, SAVED_DIALS), at_s, cpu_s
        if allows := self._saved >= 1:
            self._saved -= 1
        return allows


class Pool:
    def __init__(self, node: Node, pace: DialPace) -> None:
        self._node, self._pace = node, pace
        self._busy = 0  # connections with a call whose caller waits
        self._next_dial: asyncio.TimerHandle | None = None
        self._idle: deque[tuple[Connection, float]] = deque()  # and since when
        self._waiting: deque[asyncio.Future[Connection]] = deque()
        self._unheeded: dict[Connection, None] = {}
        self._dials: set[asyncio.Task[None]] = set()
        self._most_dials = FEWEST_DIALS
        self._is_closed = False

    def take_idle(self) -> Connection | None:
        while self._idle:
            if not (connection := self._idle.pop()[0]).stream.is_closing():
                return connection
        return None

    async def take_next(self) -> Connection:
        """The next that is made or becomes free."""
        waiter: asyncio.Future[Connection] = asyncio.get_running_loop().create_future()
        self._waiting.append(waiter)
        self._dial_more()
        try:
            return await waiter
        except asyncio.CancelledError:
            if waiter in self._waiting:
                self._waiting.remove(waiter)
            elif waiter.done() and not waiter.cancelled() and not waiter.exception():
                self._put(waiter.result())
            raise

    async def exchange(self, connection: Connection, request: bytes, on_part: Callable[[], None]) -> Response:
        answered: asyncio.Future[Response] = asyncio.get_running_loop().create_future()
        self._busy += 1
        try:
            connection.send(request, answered, on_part)
            response = await answered
        except asyncio.CancelledError:
            self._give_up(connection, request)
            raise
        except BaseException:
            connection.reset()
            raise
        finally:
            self._busy -= 1
        self._end(connection, response)
        return response

    def close_idle(self, through: float) -> None:
        while self._idle and self._idle[0][1] <= through:
            self._idle.popleft()[0].stream.abort()

    def close(self) -> None:
        """Calls that are under way go on, and close their own connections."""
        self._is_closed = True
        self.close_idle(math.inf)
        for connection in list(self._unheeded):
            connection.reset()
        for dial in () if self._waiting else self._dials:
            dial.cancel()

    def _end(self, connection: Connection, response: Response | None) -> None:
        if response and response.keep_alive:
            self._put(connection)
        else:
            connection.reset()

    def _put(self, connection: Connection) -> None:
        while self._waiting:
            if not (waiter := self._waiting.popleft()).done():
                waiter.set_result(connection)
                return
        if self._is_closed:
            connection.stream.abort()
        else:
            self._idle.append((connection, asyncio.get_running_loop().time()))

    def _give_up(self, connection: Connection, request: bytes) -> None:
        """A POST that comes late is harmless: a write carries `seen`. A late PUT or DELETE might undo a later one."""
        stream, loop = connection.stream, asyncio.get_running_loop()
        may_land = request.startswith((b"GET", b"POST")) and not (stream.is_closing() or stream.get_write_buffer_size())
        if not may_land or len(self._unheeded) >= UNHEEDED or self._is_closed:
            connection.reset()
            return

        def ended(_: object) -> None:
            timer.cancel()
            del self._unheeded[connection]
            self._end(connection, None if answered.exception() else answered.result())

        answered: asyncio.Future[Response] = loop.create_future()
        timer, self._unheeded[connection] = loop.call_later(UNHEEDED_S, connection.reset), None
        answered.add_done_callback(ended)
        connection.redirect(answered)

    def _dial_more(self) -> None:
        while len(self._dials) < min(self._most_dials, len(self._waiting)):
            is_first = not (self._busy or self._dials)
            if self._node.tls and not is_first and not self._pace.allows_one():
                self._next_dial = self._next_dial or asyncio.get_running_loop().call_later(IDLE_S_A_DIAL, self._go_on)
                return
            self._dials.add(dial := asyncio.create_task(self._dial()))
            dial.add_done_callback(self._dial_ended)

    def _go_on(self) -> None:
        self._next_dial = None
        self._dial_more()

    def _dial_ended(self, dial: asyncio.Task[None]) -> None:
        self._dials.remove(dial)
        if not dial.cancelled():
            self._dial_more()

    async def _dial(self) -> None:
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                connection = await open_connection(self._node, Connection)
        except OSError as error:
            self._most_dials = FEWEST_DIALS
            # Those that wait have their own time limits, and may have come a moment ago.
            while self._waiting and not isinstance(error, TimeoutError):
                if not (waiter := self._waiting.popleft()).done():
                    waiter.set_exception(error)
        else:
            self._most_dials = min(self._most_dials + 1, MOST_DIALS)
            self._put(connection)
