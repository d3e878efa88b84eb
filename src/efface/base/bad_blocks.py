"""A bad sector, or a block that fails a file system's checksum, gives the same error as a disk or server that is away.

So a block is bad only if it fails again and again while the storage around it answers. It then reads as `FILLER`, and
each format's own checksums find the damage, as they would find a flipped bit.
"""

import errno
import os
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

T = TypeVar("T")

BLOCK_BYTES = 4096
FILLER = b"\xff"  # zeros would pass for something that was erased, or never written
TRIES, PAUSE_S = 8, 0.05  # on the node's own disk, whose files the other nodes can replace

_ERRORS = errno.EIO, errno.EBADMSG, errno.EUCLEAN  # ext4 and XFS give the last two for their own checksums


def may_be_bad_block(error: BaseException) -> bool:
    return isinstance(error, OSError) and error.errno in _ERRORS


def read_around(path: Path, start: int = 0, end: int | None = None) -> bytes:
    """That range, with filler for each block that fails. A file that cannot even be opened is one such block."""
    try:
        with path.open("rb", buffering=0) as file:
            size = os.fstat(file.fileno()).st_size
            end, first = min(size, size if end is None else end), start - start % BLOCK_BYTES
            blocks = b"".join(_block(file.fileno(), at) for at in range(first, end, BLOCK_BYTES))
            return blocks[start - first : max(start, end) - first]
    except OSError as error:
        if not may_be_bad_block(error):
            raise
        return FILLER * BLOCK_BYTES


def _block(descriptor: int, at: int) -> bytes:
    for _ in range(2):
        try:
            return os.pread(descriptor, BLOCK_BYTES, at)
        except OSError as error:
            if not may_be_bad_block(error):
                raise
    return FILLER * BLOCK_BYTES


def read_own(
    folder: Path,
    read: Callable[[], T],
    if_bad: Callable[[], T],
    is_suspect: Callable[[BaseException], bool] = may_be_bad_block,
) -> T:
    """Of a file on the node's own disk. Raises OSError if a write beside the file shows that the disk is away."""
    for _ in range(TRIES):
        try:
            return read()
        except Exception as error:
            if not is_suspect(error):
                raise
        time.sleep(PAUSE_S)
        _try_a_write(folder)
    return if_bad()


def read_own_file(path: Path) -> bytes:
    return read_own(path.parent, path.read_bytes, lambda: read_around(path))


def _try_a_write(folder: Path) -> None:
    """A read would do, but closing one of SQLite's files drops the process's locks on it."""
    try:
        with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
            file.write(FILLER)
            os.fsync(file.fileno())
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT):
            raise
