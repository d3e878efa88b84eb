"""What a row keeps in memory while the budget allows: its fine vector, its locator and its hit, end to end in pages."""

from array import array

import numpy as np
from msgspec import Struct

from efface.engine.index.batch import Fine
from efface.engine.index.heap import Blocks
from efface.engine.index.kernel import SIGNS, Array, copy_spans, ffi, lib, u32
from efface.engine.index.lanes import Code, padded
from efface.engine.index.rows import ON_DISK, UNCOUNTED, Rows

LOCATOR_BYTES = 8

_MOST_PAGE_BYTES = 1 << 20
_LEAST_WASTED_BYTES = 16 << 10  # Past this and a third of all, what is left of emptier pages is moved.
_FULL_SHARE = 0.8
_ROWS_A_LOOK = 1 << 14


class Page(Struct, gc=False):
    at: int
    end: int  # of what has been written
    limit: int
    owners: "array[int]"  # the rows that were put in it, in order
    counted: int = UNCOUNTED


def fine_bytes(dim: int) -> int:
    return padded(dim) * (1 if dim > lib.WIDEST_NARROW else 2) + 4


def _spans_of(rows: Array, dim: int) -> tuple[Array, Array]:
    """The start and the size of each row's payload. That of a row on disk starts below zero."""
    places = rows["place"].view(np.int64)
    before = (rows["chunk"] // lib.HAS_VECTOR).astype(np.int64) * fine_bytes(dim) + LOCATOR_BYTES
    return (places >> lib.HIT_BITS) - before, before + (places & (1 << lib.HIT_BITS) - 1)


class Payloads:
    __slots__ = ("_blocks", "_cached_until", "_kept_bytes", "_open", "_rows", "_written_bytes", "any_on_disk", "pages")

    def __init__(self, blocks: Blocks, rows: Rows) -> None:
        self._blocks, self._rows = blocks, rows
        self.pages: dict[int, Page] = {}
        self._open: Page | None = None
        self._kept_bytes = self._written_bytes = 0
        self.any_on_disk = False  # perhaps
        self._cached_until = 0  # no live row below this is on disk

    def note_on_disk(self, numbers: "array[int]") -> None:
        self.any_on_disk = True
        if self._cached_until and numbers:
            self._cached_until = min(self._cached_until, *numbers)

    def next_on_disk(self, most: int) -> Array:
        """Some live rows that are, which the caller must cache. It may find none, and yet not have looked at all."""
        rows, first = self._rows, self._cached_until
        end = min(first + _ROWS_A_LOOK, rows.high_water)
        found = np.flatnonzero((rows.table["place"][first:end] >= ON_DISK) & (rows.live[first:end] != 0))[:most] + first
        self._cached_until = int(found[0]) if len(found) else end
        self.any_on_disk = self._cached_until < rows.high_water
        return found.astype(np.uint32)

    def write(self, numbers: "array[int]", fine: Fine, code: Code) -> None:
        """For rows that are on disk."""
        if fine.hits.count(b"\n") != len(numbers) or len(fine.vectors) != 4 * code.dim * fine.vector_count:
            raise ValueError("each row needs a hit, and each vector the slice's size")  # The kernel trusts both.
        size = len(fine.hits) + (LOCATOR_BYTES - 1) * len(numbers) + fine.vector_count * fine_bytes(code.dim)
        rows, given = (self._rows.pointer, u32(numbers), len(numbers)), (fine.vectors, code.dim, SIGNS, fine.hits)
        lib.write_payloads(self._blocks.arena.base, self._place(size, numbers), *rows, *given)
        self._rows.cached += len(numbers)

    def _place(self, size: int, owners: "array[int]") -> int:
        page = self._open
        if page is None or page.end + size > page.limit:
            self._close()
            room = max(size, min(self._kept_bytes // 8, _MOST_PAGE_BYTES))
            at = self._blocks.take(room)
            page = self._open = self.pages[at] = Page(at, at, at + room, array("I"))
        page.owners.extend(owners)
        page.end, page.counted = page.end + size, UNCOUNTED
        self._kept_bytes, self._written_bytes = self._kept_bytes + size, self._written_bytes + size
        return page.end - size

    def _close(self) -> None:
        if page := self._open:
            self._blocks.shrink(page.at, page.end - page.at)
            page.limit, self._open = page.end, None

    def wipe(self, released: Array, dim: int) -> None:
        self._close()  # so that no page lists a row twice
        starts, sizes = _spans_of(released[released["place"] < ON_DISK], dim)
        copy_spans(self._blocks.arena.base, starts, ffi.NULL, starts, sizes)
        self._kept_bytes -= int(sizes.sum())
        if len(starts):
            pages = sorted(self.pages)
            for after in set(np.searchsorted(pages, starts, "right").tolist()):
                self.pages[pages[after - 1]].counted = UNCOUNTED

    @property
    def is_wasteful(self) -> bool:
        return self._written_bytes - self._kept_bytes > max(_LEAST_WASTED_BYTES, self._kept_bytes / 2)

    def tidy_oldest(self, dim: int) -> None:
        """Moves what is left of it. One that is nearly full only goes to the back of the line."""
        self._close()
        page = next(iter(self.pages.values()))
        numbers, starts, sizes = self._spans(page, dim)
        if (size := int(sizes.sum())) > _FULL_SHARE * (page.end - page.at):
            self.pages[page.at] = self.pages.pop(page.at)
            return
        if size:
            targets = self._place(size, array("I", numbers.tobytes())) + np.cumsum(sizes) - sizes
            copy_spans(base := self._blocks.arena.base, targets, base, starts, sizes)
            self._rows.table["place"].view(np.int64)[numbers] += targets - starts << lib.HIT_BITS
        self._drop(page, size)

    def evict_oldest(self, dim: int) -> None:
        page = next(iter(self.pages.values()))
        if page is self._open:
            self._close()
        numbers, _, sizes = self._spans(page, dim)
        self.note_on_disk(page.owners)
        places = self._rows.table["place"]
        places[numbers] = self._blocks.arena.unaligned[(places[numbers] >> lib.HIT_BITS) - LOCATOR_BYTES] | ON_DISK
        self._rows.cached -= len(numbers)
        self._drop(page, int(sizes.sum()))

    def _spans(self, page: Page, dim: int) -> tuple[Array, Array, Array]:
        """The rows whose payloads are still in the page, and the start and size of each."""
        numbers = np.array(page.owners)
        starts, sizes = _spans_of(self._rows.table.take(numbers), dim)
        here = (starts >= page.at) & (starts < page.end)
        return numbers[here], starts[here], sizes[here]

    def _drop(self, page: Page, kept_bytes: int) -> None:
        self._kept_bytes -= kept_bytes
        self._written_bytes -= page.end - page.at
        self._blocks.retire(self.pages.pop(page.at).at)
