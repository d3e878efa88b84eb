"""Puts a part's lists together again at a start, from each row's code and the number of its list.

No centroid was kept, so each is averaged anew from the rows that are left.
"""

import struct
from bisect import bisect_left
from collections.abc import Iterable, Mapping
from zlib import crc32

import numpy as np

from efface.engine.index.arena import LINE
from efface.engine.index.calibration import Rule
from efface.engine.index.heap import Blocks
from efface.engine.index.kernel import Array, Pointer, lib, u16, u32
from efface.engine.index.lanes import LANES, Code, lanes_at, masks_of
from efface.engine.index.lists import Centroids, Layout, Lists
from efface.engine.index.rows import MOST_ROWS
from efface.engine.index.training import lists_for
from efface.engine.storage.index_frames import NO_TRAINING

_PART_SHIFT, _COUNT_SHIFT, _MOST_PARTS = 28, 16, 16
_RULE = struct.Struct("<I4fI2Hf")
LEAST_ROWS_A_LIST = 8  # With fewer, their means are worse centroids than a training would give.


def training_of(part: int, lists: Lists) -> int:
    """Names a training by its part, its number of lists, and 16 bits that tell it from others."""
    if part >= _MOST_PARTS or not lists.centroids.count:
        return NO_TRAINING
    return part << _PART_SHIFT | lists.centroids.count // LANES << _COUNT_SHIFT | crc32(lists.sizes.data) % (1 << 16)


def packed_rule(training: int, rule: Rule) -> bytes:
    """It serves a start until the lists have been calibrated again, which takes seconds. It has the lowest constant."""
    farthest = min([rule.constant, *(band.constant for band in rule.bands), *(spot.constant for spot in rule.spots)])
    return _RULE.pack(training, *rule._replace(constant=farthest)[:8])


def stored_rule(training: int, packed: Iterable[bytes]) -> Rule | None:
    found = (_RULE.unpack(each) for each in packed if each)
    return next((Rule(*fields) for its_training, *fields in found if its_training == training), None)


def lists_in(training: int) -> int:
    return training % (1 << _PART_SHIFT) // (1 << _COUNT_SHIFT) * LANES


def part_of(training: int) -> int:
    return training >> _PART_SHIFT


def planned_rows(training: int, code: Code) -> int:
    return bisect_left(range(MOST_ROWS), lists_in(training), key=lambda rows: lists_for(rows, code))


def worth_restoring(census: Mapping[int, Array]) -> dict[int, int]:
    """For each part, the training that placed most rows. Numbers of an earlier one remain until they are replaced."""
    rows = {training: int(sizes.sum()) for training, sizes in census.items()}
    return {
        part_of(training): training
        for training in sorted(rows, key=rows.__getitem__)
        if 0 < LEAST_ROWS_A_LIST * lists_in(training) <= rows[training] <= MOST_ROWS
    }


class Restoring:
    """Codes lie end to end where their lists will be, since a row then touches two lines and not one for each word.

    `sizes` may count rows that never come.
    """

    def __init__(self, blocks: Blocks, code: Code, training: int, sizes: Array) -> None:
        self._blocks, self.code, self.training, self._count = blocks, code, training, lists_in(training)
        self._room = np.pad(sizes, (0, max(0, self._count + 1 - len(sizes))))[: self._count + 1]
        self._starts = np.append(0, np.cumsum(-(-self._room // LANES)))
        self._sizes = np.zeros_like(self._room)
        self._cursors = (LANES * self._starts[:-1]).astype(np.uint32)
        self.expected_rows = int(self._room.sum())
        self._at = blocks.take(int(self._starts[-1]) * code.lines * LINE)

    def reserve(self, homes: Array) -> bool:
        """Room for rows that `scatter` is given next. False if there is none."""
        coming = np.bincount(homes, minlength=len(self._room))
        if len(coming) > len(self._room) or (self._sizes + coming > self._room).any():
            return False
        self._sizes += coming
        return True

    def scatter(self, codes: bytes | bytearray, numbers: Pointer, homes: Array) -> None:
        slab = u32(self._blocks.arena.array(self._at, int(self._starts[-1]) * LANES * self.code.lines, np.uint32))
        lib.scatter_codes(slab, u32(self._cursors), u16(homes), numbers, len(homes), u32(codes), self.code.lines)
        self.expected_rows -= len(homes)

    def lists(self) -> Lists | None:
        """Unpublished. It may run on a thread."""
        if not self._sizes.any():
            self._blocks.free(self._at)
            return None
        code = self.code
        count = int(self._starts[-1])
        lib.arrange_blocks(self._blocks.arena.base + self._at, count, code.dim, code.bits)
        lists, blocks = Lists(self._blocks, Centroids(self._blocks, code, self._count)), np.diff(self._starts)
        lanes, left = lanes_at(self._at, count, code.lines), (self._sizes + LANES * self._starts[:-1]).repeat(blocks)
        masks_of(lanes)[:] = (1 << (left - LANES * np.arange(count)).clip(0, LANES)) - 1
        lists.adopt(Layout(self._starts.astype(np.uint32), lanes), self._sizes, self._at)
        return lists
