"""Codes sorted into lists by their nearest centroid. A centroid is the mean of rows that are in its list now.

A list is some blocks that never move. What readers get is an immutable table of them, whose masks say which lanes
count, so a row can be put into any free lane while they scan. The last list has no centroid, and every search scans
it. It holds the strays: rows unlike anything that the centroids were trained on.
"""

import struct
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from efface.engine.heads import spans
from efface.engine.index.arena import LINE
from efface.engine.index.heap import STEP_BYTES, Blocks
from efface.engine.index.kernel import Array, Pointer, ffi, i32, lib, u8, u32, u64
from efface.engine.index.lanes import LANES, Code, lanes_at, masks_of

MOST_FLAT_LISTS = 1024  # More are gathered in groups, whose own centroid is the mean of their members'.
LISTS_FORMAT = struct.Struct("3Q4I")  # Lists in native/api.h

_GROUPS_FOR_A_NEW_ROW = 8
_LEAST_UNEVEN_ROWS, _NEW_STRAY_SHARE, _UNEVEN_SHARE = 64, 1 / 256, 1 / 32
_UNEVEN_SHARE_A_CHUNK = 1 / 128  # An item's chunks land together, so with few of them less happens by chance.


class Layout(NamedTuple):
    """Neither array is ever changed, so a thread may keep them."""

    starts: Array  # of each list among the blocks, and the end of the last
    lanes: Array

    def owners(self) -> Array:
        """The list of each block."""
        return np.repeat(np.arange(len(self.starts) - 1, dtype=np.uint32), self.starts[1:] - self.starts[:-1])

    def with_masks(self, masks: Array) -> "Layout":
        lanes = self.lanes.copy()
        masks_of(lanes)[:] = masks
        return Layout(self.starts, lanes)

    def store(self, blocks: Blocks) -> int:
        return blocks.store(self.lanes.tobytes() + self.starts.tobytes())


class Centroids:
    def __init__(self, blocks: Blocks, code: Code, count: int) -> None:
        self._arena, self.code, self.count = blocks.arena, code, count
        self.groups = count // lib.GROUP_LISTS if count > MOST_FLAT_LISTS else 0
        self.lines = Code(code.dim, code.bits).lines
        self.size = (count + self.groups) // LANES * self.lines * LINE
        self.at = blocks.take(self.size)

    @property
    def lanes(self) -> Array:
        return lanes_at(self.at, self.count // LANES, self.lines)

    def packed(self, layout_at: int = 0, blocks: int = 0) -> bytes:
        starts_at = layout_at and layout_at + 8 * blocks
        return LISTS_FORMAT.pack(self.at, starts_at, layout_at, self.count, self.groups, blocks, 0)

    def average(self, layout: Layout, lists: Array | None = None, into: Pointer = None) -> None:
        """Of some lists and their groups, or of all. The groups' are made from the centroids in place."""
        base, (dim, bits, _) = self._arena.base, self.code
        lists = np.arange(self.count, dtype=np.uint32) if lists is None else lists
        into = base + self.at if into is None else into
        lib.average(base, u64(layout.lanes), u32(layout.starts), u32(lists), len(lists), dim, bits, False, into)
        if self.groups:
            groups, each = np.unique(lists // lib.GROUP_LISTS), lib.GROUP_LISTS // LANES
            starts = np.arange(self.groups + 1, dtype=np.uint32) * each
            into += self.count // LANES * self.lines * LINE
            lib.average(base, u64(self.lanes), u32(starts), u32(groups), len(groups), dim, bits, True, into)

    def assign(self, rows: Array, work: Pointer, least_fit: float = -2) -> Array:
        """A row that fits no centroid as well as `least_fit` is a stray."""
        homes, fits = np.empty(len(rows), np.uint32), np.empty(len(rows), np.int32)
        lists = ffi.from_buffer("Lists *", self.packed())
        arguments = u64(rows), len(rows), *self.code[:2], u32(homes), i32(fits)
        lib.assign(work, self._arena.base, lists, _GROUPS_FOR_A_NEW_ROW, *arguments)
        homes[fits < least_fit * lib.ONE] = self.count
        return homes


class Lists:
    def __init__(self, blocks: Blocks, centroids: Centroids) -> None:
        self._blocks, self.centroids, count = blocks, centroids, centroids.count
        self.layout = Layout(np.zeros(count + 2, np.uint32), np.empty(0, np.uint64))
        self.averaged = np.empty(0, np.uint16)  # for each block, the lanes that its list's centroid is the mean of
        self.sizes = np.zeros(count + 1, np.int64)
        self.arrivals = np.zeros(count + 1, np.int64)  # rows ever put in each
        self._grown_to = np.zeros(count + 1, np.int64)
        self.slabs: list[int] = []
        self._spare = self.layout.lanes  # blocks that no list has yet
        self.layout_at = 0
        self.note_sizes()

    def note_sizes(self) -> None:
        self._noted_sizes, self._noted_arrivals = self.sizes.copy(), int(self.arrivals.sum())

    def has_changed_unevenly(self, chunks_an_item: float) -> bool:
        """Since `note_sizes`. Rows of a kind that was new or rare then crowd into some lists, or among the strays."""
        before, gained = self._noted_sizes, self.sizes - self._noted_sizes
        shares = before / (rows := max(1, int(before.sum())))
        if gained[-1] > before[-1] + max(_LEAST_UNEVEN_ROWS, _NEW_STRAY_SHARE * rows):
            return True
        by_chance = 2 * np.sqrt(shares * (2 * (self.arrivals.sum() - self._noted_arrivals) - gained.sum()))
        beyond_chance = np.maximum(gained - shares * gained.sum() - by_chance, 0).sum()
        share = min(_UNEVEN_SHARE, _UNEVEN_SHARE_A_CHUNK * chunks_an_item)
        return bool(beyond_chance > max(_LEAST_UNEVEN_ROWS, share * rows))

    def adopt(self, layout: Layout, sizes: Array, slab: int) -> None:
        """In place of the first `insert`: rows that lie in their lists already."""
        self.layout, self.averaged, self.slabs = layout, np.zeros(len(layout.lanes), np.uint16), [slab]
        self.sizes[:] = self.arrivals[:] = sizes
        self.average(0, self.centroids.count)

    def insert(self, rows: Array, homes: Array) -> None:
        (starts, lanes), lines = self.layout, self.centroids.code.lines
        coming = np.bincount(homes, minlength=len(self.sizes))
        self.sizes += coming
        self.arrivals += coming
        short = np.maximum((self.sizes + (LANES - 1) >> 4) - (starts[1:] - starts[:-1]), 0)
        if more := int(short.sum()):
            is_old = np.ones(len(lanes) + more, bool)
            is_old[np.repeat(starts[1:], short) + np.arange(more)] = False
            old, lanes, averaged = lanes, np.empty(len(is_old), np.uint64), np.zeros(len(is_old), np.uint16)
            lanes[is_old], lanes[~is_old], averaged[is_old] = old, self._take(more, lines), self.averaged
            starts, self.averaged = starts.copy(), averaged
            starts[1:] += np.cumsum(short, dtype=np.uint32)
        else:
            lanes = lanes.copy()
        coded, cursors = (u64(rows), u32(homes), len(rows), *self.centroids.code), u32(starts[1:].copy())
        lib.place_rows(self._blocks.arena.base, *coded, u64(lanes), cursors)
        self.layout = Layout(starts, lanes)

    def _take(self, count: int, lines: int) -> Array:
        if count > len(self._spare):
            more = max(count - len(self._spare), len(self.layout.lanes) // 32)
            self.slabs.append(at := self._blocks.take(more * lines * LINE))
            self._spare = np.concatenate([self._spare, lanes_at(at, more, lines, mask=0)])
        taken, self._spare = self._spare[:count], self._spare[count:].copy()
        return taken

    def steps(self) -> Iterator[tuple[int, int]]:
        """Ranges of lists that are each a step's work."""
        count, size = len(self.sizes), len(self.layout.lanes) * self.centroids.code.lines * LINE
        step = max(1, count * STEP_BYTES // max(1, size))
        return ((first, min(first + step, count)) for first in range(0, count, step))

    def average(self, first: int, end: int) -> None:
        some = slice(self.layout.starts[first], self.layout.starts[end])
        self.averaged[some] = masks_of(self.layout.lanes)[some]
        self.centroids.average(self.layout, np.arange(first, min(end, self.centroids.count), dtype=np.uint32))

    def average_grown(self) -> None:
        """Those that have grown by half since this last averaged them: their rows did not choose them by centroid."""
        grown = np.flatnonzero(2 * self.sizes[:-1] > 3 * self._grown_to[:-1])
        starts, self._grown_to[grown] = self.layout.starts, self.sizes[grown]
        blocks = spans(starts[grown], starts[grown + 1] - starts[grown])
        self.averaged[blocks] = masks_of(self.layout.lanes)[blocks]
        self.centroids.average(self.layout, grown.astype(np.uint32))

    def sweep(self, live: Pointer, first: int, end: int) -> int:
        """Zeroes the dead rows in a range of lists, averages those that had any again, and returns how many.

        It works in place. A reader that meets a lane half zeroed finds the row dead, and a centroid half written is a
        blend of two that are nearly the same.
        """
        starts, lanes = self.layout  # which may change here: no thread runs beside a purge, and readers have a copy
        some, starts = slice(starts[first], starts[end]), starts[first : end + 1]
        by_block, code = np.empty(some.stop - some.start, np.uint8), self.centroids.code
        count: int = lib.zero_dead(self._blocks.arena.base, u64(lanes[some]), len(by_block), *code, live, u8(by_block))
        if not count:
            return 0
        owners = Layout(starts, lanes).owners()
        lost = np.bincount(owners, by_block, end - first).astype(np.int64)
        self.sizes[first:end] -= lost
        np.copyto(self.averaged[some], masks_of(lanes)[some], where=lost[owners] > 0)
        changed = (np.flatnonzero(lost[: self.centroids.count - first]) + first).astype(np.uint32)
        self.centroids.average(self.layout, changed)
        return count

    def store_layout(self) -> None:
        if self.layout_at:
            self._blocks.retire(self.layout_at)
        self.layout_at = self.layout.store(self._blocks)

    def packed(self) -> bytes:
        return self.centroids.packed(self.layout_at, len(self.layout.lanes))
