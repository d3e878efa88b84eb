"""The calling side: one connection to one process, shared by all calls to it and made again when it fails.

No request leaves before the listener has proved who it is, and none is ever sent twice.
"""

import asyncio
import logging
import math
import os
import time
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

import msgspec

from efface.base.errors import Overloaded, Unavailable
from efface.base.net import wire
from efface.base.net.handshake import Greeting, Identity, Stranger
from efface.base.net.reset import reset_on_close
from efface.base.net.rpc import Call

RETRY_AFTER_S = 0.05  # calls fail at once for this long after an attempt to connect has failed
SILENCE_S = 3.0  # how long a peer has to show life after a call to it timed out
SWEEP_GRAIN_S = 0.005

Dial = Callable[[Callable[[], asyncio.Protocol]], Awaitable[object]]

logger = logging.getLogger(__name__)


class Connection:
    def __init__(self, peer: str, identity: Identity, dial: Dial, on_dismissed: Callable[[], None]) -> None:
        self._peer, self._identity, self._dial, self._on_dismissed = peer, identity, dial, on_dismissed
        self._loop = asyncio.get_running_loop()
        self._open: dict[int, tuple[asyncio.Future[Any], msgspec.msgpack.Decoder[Any], float]] = {}
        self._number = 0
        self._connection: _Stream | None = None
        self._keeper: asyncio.Task[None] | None = None
        self._unsent: dict[int, bytes] = {}
        self._unsent_bytes = 0
        self._retry_at = 0.0
        self._failure = ""
        # One timer, set for the earliest deadline, stands in for a timer on every call.
        self._sweep_at = math.inf
        self._sweeper: asyncio.TimerHandle | None = None

    def call(self, request: Call[Any], timeout_s: float) -> asyncio.Future[Any]:
        code, _, decoder = wire.codec(type(request))
        body = wire.encode(request)
        future, now, connection = self._loop.create_future(), self._loop.time(), self._connection
        if connection is not None and connection.transport.is_closing():
            connection = None
        unsent_bytes = self._unsent_bytes if connection is None else connection.transport.get_write_buffer_size()
        if len(body) > wire.MAX_FRAME_BYTES:
            future.set_exception(Unavailable(f"{type(request).__name__} is over {wire.MAX_FRAME_BYTES} bytes"))
        elif unsent_bytes > wire.MAX_UNSENT_BYTES or len(self._open) >= wire.MAX_OPEN_CALLS:
            future.set_exception(Overloaded(f"too much is waiting for {self._peer}"))
        elif now < self._retry_at:
            future.set_exception(Unavailable(f"{self._peer}: {self._failure}"))
        else:
            self._number = number = self._number % 0xFFFF_FFFF + 1
            deadline = now + timeout_s
            self._open[number] = (future, decoder, deadline)
            if deadline < self._sweep_at:
                self._sweep_later(deadline)
            if connection is None:
                self._hold(number, wire.frame(number, code, body))
            else:
                connection.transport.write(wire.frame(number, code, body))
            if request.limit_of_line:
                future.add_done_callback(partial(self._cancel_if_unanswered, number))
        return future

    def _cancel_if_unanswered(self, number: int, future: asyncio.Future[Any]) -> None:
        if future.cancelled() or future.exception():
            self._open.pop(number, None)
            self._unsent_bytes -= len(self._unsent.pop(number, b""))
            if self._connection and not self._connection.transport.is_closing():
                self._connection.transport.write(wire.frame(number, wire.CANCEL))

    def close(self) -> asyncio.Task[None] | None:
        """Fails every call, now and later. Returns the task that is still to end, if there is one."""
        self._retry_at, self._failure = math.inf, "the link is closed"
        self._fail_all(self._failure)
        if self._sweeper is not None:
            self._sweeper.cancel()
        if self._keeper is not None:
            self._keeper.cancel()
        return self._keeper

    def check_listener(self) -> None:
        if (stream := self._connection) and stream.listener:
            try:
                self._identity.check(b"listener", stream.listener)
            except Stranger as why:
                stream.hang_up(str(why))

    def _hold(self, number: int, frame: bytes) -> None:
        self._unsent[number] = frame
        self._unsent_bytes += len(frame)
        if self._keeper is None:
            self._keeper = self._loop.create_task(self._keep_connection())

    async def _keep_connection(self) -> None:
        connection = _Stream(self._peer, self._identity, self._answer)
        try:
            try:
                async with asyncio.timeout(wire.HANDSHAKE_S):
                    await connection.open(self._dial)
                    while connection.was_early:
                        connection = _Stream(self._peer, self._identity, self._answer)
                        await connection.open(self._dial)
            except OSError as error:
                connection.listener = None  # uvloop closes a dial that is cancelled, though `is_closing` stays false
                connection.reason = f"cannot connect ({error.strerror or type(error).__name__})"
            if connection.listener and not connection.transport.is_closing():
                self._connection, self._failure = connection, ""
                connection.transport.writelines(list(self._unsent.values()))
                self._unsent, self._unsent_bytes = {}, 0
                await connection.lost.wait()
            else:
                self._retry_at = self._loop.time() + RETRY_AFTER_S
                if self._failure != connection.reason:
                    logger.info("%s: %s", self._peer, connection.reason)
                self._failure = connection.reason
        finally:
            connection.hang_up(connection.reason)
            self._connection = self._keeper = None
            self._fail_all(connection.reason)

    def _answer(self, number: int, outcome: int, body: bytes) -> None:
        waiting = self._open.pop(number, None)
        if waiting is None or waiting[0].done():
            if outcome == wire.DISMISSED:
                self._retry_at = max(self._retry_at, self._loop.time() + RETRY_AFTER_S)
                self._failure = "it says that this node has been removed from the cluster"
                self._fail_all(self._failure)
                self._on_dismissed()
            return
        future, decoder, _ = waiting
        try:
            if outcome == wire.OK:
                future.set_result(decoder.decode(body))
            else:
                future.set_exception(wire.decode_failure(outcome, body))
        except msgspec.DecodeError:
            logger.exception("%s sent a reply that is not %s", self._peer, decoder.type)
            future.set_exception(Unavailable(f"{self._peer} sent a reply of the wrong type"))

    def _fail_all(self, reason: str) -> None:
        failed, self._open, self._unsent, self._unsent_bytes = self._open, {}, {}, 0
        for future, _, _ in failed.values():
            if not future.done():
                future.set_exception(Unavailable(f"{self._peer}: {reason}"))

    def _sweep_later(self, when: float) -> None:
        if self._sweeper is not None:
            self._sweeper.cancel()
        self._sweep_at, self._sweeper = when, self._loop.call_at(when, self._sweep)

    def _sweep(self) -> None:
        now = self._loop.time()
        self._sweep_at, self._sweeper = math.inf, None
        late = [number for number, (_, _, deadline) in self._open.items() if deadline <= now]
        for number in late:
            future = self._open.pop(number)[0]
            self._unsent_bytes -= len(self._unsent.pop(number, b""))
            if not future.done():
                future.set_exception(Unavailable(f"{self._peer} did not answer in time"))
        if late and self._connection is not None:
            self._connection.probe()
        if self._open:
            self._sweep_later(max(now + SWEEP_GRAIN_S, min(deadline for _, _, deadline in self._open.values())))


class _Stream(wire.Framed):
    def __init__(self, peer: str, identity: Identity, answer: Callable[[int, int, bytes], None]) -> None:
        super().__init__()
        self._peer, self._identity, self._answer = peer, identity, answer
        self._nonce = os.urandom(wire.NONCE_BYTES)
        self._is_probing = False
        self._dialled_s = time.monotonic()
        self.was_early = False
        self.listener: Greeting | None = None  # once it has proved itself
        self.reason = "the connection was lost"
        self.greeted, self.lost = asyncio.Event(), asyncio.Event()

    async def open(self, dial: Dial) -> None:
        await dial(lambda: self)
        await self.greeted.wait()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self.transport.write(wire.frame(0, wire.VERSION, self._nonce))

    def connection_lost(self, exc: Exception | None) -> None:
        self.greeted.set()
        self.lost.set()

    def frame_received(self, number: int, code: int, body: bytes) -> None:
        if self.listener is not None:
            self._answer(number, code, body)
            return
        nonces, shown = self._nonce + body[: wire.NONCE_BYTES], body[wire.NONCE_BYTES :]
        if code != wire.VERSION:
            self.hang_up(f"it speaks wire version {code:x}, and this release speaks {wire.VERSION:x}")
            return
        try:
            listener = self._identity.hear(b"listener", self._peer, nonces, shown, self.transport)
        except Stranger as why:
            self.hang_up(str(why))
            return
        # Without TLS, whoever held the port before the listener did could pass both greetings on.
        is_young = listener.listened_s < time.monotonic() - self._dialled_s
        if is_young and not self.transport.get_extra_info("peercert"):
            self.was_early = True
            self.hang_up("it may not have held its port when it was dialled")
        else:
            self.listener = listener
            self.transport.write(wire.frame(0, wire.VERSION, self._identity.greet(b"caller", self._peer, nonces)))
            self.limit_bytes = wire.MAX_FRAME_BYTES
            self.greeted.set()

    def hang_up(self, reason: str) -> None:
        self.reason = reason
        if hasattr(self, "transport"):
            self.transport.abort()

    def probe(self) -> None:
        """Tells a slow handler from a dead path, on which TCP would go on backing off long after it has healed."""
        if not self._is_probing and not self.transport.is_closing():
            self._is_probing = True
            self.transport.write(wire.frame(wire.PING, wire.PING))
            asyncio.get_running_loop().call_later(SILENCE_S, self._end_probe, self.reads)

    def _end_probe(self, reads_before: int) -> None:
        self._is_probing = False
        if self.reads == reads_before and not self.transport.is_closing():
            reset_on_close(self.transport.get_extra_info("socket"))
            self.hang_up("it went silent")
