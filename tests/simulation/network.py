"""The network between simulated processes. Every message is really encoded, and may come late or never."""

import asyncio
import random
import zlib
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from efface.base.errors import Unavailable
from efface.base.net import wire
from efface.base.net.allow_list import AllowList
from efface.base.net.handlers import Answer, Handlers
from efface.base.net.rpc import ANY, Address, Call
from efface.cluster.control.calls import Follow
from tests.simulation.loop import Process, VirtualLoop

Tap = Callable[[Address, Address, Call[Any]], float | None]  # sees each call, and may return a delay for it

HEADER_BYTES = 100
RESEND_S = 0.2  # TCP's first wait for a lost packet, which doubles with each further loss
QUEUE_S = 2.0  # a link that is further behind than this drops what it is given


@dataclass(eq=False)
class SlowLink:
    """One node's. As TCP does, it turns a loss into a delay, for that message and those behind it."""

    node: str
    delay_s: float
    loss: float
    bytes_per_s: float
    _free_s: dict[bool, float] = field(default_factory=dict)  # outwards and inwards
    _last_s: dict[tuple[Address, Address], float] = field(default_factory=dict)

    def hold_s(self, sender: Address, to: Address, size: int, now_s: float, rng: random.Random) -> float:
        is_outward = sender.node == self.node
        if not is_outward and to.node != self.node:
            return 0.0
        due_s = max(self._free_s.get(is_outward, 0.0), now_s) + (HEADER_BYTES + size) / self.bytes_per_s
        self._free_s[is_outward] = min(due_s, now_s + QUEUE_S)
        if is_outward:
            due_s, resend_s = due_s + self.delay_s, RESEND_S
            while rng.random() < self.loss:
                due_s, resend_s = due_s + resend_s, 2 * resend_s
        self._last_s[sender, to] = due_s = max(due_s, self._last_s.get((sender, to), 0.0))
        return due_s - now_s


class Wires:
    def __init__(self, loop: VirtualLoop, rng: random.Random, latency_s: float, workers: int) -> None:
        self.loop, self._random, self._latency_s, self._workers = loop, rng, latency_s, workers
        self.process = Process("network")
        self.endpoints: dict[Address, Endpoint] = {}
        self.unpowered: set[str] = set()
        self.cuts: list[Callable[[Address, Address], bool]] = []
        self.taps: list[Tap] = []
        self.slow_links: list[SlowLink] = []
        self.loss = self.lateness = 0.0  # shares of the messages between nodes
        self.digest = 0  # of every call so far, with its time
        self.cancellable: dict[Answer, asyncio.Future[Any]] = {}  # the calls that end when their caller has gone

    def is_cut(self, sender: Address, to: Address) -> bool:
        return sender.node != to.node and any(cut(sender, to) for cut in self.cuts)

    def held_s(self, sender: Address, to: Address, size: int) -> float:
        links = self.slow_links if sender.node != to.node else ()
        return sum(link.hold_s(sender, to, size, self.loop.now_s, self._random) for link in links)

    def carry(self, sender: Address, to: Address, arrive: Callable[[], None], delay_s: float = 0.0) -> None:
        chance = self._random.random
        if sender.node == to.node:
            delay_s += chance() * 2e-4
        elif self.cuts and self.is_cut(sender, to):
            if chance() < 0.7:  # as TCP does, it tries again until the cut heals or the connection is given up
                self.loop.call_later(0.2 + chance(), self.carry, sender, to, arrive, context=self.process.context)
            return
        elif self.loss and chance() < self.loss:
            return
        elif self.lateness and chance() < self.lateness:
            delay_s += 15 * chance() ** 3
        else:
            delay_s += self._latency_s * (0.2 + chance() ** 4 * 4)
        self.loop.call_later(delay_s, arrive, context=self.process.context)

    def cancel(self, answer: Answer) -> None:
        if work := self.cancellable.get(answer):
            work.cancel()

    def deliver(
        self, era: int, sender: Address, to: Address, kind: type[Call[Any]], body: bytes, answer: Answer
    ) -> None:
        slots = range(self._workers) if to.slot == ANY else [to.slot]
        listening = [end for slot in slots if (end := self.endpoints.get(Address(to.node, to.role, slot)))]
        if listening:
            end = self._random.choice(listening)
            apart = to.role != "supervisor" and era != end.era
            if sender.node != to.node and (apart or sender.node in end.allow_list.withdrawn):
                answer(wire.UNAVAILABLE, wire.encode("refused"))
                return
            end.answering[answer] = None
            self.loop.call_soon(end.receive, sender, kind, body, answer, context=end.process.context)
        elif to.node not in self.unpowered:
            answer(wire.UNAVAILABLE, _NOT_LISTENING)


class Endpoint:
    """One process's Network."""

    def __init__(self, wires: Wires, me: Address, process: Process) -> None:
        self._wires, self._loop, self.me, self.process = wires, wires.loop, me, process
        self._handlers = Handlers(process.name)
        self.handlers: dict[type, Callable[[Any], Any]] = {}  # for a test that calls one with no network
        self.answering: dict[Answer, None] = {}
        self.allow_list, self.era = AllowList(), 0
        self.is_follow_held = False
        wires.endpoints[me] = self

    def close(self, reset: bool) -> None:
        """With `reset`, callers hear of it, as they do when a process dies on a machine that stays up."""
        self.process.dead = True
        del self._wires.endpoints[self.me]
        for answer in self.answering if reset else ():
            answer(wire.UNAVAILABLE, wire.encode("the connection was lost"))

    def learn(self, node: str, host: str, port: int) -> None:
        """Names are enough here."""

    def admit(self, allow_list: AllowList) -> None:
        self.allow_list = self.allow_list.including(allow_list)

    def handle(self, kind: type, handler: Callable[[Any], Any]) -> None:
        self._handlers.handle(kind, handler)
        self.handlers[kind] = handler

    def call(self, to: Address, request: Call[Any], timeout_s: float) -> asyncio.Future[Any]:
        wires, loop, kind, body = self._wires, self._loop, type(request), wire.encode(request)
        reply, context = loop.create_future(), self.process.context
        delay_s = sum(tap(self.me, to, request) or 0 for tap in list(wires.taps)) if wires.taps else 0
        if isinstance(request, Follow) and request.follower:
            self.is_follow_held = delay_s > 0
        if self.process.dead:
            return reply
        if len(body) > wire.MAX_FRAME_BYTES:
            reply.set_exception(Unavailable(f"{kind.__name__} is over {wire.MAX_FRAME_BYTES} bytes"))
            return reply
        wires.digest = zlib.crc32(body, zlib.crc32(loop.now_s.hex().encode(), wires.digest))

        def settle(outcome: int, answered: bytes) -> None:
            timer.cancel()
            if reply.done():
                return
            if outcome == wire.OK:
                reply.set_result(wire.codec(kind).reply.decode(answered))
            else:
                reply.set_exception(wire.decode_failure(outcome, answered))

        def answer(outcome: int, answered: bytes) -> None:
            held_s = wires.held_s(to, self.me, len(answered)) if wires.slow_links else 0.0
            wires.carry(to, self.me, partial(loop.call_soon, settle, outcome, answered, context=context), held_s)

        if wires.slow_links:
            delay_s += wires.held_s(self.me, to, len(body))
        timer = loop.call_later(timeout_s, settle, wire.UNAVAILABLE, _TIMED_OUT, context=context)
        wires.carry(self.me, to, partial(wires.deliver, self.era, self.me, to, kind, body, answer), delay_s)

        def cancel_if_unanswered(_: object) -> None:
            if reply.cancelled() or reply.exception():
                wires.carry(self.me, to, partial(wires.cancel, answer))

        if kind.limit_of_line:
            reply.add_done_callback(cancel_if_unanswered)
        return reply

    def receive(self, sender: Address, kind: type[Call[Any]], body: bytes, answer: Answer) -> None:
        def answer_if_alive(outcome: int, answered: bytes) -> None:
            if not self.process.dead:
                del self.answering[answer]
                answer(outcome, answered)

        peer = None if sender.node == self.me.node else sender.node
        if work := self._handlers.take(wire.codec(kind).code, body, peer, answer_if_alive):
            self._wires.cancellable[answer] = work
            work.add_done_callback(lambda _: self._wires.cancellable.pop(answer))


_NOT_LISTENING = wire.encode("cannot connect")
_TIMED_OUT = wire.encode("no answer in time")
