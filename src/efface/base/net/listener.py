"""The answering side. Nothing is decoded, and only a few bytes are held, until the caller has proved itself."""

import asyncio
import functools
import os

from efface.base.net import wire
from efface.base.net.handlers import Handlers
from efface.base.net.handshake import Greeting, Identity, Stranger, Withdrawn


class Listener:
    """The handlers of one process, and the connections on which calls reach them."""

    def __init__(self, name: str, identity: Identity) -> None:
        self.name, self.identity = name, identity
        self.handlers = Handlers(name)
        self.handle, self.running = self.handlers.handle, self.handlers.running
        self.connections: set[_Connection] = set()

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
        self._cancellable: dict[int, asyncio.Future[object]] = {}  # by the call's number

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._listener.connections.add(self)
        self._deadline = asyncio.get_running_loop().call_later(wire.HANDSHAKE_S, self.transport.abort)

    def connection_lost(self, exc: Exception | None) -> None:
        self._deadline.cancel()
        self._listener.connections.discard(self)
        for work in self._cancellable.values():
            work.cancel()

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
        elif code == wire.CANCEL:
            if work := self._cancellable.get(number):
                work.cancel()
        else:
            peer = None if self._caller.node == listener.identity.node else self._caller.node
            has_room = self.transport.get_write_buffer_size() <= wire.MAX_UNSENT_BYTES
            if work := listener.handlers.take(code, body, peer, functools.partial(self._answer, number), has_room):
                self._cancellable[number] = work
                work.add_done_callback(lambda _: self._cancellable.pop(number, None))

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

    def _answer(self, number: int, outcome: int, body: bytes) -> None:
        self._send(wire.frame(number, outcome, body))

    def _send(self, frame: bytes) -> None:
        if not self.transport.is_closing():
            self.transport.write(frame)
