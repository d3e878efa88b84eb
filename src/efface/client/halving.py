"""Gets a batch past a proxy whose limit on a body is lower than a node's."""

from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

from efface.base.errors import Refused

T = TypeVar("T")


async def send_in_parts(batches: Iterable[list[bytes]], send: Callable[[list[bytes]], Awaitable[T]]) -> list[T]:
    """A reply for each part, in order. A batch that is refused as too large goes again in halves."""
    replies: list[T] = []
    for batch in batches:
        try:
            replies.append(await send(batch))
        except Refused as refusal:
            if refusal.status != 413:
                raise
            if len(batch) > 1:
                replies += await send_in_parts((batch[: len(batch) // 2], batch[len(batch) // 2 :]), send)
            elif refusal.code == "not_efface":
                cause = f"a proxy refuses one item of {len(batch[0]):,} bytes as too large; raise its limit on a body"
                raise Refused(413, refusal.code, cause) from refusal
            else:
                raise
    return replies
