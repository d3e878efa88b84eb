"""Codes lie in blocks of 16 lanes. An array of `Lanes` names blocks, each with a mask of its lanes that count."""

import math
from array import array
from functools import cache
from typing import NamedTuple

import numpy as np

from efface.engine.index.arena import LINE, Arena
from efface.engine.index.heap import Blocks
from efface.engine.index.kernel import Array

LANES, ALL_LANES = 16, 0xFFFF
COLUMN_OF = np.arange(LANES) % 8 * 2 + np.arange(LANES) // 8  # each lane, where bytes lie side by side

_WIDEST_FOR_FOUR_BITS = 192  # Wider vectors average the error of two bits away.
_CODE_ERROR = {4: 0.111, 2: 0.365}  # relative, with that of the query's six bits
_SIGNS_ERROR = 0.755  # the same, of the signs alone, by which two-bit codes are sifted


def padded(dim: int) -> int:
    return dim + -dim % 32


class Code(NamedTuple):
    dim: int
    bits: int
    axis: int = 0  # its offset, if only what lies across it is coded (axis.py)

    @staticmethod
    @cache
    def of(dim: int) -> "Code":
        return Code(dim, 4 if dim <= _WIDEST_FOR_FOUR_BITS else 2)

    @property
    def lines(self) -> int:
        return 1 + padded(self.dim) * self.bits // 32 + bool(self.axis)

    @property
    def deviation(self) -> float:
        """Of the estimate of a cosine near 0."""
        return _CODE_ERROR[self.bits] / math.sqrt(padded(self.dim) or 1)

    @property
    def sifting_deviation(self) -> float:
        return _SIGNS_ERROR / math.sqrt(padded(self.dim) or 1)


def lanes_at(offset: int, count: int, lines: int, mask: int = ALL_LANES) -> Array:
    return np.arange(count, dtype=np.uint64) * (lines * LINE << 16) + (offset << 16 | mask)


def masks_of(lanes: Array) -> Array:
    return lanes.view(np.uint16)[::4]


def columns_of(blocks: Array) -> Array:
    """Of centroids, as (block, line, lane): the bytes after their tags, as (block, byte, column)."""
    return blocks[:, 1:].view(np.uint8).reshape(len(blocks), 4 * (blocks.shape[1] - 1), LANES)


def rows_in(arena: Arena, lanes: Array) -> tuple[Array, Array, Array]:
    """Of each row: its tag's offset, its number, and the place of its block."""
    offsets = lanes >> 16
    tags = arena.lines.take((offsets // LINE).view(np.int64)).view(np.uint32)
    counts = np.unpackbits(masks_of(lanes).copy().view(np.uint8), bitorder="little")
    places = np.logical_and(counts, tags).nonzero()[0]
    blocks = places >> 4
    return offsets[blocks] + (places.view(np.uint64) & 15) * 4, tags[places] >> 8, blocks


class Loose:
    """The newest codes, in the order that they came. Every search scans them, until they are sorted into lists."""

    __slots__ = ("count", "holes", "lanes", "slabs", "step")

    def __init__(self, step: int = 1) -> None:
        self.step = step  # blocks that it takes at a time, at least
        self.lanes = array("Q")
        self.slabs: list[int] = []
        self.count = self.holes = 0

    def grow(self, blocks: Blocks, count: int, lines: int) -> None:
        """Makes room for `count` more."""
        more, size = (
            max(-(-(self.count + count) // LANES) - len(self.lanes), len(self.lanes) // 4, self.step),
            lines * LINE,
        )
        self.slabs.append(at := blocks.take(more * size))
        self.lanes.extend(range(at << 16 | ALL_LANES, at + more * size << 16, size << 16))

    def next_tags(self, count: int) -> Array:
        """The offsets of the tags of so many more."""
        places = range(self.count, self.count + count)
        return np.array([(self.lanes[at // LANES] >> 16) + 4 * (at % LANES) for at in places], np.uint64)

    @property
    def blocks(self) -> int:
        return -(-self.count // LANES)
