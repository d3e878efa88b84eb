"""A part's table of rows. A row is one chunk: it is added dead, switched live, hidden, and released for reuse."""

from array import array

import numpy as np

from efface.base.digests import DIGEST_BYTES
from efface.engine.index.batch import ARTIFACT, RECORD
from efface.engine.index.heap import Blocks
from efface.engine.index.kernel import NUMBERS, Array, Pointer, ffi, lib, u8, u32

MOST_ROWS = 1 << 24
NO_ROW = 0xFFFFFFFF
ROW = np.dtype([("key", "V16"), ("place", "u8"), ("next", "u4"), ("words", "u2"), ("chunk", "u2")])

_RESERVING_FROM, _RESERVED = 1 << 15, 8  # A large table reserves room to grow in, so that it is seldom copied.
_SLOTS_AN_ITEM, _MOST_FILLED = 2.2, 0.75
_ROW_POINTER, _BYTE_POINTER, _SLOT_POINTER = map(ffi.typeof, ("Row *", "uint8_t *", "uint32_t *"))


class Rows:
    """Each row has a byte that says whether a search may return it, and hiding sets that to 0."""

    __slots__ = (
        *("_blocks", "_filled", "_free", "_slot_count", "_slots", "_slots_at", "at", "capacity", "hidden", "hides"),
        *("high_water", "live_at", "live_count", "live_pointer", "pointer", "taken", "tally"),
    )

    def __init__(self, blocks: Blocks) -> None:
        self._blocks = blocks
        self.at = self.live_at = self.capacity = self.high_water = 0
        self.taken = self.live_count = 0
        self.tally = ffi.new("int64_t[3]")  # of the live rows: their words, and how many there are of each kind
        self.hidden = array("I")  # what the next purge removes
        self.hides = 0  # how many rows have ever been hidden
        self._free = array("I")
        self._slots_at = self._slot_count = self._filled = 0  # the table of keys, which only the writer reads
        self.pointer: Pointer = None
        self.live_pointer: Pointer = None
        self._slots: Pointer = None

    @property
    def table(self) -> Array:
        return self._blocks.arena.array(self.at, self.high_water, ROW)

    @property
    def live(self) -> Array:
        return self._blocks.arena.array(self.live_at, self.high_water, np.uint8)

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

    def reserve(self, count: int, items: int) -> None:
        """For so many more, so that no table is copied or filled again as they come."""
        if self.high_water + count > self.capacity:
            self._grow(min(MOST_ROWS, self.high_water + count))
        if self._filled + items > _MOST_FILLED * self._slot_count:
            self._renew_slots(int(items / _MOST_FILLED / _SLOTS_AN_ITEM * 1.25))

    def of_items(self, keys: bytes, chunks: Array) -> Array:
        """The rows of items with so many chunks each, end to end. NO_ROW for those of an item that is not live."""
        numbers = np.full(int(chunks.sum()), NO_ROW, np.uint32)
        if found := self.find(keys):
            lib.list_rows(self.pointer, found, u32(chunks.astype(np.uint32)), len(chunks), u32(numbers))
        return numbers

    def _grow(self, capacity: int) -> None:
        capacity += -capacity % 8
        self.at, self.live_at = self._grown(self.at, capacity, ROW.itemsize), self._grown(self.live_at, capacity, 1)
        self.capacity, base = capacity, self._blocks.arena.base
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

    def find(self, keys: bytes) -> Pointer | None:
        """The first live row of each key, or NO_ROW. None if there is none at all."""
        if not self.live_count:
            return None
        firsts = ffi.new(NUMBERS, count := len(keys) // DIGEST_BYTES)
        found = lib.find_items(self.pointer, self.live_pointer, self._slots, self._slot_count, keys, count, firsts)
        return firsts if found else None

    def _renew_slots(self, more: int) -> None:
        if self._slots_at:
            self._blocks.free(self._slots_at)
        firsts = self._firsts() if self.live_count else b""
        self._filled, self._slot_count = len(firsts), max(16, int(_SLOTS_AN_ITEM * (len(firsts) + more)))
        self._slots_at = self._blocks.take(4 * self._slot_count)
        self._slots = ffi.cast(_SLOT_POINTER, self._blocks.arena.base + self._slots_at)
        lib.note_items(self.pointer, self._slots, self._slot_count, u32(firsts), len(firsts))

    def _firsts(self) -> Array:
        return np.flatnonzero((self.table["chunk"] & lib.HAS_VECTOR - 1 == 0) & (self.live != 0)).astype(np.uint32)

    def show(self, firsts: Pointer, kinds: bytes, scratch: Pointer, log: Pointer) -> None:
        """No live item of the part may have the key of one of these."""
        lib.note_items(self.pointer, self._slots, self._slot_count, firsts, len(kinds))
        self._filled += len(kinds)
        self._switch(firsts, kinds, scratch, log)

    def hide(self, firsts: Pointer, scratch: Pointer, log: Pointer) -> None:
        count = -self._switch(firsts, bytes(len(firsts)), scratch, log)
        self.hidden.frombytes(ffi.buffer(scratch, 4 * count))
        self.hides += count

    def _switch(self, firsts: Pointer, values: bytes, switched: Pointer, log: Pointer) -> int:
        """Returns how many more rows are live."""
        tally = self.tally
        lib.switch_items(self.pointer, self.live_pointer, firsts, len(values), values, switched, tally, log)
        before, self.live_count = self.live_count, tally[RECORD] + tally[ARTIFACT]
        return int(self.live_count - before)

    def release(self, numbers: "array[int]", dim: int) -> int:
        """Of rows that are in no list or run that a reader can still see. Returns the bytes of their payloads."""
        self._free.extend(numbers[::-1])
        self.taken -= len(numbers)
        some = u32(numbers), len(numbers)
        self._filled -= lib.forget_items(self.pointer, self._slots, self._slot_count, *some)
        return int(lib.wipe_rows(self._blocks.arena.base, self.pointer, *some, dim))


class Sweep:
    """The rows that one purge removes: those that were hidden when it began.

    A row that is hidden later stays whole until the next, since a search that began before may still count on it.
    """

    def __init__(self, rows: Rows) -> None:
        self.count, self.hides, self._rows = len(rows.hidden), rows.hides, rows
        self._stays = np.ones(rows.capacity, np.uint8)
        self._stays[np.array(rows.hidden)] = 0

    @property
    def stays(self) -> Pointer:
        """A byte for each row that there is now, which is 0 if it goes."""
        if more := self._rows.capacity - len(self._stays):
            self._stays = np.pad(self._stays, (0, more), constant_values=1)
        return u8(self._stays)
