"""When a file was made. No copy can keep that, and a rename or a change of owner does. Python's `stat` lacks it."""

import ctypes
import os
import struct
from pathlib import Path

_statx = getattr(ctypes.CDLL(None), "statx", None)
_AT_FDCWD, _STATX_BTIME = -100, 0x800
_STATX = struct.Struct("=I76xqI164x")  # the mask of what was filled in, and `stx_btime`


def birth_ns(path: Path) -> int:
    """Zero if the file system does not tell."""
    found = ctypes.create_string_buffer(_STATX.size)
    if _statx is None or _statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, found):
        return 0
    mask, seconds, nanoseconds = _STATX.unpack(found.raw)
    return int(seconds * 10**9 + nanoseconds) if mask & _STATX_BTIME else 0
