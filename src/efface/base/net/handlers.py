"""Runs the handlers of one process, whatever carried the call. Every call ends with an outcome and a body."""

import asyncio
from collections.abc import Callable
from functools import partial
from types import CoroutineType
from typing import Any

import msgspec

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

    def handle(self, kind: type[Call[Any]], handler: Callable[[Any], Any]) -> None:
        code, decoder, _ = wire.codec(kind)
        if code in self._by_code and self._by_code[code][0] is not kind:
            raise ValueError(f"{kind} and {self._by_code[code][0]} have the same name on the wire")
        self._by_code[code] = (kind, decoder, handler)

    def take(self, code: int, body: bytes, peer: str | None, answer: Answer, has_room: bool = True) -> None:
        """`peer` is the node that has called, unless it is this one."""
        if code not in self._by_code:
            return answer(*wire.encode_failure(Unavailable(f"{self._name} does not take this call now")))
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
            reply = handler(call)
            if not isinstance(reply, _AWAITABLES):
                return answer(wire.OK, _encoded(reply))
        except Exception as error:
            return self._fail(kind, error, answer)
        task = asyncio.get_running_loop().create_task(reply) if isinstance(reply, CoroutineType) else reply
        self.running.add(task)
        return task.add_done_callback(partial(self._finish, kind, answer))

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
