"""A run's numbers and texts of `meta`, in order, so that the documents in a range are one stretch of their holders.

Each value has the width of the longest, and then where its holders end. In an open run it has its one document there.
"""

import struct
from typing import NamedTuple

import numpy as np

from efface.engine.index.arena import Arena
from efface.engine.index.kernel import Array, lib

_ENTRIES = {width: np.dtype([("value", f"S{width}"), ("end", "u4")]) for width in range(4, lib.VALUE_BYTES + 1, 4)}
OPEN_ENTRY = _ENTRIES[lib.VALUE_BYTES]
_pack_open = struct.Struct(f"{lib.VALUE_BYTES}sI").pack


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


def open_entries(values: bytes, document: int) -> bytes:
    """Of an item's values, each of which a zero ends."""
    return b"".join([_pack_open(value, document) for value in values.split(b"\0")[:-1]])


def write_values(arena: Arena, at: int, values: Array, ends: Array, holders: Array) -> Values:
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


def rewrite_values(arena: Arena, at: int, olds: list[tuple[Values, int]], stays: Array) -> Values:
    """Each of the old comes with the place of its run's first document in `stays`."""
    if not (olds := [old for old in olds if old[0].distinct]):
        return Values()
    values, ends, holders, before = [], [], [], 0
    for old, first in olds:
        entries = old.entries_in(arena)
        values.append(entries["value"])
        ends.append(entries["end"] + before)
        holders.append(old.holders_in(arena) + first)
        before += old.holders
    documents = np.concatenate(holders)
    is_kept, renumbered = stays.take(documents), stays.cumsum(dtype=np.uint16) - 1
    kept_ends = is_kept.cumsum().take(np.concatenate(ends) - 1)
    return write_values(arena, at, np.concatenate(values), kept_ends, renumbered.take(documents[is_kept]))
