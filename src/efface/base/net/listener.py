"""The answering side. Nothing is decoded, and only a few bytes are held, until the caller has proved itself."""

import asyncio
import functools
import logging
import os
from collections.abc import Callable
from types import CoroutineType
from typing import Any

import msgspec

from efface.base.errors import Overloaded, Refused, Unavailable
from efface.base.net import wire
from efface.base.net.handshake import Greeting, Identity, Stranger, Withdrawn
from efface.base.net.rpc import Call

logger = logging.getLogger(__name__)

_AWAITABLES = (CoroutineType, asyncio.Future)


class Listener:
    """The handlers of one process, and the connections on which calls reach them."""

    def __init__(self, name: str, identity: Identity) -> None:
        self.name, self.identity = name, identity
        self.handlers: dict[int, tuple[type[Call[Any]], msgspec.msgpack.Decoder[Any], Callable[[Any], Any]]] = {}
        self.connections: set[_Connection] = set()
        self.running: set[asyncio.Future[Any]] = set()

    def handle(self, kind: type[Call[Any]], handler: Callable[[Any], Any]) -> None:
        code, decoder, _ = wire.codec(kind)
        if code in self.handlers and self.handlers[code][0] is not kind:
            raise ValueError(f"{kind} and {self.handlers[code][0]} have the same name on the wire")
        self.handlers[code] = (kind, decoder, handler)

    def accept(self) -> asyncio.Protocol:
        return _Connection(self)

    def check_callers(self) -> None:
        for connection in list(self.connections):
            connection.check_caller()

    async def close(self) -> None:
        for connection in list(self.connections):
            connection.transport.abort()
        for task in self.running:
            task.cancel()
        await asyncio.gather(*self.running, return_exceptions=True)


class _Connection(wire.Framed):
    def __init__(self, listener: Listener) -> None:
        super().__init__()
        self._listener = listener
        self._nonces = b""
        self._caller: Greeting | None = None  # once it has proved itself

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._listener.connections.add(self)
        self._deadline = asyncio.get_running_loop().call_later(wire.HANDSHAKE_S, self.transport.abort)

    def connection_lost(self, exc: Exception | None) -> None:
        self._deadline.cancel()
        self._listener.connections.discard(self)

    def part_received(self) -> None:
        # The caller's ping is queued behind this frame, and on a slow path it would take the wait for silence.
        if self._caller is not None:
            self._send(wire.frame(wire.PING, wire.OK))

    def frame_received(self, number: int, code: int, body: bytes) -> None:
        listener = self._listener
        if self._caller is None:
            self._greet(code, body)
        elif code == wire.PING:
            self._send(wire.frame(wire.PING, wire.OK))
        elif code not in listener.handlers:
            self._send(wire.failure_frame(number, Unavailable(f"{listener.name} does not take this call now")))
        elif len(listener.running) >= wire.MAX_OPEN_CALLS or (
            self.transport.get_write_buffer_size() > wire.MAX_UNSENT_BYTES
        ):
            self._send(wire.failure_frame(number, Overloaded(f"{listener.name} has too many calls to answer")))
        else:
            kind, decoder, handler = listener.handlers[code]
            try:
                if kind.own_node_only and self._caller.node != listener.identity.node:
                    raise Unavailable(f"{listener.name} takes {kind.__name__} only from its own node")
                reply = handler(decoder.decode(body))
                if isinstance(reply, _AWAITABLES):
                    task = asyncio.ensure_future(reply)
                    listener.running.add(task)
                    task.add_done_callback(functools.partial(self._finish, number, kind))
                else:
                    self._reply(number, reply)
            except Exception as error:
                self._fail(number, kind, error)

    def _greet(self, version: int, body: bytes) -> None:
        identity, name = self._listener.identity, self._listener.name
        if version != wire.VERSION:
            self._send(wire.frame(0, wire.VERSION))
            self.transport.close()
        elif not self._nonces:
            nonce = os.urandom(wire.NONCE_BYTES)
            self._nonces = body + nonce
            self._send(wire.frame(0, wire.VERSION, nonce + identity.greet(b"listener", name, self._nonces)))
        else:
            try:
                self._caller = identity.hear(b"caller", name, self._nonces, body, self.transport)
            except Stranger as why:
                self._turn_away(why)
            else:
                self.limit_bytes = wire.MAX_FRAME_BYTES
                self._deadline.cancel()

    def check_caller(self) -> None:
        try:
            if self._caller:
                self._listener.identity.check(b"caller", self._caller)
        except Stranger:
            self.transport.abort()  # with the replies that are still to be sent

    def _turn_away(self, why: Stranger) -> None:
        if isinstance(why, Withdrawn):
            self._send(wire.frame(0, wire.DISMISSED))
            self.transport.close()
        else:
            self.transport.abort()

    def _finish(self, number: int, kind: type, task: asyncio.Future[Any]) -> None:
        self._listener.running.discard(task)
        try:
            if task.cancelled():
                raise Unavailable(f"{self._listener.name} gave up on {kind.__name__}")
            self._reply(number, task.result())
        except Exception as error:
            self._fail(number, kind, error)

    def _reply(self, number: int, reply: object) -> None:
        body = wire.encode(reply)
        if len(body) > wire.MAX_FRAME_BYTES:
            raise Unavailable(f"the reply is over {wire.MAX_FRAME_BYTES} bytes")
        self._send(wire.frame(number, wire.OK, body))

    def _fail(self, number: int, kind: type, error: Exception) -> None:
        if not isinstance(error, Refused | Unavailable):
            logger.error("the handler of %s failed", kind.__name__, exc_info=error)
            error = Unavailable(f"{self._listener.name} failed in {kind.__name__} ({type(error).__name__})")
        self._send(wire.failure_frame(number, error))

    def _send(self, frame: bytes) -> None:
        if not self.transport.is_closing():
            self.transport.write(frame)
