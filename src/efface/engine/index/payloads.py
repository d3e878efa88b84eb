"""What a row keeps in memory while the budget allows: its fine vector, its locator and its hit, end to end in pages."""

from array import array

import numpy as np
from msgspec import Struct

from efface.engine.index.batch import Fine
from efface.engine.index.heap import Blocks
from efface.engine.index.kernel import SIGNS, Array, lib, u32, u64
from efface.engine.index.lanes import padded
from efface.engine.index.rows import Rows

ON_DISK = 1 << 63
LOCATOR_BYTES = 8

_MOST_PAGE_BYTES = 1 << 20
_LEAST_WASTED_BYTES = 16 << 10  # Past this and a third of all, what is left of emptier pages is moved.
_FULL_SHARE = 0.8


class Page(Struct, gc=False):
    at: int
    end: int  # of what has been written
    limit: int
    owners: "array[int]"  # the rows that were put in it, in order


def fine_bytes(dim: int) -> int:
    return 2 * padded(dim) + 4


class Payloads:
    __slots__ = ("_blocks", "_kept_bytes", "_open", "_rows", "_written_bytes", "any_on_disk", "pages")

    def __init__(self, blocks: Blocks, rows: Rows) -> None:
        self._blocks, self._rows = blocks, rows
        self.pages: dict[int, Page] = {}
        self._open: Page | None = None
        self._kept_bytes = self._written_bytes = 0
        self.any_on_disk = False  # perhaps

    def write(self, numbers: "array[int]", fine: Fine, vectors: int, dim: int) -> None:
        """For rows that are on disk, of which so many have a vector."""
        if fine.hits.count(b"\n") != len(numbers) or len(fine.vectors) != 4 * dim * vectors:
            raise ValueError("each row needs a hit, and each vector the slice's size")  # The kernel trusts both.
        at = self._place(len(fine.hits) + (LOCATOR_BYTES - 1) * len(numbers) + vectors * fine_bytes(dim), numbers)
        rows = self._rows.pointer, u32(numbers), len(numbers)
        lib.write_payloads(self._blocks.arena.base, at, *rows, fine.vectors, dim, SIGNS, fine.hits)

    def _place(self, size: int, owners: "array[int]") -> int:
        page = self._open
        if page is None or page.end + size > page.limit:
            self._close()
            room = max(size, min(self._kept_bytes // 8, _MOST_PAGE_BYTES))
            at = self._blocks.take(room)
            page = self._open = self.pages[at] = Page(at, at, at + room, array("I"))
        page.owners.extend(owners)
        page.end += size
        self._kept_bytes, self._written_bytes = self._kept_bytes + size, self._written_bytes + size
        return page.end - size

    def _close(self) -> None:
        if page := self._open:
            self._blocks.shrink(page.at, page.end - page.at)
            page.limit, self._open = page.end, None

    def note_wiped(self, size: int) -> None:
        self._close()  # so that no page lists a row twice
        self._kept_bytes -= size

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
            lib.copy_spans(self._blocks.arena.base, u64(starts), u64(targets), u64(sizes), len(starts))
            self._rows.table["place"][numbers] += targets - starts << lib.HIT_BITS
        self._drop(page, size)

    def evict_oldest(self, dim: int) -> None:
        page = next(iter(self.pages.values()))
        if page is self._open:
            self._close()
        numbers, _, sizes = self._spans(page, dim)
        self.any_on_disk = True
        places = self._rows.table["place"]
        unaligned: Array = np.ndarray(page.end - page.at, np.uint64, self._blocks.arena.bytes, page.at, (1,))
        places[numbers] = unaligned[(places[numbers] >> lib.HIT_BITS) - (LOCATOR_BYTES + page.at)] | ON_DISK
        self._drop(page, int(sizes.sum()))

    def _spans(self, page: Page, dim: int) -> tuple[Array, Array, Array]:
        """The rows whose payloads are still in the page, and the start and size of each."""
        numbers = np.array(page.owners)
        rows = self._rows.table.take(numbers)
        hits, sizes = np.divmod(rows["place"], 1 << lib.HIT_BITS)
        before = (rows["chunk"] // lib.HAS_VECTOR).astype(np.uint64) * fine_bytes(dim) + LOCATOR_BYTES
        here = (hits >= page.at) & (hits < page.end)
        return numbers[here], (hits - before)[here], (before + sizes)[here]

    def _drop(self, page: Page, kept_bytes: int) -> None:
        self._kept_bytes -= kept_bytes
        self._written_bytes -= page.end - page.at
        self._blocks.retire(self.pages.pop(page.at).at)
