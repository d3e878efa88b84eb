"""Takes a slice through a change of its tenant's model or language. renewal.py says what each item becomes."""

import asyncio
from itertools import chain

from efface.engine.renewal import Renewal
from efface.engine.slice import STEP_BYTES, STEP_ITEMS, Slice


def change_model(slice_: Slice) -> None:
    """In the step in which the log has changed it."""
    with slice_.closing_on_failure():
        slice_.index.retire_vectors()
        slice_.opened.clear()
    _begin(slice_, has_old_words=False)


def change_language(slice_: Slice) -> None:
    slice_.index.language = slice_.context.language_of(slice_.tenant)
    _begin(slice_, has_old_words=True)


def _begin(slice_: Slice, has_old_words: bool) -> None:
    keys = chain(slice_.catalog.numbered_after(0, summarised_too=True), list(slice_.catalog.artifact_keys))
    renewal = slice_.renewal = slice_.renewal or Renewal(keys)
    renewal.keys, renewal.has_old_words = keys, renewal.has_old_words or has_old_words


async def renew_some(slice_: Slice) -> None:
    """Enters a step's share of the items again, in their renewed form."""
    if not (renewal := slice_.renewal):
        return
    catalog, unconfirmed, unrenewed, keys, size = slice_.catalog, slice_.unconfirmed, renewal.keys, list[bytes](), 0
    for key in unrenewed:
        keys.append(key)
        size += max(STEP_BYTES // STEP_ITEMS, slice_.stored_bytes(key) if catalog.readable(key) else 0)
        if size >= STEP_BYTES:
            break
    async with slice_.parsing(keys):
        # An artifact that waits for its sources is not entered again when they come.
        due = (key for key in keys if catalog.readable(key) or (key in catalog.withheld and catalog.alive(key)))
        slice_.enter_renewed([slice_.read(slice_.segment_store.get_located, key) for key in due], renewal.has_old_words)
    if keys:
        renewal.beside = unconfirmed.last
    elif renewal.has_old_words and unconfirmed.shown and unconfirmed.first <= renewal.beside:
        await asyncio.sleep(0.05)  # the version before a change keeps its rows until that is shown
    elif renewal.keys is unrenewed:
        slice_.renewal = None
