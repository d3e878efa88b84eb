"""Who has which bytes of a writer's region, and when they may be wiped. Free memory is always zero."""

import threading
from bisect import bisect_left, insort

import numpy as np

from efface.engine.index.arena import BUCKETS, HUGE_PAGE, LINE, Arena, Pin

STEP_BYTES = 2 << 20  # about what can be copied or wiped in half a millisecond

_OFFSET_BITS = 44
_SMALL_BYTES = 8 << 20  # A heap starts with small pages, and a free stretch keeps as much, since it is used next.
_LEAST_HOLE_BYTES = 64 << 10
_ZEROS = memoryview(bytes(16 << 10))


class Heap:
    """Best fit, with neighbours joined. Threads may call it."""

    def __init__(self, arena: Arena, slot: int) -> None:
        self.arena, self._used = arena, arena.claim(slot)
        self._lock = threading.Lock()
        self._by_size: list[int] = []  # of free stretches: size << _OFFSET_BITS | start
        self._ends: dict[int, int] = {}  # by their starts
        self._starts: dict[int, int] = {}  # by their ends
        self._huge: set[int] = set()
        self._small_until = arena.region(slot) + _SMALL_BYTES
        self._add(arena.region(slot) + 8 * BUCKETS, arena.region(slot + 1))

    @property
    def used_bytes(self) -> int:
        return self.arena.words[self._used]

    def take(self, size: int, used: int) -> int:
        """Only the first `used` bytes cost memory, until `use` says otherwise."""
        with self._lock:
            place = bisect_left(self._by_size, size << _OFFSET_BITS)
            if place == len(self._by_size):
                raise MemoryError("the index has outgrown this machine's memory")
            start = self._by_size.pop(place) % (1 << _OFFSET_BITS)
            end = self._ends.pop(start)
            del self._starts[end]
            if start + size < end:
                self._add(start + size, end)
            if used < size:
                self._give_back(start + used, start + size)
            self.arena.words[self._used] += used
        if used >= HUGE_PAGE or not self._huge.issuperset((start // HUGE_PAGE, (start + used) // HUGE_PAGE)):
            self._make_huge(start, used)
        return start

    def use(self, start: int, size: int) -> None:
        with self._lock:
            self.arena.words[self._used] += size
        self._make_huge(start, size)

    def _make_huge(self, start: int, size: int) -> None:
        for page in range(max(start, self._small_until) // HUGE_PAGE, (start + size - 1) // HUGE_PAGE + 1):
            if page not in self._huge:
                self._huge.add(page)
                self.arena.make_huge(page)

    def give(self, start: int, size: int, used: int) -> None:
        with self._lock:
            self.arena.words[self._used] -= used
            low, high = self._starts.get(start, start), self._ends.get(start + size, start + size)
            if low < start:
                self._remove(low, start)
            if high > start + size:
                self._remove(start + size, high)
            self._add(low, high)
            if high - low > 2 * _SMALL_BYTES:
                near = 2 * _SMALL_BYTES + HUGE_PAGE
                self._give_back(max(low + _SMALL_BYTES, start - near), min(high, start + size + near))

    def trim(self) -> None:
        """Gives back the huge pages that `give` has kept for reuse. It may take long, so it is for a thread.

        Once the budget is spent it gives back narrow holes too, though the pages around those are then small.
        """
        is_short = self.arena.spare_bytes <= 0
        with self._lock:
            least = _LEAST_HOLE_BYTES if is_short else HUGE_PAGE
            wide = self._by_size[bisect_left(self._by_size, least << _OFFSET_BITS) :]
        for start in (stretch % (1 << _OFFSET_BITS) for stretch in wide):
            with self._lock:
                self._give_back(start, end := self._ends.get(start, start))
                if is_short:
                    self.arena.give_back(start, min(end, start + HUGE_PAGE))
                    self.arena.give_back(max(start, end - HUGE_PAGE), end)

    def _give_back(self, start: int, end: int) -> None:
        for page in self._huge.intersection(range(-(-start // HUGE_PAGE), end // HUGE_PAGE)):
            self._huge.remove(page)
            self.arena.give_back(page * HUGE_PAGE, (page + 1) * HUGE_PAGE)

    def _add(self, start: int, end: int) -> None:
        self._ends[start], self._starts[end] = end, start
        insort(self._by_size, end - start << _OFFSET_BITS | start)

    def _remove(self, start: int, end: int) -> None:
        del self._ends[start], self._starts[end]
        del self._by_size[bisect_left(self._by_size, end - start << _OFFSET_BITS | start)]


class Blocks:
    """One slice's blocks. A block that is retired is wiped once every reader that could see it has left."""

    __slots__ = ("_heap", "_leaving", "_queue", "_scope", "arena", "held", "retired_bytes", "retirements", "sizes")

    def __init__(self, heap: Heap, scope: int) -> None:
        self._heap, self.arena, self._scope = heap, heap.arena, scope
        self.sizes: dict[int, tuple[int, int]] = {}  # of all that are not wiped: reserved, and used
        self._leaving: list[int] = []
        self._queue: list[tuple[int, list[Pin], list[int]]] = []  # its number, who may see them, the blocks
        self.held: list[int] | None = None  # while a thread runs, what it may be reading
        self.retired_bytes = self.retirements = 0

    def take(self, size: int, reserved: int = 0) -> int:
        size = _whole_lines(size)
        reserved = _whole_lines(reserved) if reserved > size else size
        offset = self._heap.take(reserved, size)
        self.sizes[offset] = reserved, size
        return offset

    def store(self, data: bytes) -> int:
        offset = self.take(len(data))
        self.arena.bytes[offset : offset + len(data)] = data
        return offset

    def extend(self, offset: int, size: int) -> bool:
        """Into what was reserved, if that is enough."""
        (reserved, used), size = self.sizes[offset], _whole_lines(size)
        if size <= reserved:
            self._heap.use(offset + used, size - used)
            self.sizes[offset] = reserved, size
        return size <= reserved

    def shrink(self, offset: int, size: int) -> None:
        """The rest must still be zero."""
        (reserved, used), size = self.sizes[offset], _whole_lines(size)
        if size < reserved:
            self._heap.give(offset + size, reserved - size, used - size)
            self.sizes[offset] = size, size

    def free(self, offset: int) -> None:
        """Wipes a block that no reader can see."""
        reserved, used = self.sizes.pop(offset)
        self._zero(offset, used)
        self._heap.give(offset, reserved, used)

    def _zero(self, offset: int, size: int) -> None:
        if size <= len(_ZEROS):
            self.arena.bytes[offset : offset + size] = _ZEROS[:size]
        else:
            self.arena.array(offset, size, np.uint8).fill(0)

    def retire(self, offset: int) -> None:
        """What points to the block must be replaced before the next turn of the loop."""
        self._leaving.append(offset)
        self.retired_bytes += self.sizes[offset][1]

    def retire_after_thread(self, offset: int) -> None:
        if self.held is None:
            self.retire(offset)
        else:
            self.held.append(offset)

    def retire_all(self) -> None:
        self._leaving, self._queue = list(self.sizes), []
        self.retired_bytes = sum(used for _, used in self.sizes.values())

    def readers(self) -> list[Pin]:
        """Who is reading now. No other reader can see what has been retired so far."""
        pins = self.arena.pins(self._scope)
        if self._leaving:
            self.retirements += 1
            self._queue.append((self.retirements, pins, self._leaving))
            self._leaving = []
        return pins

    def retired_until(self, retirements: int) -> int:
        return sum(len(offsets) for number, _, offsets in self._queue if number <= retirements)

    def reclaim(self) -> bool:
        """Wipes one step's worth, and says whether more could be wiped now."""
        self.readers()
        left = STEP_BYTES
        while self._queue and not ((first := self._queue[0])[1] and self.arena.any_held(first[1])):
            offsets = first[2]
            while offsets and left > 0:
                used = self.sizes[offsets[-1]][1]
                if used > STEP_BYTES:
                    self._zero(offsets[-1] + used - STEP_BYTES, STEP_BYTES)
                    self.shrink(offsets[-1], used - STEP_BYTES)
                    used = STEP_BYTES
                else:
                    self.free(offsets.pop())
                left -= max(used, len(_ZEROS))
                self.retired_bytes -= used
            if offsets:
                return True
            del self._queue[0]
        return False


def _whole_lines(size: int) -> int:
    return size + -size % LINE or LINE
