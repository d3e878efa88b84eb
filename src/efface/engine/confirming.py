"""Shows a slice's changes once they are committed, in short steps. unconfirmed.py holds them until then."""

import asyncio
from bisect import bisect_left
from contextlib import AbstractAsyncContextManager
from itertools import accumulate

from efface.base.errors import Unavailable
from efface.base.tasks import now_s
from efface.engine.slice import PARSED_ITEMS, Slice, steps
from efface.engine.unconfirmed import Held, Put

CONFIRM_S = 8.0
_SHOWN_CHUNKS = 1024  # of records that are parsed already
_MANY_WORD_BYTES = 1 << 20  # sorting them takes about a step


async def confirm(slice_: Slice, through: Put) -> None:
    """Shows the changes that are committed."""
    if confirm_at_once(slice_, through):
        return
    async with slice_.unconfirmed.confirming:
        while due := _due(slice_, through):
            if preparing := _preparing(slice_, due):
                async with preparing:
                    if due := _due(slice_, through):  # an erasure or an update may have come meanwhile
                        slice_.show(due)
            else:
                slice_.show(due)
            if slice_.unconfirmed:
                await asyncio.sleep(0)
        _note_confirmed(slice_, through)


def confirm_at_once(slice_: Slice, through: Put) -> bool:
    """As `confirm`, if that takes one short step."""
    if slice_.unconfirmed.confirming.locked():
        return False
    if due := _due(slice_, through):
        if len(due) < len(slice_.unconfirmed.due(through, PARSED_ITEMS + 1)) or _preparing(slice_, due):
            return False
        slice_.show(due)
    _note_confirmed(slice_, through)
    return True


def _note_confirmed(slice_: Slice, through: Put) -> None:
    slice_.unconfirmed.confirmed = max(slice_.unconfirmed.confirmed, through)
    slice_.unconfirmed.newly_confirmed.notify()


def _preparing(slice_: Slice, due: list[Held]) -> AbstractAsyncContextManager[None] | None:
    """What would make the step that shows them long."""
    if unparsed := [item for (item, _), frame in due if not frame]:
        return slice_.context.parsing(slice_.tenant, unparsed)
    (item, _), frame = due[0]
    return slice_.index.sorting_ahead(item, frame) if frame and len(frame.words) >= _MANY_WORD_BYTES else None


def has_replaced_rows(slice_: Slice) -> bool:
    """Whether searches, or a rollback, may yet need versions that have been replaced in the files."""
    return bool(slice_.unconfirmed.shown)


def awaits_new_primary(slice_: Slice) -> bool:
    """Whether a change that is here may still be undone by the copy with which a term begins."""
    return bool(slice_.unconfirmed) and slice_.unconfirmed.first <= (slice_.context.state.shards[slice_.shard].term, 0)


async def until_confirmed(slice_: Slice, patience_s: float = CONFIRM_S) -> None:
    """Returns once the changes that are here now are shown."""
    last, end_s = slice_.unconfirmed.last, now_s() + patience_s
    while slice_.unconfirmed and slice_.unconfirmed.confirmed < last:
        if awaits_new_primary(slice_) or now_s() >= end_s:
            raise Unavailable(f"a write to shard {slice_.shard} is not committed yet")
        await slice_.unconfirmed.newly_confirmed.wait(0.1)


def _due(slice_: Slice, through: Put) -> list[Held]:
    due = [] if not slice_.is_open else slice_.unconfirmed.due(through, PARSED_ITEMS)
    if len(due) <= 1:
        return due
    sizes = [len(frame.words) if frame else 0 for _, frame in due]
    if sum(sizes) >= _MANY_WORD_BYTES:  # an item with so many goes alone
        due = due[: max(1, bisect_left(list(accumulate(sizes)), _MANY_WORD_BYTES))]
    if not all(frame for _, frame in due):
        return due[next(steps([item for (item, _), _ in due]))]
    return due[: bisect_left(list(accumulate([item.head.chunks for (item, _), _ in due])), _SHOWN_CHUNKS) + 1]
