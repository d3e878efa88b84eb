"""A run's numbers and texts of `meta`, in order, so that the documents in a range are one stretch of their holders.

Each value has the width of the longest, and then where its holders end. The few values of a small run are in
no order and have no holders, but each its one document there.
"""

import struct
from typing import NamedTuple

import numpy as np

from efface.engine.index.arena import Arena
from efface.engine.index.kernel import Array, lib

_ENTRIES = {width: np.dtype([("value", f"S{width}"), ("end", "u4")]) for width in range(4, lib.VALUE_BYTES + 1, 4)}
OPEN_ENTRY = _ENTRIES[lib.VALUE_BYTES]
open_entry = struct.Struct(f"{lib.VALUE_BYTES}sI").pack  # of a value and its document
_MOST_UNSORTED = 256


class Values(NamedTuple):
    """Where they lie, as in Run of native/api.h."""

    at: int = 0
    distinct: int = 0
    holders: int = 0
    width: int = 4

    @property
    def size(self) -> int:
        return self.distinct * (self.width + 4) + 2 * self.holders

    def entries_in(self, arena: Arena) -> Array:
        return arena.array(self.at, self.distinct, _ENTRIES[self.width])

    def holders_in(self, arena: Arena) -> Array:
        return arena.array(self.at + self.distinct * (self.width + 4), self.holders, np.uint16)


def _write_sorted(arena: Arena, at: int, values: Array, ends: Array, holders: Array) -> Values:
    """Values may come twice, in any order, and with no holder."""
    sizes = ends.astype(np.intp)
    sizes[1:] -= ends[:-1]
    order = values.argsort(kind="stable")
    if not len(order := order[sizes.take(order) > 0]):
        return Values()
    values, sizes = values.take(order), sizes.take(order)
    new_ends, is_last = sizes.cumsum(), np.ones(len(order), bool)
    np.not_equal(values[:-1], values[1:], out=is_last[:-1])
    values = values[is_last]
    longest = int(np.strings.str_len(values).max())
    written = Values(at, len(values), len(holders), longest + -longest % 4)
    entries = written.entries_in(arena)
    entries["value"], entries["end"] = values, new_ends[is_last]
    holders.take((ends.take(order) - new_ends).repeat(sizes) + np.arange(len(holders)), out=written.holders_in(arena))
    return written


def rewrite_values(arena: Arena, at: int, olds: list[tuple[Values, int]], stays: Array | None) -> Values:
    """Each of the old comes with the place of its run's first document in `stays`, which is None if all stay."""
    if not (olds := [old for old in olds if old[0].distinct]):
        return Values()
    entries = [old.entries_in(arena) for old, _ in olds]
    is_few = sum(map(len, entries)) <= _MOST_UNSORTED and not any(old.holders for old, _ in olds)
    if is_few and stays is None:
        arena.bytes[at : at + entries[0].nbytes] = entries[0].tobytes()
        return Values(at, len(entries[0]), 0, lib.VALUE_BYTES)
    values = np.concatenate([own["value"] for own in entries])
    documents = np.concatenate(
        [
            (old.holders_in(arena) if old.holders else own["end"]) + first
            for (old, first), own in zip(olds, entries, strict=True)
        ]
    )
    stays = np.ones(documents.max() + 1, bool) if stays is None else stays
    holders = stays.cumsum(dtype=np.uint16).take(documents[is_kept := stays.take(documents)]) - 1
    if is_few:
        written = (few := Values(at, len(holders), 0, lib.VALUE_BYTES)).entries_in(arena)
        written["value"], written["end"] = values[is_kept], holders
        return few
    ends, before = [], 0
    for (old, _), own in zip(olds, entries, strict=True):
        ends.append((own["end"] if old.holders else np.arange(1, len(own) + 1)) + before)
        before += old.holders or len(own)
    return _write_sorted(arena, at, values, is_kept.cumsum().take(np.concatenate(ends) - 1), holders)
