"""Checks each page that SQLite reads where `cksumvfs` does not: in the write-ahead log, and against zeros.

SQLite gives each frame of the write-ahead log a checksum, but looks at it only when it opens the file after a crash.
https://sqlite.org/fileformat2.html#the_write_ahead_log
"""

import functools
import math
import struct
from collections.abc import Callable
from typing import Any, NoReturn

import apsw
import apsw.sqlite_extra
import numpy as np
from numpy.typing import NDArray

PAGE_BYTES = 4096
CHECKSUM_BYTES = 8

_RESERVED_AT = 20  # in a database's header; any other value than CHECKSUM_BYTES turns `cksumvfs` off
_BLANK = bytes(PAGE_BYTES)
_LOG_HEADER_BYTES = 32
_FRAME_HEADER = struct.Struct(">II8xII")  # the page's number, the database's size if it commits, and the checksum
_FRAME_BYTES = _FRAME_HEADER.size + PAGE_BYTES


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


class _Database(apsw.VFSFile):
    def xRead(self, amount: int, offset: int) -> bytes:
        data = super().xRead(amount, offset)
        if offset:
            if amount == PAGE_BYTES and _BLANK.startswith(data):
                _damaged(offset)
        elif len(data) > _RESERVED_AT and data[_RESERVED_AT] != CHECKSUM_BYTES:
            _damaged(offset)
        return data


class _WriteAheadLog(apsw.VFSFile):
    _uncommitted_at = math.inf  # this connection's frames from here on may get their checksums only at the commit

    def xWrite(self, data: Any, offset: int) -> None:
        super().xWrite(data, offset)
        if len(data) == _FRAME_HEADER.size:
            self._uncommitted_at = math.inf if _FRAME_HEADER.unpack(data)[1] else min(offset, self._uncommitted_at)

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
