"""The shared memory that holds a node's index. It has no name, is on no disk, and is left out of core dumps.

It is a header, then a region for each writer: a directory of parts, and a heap. One process writes a region, and any
number read it with no lock. The writer only appends, or builds a new block and switches one word to it, so it may be
paused anywhere. A reader holds a pin while it reads, and throws its answer away if it has lost the pin by the end.
"""

import mmap
import os
import struct
from typing import Any

import numpy as np

from efface.base import memory, resources
from efface.engine.index.kernel import Array, ffi, lib

LINE, HUGE_PAGE = 64, 2 << 20
BUCKETS = 1 << 16
ANY_TENANT = 0

_SHARE_OF_MEMORY = 0.4
_LEAST_REGION_BYTES, _REGION_BYTES_A_BUDGET_BYTE = 16 << 30, 64
_ROOM_TO_GROW = 3  # large tables of rows reserve more than they touch
_MOST_BYTES = 1 << 42
_FORMAT = b"effeidx4"
_HEADER = struct.Struct("8s5Q")  # the format, a region's bytes, the budget, the seed, writers, readers
_MOST_WRITERS, _MOST_READERS = 64, 1024
_THREADS_A_READER = 2  # each has a pin
_CELL = LINE // 8  # words; each of these has its own line
_CHANGES, _USED, _PINS = _CELL, 2 * _CELL, (2 + _MOST_WRITERS) * _CELL
_SCOPE_BITS = 16  # A pin is a count, which is odd while it is held, above the tenants that it is held for.
_TURN = 1 << _SCOPE_BITS
_MAP_FIXED, _MAP_NORESERVE, _MADV_COLLAPSE = 0x10, 0x4000, 25

# An entry of the directory is the kernel's Entry, then the name of its slice, then its folder.
NEXT, ROOT, SWAPS, GENERATION, LIVE, WORDS, HAS_HIDDEN, THINNED, MANY, UNDO_LOG, NAME = range(11)
NAME_FORMAT = struct.Struct("16sII")  # tenant, shard, the folder's bytes

ffi.cdef("""
    char *mmap(char *, size_t, int, int, int, int64_t);
    int munmap(char *, size_t);
    int madvise(char *, size_t, int);
""")
_libc = ffi.dlopen(None)

Pin = tuple[int, int]  # its word, and what that held


def create_arena(writers: int, readers: int, memory_mb: int, nodes: int = 1) -> int:
    """Sparse. Past `memory_mb` (0: a share of the memory, split among `nodes`) it keeps only the compact index."""
    if not (0 < writers <= _MOST_WRITERS and readers <= _MOST_READERS):
        raise OSError(f"cannot make an index for {writers} store and {readers} serving processes")
    memory_bytes = resources.memory_bytes()
    budget_bytes = memory_mb << 20 or int(memory_bytes * _SHARE_OF_MEMORY / nodes)
    # Only address space: the compact index must fit whatever the budget is.
    wanted = _ROOM_TO_GROW * min(memory_bytes, max(_LEAST_REGION_BYTES, budget_bytes * _REGION_BYTES_A_BUDGET_BYTE))
    region_bytes = min(wanted, _MOST_BYTES // writers) // HUGE_PAGE * HUGE_PAGE
    # A secret seed keeps anyone from choosing words that collide. No result depends on it.
    seed = int.from_bytes(os.urandom(8))
    fd = memory.create_shared("efface-index")
    os.ftruncate(fd, HUGE_PAGE + writers * region_bytes)
    os.pwrite(fd, _HEADER.pack(_FORMAT, region_bytes, budget_bytes, seed, writers, readers), 0)
    return fd


def scope_of(tenant: bytes) -> int:
    return int.from_bytes(tenant[:2]) or 1


def next_name(tenant: bytes) -> bytes:
    """By which the directory knows the index of the tenant's next model. It has the same scope and bucket."""
    return tenant[:-1] + bytes([tenant[-1] ^ 1])


class Arena:
    """The mapping lasts as long as this or any view of it, whether or not `fd` stays open."""

    def __init__(self, fd: int) -> None:
        fields = _HEADER.unpack(os.pread(fd, _HEADER.size, 0))
        format_, self.region_bytes, self.budget_bytes, self.seed, self.writers, self.readers = fields
        if format_ != _FORMAT:
            raise OSError("cannot map the index: another version made it")
        size = HUGE_PAGE + self.writers * self.region_bytes
        self.base = _map_aligned(fd, size)
        self.bytes = memoryview(ffi.buffer(self.base, size))
        self.words = self.bytes.cast("Q")
        self.lines = np.frombuffer(self.bytes, f"V{LINE}")
        self.word_pointer = ffi.cast("uint64_t *", self.base)
        self._pins = self.words[_PINS : _PINS + _THREADS_A_READER * self.readers * _CELL : _CELL]
        self._used = self.words[_USED : _USED + self.writers * _CELL : _CELL]

    def array(self, offset: int, count: int, dtype: Any) -> Array:
        return np.frombuffer(self.bytes, dtype, count, offset)

    def swap(self, word: int, expected: int, value: int) -> bool:
        return bool(lib.swap_word(self.word_pointer + word, expected, value))

    def publish(self, word: int, value: int) -> None:
        """Sets a word of the caller's own: after all that it has written, and before anything that it reads next."""
        lib.swap_word(self.word_pointer + word, self.words[word], value)

    # Memory

    def region(self, slot: int) -> int:
        return int(HUGE_PAGE + slot * self.region_bytes)

    def claim(self, slot: int) -> int:
        """Returns the word that counts the writer's bytes."""
        if not 0 <= slot < self.writers or not self.swap(_USED + slot * _CELL, 0, LINE):
            raise OSError(f"cannot write to part {slot} of the index: it is busy, or there is no such part")
        return _USED + slot * _CELL

    @property
    def spare_bytes(self) -> int:
        return int(self.budget_bytes - sum(self._used))

    def make_huge(self, page: int) -> None:
        """Shared memory gets huge pages only on request. Linux before 6.1 refuses, which costs only speed."""
        self.bytes[page * HUGE_PAGE]  # there must be a small page to start from
        _libc.madvise(self.base + page * HUGE_PAGE, HUGE_PAGE, _MADV_COLLAPSE)

    def give_back(self, start: int, end: int) -> None:
        """The whole pages between them."""
        start += -start % mmap.PAGESIZE
        if (size := (end - start) // mmap.PAGESIZE * mmap.PAGESIZE) > 0:
            _libc.madvise(self.base + start, size, mmap.MADV_REMOVE)

    # The directory

    def bucket(self, slot: int, shard: int, tenant: bytes) -> int:
        return self.region(slot) // 8 + (int.from_bytes(tenant[2:6]) + shard) % BUCKETS

    @property
    def changes(self) -> int:
        """While this stays the same, every entry that was found is still in place, and no slice has a new part."""
        return self.words[_CHANGES]

    def count_change(self) -> None:
        while not self.swap(_CHANGES, changes := self.changes, changes + 1):
            pass

    def find(self, shard: int, tenant: bytes, changes: int) -> list[int]:
        """The entries of a slice's parts. The answer means nothing if `changes` is out of date."""
        found = []
        for slot in range(self.writers):
            entry = self.words[self.bucket(slot, shard, tenant)]
            while entry and self.changes == changes:
                if NAME_FORMAT.unpack_from(self.bytes, entry + 8 * NAME)[:2] == (tenant, shard):
                    found.append(entry)
                entry = self.words[entry // 8 + NEXT]
        return found

    def rename(self, entry: int, tenant: bytes) -> None:
        self.bytes[entry + 8 * NAME : entry + 8 * NAME + len(tenant)] = tenant

    def folder(self, entry: int) -> bytes:
        start = entry + 8 * NAME + NAME_FORMAT.size
        return bytes(self.bytes[start : start + NAME_FORMAT.unpack_from(self.bytes, entry + 8 * NAME)[2] % 4096])

    # Pins

    def pin_word(self, slot: int, thread: int = 0) -> int:
        if not 0 <= slot < self.readers:
            raise ValueError(f"the index has no place for serving process {slot}")
        return int(_PINS + (thread * self.readers + slot) * _CELL)

    def pin(self, word: int, scope: int) -> int:
        """Takes it even from a predecessor that was killed in a search."""
        while not self.swap(word, old := self.words[word], mine := ((old >> _SCOPE_BITS) + 1 | 1) * _TURN + scope):
            pass
        return mine

    def unpin(self, word: int, held: int) -> bool:
        """A reader's last step, or a writer's revocation. False if the other came first."""
        return self.swap(word, held, held + _TURN)

    def pins(self, scope: int) -> list[Pin]:
        """Of the readers that may be in the tenant now."""
        return [
            (_PINS + slot * _CELL, pin)
            for slot, pin in enumerate(self._pins)
            if pin & _TURN and pin % _TURN in (ANY_TENANT, scope)
        ]

    def any_held(self, pins: list[Pin]) -> bool:
        return any(self.words[word] == pin for word, pin in pins)


def _map_aligned(fd: int, size: int) -> Any:
    """A huge page needs an address that is aligned as its place in the file is."""
    private = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | _MAP_NORESERVE
    room = _checked(_libc.mmap(ffi.NULL, size + HUGE_PAGE, 0, private, -1, 0))
    start = room + -int(ffi.cast("uintptr_t", room)) % HUGE_PAGE
    base = ffi.gc(start, lambda _, unmap=_libc.munmap: unmap(room, size + HUGE_PAGE))
    _checked(_libc.mmap(base, size, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED | _MAP_FIXED, fd, 0))
    _libc.madvise(base, size, mmap.MADV_DONTDUMP)
    return base


def _checked(address: Any) -> Any:
    if int(ffi.cast("intptr_t", address)) == -1:
        raise OSError(ffi.errno, f"cannot map the index: {os.strerror(ffi.errno)}")
    return address
