"""Checks each page that SQLite reads where `cksumvfs` does not: in the write-ahead log, and against zeros.

SQLite gives each frame of the write-ahead log a checksum, but looks at it only when it opens the file after a crash.
https://sqlite.org/fileformat2.html#the_write_ahead_log

It then takes the frames before the first damaged one, and lays them over the database, which a checkpoint may have
given newer pages. So each checkpoint first leaves a note of how far the log must be sound.
"""

import contextlib
import functools
import math
import os
import struct
import threading
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

import apsw
import apsw.sqlite_extra
import numpy as np
from numpy.typing import NDArray

from efface.base.bad_blocks import read_own, read_own_file

PAGE_BYTES = 4096
CHECKSUM_BYTES = 8

_RESERVED_AT = 20  # in a database's header; any other value than CHECKSUM_BYTES turns `cksumvfs` off
_BLANK = bytes(PAGE_BYTES)
_LOG_HEADER_BYTES = 32
_FRAME_HEADER = struct.Struct(">II8xII")  # the page's number, the database's size if it commits, and the checksum
_FRAME_BYTES = _FRAME_HEADER.size + PAGE_BYTES
_SALT_AT, _FRAME_SALT_AT = slice(16, 24), slice(8, 16)  # it is new whenever the log begins again
_NOTE = struct.Struct(">8sQ")  # a salt and a length, before their checksum
_NOTHING_COPIED = _NOTE.pack(b"", 0)

_committed: dict[str, bytes] = {}  # by database: the note of its last commit. Any connection may make the checkpoint
_synced: dict[str, bytes] = {}  # by database: the note that a checkpoint would have to leave now


@functools.cache
def checked_vfs() -> "_CheckedVfs":
    apsw.sqlite_extra.load(apsw.Connection(":memory:"), "cksumvfs")
    return _CheckedVfs()


class _CheckedVfs(apsw.VFS):
    name, base = "checked", "cksmvfs"

    def __init__(self) -> None:
        super().__init__(self.name, self.base)

    def xOpen(self, name: str | apsw.URIFilename | None, flags: list[int]) -> apsw.VFSFile:
        kind: Callable[[str, Any, Any], apsw.VFSFile] = apsw.VFSFile
        if flags[0] & apsw.SQLITE_OPEN_MAIN_DB:
            kind = _Database
        elif flags[0] & apsw.SQLITE_OPEN_WAL:
            kind = _WriteAheadLog
        return kind(self.base, name, flags)

    def xDelete(self, filename: str, syncdir: bool) -> None:
        if filename.endswith("-wal"):
            _write_note(filename.removesuffix("-wal"), _NOTHING_COPIED)
        super().xDelete(filename, syncdir)


class _File(apsw.VFSFile):
    def __init__(self, vfs: str, name: str | apsw.URIFilename, flags: list[int]) -> None:
        super().__init__(vfs, name, flags)
        self._path = name if isinstance(name, str) else name.filename()
        self._database, self._folder = self._path.removesuffix("-wal"), Path(self._path).parent
        self._descriptor: int | None = None  # never closed, since that would drop this process's locks on the file

    def xRead(self, amount: int, offset: int) -> bytes:
        """A page that the disk cannot read is as damaged as one that fails its checksum."""
        read = functools.partial(super().xRead, amount, offset)
        return read_own(self._folder, read, lambda: _damaged(offset), lambda error: isinstance(error, apsw.IOError))

    def xSync(self, flags: int) -> None:
        """apsw's own holds the GIL, so a thread would stop the event loop. Its first call also syncs the folder."""
        if self._descriptor is not None:
            try:
                return os.fdatasync(self._descriptor)
            except OSError as error:  # which a duty would try again, though the kernel has dropped the pages
                raise apsw.IOError(f"a sync has failed: {error.strerror}") from error
        if threading.current_thread() is not threading.main_thread():
            self._descriptor = os.open(self._path, os.O_RDONLY)
        return super().xSync(flags)


class _Database(_File):
    def xWrite(self, data: Any, offset: int) -> None:
        """It is written only by a checkpoint, which has just synced the log."""
        if note := _synced.pop(self._database, None):
            _write_note(self._database, note)
        super().xWrite(data, offset)

    def xRead(self, amount: int, offset: int) -> bytes:
        data = super().xRead(amount, offset)
        if offset:
            if amount == PAGE_BYTES and _BLANK.startswith(data):
                _damaged(offset)
        elif len(data) > _RESERVED_AT and data[_RESERVED_AT] != CHECKSUM_BYTES:
            _damaged(offset)
        return data


class _WriteAheadLog(_File):
    _uncommitted_at = math.inf  # this connection's frames from here on may get their checksums only at the commit

    def xWrite(self, data: Any, offset: int) -> None:
        if not offset:  # the database has all that it held
            _committed[self._database] = b""
            _write_note(self._database, _NOTHING_COPIED)
        super().xWrite(data, offset)
        if len(data) == _FRAME_HEADER.size:  # it comes after its page, in which `cksumvfs` must first put a checksum
            commits = _FRAME_HEADER.unpack(data)[1]
            self._uncommitted_at = math.inf if commits else min(offset, self._uncommitted_at)
            if commits:
                _committed[self._database] = _NOTE.pack(bytes(data[_FRAME_SALT_AT]), offset + _FRAME_BYTES)

    def xTruncate(self, newsize: int) -> None:
        _write_note(self._database, _NOTHING_COPIED)
        super().xTruncate(newsize)

    def xSync(self, flags: int) -> None:
        note = _committed.get(self._database, b"")  # first, since another thread may commit meanwhile
        super().xSync(flags)
        _synced[self._database] = note

    def xRead(self, amount: int, offset: int) -> bytes:
        start = offset - _FRAME_HEADER.size
        if amount != PAGE_BYTES or start >= self._uncommitted_at:
            return super().xRead(amount, offset)
        # A checksum goes on from the one that ends the header before.
        before = start if start == _LOG_HEADER_BYTES else start - PAGE_BYTES
        data = super().xRead(offset + amount - before + CHECKSUM_BYTES, before - CHECKSUM_BYTES)
        if not _is_sound(data[:CHECKSUM_BYTES], frame := data[start - before + CHECKSUM_BYTES :]):
            _damaged(offset)
        return frame[_FRAME_HEADER.size :]


def _write_note(database: str, note: bytes) -> None:
    """In place, so that only the first needs room. A disk that fails here will fail SQLite's own write."""
    with (
        contextlib.suppress(OSError),
        open(os.open(f"{database}-copied", os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file,
    ):
        file.write(note + zlib.crc32(note).to_bytes(4))
        file.flush()
        os.fdatasync(file.fileno())


def lacks_copied_frames(database: Path) -> bool:
    """Whether the write-ahead log would now end before frames that a checkpoint has copied. Ask before opening."""
    note, log = (
        read_own_file(path) if (path := Path(f"{database}-{end}")).exists() else b"" for end in ("copied", "wal")
    )
    if zlib.crc32(note[: _NOTE.size]).to_bytes(4) != note[_NOTE.size :]:
        return False
    (salt, length), previous = _NOTE.unpack_from(note), log[_LOG_HEADER_BYTES - CHECKSUM_BYTES : _LOG_HEADER_BYTES]
    if not _is_sound_header(log[:_LOG_HEADER_BYTES]):
        return bool(length)
    for at in range(_LOG_HEADER_BYTES, length if salt == log[_SALT_AT] else 0, _FRAME_BYTES):
        frame = log[at : at + _FRAME_BYTES]
        if frame[_FRAME_SALT_AT] != salt or not _is_sound(previous, frame):
            return True
        previous = frame[_FRAME_HEADER.size - CHECKSUM_BYTES : _FRAME_HEADER.size]
    return False


def _is_sound_header(header: bytes) -> bool:
    if len(header) != _LOG_HEADER_BYTES or not any(header):
        return False
    a = b = 0
    for x, y in struct.iter_unpack("=II", header[:-CHECKSUM_BYTES]):
        a = (a + x + b) & 0xFFFFFFFF
        b = (b + y + a) & 0xFFFFFFFF
    return struct.pack(">II", a, b) == header[-CHECKSUM_BYTES:]


def _is_sound(previous: bytes, frame: bytes) -> bool:
    if len(frame) != _FRAME_BYTES:
        return False
    page, _, *checksum = _FRAME_HEADER.unpack_from(frame)
    summed = struct.pack("=II", *struct.unpack(">II", previous)) + frame[:8] + frame[_FRAME_HEADER.size :]
    return bool(page and (_weights() @ np.frombuffer(summed, np.uint32)).tolist() == checksum)


@functools.cache
def _weights() -> NDArray[np.uint32]:
    """SQLite's loop, `a += x + b; b += y + a` for each two words, as a matrix. The first two words are `a` and `b`."""
    words = 2 + (8 + PAGE_BYTES) // 4
    a, b = np.eye(2, words, dtype=np.uint32)
    for at in range(2, words, 2):
        a += b
        a[at] = 1
        b += a
        b[at + 1] = 1
    return np.stack([a, b])


def _damaged(offset: int) -> NoReturn:
    """It is reported as `cksumvfs` reports a wrong checksum."""
    apsw.log(apsw.SQLITE_IOERR_DATA, message := f"the page at {offset} is damaged")
    raise apsw.CorruptError(message)
