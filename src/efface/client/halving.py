"""Gets a batch past a proxy whose limit on a body is lower than a node's."""

from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

from efface.base.errors import Refused, Unavailable

T = TypeVar("T")
Send = Callable[[list[bytes]], Awaitable[T]]


class PartlyRefused(Refused):
    """A call was refused after an earlier part of it, or a try that got no answer, may have taken effect."""


def after_some(refusal: Refused) -> Refused | Unavailable:
    """What a refusal means once the batch may have changed something."""
    if refusal.status == 401:
        return Unavailable("the token is no longer valid, and part or all of the call may have taken effect before")
    if isinstance(refusal, PartlyRefused):
        return refusal
    return PartlyRefused(
        refusal.status, refusal.code, f"{refusal.message}; part or all of the call may have taken effect before"
    )


async def send_in_parts(batches: Iterable[list[bytes]], send: Send[T]) -> list[T]:
    """A reply for each part, in order. A batch that is refused as too large goes again in halves."""
    replies: list[T] = []
    for batch in batches:
        try:
            replies.append(await send(batch))
        except Refused as refusal:
            replies += await send_in_parts(_halves(batch, refusal), send)
    return replies


async def change_in_parts(batches: Iterable[list[bytes]], send: Send[T], check: Send[int | None]) -> list[T]:
    """The same, but no part of a batch is sent until a node has checked them all. `check` gives the vectors' size.

    The halves may follow a try of the whole that got no answer, so `send` must be safe to repeat.
    """
    may_have_changed = False

    async def checked(part: list[bytes]) -> tuple[list[bytes], int | None]:
        return part, await check(part)

    async def change(part: list[bytes]) -> T:
        nonlocal may_have_changed
        try:
            reply = await send(part)
        except PartlyRefused:
            may_have_changed = True
            raise
        may_have_changed = True
        return reply

    async def whole_or_halved(batch: list[bytes]) -> list[T]:
        try:
            return [await change(batch)]
        except Refused as refusal:
            parts = await send_in_parts(_halves(batch, refusal), checked)
        if len(dims := sorted({dim for _, dim in parts if dim})) > 1:
            raise Refused(400, "bad_vector", f"the batch has vectors of {dims[0]} and of {dims[-1]} dimensions")
        return await send_in_parts([part for part, _ in parts], change)

    try:
        return [reply for batch in batches for reply in await whole_or_halved(batch)]
    except Refused as refusal:
        raise after_some(refusal) if may_have_changed else refusal from None


def _halves(batch: list[bytes], refusal: Refused) -> tuple[list[bytes], list[bytes]]:
    """Raises the refusal unless halving can help."""
    if refusal.status == 413 and len(batch) > 1:
        return batch[: len(batch) // 2], batch[len(batch) // 2 :]
    if (refusal.status, refusal.code) == (413, "not_efface"):
        cause = f"a proxy refuses one item of {len(batch[0]):,} bytes as too large; raise its limit on a body"
        raise Refused(413, refusal.code, cause) from refusal
    raise refusal
