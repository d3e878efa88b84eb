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

_WIDEST_FOR_FOUR_BITS = 192  # Wider vectors average the error of two bits away.
_CODE_ERROR = {4: 0.108, 2: 0.365}  # relative, with that of the query's eight bits


def padded(dim: int) -> int:
    return dim + -dim % 32


class Code(NamedTuple):
    dim: int
    bits: int

    @staticmethod
    @cache
    def of(dim: int) -> "Code":
        return Code(dim, 4 if dim <= _WIDEST_FOR_FOUR_BITS else 2)

    @property
    def lines(self) -> int:
        return 1 + (self.dim + 31 >> 5) * self.bits

    @property
    def deviation(self) -> float:
        """Of the estimate of a cosine near 0."""
        return _CODE_ERROR[self.bits] / math.sqrt(padded(self.dim) or 1)


def lanes_at(offset: int, count: int, lines: int, mask: int = ALL_LANES) -> Array:
    return np.arange(count, dtype=np.uint64) * (lines * LINE << 16) + (offset << 16 | mask)


def masks_of(lanes: Array) -> Array:
    return lanes.view(np.uint16)[::4]


def codes_in(arena: Arena, lines: int) -> Array:
    """Every lane that there could be, by its tag's offset in words: the tag, and then its word of each line."""
    return np.ndarray((len(arena.bytes) // 4 - LANES * lines, lines), np.uint32, arena.bytes, 0, (4, LINE))


def tags_at(lanes: Array, places: Array) -> Array:
    """The offsets in words of some lanes, which are counted through all these blocks."""
    at: Array = (lanes.view(np.int64)[places >> 4] >> 18) + (places & 15)
    return at


def tags_in(arena: Arena, lanes: Array) -> Array:
    tags: Array = arena.lines.take(lanes.view(np.int64) >> 22).view(np.uint32)
    return tags


def counting(lanes: Array) -> Array:
    """For each lane, its bit of the mask."""
    return np.unpackbits(masks_of(lanes).copy().view(np.uint8), bitorder="little").view(bool)


def rows_in(arena: Arena, lanes: Array) -> tuple[Array, Array, Array]:
    """Of each row: its tag's offset, its number, and the place of its block."""
    tags = tags_in(arena, lanes)
    places = np.logical_and(counting(lanes), tags).nonzero()[0]
    return tags_at(lanes, places).view(np.uint64) * 4, tags[places] >> 8, places >> 4


def zero_dead(arena: Arena, lanes: Array, lines: int, live: Array) -> Array:
    """Zeroes the lanes of dead rows. Returns, for each block, the mask of those."""
    tags = tags_in(arena, lanes)
    is_dead = (live.take(tags >> 8) == 0) & (tags != 0)
    codes_in(arena, lines)[tags_at(lanes, is_dead.nonzero()[0])] = 0
    return np.packbits(is_dead, bitorder="little").view(np.uint16)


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

    def append(self, arena: Arena, codes: bytes, numbers: Array, lines: int) -> None:
        """Of rows that are not yet live. There must be room."""
        tagged = np.frombuffer(codes, np.uint32).reshape(-1, lines).copy()
        tagged[:, 0] |= numbers << 8
        places, self.count = np.arange(self.count, self.count + len(numbers)), self.count + len(numbers)
        codes_in(arena, lines)[tags_at(np.frombuffer(self.lanes, np.uint64), places)] = tagged

    @property
    def used(self) -> Array:
        return np.frombuffer(self.lanes[: self.blocks], np.uint64)

    @property
    def blocks(self) -> int:
        return -(-self.count // LANES)
