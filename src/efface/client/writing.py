"""Posts items in batches, and again those that come back `unavailable`.

A tenant's items go with `seen`, so that no try can land over a write that starts after the call has ended. And a try
whose fate is unknown goes again with the same `seen`, so that no item is stored twice.
"""

import functools
import time
from collections.abc import Iterable
from contextlib import nullcontext
from typing import Any, Protocol, TypeVar

import msgspec

from efface.api import limits
from efface.api.schemas import NONCE
from efface.base.errors import Refused, Unavailable
from efface.client.contests import Contests
from efface.client.encoding import batches, batches_by_id
from efface.client.forks import PerProcess
from efface.client.halving import after_some, change_in_parts
from efface.client.session import Session
from efface.client.tries import Try, blank_token, with_news, with_nonce, without_nonce

FENCED_PAUSES = 3  # that grow. With more, a writer that keeps losing a record to others would get ever fewer chances
FENCED_ROUNDS = 3  # that a batch gets whatever `retry_s` is: a new `seen` is no failure of a node
SEEN_S = (
    60.0  # a node can tell what became of a try only if the item has had few writes since its `seen`, or that is ""
)


class _HasStatus(Protocol):
    @property
    def status(self) -> str: ...


Result = TypeVar("Result", bound=_HasStatus)


class Writer:
    def __init__(self, session: Session) -> None:
        self._session = session
        self._seen: dict[str, str] = {}  # by tenant
        self._forgotten_at = time.monotonic()
        self._contests = PerProcess(lambda: Contests(functools.partial(session.pause, 1)))

    async def write(
        self,
        path: str,
        field: bytes,
        items: Iterable[Any],
        result: type[Result],
        tenant: str | None = None,
        model: str | None = None,
        dry_run: bool = False,
    ) -> list[Result]:
        """One result for each item, in order."""
        more = b"" if model is None else b',"model":%b' % msgspec.json.encode(model)
        more += b',"dry_run":true' * dry_run
        settle = functools.partial(self._settle, path, field, result, tenant, more, dry_run)
        places: list[int] = []
        parts = batches_by_id(items, limits.BATCH, places) if dry_run else batches(items, limits.BATCH)
        results = [each for batch in parts for each in await settle(batch)]
        return [each for _, each in sorted(zip(places, results, strict=True))] if dry_run else results

    def _tokens(self) -> dict[str, str]:
        if time.monotonic() > self._forgotten_at + SEEN_S:
            self._seen, self._forgotten_at = {}, time.monotonic()
        return self._seen

    async def _settle(
        self,
        path: str,
        field: bytes,
        result: type[Result],
        tenant: str | None,
        more: bytes,
        is_dry: bool,
        batch: list[bytes],
    ) -> list[Result]:
        session, tokens, contests = self._session, self._tokens(), self._contests()
        seen = None if tenant is None else with_nonce(tokens.get(tenant) or blank_token(), batch)
        settled: dict[int, Result] = {}
        waiting = list(range(len(batch)))
        doubted: set[int] = set()  # those that a try with this `seen` may have stored
        deadline, rounds = time.monotonic() + session.retry_s, 0
        scope, may_share = path.encode() + more, field == b"records" and len(batch) == 1 and not is_dry

        async def send(items: list[bytes], this: Try) -> Any:
            async def doubt() -> None:
                this.is_doubted = True

            reply = await session.call(
                b"POST", path, _results_of(result), _body(field, items, this.seen, more), tenant=tenant, lane="write",
                is_fenced=tenant is not None, outlasts_crowds=True, after_doubt=doubt,
            )  # fmt: skip
            if tenant is not None:
                tokens[tenant] = with_news(tokens.get(tenant), this.seen or "", reply.seen)
            return reply

        async def check(items: list[bytes]) -> int | None:
            # With the same `seen` as the write, so that it is no smaller.
            body = _body(field, items, seen, more + b',"check":true')
            reply = await session.call(b"POST", path, _results_of(result), body, tenant=tenant, is_read=True)
            dim: int | None = reply.dim
            return dim

        async def send_waiting(this: Try) -> Any:
            """The parts of a try share its `seen`, since the whole may have been stored through another proxy."""
            items = [batch[index] for index in waiting]
            replies = await change_in_parts([items], functools.partial(send, this=this), check)
            return msgspec.structs.replace(replies[-1], results=[each for one in replies for each in one.results])

        while True:
            rounds, last, reply = rounds + 1, Try(seen), None
            if may_share and not doubted and (rounds > 1 or contests.is_open(scope, batch[0])):
                newest_seen = functools.partial(tokens.get, tenant or "", seen)
                last, reply = await contests.enter(scope, batch[0], newest_seen, send)
                if reply is None and last.is_doubted:
                    seen, doubted = last.seen, set(waiting)
                    continue
            try:
                is_first_try = may_share and rounds == 1 and reply is None
                with contests.first_try(scope, batch[0]) if is_first_try else nullcontext():
                    reply, seen = reply or await send_waiting(last), last.seen
            except Refused as refusal:
                raise (
                    after_some(refusal) if rounds > 1 and (doubted or len(waiting) < len(batch)) else refusal
                ) from None
            doubted.update(waiting if last.is_doubted else ())
            settled.update(zip(waiting, reply.results, strict=True))
            if NONCE not in (seen or "") and any(settled[index].status == "conflict" for index in doubted):
                raise Unavailable("a record's `if_version` may have failed because of a try whose reply was lost")
            if not (left := [index for index in waiting if settled[index].status == "unavailable"]):
                return list(settled.values())
            if len(left) < len(waiting):
                deadline = time.monotonic() + session.retry_s
            waiting = left
            doubts = {index: getattr(settled[index], "doubt", None) for index in waiting}
            if replaced := [index for index in waiting if doubts[index] == "replaced" and index in doubted]:
                raise Unavailable(
                    f"{len(replaced)} of a batch of {len(batch)} may have been stored by a try whose reply was lost, "
                    "and have been written again since"
                )
            unanswered = [index for index in waiting if doubts[index] == "unanswered"]
            doubted.update(unanswered)
            if is_fresh := not unanswered and seen is not None and without_nonce(seen) != reply.seen:
                seen = with_nonce(reply.seen, batch)
                doubted.clear()
            if time.monotonic() >= deadline and not (is_fresh and rounds <= FENCED_ROUNDS):
                raise Unavailable(f"{len(waiting)} of a batch of {len(batch)} are still unavailable")
            # An item that was fenced goes again at once, while its `seen` is fresh. A crowd needs pauses too.
            if not (is_fresh and rounds % 2):
                await session.pause(min((rounds + 1) // 2, FENCED_PAUSES) if is_fresh else rounds)


def _body(field: bytes, items: list[bytes], seen: str | None, more: bytes) -> bytes:
    token = b"" if seen is None else b',"seen":%b' % msgspec.json.encode(seen)
    return b'{"%b":[%b]%b%b}' % (field, b",".join(items), token, more)


@functools.cache
def _results_of(result: type) -> Any:
    fields = [("results", list[result]), ("seen", str, ""), ("dim", int | None, None)]  # type: ignore[valid-type]
    return msgspec.defstruct("Results", fields)  # type: ignore[arg-type]
