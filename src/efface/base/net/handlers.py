"""Runs the handlers of one process, whatever carried the call. Every call ends with an outcome and a body."""

import asyncio
from collections.abc import Callable
from functools import partial
from types import CoroutineType
from typing import Any

import msgspec

from efface.base.admission import Admission, Limit
from efface.base.errors import Overloaded, Unavailable
from efface.base.failures import failure_of
from efface.base.net import wire
from efface.base.net.rpc import Call, caller

Answer = Callable[[int, bytes], None]

_AWAITABLES = (CoroutineType, asyncio.Future)


class Handlers:
    def __init__(self, name: str) -> None:
        self._name = name
        self._by_code: dict[int, tuple[type[Call[Any]], msgspec.msgpack.Decoder[Any], Callable[[Any], Any]]] = {}
        self.running: set[asyncio.Future[Any]] = set()
        self._lines: dict[Limit, Admission] = {}

    def handle(self, kind: type[Call[Any]], handler: Callable[[Any], Any]) -> None:
        code, decoder, _ = wire.codec(kind)
        if code in self._by_code and self._by_code[code][0] is not kind:
            raise ValueError(f"{kind} and {self._by_code[code][0]} have the same name on the wire")
        self._by_code[code] = (kind, decoder, handler)

    def take(
        self, code: int, body: bytes, peer: str | None, answer: Answer, has_room: bool = True
    ) -> asyncio.Future[Any] | None:
        """`peer` is the node that has called, unless it is this one. Returns what to cancel if the caller goes."""
        if code not in self._by_code:
            answer(*wire.encode_failure(Unavailable(f"{self._name} does not take this call now")))
            return None
        kind, decoder, handler = self._by_code[code]
        try:
            if len(self.running) >= wire.MAX_OPEN_CALLS or not has_room:
                raise Overloaded(f"{self._name} has too many calls to answer")
            if kind.own_node_only and peer:
                raise Unavailable(f"{self._name} takes {kind.__name__} only from its own node")
            call = decoder.decode(body)
            if peer and not call.may_come_from(peer):
                raise Unavailable(f"{peer} may not speak for another node")
            caller.set(peer)
            limit = kind.limit_of_line
            reply = self._in_line(limit, handler, call) if limit else handler(call)
            if not isinstance(reply, _AWAITABLES):
                answer(wire.OK, _encoded(reply))
                return None
        except Exception as error:
            self._fail(kind, error, answer)
            return None
        task = asyncio.get_running_loop().create_task(reply) if isinstance(reply, CoroutineType) else reply
        self.running.add(task)
        task.add_done_callback(partial(self._finish, kind, answer))
        return task if limit else None

    async def _in_line(self, limit: Limit, handler: Callable[[Any], Any], call: Call[Any]) -> object:
        if limit not in self._lines:
            self._lines[limit] = Admission(limit)
        async with self._lines[limit].place(*call.place_in_line()):
            reply = handler(call)
            return await reply if isinstance(reply, _AWAITABLES) else reply

    def _finish(self, kind: type, answer: Answer, task: asyncio.Future[Any]) -> None:
        self.running.discard(task)
        try:
            if task.cancelled():
                raise Unavailable(f"{self._name} gave up on {kind.__name__}")
            answer(wire.OK, _encoded(task.result()))
        except Exception as error:
            self._fail(kind, error, answer)

    def _fail(self, kind: type, error: Exception, answer: Answer) -> None:
        answer(*wire.encode_failure(failure_of(error, f"{kind.__name__} on {self._name}")))


def _encoded(reply: object) -> bytes:
    body = wire.encode(reply)
    if len(body) > wire.MAX_FRAME_BYTES:
        raise Unavailable(f"the reply is over {wire.MAX_FRAME_BYTES} bytes")
    return body
