"""Reads of only what is in memory. A Python built for an old glibc, as conda-forge's is, cannot ask for them."""

import ctypes
import os
import struct

_RWF_NOWAIT = 8
_IOVEC = struct.Struct("PN")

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
