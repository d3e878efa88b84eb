"""One search stream to one node, on an event loop. Each reply goes to the caller whose number it bears.

A caller that gives up cancels its search. The node answers even that, so a stream that owes a reply for long has died.
"""

import asyncio
import math
import time
from typing import Protocol, cast

from efface.api import stream as wire
from efface.client.access import Node
from efface.client.dialling import open_connection
from efface.client.pool import CONNECT_TIMEOUT_S
from efface.client.recent import recent_values
from efface.client.response import Response
from efface.client.searches import Search
from efface.client.waiting import KeptConnectionLost, ReplyWatcher, Watch, timed_out

CANCELLED_WITHIN_S = 5.0


class Waiter(Protocol):
    """A future will do. None says that the stream was lost."""

    def done(self) -> bool: ...

    def set_result(self, response: Response | None, /) -> None: ...


class Stream(asyncio.Protocol):
    _transport: asyncio.Transport

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._replies = wire.Replies()
        self._number, self._recent = 0, b""
        self._owed: dict[int, tuple[Waiter, float]] = {}  # with the time at which each was sent
        self._unsent: list[bytes] = []
        self._check: asyncio.TimerHandle | None = None
        self._answered = asyncio.Event()
        self.closed = asyncio.Event()
        # Other threads read these two.
        self.is_open = False  # it takes further searches
        self.oldest_s = math.inf  # when the search was sent that has waited longest

    @classmethod
    async def open(cls, node: Node) -> "Stream":
        """Raises OSError if it cannot, or is declined."""
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            stream = await open_connection(node, cls)
            transport = stream._transport
            try:
                transport.write(wire.opening(node.base_path, node.headers))
                await stream._answered.wait()
            finally:
                if not stream.is_open:
                    transport.abort()
        if not stream.is_open:
            raise ConnectionRefusedError("the search stream was declined")
        return stream

    async def search(self, search: Search, timeout_s: float, watcher: ReplyWatcher) -> Response:
        answered: asyncio.Future[Response | None] = self._loop.create_future()
        number = self.send(search, answered)
        watch = Watch(timeout_s, watcher, lambda: None if answered.done() else answered.set_exception(timed_out()))
        try:
            return required(await answered)
        finally:
            watch.stop()
            if number in self._owed:
                answered.cancel()
                self.cancel(number)

    def send(self, search: Search, waiter: Waiter) -> int:
        if self._transport.is_closing():
            waiter.set_result(None)
            return 0
        self._number = number = self._number % 0xFFFF_FFFF + 1
        now_s = time.monotonic()
        if not self._owed:
            self.oldest_s = now_s
        self._owed[number] = waiter, now_s
        if (recent := recent_values()) != self._recent:
            self._recent = recent
            self._write(wire.recent_frame(recent))
        self._write(wire.search_frame(number, search.tenant, search.body, search.vector, search.flags))
        return number

    def cancel(self, number: int) -> None:
        """Its waiter must be done."""
        if number in self._owed:
            self._write(wire.cancel_frame(number))
            self._check = self._check or self._loop.call_later(CANCELLED_WITHIN_S, self._require_answered, number)
            self._close_if_done()

    def retire(self) -> None:
        """It closes once no caller waits."""
        self.is_open = False
        self._close_if_done()

    def _require_answered(self, number: int) -> None:
        self._check = None
        if number in self._owed:
            self.retire()

    def _close_if_done(self) -> None:
        if not self.is_open and all(waiter.done() for waiter, _ in self._owed.values()):
            self._transport.abort()

    def _write(self, frame: bytes) -> None:
        """The frames of one turn of the loop leave together."""
        if not self._unsent:
            self._loop.call_soon(self._flush)
        self._unsent.append(frame)

    def _flush(self) -> None:
        frames, self._unsent = self._unsent, []
        if not self._transport.is_closing():
            self._transport.write(b"".join(frames))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        try:
            frames = self._replies.feed(data)
        except OSError:
            self._transport.abort()
            return
        if self._replies.is_open and not self._answered.is_set():
            self.is_open = True
            self._answered.set()
        owed = self._owed
        for number, status, body in frames:
            if status == wire.GO_AWAY:
                self.is_open = False
            elif (sent := owed.pop(number, None)) and not sent[0].done():
                sent[0].set_result(Response(status, body))
        self.oldest_s = next(iter(owed.values()))[1] if owed else math.inf
        if self._answered.is_set():
            self._close_if_done()

    def connection_lost(self, exc: Exception | None) -> None:
        owed, self._owed, self.is_open = self._owed, {}, False
        if self._check:
            self._check.cancel()
        for waiter, _ in owed.values():
            if not waiter.done():
                waiter.set_result(None)
        self._answered.set()
        self.closed.set()


def required(response: Response | None) -> Response:
    if response is None:
        raise KeptConnectionLost("the node closed the connection")
    return response
