"""One client's HTTP/1.1 connection: bytes to exchanges, and their responses back in order.

Pipelined reads run side by side; a request that changes something runs alone, in its turn. A client can make the
server hold only a bounded amount for a bounded time, whether it sends too much, too slowly, or reads nothing.
"""

import asyncio
from collections import deque
from contextlib import suppress
from typing import cast

import httptools

from efface.api import limits
from efface.api.capacity import Capacity
from efface.api.exchange import OVERLOADED, Desk, Exchange
from efface.api.responses import Response, failure
from efface.api.router import Match, Router

_HEAD_TOO_LARGE = failure(431, "too_large", f"the URL and headers are larger than {limits.HEAD_BYTES} bytes")
_TOO_SLOW = failure(408, "too_slow", "the request did not arrive in time")
_BAD_ENCODING = failure(415, "unsupported_encoding", "the body must be sent uncompressed")
_HELD_OVERHEAD_BYTES = 1024  # the objects of a request that waits for its turn


class _NoMoreRequests(Exception):
    """Raised in a callback to stop the parser."""


class Connection(asyncio.Protocol):
    _transport: asyncio.Transport

    def __init__(self, desk: Desk, router: Router, peers: "Connections") -> None:
        self._desk, self._router, self._capacity, self._peers = desk, router, peers.capacity, peers
        # The request that is arriving. The parser fills the first two through their own methods, with no Python frame.
        self._url = bytearray()
        self._headers: dict[bytes, bytes] = {}
        self.on_url, self.on_header = self._url.extend, self._headers.__setitem__
        self._parser = httptools.HttpRequestParser(self)
        self._arriving: Exchange | None = None
        self._body = bytearray()
        self._chunked = self._keep_alive = self._owes_continue = False
        self._unparsed_bytes = 0
        self._began_s: float | None = None
        # Requests that have arrived.
        self._held: deque[Exchange] = deque()
        self._running: deque[Exchange] = deque()
        self._exclusive = self._advancing = self._reading_paused = False
        self._backlog_bytes = 0
        self._stalled_bytes = 0  # not 0: the client is behind with reading, by this much at the last look
        self._active_s = peers.now_s
        self._ending = False  # no further request is read
        self._lingers = False  # the client may still be sending

    # The transport

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._peers.add(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self._peers.discard(self)
        self._stop_reading()
        self._drop_held()
        self._running.clear()
        del self._parser  # it refers back to this object

    def data_received(self, data: bytes) -> None:
        if self._ending:
            return
        if self._began_s is None:
            self._began_s = self._peers.now_s
        self._unparsed_bytes += len(data)
        try:
            self._parse(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            self._refuse(failure(400, "invalid_http", f"this is not valid HTTP/1.1: {error}"))
        if self._unparsed_bytes > limits.HEAD_BYTES:
            self._refuse(_HEAD_TOO_LARGE)
        if self._held:
            self._charge_backlog(self._backlog_bytes + len(data) + len(self._held) * _HELD_OVERHEAD_BYTES)
            if self._peers.backlog_bytes > self._capacity.backlog_bytes:
                self._drop_held()
                self._end_with(Exchange(self._desk, OVERLOADED, b"", self._advance))

    def eof_received(self) -> bool:
        self._stop_reading()
        self._lingers = False
        if self._transport.can_write_eof():  # not under TLS, which has no half-open state
            self._advance()
            return True
        return False

    def pause_writing(self) -> None:
        self._stalled_bytes = self._transport.get_write_buffer_size()
        self._active_s = self._peers.now_s

    def resume_writing(self) -> None:
        self._stalled_bytes = 0
        self._advance()

    # The parser

    def _parse(self, data: bytes | memoryview) -> None:
        while True:
            try:
                self._parser.feed_data(data)
                return
            except httptools.HttpParserUpgrade as upgrade:
                data = memoryview(data)[upgrade.args[0] :]
            # Java's client offers HTTP/2 by default, and the parser then skips the body. Decline by parsing the head
            # again without the offer.
            lines = [b"%b %b HTTP/1.1" % (self._parser.get_method(), bytes(self._url))]
            lines += [b"%b: %b" % header for header in self._headers.items() if header[0].lower() != b"upgrade"]
            self._url.clear()
            self._headers.clear()
            self._parser = httptools.HttpRequestParser(self)
            self._parser.feed_data(b"\r\n".join([*lines, b"\r\n"]))

    def on_headers_complete(self) -> None:
        if self._unparsed_bytes > limits.HEAD_BYTES and self._head_bytes() > limits.HEAD_BYTES:
            self._refuse(_HEAD_TOO_LARGE)
        if self._ending:
            raise _NoMoreRequests
        self._unparsed_bytes = 0
        parser = self._parser
        if parser.should_upgrade():
            return
        headers = {name.lower(): value for name, value in self._headers.items()}
        credentials = headers.get(b"authorization", b"")
        token = credentials[7:].strip() if credentials[:7].lower() == b"bearer " else b""
        method = parser.get_method()
        match = self._router.find(method, bytes(self._url))
        self._arriving = exchange = Exchange(self._desk, match, token, self._advance)
        exchange.head_only = method == b"HEAD"
        self._keep_alive = parser.should_keep_alive() and (
            b"connection" not in headers or parser.get_http_version() == "1.1"
        )
        self._chunked = b"transfer-encoding" in headers
        if headers.get(b"content-encoding", b"identity") != b"identity":
            exchange.match = _BAD_ENCODING
        if (size := int(headers.get(b"content-length", 0))) > self._capacity.unchecked_body_bytes:
            self._admit(exchange, size)
        if b"expect" in headers:
            self._owes_continue = True
            self._advance()

    def on_body(self, part: bytes) -> None:
        self._unparsed_bytes = 0
        if self._chunked and (size := len(self._body) + len(part)) > self._capacity.unchecked_body_bytes:
            self._admit(cast(Exchange, self._arriving), size)
        self._body += part

    def on_message_complete(self) -> None:
        if not (exchange := self._arriving):
            return
        exchange.body, self._body = self._body, bytearray()
        self._arriving = self._began_s = None
        self._owes_continue = False
        self._url.clear()
        self._headers.clear()
        self._ending = not self._keep_alive or self._peers.draining
        self._held.append(exchange)
        self._advance()

    def _head_bytes(self) -> int:
        return len(self._url) + sum(len(name) + len(value) + 4 for name, value in self._headers.items())

    def _admit(self, exchange: Exchange, size: int) -> None:
        """Makes room for a large body, or answers without reading it."""
        match = exchange.match
        if not isinstance(match, Match):
            self._refuse(match)
        elif size > match.route.body_bytes:
            self._refuse(failure(413, "too_large", f"the body is larger than {match.route.body_bytes} bytes"))
        elif not exchange.is_permitted():
            exchange.body = None
            self._end_with(exchange)
        elif not exchange.reserve(size):
            self._refuse(OVERLOADED)
        if self._ending:
            raise _NoMoreRequests

    def _refuse(self, response: Response) -> None:
        if not self._ending:
            self._end_with(Exchange(self._desk, response, b"", self._advance))

    def _end_with(self, exchange: Exchange) -> None:
        self._stop_reading()
        self._lingers = True
        self._held.append(exchange)
        self._advance()

    def _stop_reading(self) -> None:
        if self._arriving:
            self._arriving.release()
        self._ending, self._owes_continue = True, False
        self._arriving = self._began_s = None
        self._body = bytearray()

    def _drop_held(self) -> None:
        while self._held:
            self._held.pop().release()
        self._charge_backlog(0)

    def _charge_backlog(self, size: int) -> None:
        self._peers.backlog_bytes += size - self._backlog_bytes
        self._backlog_bytes = size

    # Running and answering

    def _advance(self) -> None:
        """Sends the responses that are due and starts the requests that may start."""
        if self._advancing or self._transport.is_closing():
            return
        self._advancing = True
        held, running, pipeline = self._held, self._running, self._capacity.pipeline
        while not self._transport.is_closing():
            if running and (response := running[0].response):
                body = b"" if running.popleft().head_only else response.body
                last = b"Connection: close\r\n" if self._ending and not running and not held else b""
                self._transport.write(
                    b"%b%bContent-Length: %d\r\n\r\n%b" % (response.head, last, len(response.body), body)
                )
                self._active_s = self._peers.now_s
            elif held and not self._stalled_bytes and len(running) < pipeline:
                match = held[0].match
                exclusive = not (type(match) is Match and match.route.reads_only)
                if running and (exclusive or self._exclusive):
                    break
                self._exclusive = exclusive
                running.append(held.popleft())
                running[-1].start()
            else:
                break
        self._advancing = False
        if self._reading_paused != bool(held) and not self._transport.is_closing():
            self._reading_paused = bool(held)
            if held:
                self._transport.pause_reading()
            else:
                self._charge_backlog(0)
                self._transport.resume_reading()
                self._began_s = self._began_s and self._peers.now_s  # the wait was not the client's fault
        if (self._ending or self._owes_continue) and not running and not held:
            self._when_answered()

    def _when_answered(self) -> None:
        if self._transport.is_closing():
            return
        if self._owes_continue:
            self._owes_continue = False
            self._transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        elif not self._lingers:
            self._transport.close()
        elif self._transport.can_write_eof():
            # Closing with unread input would reset the connection, and the client would never see its refusal.
            with suppress(OSError):
                self._transport.write_eof()

    # Called by Connections

    def is_busy(self) -> bool:
        return bool(self._running) or len(self._body) > self._capacity.unchecked_body_bytes

    def check_patience(self, now_s: float) -> None:
        capacity, quiet_s = self._capacity, now_s - self._active_s
        if unsent := self._transport.get_write_buffer_size():
            if unsent < self._stalled_bytes:
                self._stalled_bytes, self._active_s = unsent, now_s
            elif quiet_s > capacity.stall_s:
                self.abort()
        elif self._began_s is not None and not self._reading_paused:
            if now_s - self._began_s > capacity.request_s + len(self._body) / capacity.slowest_bytes_per_s:
                self._refuse(_TOO_SLOW)
        elif not self._running and quiet_s > (capacity.linger_s if self._ending else capacity.idle_s):
            self.abort()

    def finish(self) -> None:
        """Closes once the requests that have begun to arrive are answered."""
        if self._began_s is None:
            self._stop_reading()
            self._lingers = False
            self._advance()

    def abort(self) -> None:
        self._transport.abort()


class Connections:
    """All open connections of a process, and the coarse clock that they share."""

    def __init__(self, capacity: Capacity) -> None:
        self.capacity = capacity
        self.backlog_bytes = 0
        self.open: dict[Connection, None] = {}  # oldest first
        self.now_s = asyncio.get_running_loop().time()
        self.draining = False

    def add(self, connection: Connection) -> None:
        self.open[connection] = None
        if len(self.open) > self.capacity.connections:
            # The oldest idle one gives way, so that hoarding connections cannot lock out an erasure.
            idle = next(other for other in self.open if not other.is_busy())
            self.discard(idle)
            idle.abort()

    def discard(self, connection: Connection) -> None:
        self.open.pop(connection, None)

    async def watch(self) -> None:
        tick_s = self.capacity.tick_s
        while True:
            await asyncio.sleep(tick_s)
            # Counting ticks, not reading the clock: time that this process spent frozen is not the clients' fault.
            self.now_s += tick_s
            for connection in list(self.open):
                connection.check_patience(self.now_s)
