"""Takes a slice through a change of its tenant's model or language. renewal.py says what each item becomes."""

import asyncio
from collections.abc import Callable, Iterator
from itertools import chain, filterfalse

from efface.engine.next_vectors import NextWork
from efface.engine.renewal import Renewal
from efface.engine.slice import STEP_BYTES, STEP_ITEMS, Slice
from efface.engine.unconfirmed import Stored


def change_model(slice_: Slice) -> None:
    """In the step in which the log has changed it."""
    with slice_.closing_on_failure():
        slice_.index.retire_vectors()
        slice_.opened.clear()
    _begin(slice_, has_old_words=False)


def change_language(slice_: Slice) -> None:
    for index in slice_.index.both:
        index.language = slice_.context.language_of(slice_.tenant)
    _begin(slice_, has_old_words=True)


def follow_next_model(slice_: Slice) -> None:
    """In the step in which the log has begun, finished or cancelled a change with `keep_serving`."""
    tenant = slice_.context.state.tenants[slice_.tenant]
    if not slice_.is_open:  # it is loaded afresh
        return
    with slice_.closing_on_failure():
        if (index := slice_.index.next) is None:
            if tenant.next_model:
                slice_.open_next(tenant.next_model.version)
                slice_.filling = Renewal(_all_keys(slice_))
        elif index.model == tenant.promoted:
            _promote(slice_)
        elif index.model != tenant.next_version:
            slice_.end_next(is_promoted=False)


def _promote(slice_: Slice) -> None:
    """Only an item whose job may change is entered again, unless the new index is not whole yet."""
    catalog, work, is_whole = slice_.catalog, slice_.catalog.next_work, not slice_.filling
    assert work
    slice_.end_next(is_promoted=True)
    slice_.opened.clear()
    if slice_.renewal or not is_whole:
        _begin(slice_, has_old_words=not is_whole)
        return
    pages = chain(work.waiting.numbers(), catalog.waiting.numbers())
    records = chain.from_iterable(_not_done(slice_, work, catalog.keys_of(page)) for page in pages)
    others = [*work.set_aside, *catalog.set_aside, *work.waiting.by_key, *catalog.waiting.by_key]
    artifacts = filterfalse(work.done.by_key.__contains__, list(catalog.artifact_keys))
    slice_.renewal = Renewal(chain(records, others, artifacts))


def _not_done(slice_: Slice, work: NextWork, records: list[bytes]) -> list[bytes]:
    return work.waiting.among(records) + slice_.catalog.waiting.among(records)


def _all_keys(slice_: Slice) -> Iterator[bytes]:
    return chain(slice_.catalog.numbered_after(0, summarised_too=True), list(slice_.catalog.artifact_keys))


def _begin(slice_: Slice, has_old_words: bool) -> None:
    keys = _all_keys(slice_)
    renewal = slice_.renewal = slice_.renewal or Renewal(keys)
    renewal.keys, renewal.has_old_words = keys, renewal.has_old_words or has_old_words


async def renew_some(slice_: Slice) -> None:
    """Enters a step's share of the items again, in their renewed form, or else into the next model's index."""
    if renewal := slice_.renewal:
        if await _step(slice_, renewal, lambda found: slice_.enter_renewed(found, renewal.has_old_words)):
            slice_.renewal = None
    elif (filling := slice_.filling) and await _step(slice_, filling, slice_.fill_next) and slice_.filling is filling:
        slice_.filling = None


async def _step(slice_: Slice, renewal: Renewal, enter: Callable[[list[Stored]], None]) -> bool:
    """Returns whether it has ended."""
    catalog, unconfirmed, unrenewed, keys, size = slice_.catalog, slice_.unconfirmed, renewal.keys, list[bytes](), 0
    for key in unrenewed:
        keys.append(key)
        size += max(STEP_BYTES // STEP_ITEMS, slice_.stored_bytes(key) if catalog.readable(key) else 0)
        if size >= STEP_BYTES:
            break
    async with slice_.parsing(keys):
        # An artifact that waits for its sources is not entered again when they come.
        due = (key for key in keys if catalog.readable(key) or (key in catalog.withheld and catalog.alive(key)))
        enter([slice_.read(slice_.segment_store.get_located, key) for key in due])
    if keys:
        renewal.beside = unconfirmed.last
    elif (
        (renewal.has_old_words or renewal is slice_.filling)
        and unconfirmed.shown
        and unconfirmed.first <= renewal.beside
    ):
        await asyncio.sleep(0.05)  # the version before a change keeps its rows until that is shown
    else:
        return renewal.keys is unrenewed
    return False
