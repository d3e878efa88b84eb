"""From the number by which lineage names a record to its row in the table, and back.

A primary gives out numbers one after another, so they are kept in pages. A number's *slot* is its place among all the
pages, and is all that its row has to store.
"""

from array import array
from bisect import bisect_left
from sys import getsizeof

import numpy as np

from efface.engine.digest_index import column, lengthen
from efface.engine.heads import Rows, distinct
from efface.engine.lineage.encoding import Numbers

DEAD = 1 << 31  # beside the row, so that the door judges a lineage without visiting its rows
_PAGE_BITS = 6
_IN_PAGE = (1 << _PAGE_BITS) - 1


class Numbering:
    """The first page is never filled, and stands for all numbers that have none."""

    __slots__ = ("_highs", "_sorted_highs", "_sorted_pages", "rows")

    def __init__(self) -> None:
        self.rows = array("I", [0]) * (1 << _PAGE_BITS)  # by slot
        self._highs = array("Q", [0])  # by page: the bits that its numbers share
        self._sorted_highs, self._sorted_pages = array("Q", [(1 << 64) - 1]), array("I", [0])  # with an end mark

    @property
    def nbytes(self) -> int:
        return sum(map(getsizeof, (self, self.rows, self._highs, self._sorted_highs, self._sorted_pages)))

    def number_in(self, slot: int) -> int:
        return self._highs[slot >> _PAGE_BITS] << _PAGE_BITS | slot & _IN_PAGE

    def numbers_in(self, slots: Rows) -> Numbers:
        numbers: Numbers = column(self._highs).take(slots >> _PAGE_BITS) << _PAGE_BITS | slots & _IN_PAGE
        return numbers

    def row_of(self, number: int) -> int:
        """With DEAD, as in `rows_of`."""
        at = bisect_left(self._sorted_highs, high := number >> _PAGE_BITS)
        return self.rows[self._sorted_pages[at] << _PAGE_BITS | number & _IN_PAGE] * (self._sorted_highs[at] == high)

    def rows_of(self, numbers: Numbers) -> Rows:
        return column(self.rows).take(self._slots(numbers))

    def add(self, number: int) -> int:
        """Its slot."""
        if (high := number >> _PAGE_BITS) == self._highs[-1] and high:  # numbers mostly come one after another
            return len(self._highs) - 1 << _PAGE_BITS | number & _IN_PAGE
        at = bisect_left(self._sorted_highs, high)
        if self._sorted_highs[at] != high:
            self._sorted_highs.insert(at, high)
            self._sorted_pages.insert(at, len(self._highs))
            self._highs.append(high)
            lengthen(self.rows, len(self._highs) << _PAGE_BITS)
        return self._sorted_pages[at] << _PAGE_BITS | number & _IN_PAGE

    def add_all(self, numbers: Numbers) -> Rows:
        slots = self._slots(numbers)
        if not len(highs := distinct(numbers[slots <= _IN_PAGE] >> _PAGE_BITS)):
            return slots
        places, pages = column(self._sorted_highs).searchsorted(highs), len(self._highs) + np.arange(len(highs))
        self._sorted_highs = array("Q", np.insert(column(self._sorted_highs), places, highs).tobytes())
        self._sorted_pages = array("I", np.insert(column(self._sorted_pages), places, pages).tobytes())
        self._highs.frombytes(highs.tobytes())
        lengthen(self.rows, len(self._highs) << _PAGE_BITS)
        return self._slots(numbers)

    def _slots(self, numbers: Numbers) -> Rows:
        highs, known = numbers >> _PAGE_BITS, column(self._sorted_highs)
        places = known.searchsorted(highs)
        pages = column(self._sorted_pages).take(places) * (known.take(places) == highs)
        slots: Rows = pages << _PAGE_BITS | (numbers & _IN_PAGE).astype(np.uint32)
        return slots
