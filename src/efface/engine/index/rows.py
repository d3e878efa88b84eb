"""A part's table of rows. A row is one chunk: it is added dead, switched live, hidden, and released for reuse."""

from array import array
from typing import NamedTuple

import numpy as np

from efface.base.digests import DIGEST_BYTES
from efface.engine.index.batch import RECORD, Batch
from efface.engine.index.heap import Blocks
from efface.engine.index.kernel import Array, Pointer, ffi, lib, u16, u32, u64

MOST_ROWS = 1 << 24
NO_ROW, ON_DISK = 0xFFFFFFFF, 1 << 63
UNCOUNTED = -1  # verification's note of a list, run or page that it must read again (recount.py)
ROW = np.dtype([("key", "V16"), ("place", "u8"), ("next", "u4"), ("words", "u2"), ("chunk", "u2")])

_RESERVING_FROM, _RESERVED = 1 << 15, 8  # A large table reserves room to grow in, so that it is seldom copied.
_SUMMED_BY_NUMPY = 256
_SLOTS_AN_ITEM, _MOST_FILLED = 2.2, 0.75
_NO_TABLE: Array = np.zeros(0, ROW)
_NO_LIVE: Array = np.zeros(0, np.uint8)
_ROW_POINTER, _BYTE_POINTER, _SLOT_POINTER = map(ffi.typeof, ("Row *", "uint8_t *", "uint32_t *"))


class Added(NamedTuple):
    numbers: Array
    words: Array
    firsts: Array  # the place among these of each item's first


class Rows:
    """Each row has a byte that says whether a search may return it, and hiding sets that to 0."""

    __slots__ = (
        *("_blocks", "_filled", "_free", "_slot_count", "_slots", "_slots_at", "at", "capacity", "hidden", "hides"),
        *("high_water", "live_at", "live_count", "live_pointer", "pointer", "taken", "live_words", "live_records"),
        *("cached", "live_vectors", "_table", "_live"),
    )

    def __init__(self, blocks: Blocks) -> None:
        self._blocks = blocks
        self.at = self.live_at = self.capacity = self.high_water = 0
        self.taken = self.live_count = 0
        self.live_words = self.live_records = 0  # the words of the live rows, and how many of those rows are of records
        self.live_vectors = self.cached = 0  # for verification: live rows with a vector, and rows with a payload
        self.hidden = array("I")  # what the next purge removes
        self.hides = 0  # how many rows have ever been hidden
        self._free = array("I")
        self._slots_at = self._slot_count = self._filled = 0  # the table of keys, which only the writer reads
        self.pointer: Pointer = None
        self.live_pointer: Pointer = None
        self._slots: Pointer = None
        self._table, self._live = _NO_TABLE, _NO_LIVE

    @property
    def table(self) -> Array:
        return self._table[: self.high_water]

    @property
    def live(self) -> Array:
        return self._live[: self.high_water]

    def reserve(self, count: int, items: int) -> None:
        """For so many more, so that no table is copied or filled again as they come."""
        if self.high_water + count > self.capacity:
            self._grow(min(MOST_ROWS, self.high_water + count))
        if self._filled + items > _MOST_FILLED * self._slot_count:
            self._renew_slots(int(items / _MOST_FILLED / _SLOTS_AN_ITEM * 1.25))

    def of_items(self, keys: bytes, chunks: Array) -> Array:
        """The rows of items with so many chunks each, end to end. NO_ROW for those of an item that is not live."""
        numbers, (counts, found) = np.full(int(chunks.sum()), NO_ROW, np.uint32), self.find(keys)
        is_there = counts == chunks
        numbers[is_there.repeat(chunks)] = found[is_there.repeat(counts)]
        return numbers

    def take(self, count: int, items: int) -> "array[int]":
        numbers = self._free[: -count - 1 : -1]
        del self._free[-count:]
        end = self.high_water + count - len(numbers)
        if end > self.capacity:
            self._grow(min(MOST_ROWS, end + min(end // 4, _RESERVING_FROM // 2)))
        if len(numbers) + 64 > count:
            numbers.extend(range(self.high_water, end))
        else:
            numbers.frombytes(np.arange(self.high_water, end, dtype=np.uint32).tobytes())
        self.high_water, self.taken = end, self.taken + count
        if self._filled + items > _MOST_FILLED * self._slot_count:
            self._renew_slots(items)
        return numbers

    def _grow(self, capacity: int) -> None:
        capacity += -capacity % 8
        self.at, self.live_at = self._grown(self.at, capacity, ROW.itemsize), self._grown(self.live_at, capacity, 1)
        self.capacity, arena, base = capacity, self._blocks.arena, self._blocks.arena.base
        self._table, self._live = arena.array(self.at, capacity, ROW), arena.array(self.live_at, capacity, np.uint8)
        self.pointer = ffi.cast(_ROW_POINTER, base + self.at)
        self.live_pointer = ffi.cast(_BYTE_POINTER, base + self.live_at)

    def _grown(self, old: int, capacity: int, each: int) -> int:
        blocks, size = self._blocks, self.high_water * each
        if old and blocks.extend(old, capacity * each):
            return old
        reserved = min(MOST_ROWS, _RESERVED * capacity) if capacity * each >= _RESERVING_FROM * ROW.itemsize else 0
        new = blocks.take(capacity * each, reserved * each)
        if old:
            blocks.arena.bytes[new : new + size] = blocks.arena.bytes[old : old + size]
            blocks.retire_after_thread(old)
        return new

    def write(self, numbers: Array, batch: Batch, words: Array, documents: Pointer) -> Added:
        """They begin dead, and on disk. Their documents in the open run are written too."""
        counts, words = batch.chunk_counts, np.minimum(words, 0xFFFF).astype(np.uint16)
        columns = batch.keys, u32(counts), u64(batch.locators), batch.has_vector, u16(words)
        lib.add_rows(self.pointer, u32(numbers), batch.items, *columns, documents)
        return Added(numbers, words, counts.cumsum(dtype=np.intp) - counts)

    def find(self, keys: bytes) -> tuple[Array, Array]:
        """How many live rows each of some distinct keys has, and those rows, end to end."""
        counts, found = np.zeros(len(keys) // DIGEST_BYTES, np.uint32), np.empty(self.live_count, np.uint32)
        if not self.live_count:
            return counts, found
        table = self.pointer, self.live_pointer, self._slots, self._slot_count
        return counts, found[: lib.find_items(*table, keys, len(counts), u32(counts), u32(found), len(found))]

    def _renew_slots(self, more: int) -> None:
        if self._slots_at:
            self._blocks.free(self._slots_at)
        firsts = self._firsts()
        self._filled, self._slot_count = len(firsts), max(16, int(_SLOTS_AN_ITEM * (len(firsts) + more)))
        self._slots_at = self._blocks.take(4 * self._slot_count)
        self._slots = ffi.cast(_SLOT_POINTER, self._blocks.arena.base + self._slots_at)
        self._set_slots(firsts)

    def _firsts(self) -> Array:
        return np.flatnonzero((self.table["chunk"] & lib.HAS_VECTOR - 1 == 0) & (self.live != 0)).astype(np.uint32)

    def _set_slots(self, firsts: Array, forget: bool = False) -> int:
        return int(lib.set_slots(self.pointer, self._slots, self._slot_count, u32(firsts), len(firsts), forget))

    def show(self, added: Added, batch: Batch) -> None:
        """No live item of the part may have the key of one of these."""
        self._set_slots(added.numbers[added.firsts])
        self._filled += batch.items
        self._live[added.numbers] = kinds = np.frombuffer(batch.kinds, np.uint8).repeat(batch.chunk_counts)
        self._count(1, kinds, added.words, batch.vector_count)

    def hide(self, numbers: Array) -> None:
        places = numbers.astype(np.intp)
        rows = self._table.take(places)
        self._count(-1, self._live[places], rows["words"], int(np.count_nonzero(rows["chunk"] >= lib.HAS_VECTOR)))
        self._live[places] = 0
        self.hidden.frombytes(numbers.tobytes())
        self.hides += len(numbers)

    def _count(self, sign: int, kinds: Array, words: Array, vectors: int) -> None:
        self.live_count += sign * len(kinds)
        self.live_records += sign * kinds.tobytes().count(RECORD)
        self.live_words += sign * (sum(words.tolist()) if len(words) < _SUMMED_BY_NUMPY else int(words.sum()))
        self.live_vectors += sign * vectors

    def release(self, numbers: "array[int]") -> Array:
        """Of rows that are in no list or run that a reader can still see. Returns what they were."""
        self._free.extend(numbers[::-1])
        self.taken -= len(numbers)
        table, some = self.table, np.frombuffer(numbers, np.uint32)
        released = table.take(some)
        self.cached -= int(np.count_nonzero(released["place"] < ON_DISK))
        self._filled -= self._set_slots(some[released["chunk"] % lib.HAS_VECTOR == 0], forget=True)
        table.view("V32")[some] = bytes(ROW.itemsize)
        return released
