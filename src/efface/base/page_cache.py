"""Reads of only what is in memory. A Python built for an old glibc, as conda-forge's is, cannot ask for them."""

import ctypes
import os
import stat
import struct

_RWF_NOWAIT = 8
_IOVEC = struct.Struct("PN")

_OPENAT2, _AT_FDCWD, _RESOLVE_CACHED = 437, -100, 0x20  # the call has this number on every processor
_OPEN_HOW = struct.pack("3Q", os.O_RDONLY | os.O_CLOEXEC | os.O_NONBLOCK | os.O_NOATIME, 0, _RESOLVE_CACHED)

_syscall = ctypes.PyDLL(None).syscall
_syscall.argtypes = ctypes.c_long, ctypes.c_int, ctypes.c_char_p, ctypes.c_char_p, ctypes.c_size_t
_preadv2 = ctypes.CDLL(None, use_errno=True).preadv2
_preadv2.argtypes = ctypes.c_int, ctypes.c_char_p, ctypes.c_int, ctypes.c_int64, ctypes.c_int
_preadv2.restype = ctypes.c_ssize_t


def read_without_waiting(fd: int, offset: int, length: int) -> bytearray:
    """Stops short of what is not in the page cache, and raises `BlockingIOError` if that is the first byte."""
    data = bytearray(length + 1)  # An empty buffer has no address.
    size = _preadv2(fd, _IOVEC.pack(ctypes.addressof(ctypes.c_char.from_buffer(data)), length), 1, offset, _RWF_NOWAIT)
    if size < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    del data[size:]
    return data


def read_if_cached(path: str, start: int, end: int | None, most_bytes: int) -> bytes | None:
    """That range of a plain file, if it is short and neither its name nor its bytes need the disk. Else None."""
    if (fd := _syscall(_OPENAT2, _AT_FDCWD, os.fsencode(path), _OPEN_HOW, len(_OPEN_HOW))) < 0:
        return None
    try:
        status = os.fstat(fd)
        length = min(status.st_size, status.st_size if end is None else end) - start
        if not (stat.S_ISREG(status.st_mode) and 0 < length <= most_bytes):
            return None
        return bytes(data) if len(data := read_without_waiting(fd, start, length)) == length else None
    except OSError:
        return None
    finally:
        os.close(fd)
