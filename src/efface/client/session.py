"""Makes a call succeed if any node can answer it: failover, back-off and deadlines.

Every call in the API is safe to repeat, so all are retried alike. A call ends in a reply, in Refused (a 4xx: it is
wrong, and is never repeated) or, once `retry_s` has passed, in Unavailable.
"""

import functools
import math
import random
import ssl
import time
from collections.abc import Callable, Iterable, Sequence
from typing import Any, Protocol, TypeVar, cast

import msgspec

from efface.api import limits
from efface.api.schemas import Failure, TenantInfo
from efface.base.errors import Overloaded, Refused, Unavailable
from efface.client.access import Node
from efface.client.encoding import batches, tenant_path
from efface.client.halving import send_in_parts
from efface.client.lookout import Lookout
from efface.client.response import Response
from efface.client.routing import Router
from efface.client.transport import Transport, is_interruption

# How long the first attempt waits for its reply. Each time-out doubles it, so a slow call still gets through.
READ_PATIENCE_S = 2.0
WRITE_PATIENCE_S = 15.0
# How long it waits for a node that answers no probe either, if a late copy of the call can do no harm. `seen` makes
# that true of a write, but two copies would do its work twice, so it waits until the cluster too gives the node up.
SILENCE_S = 0.4
WRITE_SILENCE_S = 2.0
FIRST_PAUSE_S = 0.05
LONGEST_PAUSE_S = 2.0
FENCED_PAUSES = 3  # that grow. With more, a writer that keeps losing a record to others would get ever fewer chances
PARTIAL_ATTEMPTS = 3
CROWDED_RETRIES = 10  # a write that a crowd keeps from its turn is tried for up to this many times `retry_s`


class _HasStatus(Protocol):
    @property
    def status(self) -> str: ...


T = TypeVar("T")
Result = TypeVar("Result", bound=_HasStatus)


class Session:
    def __init__(self, nodes: Sequence[Node], transport: Transport, retry_s: float) -> None:
        self.transport = transport
        self._lookout = Lookout(nodes, transport)
        self._router = Router(nodes, self._lookout)
        self._retry_s = retry_s
        self._seen: dict[str, str] = {}  # by tenant

    async def call(
        self,
        method: bytes,
        path: str,
        reply: type[T],
        body: bytes = b"",
        *,
        tenant: str | None = None,
        patience_s: float = WRITE_PATIENCE_S,
        is_partial: Callable[[T], bool] | None = None,
        may_overlap: bool = False,
        is_fenced: bool = False,
        outlasts_crowds: bool = False,
    ) -> T:
        """A partial reply is asked for again on other nodes, and returned only if none of them does better.

        `may_overlap` says that two copies of the call may run at once or out of order, as those of any GET may.
        `is_fenced` says that it carries `seen`.
        """
        if tenant is not None and self._router.wants_route(tenant):
            await self._look_up(tenant)
        # Before a node is chosen, or calls would queue for one that has since gone. The wait is no part of `retry_s`.
        await (turn := self.transport.turn()).take()
        deadline = time.monotonic() + self._retry_s
        last_deadline = deadline + (CROWDED_RETRIES - 1) * self._retry_s * outlasts_crowds
        tried: list[Node] = []
        untrusted: set[Node] = set()
        partial: T | None = None
        maybe_done, rounds = False, 0
        silence_s = SILENCE_S if may_overlap or method == b"GET" else WRITE_SILENCE_S if is_fenced else math.inf
        try:
            node = await self._router.choose(tenant, tried)
            while True:
                tried.append(node)
                try:
                    answer = await self._attempt(node, node.request(method, path, body), reply, patience_s, silence_s)
                except Refused as refusal:
                    is_missing = refusal.status == 404 and refusal.code not in ("not_efface", "no_such_path")
                    if method == b"DELETE" and is_missing and maybe_done:
                        return _decoder(reply).decode(b"{}")
                    raise
                except Unavailable as error:
                    cause, maybe_done = str(error), True
                    if isinstance(error, Overloaded):
                        deadline = min(time.monotonic() + self._retry_s, last_deadline)
                except OSError as error:
                    if is_interruption(error):
                        raise
                    cause = error.strerror or str(error) or "timed out"
                    maybe_done |= not isinstance(error, ConnectionRefusedError)
                    if isinstance(error, TimeoutError):
                        patience_s = min(2 * patience_s, max(patience_s, deadline - time.monotonic()))
                        silence_s *= 2
                    elif isinstance(error, ssl.SSLCertVerificationError):
                        untrusted.add(node)
                else:
                    if is_partial is None or not is_partial(answer):
                        return answer
                    partial, cause = answer, "the reply was partial"
                node = await self._router.choose(tenant, tried)
                out_of_time = time.monotonic() >= deadline and node in tried
                if partial is not None and (out_of_time or len(tried) >= PARTIAL_ATTEMPTS):
                    return partial
                if out_of_time or len(untrusted) == len(self._router.nodes):
                    raise Unavailable(f"no node could answer; the last one tried was {tried[-1].url}: {cause}")
                if tried.count(node) > rounds:
                    rounds += 1
                    turn.end()
                    await self._pause(rounds)
                    await turn.take()
                    node = await self._router.choose(tenant, tried)
        finally:
            turn.end()

    async def write(
        self, path: str, field: bytes, items: Iterable[Any], result: type[Result], tenant: str | None = None
    ) -> list[Result]:
        """Posts items in batches, and again those that come back `unavailable`. One result for each item, in order.

        A tenant's items go with `seen`, so that no try can land over a write that starts after this call has ended.
        """

        async def post(part: list[bytes]) -> tuple[list[Result], bool]:
            """The results, and whether `seen` has moved on."""
            seen = None if tenant is None else self._seen.get(tenant, "")
            more = b"" if seen is None else b',"seen":%b' % msgspec.json.encode(seen)
            body = b'{"%b":[%b]%b}' % (field, b",".join(part), more)
            reply = await self.call(
                b"POST", path, _results_of(result), body, tenant=tenant, is_fenced=bool(more), outlasts_crowds=True
            )
            if tenant is not None:
                self._seen[tenant] = reply.seen
            return reply.results, seen not in (None, reply.seen)

        results: list[Result] = []
        for batch in batches(items, limits.BATCH):
            deadline = time.monotonic() + self._retry_s
            settled: dict[int, Result] = {}
            waiting = list(range(len(batch)))
            rounds, is_fresh = 0, False
            while waiting:
                if rounds and time.monotonic() >= deadline:
                    raise Unavailable(f"{len(waiting)} of a batch of {len(batch)} are still unavailable")
                # An item that was fenced goes again at once, while its `seen` is fresh. A crowd needs pauses too.
                if rounds and not (is_fresh and rounds % 2):
                    await self._pause(min((rounds + 1) // 2, FENCED_PAUSES) if is_fresh else rounds)
                rounds += 1
                replies = await send_in_parts([[batch[index] for index in waiting]], post)
                answered = [each for some, _ in replies for each in some]
                is_fresh = any(moved for _, moved in replies)
                settled.update(zip(waiting, answered, strict=True))
                waiting = [index for index in waiting if settled[index].status == "unavailable"]
                if len(waiting) < len(answered):
                    deadline = time.monotonic() + self._retry_s
            results += settled.values()
        return results

    async def _attempt(self, node: Node, request: bytes, reply: type[T], wait_s: float, silence_s: float) -> T:
        vigil = self._lookout.vigil(node, silence_s) if len(self._router.nodes) > 1 else _wait_on
        began = time.monotonic()
        try:
            response = await self.transport.exchange(node, request, wait_s, vigil)
        except OSError as error:
            if not is_interruption(error):
                self._lookout.shun(node, time.monotonic() - began)
            raise
        self._lookout.heard(node)
        if not 200 <= response.status < 300:
            raise _failure(response)
        try:
            return _decoder(reply).decode(response.body or b"{}")
        except msgspec.DecodeError as error:
            raise Unavailable(f"the reply is not efface's: {error}") from error

    async def _look_up(self, tenant: str) -> None:
        try:
            node = await self._router.choose(tenant, ())
            request = node.request(b"GET", tenant_path(tenant))
            info = await self._attempt(node, request, TenantInfo, READ_PATIENCE_S, SILENCE_S)
            self._router.learn(tenant, info.urls)
        except (Refused, Unavailable, OSError) as error:
            if isinstance(error, OSError) and is_interruption(error):
                raise

    async def _pause(self, rounds: int) -> None:
        longest_s = min(LONGEST_PAUSE_S, FIRST_PAUSE_S * 2 ** min(rounds - 1, 10))
        await self.transport.sleep(longest_s * random.uniform(0.5, 1))


_decoder = cast("Callable[[type[T]], msgspec.json.Decoder[T]]", functools.cache(msgspec.json.Decoder))


def _wait_on() -> bool:
    return True


@functools.cache
def _results_of(result: type) -> Any:
    return msgspec.defstruct("Results", [("results", list[result]), ("seen", str, "")])  # type: ignore[valid-type]


def _failure(response: Response) -> Refused | Unavailable:
    try:
        problem = _decoder(Failure).decode(response.body).error
        code, message = problem.code, problem.message
    except msgspec.DecodeError:
        code, message = "not_efface", f"HTTP {response.status}, from something other than an efface node"
    if response.status == 429:
        return Overloaded(message)
    if response.status == 408 or response.status >= 500:
        return Unavailable(message)
    return Refused(response.status, code, message)
