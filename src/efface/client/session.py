"""Makes a call succeed if any node can answer it: failover, back-off and deadlines.

A call ends in a reply, in Refused (a 4xx: it is wrong, and is never repeated) or, once `retry_s` has passed, in
Unavailable. One that is not safe to repeat blindly is told of each try whose fate is unknown. A refusal that follows
such a try is PartlyRefused.
"""

import functools
import math
import random
import ssl
import time
from collections.abc import Awaitable, Callable, Sequence
from concurrent.futures import Future
from contextvars import ContextVar
from typing import TypeVar, cast

import msgspec

from efface.api.schemas import Failure, TenantInfo
from efface.base.errors import Overloaded, Refused, Unavailable
from efface.base.latency import Budget
from efface.client.access import Node
from efface.client.attempts import READ_PATIENCE_S, SAVED_TRIES, SILENCE_S, Attempts, Call
from efface.client.encoding import tenant_path, with_query
from efface.client.forks import PerProcess
from efface.client.halving import after_some
from efface.client.node_health import NodeHealth
from efface.client.response import Response
from efface.client.routing import Router
from efface.client.searches import Search
from efface.client.strangers import Unproven
from efface.client.transport import Transport
from efface.client.turns import Lane, Turn
from efface.client.waiting import KeptConnectionLost, is_interruption

# How long the first attempt waits for its reply. Each time-out doubles it, so a slow call still gets through.
WRITE_PATIENCE_S = 15.0
# A call leaves a silent node early only if a late copy of it can do no harm. `seen` makes that true of a write,
# but two copies would do its work twice, so it waits until the cluster too gives the node up.
WRITE_SILENCE_S = 2.0
FIRST_PAUSE_S = 0.05
LONGEST_PAUSE_S = 2.0
PARTIAL_ATTEMPTS = 3
CROWDED_RETRIES = 10  # a write that a crowd keeps from its turn is tried for up to this many times `retry_s`

LAST_TRY_S = 1.0  # the patience that is left for each node when a caller's own time is up
callers_deadline = ContextVar("callers_deadline", default=math.inf)
_UNSENT = ConnectionRefusedError, ssl.SSLCertVerificationError

T = TypeVar("T")


class Session:
    def __init__(self, nodes: Sequence[Node], transport: Transport, retry_s: float) -> None:
        self.transport = transport
        self._routing = PerProcess(functools.partial(_routing, nodes, transport))
        self._failovers = Budget(SAVED_TRIES)
        self.retry_s = retry_s

    def without_token(self, secret: bytes) -> "Session":
        """For calls that need none. It knows the nodes by another secret."""
        return Session([node.without_token(secret) for node in self._routing()[0].nodes], self.transport, self.retry_s)

    async def call(
        self,
        method: bytes,
        path: str,
        reply: type[T],
        body: bytes | Search = b"",
        *,
        tenant: str | None = None,
        lane: Lane = "other",
        patience_s: float = WRITE_PATIENCE_S,
        is_partial: Callable[[T], bool] | None = None,
        is_read: bool = False,
        may_overlap: bool = False,
        is_fenced: bool = False,
        outlasts_crowds: bool = False,
        after_doubt: Callable[[], Awaitable[None]] | None = None,
    ) -> T:
        """A partial reply is asked for again on other nodes, and returned only if none of them does better.

        `is_read` says that the call changes nothing, as no GET does. `may_overlap` says that two copies of it may run
        at once or out of order, as those of any read may. `is_fenced` says that it carries `seen`. `after_doubt` comes
        between a try that may have taken effect and the next. Calls of the lane `read` are hedged.
        """
        router, attempts = self._routing()
        if tenant is not None and router.wants_route(tenant):
            await self._look_up(tenant)
        call, ailing = Call(method, path, body, tenant, lane), attempts.ailing
        # Before a node is chosen, or calls would queue for one that has since gone. The wait is no part of `retry_s`.
        turn = await self._take_turn(call)
        deadline = time.monotonic() + self.retry_s
        ends = callers_deadline.get()
        last_deadline = deadline + (CROWDED_RETRIES - 1) * self.retry_s * outlasts_crowds
        tried = call.tried
        self._failovers.earn()
        untrusted: set[Node] = set()
        unproven = _Unproven(router.nodes)
        partial: T | None = None
        doubted: set[Node] = set()  # where a try may have taken effect
        may_redial, rounds, pauses = True, 0, 0
        is_read = is_read or lane == "read" or method == b"GET"
        silence_s = SILENCE_S if may_overlap or is_read else WRITE_SILENCE_S if is_fenced else math.inf
        try:
            node = await router.choose(tenant, tried, lane)
            while True:
                failure: Exception | None = None
                wait_s = min(patience_s, max(ends - time.monotonic(), LAST_TRY_S))
                try:
                    response = await attempts.make(call, node, wait_s, silence_s)
                    if response.status < 500:
                        ailing.discard(call)
                    answer = _decode(response, reply)
                except Refused as refusal:
                    raise refusal if _holds_for(doubted, refusal, node) else after_some(refusal) from None
                except Unavailable as error:
                    failure, cause = error, str(error)
                    if isinstance(error, Overloaded):
                        deadline = min(time.monotonic() + self.retry_s, last_deadline)
                    elif len(tried) > 1:
                        ailing.add(call)
                except OSError as error:
                    if is_interruption(error):
                        raise
                    failure, cause = error, error.strerror or str(error) or "timed out"
                    if isinstance(error, TimeoutError):
                        patience_s = min(2 * patience_s, max(patience_s, deadline - time.monotonic()))
                        silence_s *= 2
                    elif isinstance(error, ssl.SSLCertVerificationError):
                        untrusted.add(node)
                else:
                    if is_partial is None or not is_partial(answer):
                        return answer
                    partial, cause = answer, "the reply was partial"
                if not is_read and not isinstance(failure, _UNSENT):
                    doubted.add(node)
                    if after_doubt:
                        await after_doubt()
                if isinstance(failure, KeptConnectionLost) and may_redial:
                    may_redial = False
                    tried.pop()
                    continue
                if believed := unproven.refusal_after(node, failure):
                    raise after_some(believed) if doubted else believed
                was_shed = lane == "read" and isinstance(failure, Overloaded)
                node = await router.choose(tenant, tried, lane, was_shed)
                out_of_time = time.monotonic() >= min(deadline, ends) and node in tried
                if partial is not None and (out_of_time or len(tried) >= PARTIAL_ATTEMPTS):
                    return partial
                if out_of_time or len(untrusted) == len(router.nodes):
                    raise Unavailable(f"no node could answer; the last one tried was {tried[-1].url}: {cause}")
                if (is_new_round := tried.count(node) > rounds) or not self._failovers.spend():
                    rounds, pauses = rounds + is_new_round, pauses + 1
                    turn.end()
                    await self.pause(pauses)
                    turn = await self._take_turn(call)
                    node = await router.choose(tenant, tried, lane, was_shed)
                elif call in ailing:
                    turn.end()
                    turn = await self._take_turn(call)
        finally:
            turn.end()

    async def _take_turn(self, call: Call) -> Turn:
        _, attempts = self._routing()
        is_ailing = call in attempts.ailing
        await (turn := self.transport.turn(call.lane, is_ailing)).take()
        if not is_ailing and call in attempts.ailing:  # it was found out while this call waited
            turn.end()
            await (turn := self.transport.turn(call.lane, True)).take()
        return turn

    async def _look_up(self, tenant: str, progress: str | None = "false") -> None:
        router, attempts = self._routing()
        call = Call(b"GET", with_query(tenant_path(tenant), progress=progress), b"", tenant, "read")
        try:
            node = await router.choose(tenant, (), call.lane)
            response = await attempts.make(call, node, READ_PATIENCE_S, SILENCE_S)
            router.learn(tenant, _decode(response, TenantInfo).urls)
        except (Refused, Unavailable, OSError) as error:
            if isinstance(error, OSError) and is_interruption(error):
                raise
            if progress and isinstance(error, Refused) and error.status == 400:  # a node of an earlier release
                await self._look_up(tenant, None)

    async def pause(self, rounds: int, unless: Future[None] | None = None) -> None:
        longest_s = min(LONGEST_PAUSE_S, FIRST_PAUSE_S * 2 ** min(rounds - 1, 10))
        await self.transport.sleep(longest_s * random.uniform(0.5, 1), unless)


class _NoNodeBehind(Unavailable):
    """A proxy's own reply."""


class _Unproven:
    """Judges the refusals that came in place of a proof. A stranger's must not end a call that a node would answer."""

    __slots__ = ("_failures", "_nodes")

    def __init__(self, nodes: Sequence[Node]) -> None:
        self._nodes = nodes
        self._failures: dict[Node, Exception | None] = {}

    def refusal_after(self, node: Node, failure: Exception | None) -> Refused | None:
        """No node can prove that it knows a wrong token, so that refusal holds if more give it than give a proof."""
        if isinstance(failure, Unproven) and failure.response.status >= 300:
            failure = said if isinstance(said := _failure(failure.response), Refused) else failure
        self._failures[node] = failure
        if len(self._failures) < len(self._nodes):
            return None
        heard = [each for each in self._failures.values() if not isinstance(each, OSError | _NoNodeBehind)]
        refusals = [each for each in heard if isinstance(each, Refused)]
        of_token = [each for each in refusals if each.code == "unauthorized"]
        if len(of_token) > len(heard) - len(refusals) and None not in heard:  # None is a partial answer
            return of_token[0]
        return refusals[0] if len(refusals) == len(self._nodes) else None


def _routing(nodes: Sequence[Node], transport: Transport) -> tuple[Router, Attempts]:
    router = Router(nodes, node_health := NodeHealth(nodes, transport))
    return router, Attempts(router, node_health, transport)


def _holds_for(earlier: set[Node], refusal: Refused, node: Node) -> bool:
    """Whether the earlier tries were refused just as this node's was. Each node's proxy has its own limit on a body."""
    return not earlier or refusal.code == "invalid_request" or (refusal.status == 413 and earlier == {node})


_decoder = cast("Callable[[type[T]], msgspec.json.Decoder[T]]", functools.cache(msgspec.json.Decoder))


def _decode(response: Response, reply: type[T]) -> T:
    if not 200 <= response.status < 300:
        raise _failure(response)
    try:
        return _decoder(reply).decode(response.body or b"{}")
    except msgspec.DecodeError as error:
        raise Unavailable(f"the reply is not efface's: {error}") from error


def _failure(response: Response) -> Refused | Unavailable:
    try:
        problem = _decoder(Failure).decode(response.body).error
        code, message = problem.code, problem.message
    except msgspec.DecodeError:
        code, message = "not_efface", f"HTTP {response.status}, from something other than an efface node"
    if response.status == 429:
        return Overloaded(message)
    if response.status == 408 or response.status >= 500:
        return _NoNodeBehind(message) if code == "not_efface" else Unavailable(message)
    return Refused(response.status, code, message)
