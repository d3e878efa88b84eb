"""Many small reads of many files in one call: from the page cache alone, through it, or past it.

Where the system refuses a faster way, as a container may, a slower one takes its place (journal/cold-reads.md).
"""

import errno
import fcntl
import mmap
import os
import resource
import threading
from array import array
from collections.abc import Callable, Sequence
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import Protocol

import numpy as np
from msgspec import Struct, field

from efface.base.disk import Disk
from efface.engine.index.kernel import NUMBERS, Pointer, ffi, i64, lib

_ROOM_BYTES = 8 << 20
_MOST_OPEN_FILES, _CLOSED_AT_ONCE = 1 << 17, 256
_OTHER_FILES = 6144  # a serving process's clients and peers.
_FROM_CACHE, _THROUGH_CACHE, _JOINED_GAP = map(int, (lib.FROM_CACHE, lib.THROUGH_CACHE, lib.JOINED_GAP))
_SECTORS = 512, 4096  # to which a disk may want direct reads aligned


class Spans(Struct):
    """In columns. Those of one group lie together, and groups are numbered from 0."""

    paths: list[str] = field(default_factory=list)
    offsets: list[int] = field(default_factory=list)
    sizes: list[int] = field(default_factory=list)
    groups: list[int] = field(default_factory=list)

    def some(self, places: list[int]) -> "Spans":
        numbers = [[column[place] for place in places] for column in (self.offsets, self.sizes, self.groups)]
        return Spans([self.paths[place] for place in places], *numbers)


class SpanReader(Protocol):
    """Each gives a span's bytes: fewer at the end of its file, and none if they cannot be read. Any thread may call."""

    def cached(self, spans: Spans) -> list[bytes]:
        """It never waits for the disk, and may give up on a group at its first miss."""

    def read(self, spans: Spans, misses: list[int]) -> list[bytes]:
        """Adds to each group's `misses` the spans that the page cache lacked."""

    def read_directly(self, spans: Spans) -> list[bytes]:
        """What the page cache lacks is read past it, if that can be done."""

    def unwiped_buffers(self) -> int:
        """Of those that no read is using."""


class DiskSpans:
    """One by one, through any `Disk`."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk

    def cached(self, spans: Spans) -> list[bytes]:
        return [self._read(*span, False) for span in zip(spans.paths, spans.offsets, spans.sizes, strict=True)]

    def read(self, spans: Spans, misses: list[int]) -> list[bytes]:
        found = self.cached(spans)
        for place, size in enumerate(spans.sizes):
            misses[spans.groups[place]] += not found[place]
            if len(found[place]) < size:
                found[place] = self._read(spans.paths[place], spans.offsets[place], size, True)
        return found

    def read_directly(self, spans: Spans) -> list[bytes]:
        return self.read(spans, _no_misses(spans))

    def unwiped_buffers(self) -> int:
        return 0

    def _read(self, path: str, offset: int, size: int, may_wait: bool) -> bytes:
        try:
            if may_wait and size > _ROOM_BYTES:  # it may be a damaged length
                size = min(size, self._disk.size(path))
            return bytes((self._disk.read if may_wait else self._disk.read_cached)(path, offset, size))
        except OSError:
            return b""


class _File(int):
    """A descriptor that closes with its last reference, so none is taken from a thread that is using it."""

    def __del__(self, close: Callable[[int], None] = os.close) -> None:
        close(self)


class _Room:
    """What one call at a time reads into. It is all zeros between calls."""

    def __init__(self, size: int) -> None:
        self.bytes = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
        self.pointer = ffi.from_buffer(self.bytes)
        self.queue = 0

    def __del__(self) -> None:
        if self.queue:
            lib.close_queue(self.queue)


class FileSpans:
    """In native loops, with descriptors of its own, for which Linux reads nothing ahead."""

    def __init__(self, root: Path) -> None:
        limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        self._root, self._most_open = root, min(_MOST_OPEN_FILES, max(limit // 4, limit - limit // 16 - _OTHER_FILES))
        with suppress(OSError):  # each later growth of the table of descriptors would stop the loop for many ms
            os.close(fcntl.fcntl(2, fcntl.F_DUPFD_CLOEXEC, self._most_open))
        self._files: dict[str, _File] = {}
        self._direct_files: dict[str, _File] = {}
        self._lock = threading.Lock()
        self._idle: list[_Room] = []
        self._sectors = list(_SECTORS)  # those that the disk has not refused

    def cached(self, spans: Spans) -> list[bytes]:
        file_of = self._files.get
        files = [file_of(path) or self._open_cached(path) for path in spans.paths]
        return self._call(_FROM_CACHE, spans, files, self._room(spans))[0]

    def read(self, spans: Spans, misses: list[int]) -> list[bytes]:
        counted = ffi.new(NUMBERS, misses)
        found = self._through_cache(spans, counted)
        misses[:] = counted
        # Another process empties a file before it deletes it, and the name may be in use again.
        if b"" in found:
            self._read_again(spans, found, self._files)
        return found

    def read_directly(self, spans: Spans) -> list[bytes]:
        if not (sectors := self._sectors) or _bytes_of(spans, sectors[0]) > _ROOM_BYTES:
            return self.read(spans, _no_misses(spans))
        room = self._take_idle() or _Room(_ROOM_BYTES)
        room.queue = room.queue or lib.open_queue()
        if not room.queue:
            self._sectors = []
            return self.read(spans, _no_misses(spans))
        direct = self._opened(spans.paths, self._direct_files, os.O_DIRECT)
        has_room = 2 * len(self._direct_files) < self._most_open  # to open each twice, which opening anew is not worth
        files = self._opened(spans.paths, self._files, 0) if has_room else [self._files.get(p, -1) for p in spans.paths]
        found, got = self._call(sectors[0], spans, files, room, direct=direct)
        if b"" in found:
            if {-errno.EINVAL, -errno.EPERM, -errno.ENOSYS}.intersection(got):
                self._sectors = self._sectors and sectors[1:]
            self._read_again(spans, found, self._direct_files, self._files)
        return found

    def unwiped_buffers(self) -> int:
        rooms = [room for _ in self._idle.copy() if (room := self._take_idle())]
        unwiped = sum(bool(np.frombuffer(room.bytes, np.uint64).max()) for room in rooms)
        self._idle += rooms
        return unwiped

    def _through_cache(self, spans: Spans, misses: Pointer) -> list[bytes]:
        files = self._opened(spans.paths, self._files, 0)
        return self._call(_THROUGH_CACHE, spans, files, self._room(spans), misses)[0]

    def _read_again(self, spans: Spans, found: list[bytes], *opened: dict[str, _File]) -> None:
        """Those that gave nothing, from files that are opened anew."""
        again = spans.some(places := [place for place, data in enumerate(found) if not data])
        with self._lock:
            for files in opened:
                for path in again.paths:
                    files.pop(path, None)
        for place, data in zip(places, self._through_cache(again, _no_misses(again)), strict=True):
            found[place] = data

    def _opened(self, paths: list[str], files: dict[str, _File], flags: int) -> list[int]:
        return [files.get(path) or self._open(path, files, flags) for path in paths]

    def _make_room(self) -> None:
        """Not on the loop, since the last close of a deleted file may wait for the disk."""
        if self._is_full():
            with self._lock:
                files = max(self._files, self._direct_files, key=len)
                closed = [files.pop(path) for path in [*islice(files, min(_CLOSED_AT_ONCE, len(files) // 8 + 1))]]
            closed.clear()

    def _is_full(self) -> bool:
        return len(self._files) + len(self._direct_files) >= self._most_open

    def _open_cached(self, path: str) -> int:
        file = -1 if self._is_full() else lib.open_cached(os.fsencode(f"{self._root}/{path}"))
        return file if file < 0 else self._keep(_File(file), path, self._files)

    def _open(self, path: str, files: dict[str, _File], flags: int) -> int:
        try:
            file = _File(os.open(f"{self._root}/{path}", os.O_RDONLY | flags))
        except OSError as error:
            if flags and error.errno == errno.EINVAL:  # this file system has no direct reads
                self._sectors = []
            return -1
        self._make_room()
        return self._keep(file, path, files)

    def _keep(self, file: _File, path: str, files: dict[str, _File]) -> int:
        with suppress(OSError):
            os.posix_fadvise(file, 0, 0, os.POSIX_FADV_RANDOM)
        with self._lock:
            files[path] = file
        return file

    def _room(self, spans: Spans) -> _Room:
        size = _bytes_of(spans)
        return _Room(size) if size > _ROOM_BYTES else self._take_idle() or _Room(_ROOM_BYTES)

    def _take_idle(self) -> _Room | None:
        try:
            return self._idle.pop()
        except IndexError:
            return None

    def _call(
        self,
        way: int,
        spans: Spans,
        files: list[int],
        room: _Room,
        misses: Pointer = ffi.NULL,
        direct: Sequence[int] = (),
    ) -> tuple[list[bytes], list[int]]:
        """The bytes of each span, and their count or -errno."""
        count, data = len(files), room.bytes
        packed = array("q", files + spans.offsets + spans.sizes + spans.groups)
        packed.extend(direct)
        packed.frombytes(bytes(8 * (14 * count - len(packed))))  # for the loop's own columns
        used = lib.read_spans(i64(packed), count, room.pointer, way, misses, room.queue)
        starts, got = packed[5 * count : 6 * count], packed[6 * count : 7 * count].tolist()
        found = [data[start : start + size] if size > 0 else b"" for start, size in zip(starts, got, strict=True)]
        lib.wipe_room(room.pointer, used)
        if len(data) == _ROOM_BYTES:
            self._idle.append(room)
        return found, got


def _no_misses(spans: Spans) -> list[int]:
    return [0] * (spans.groups[-1] + 1)


def _bytes_of(spans: Spans, sector: int = 0) -> int:
    return sum(spans.sizes) + (_JOINED_GAP + 2 * sector) * len(spans.sizes)
