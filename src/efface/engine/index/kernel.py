"""Loads the fastest build of the C loops that this processor can run. Every call into them releases the GIL."""

import hashlib
import os
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from cffi import FFI
from numpy.typing import NDArray

from efface.engine.native.build import FEATURES_BY_LEVEL, declarations, library_path

Pointer = Any  # cffi's values have no static types
Array = NDArray[Any]

ffi: Any = FFI()
ffi.cdef(declarations())


def cpu_level() -> int:
    with Path("/proc/cpuinfo").open() as lines:
        has = set(next((line for line in lines if line.startswith("flags")), "").split())
    return max(level for level, needed in enumerate(FEATURES_BY_LEVEL) if has.issuperset(needed))


lib = ffi.dlopen(str(library_path(min(level := cpu_level(), int(os.environ.get("EFFACE_KERNEL_LEVEL", level))))))

u8, u16, u32, u64, i32 = (
    partial(ffi.from_buffer, ffi.typeof(f"{name}_t[]")) for name in ("uint8", "uint16", "uint32", "uint64", "int32")
)

# Of the rotation. It is the same everywhere, so that no code depends on anybody else's data.
_SIGNS = np.frombuffer(hashlib.shake_128(b"efface rotation").digest(4 * lib.MAX_DIM), np.uint8) % 2
SIGNS = ffi.from_buffer("float[]", _SIGNS.astype(np.float32) * 2 - 1)


def copy_spans(to: Pointer, starts: Array, source: Pointer, sources: Array, sizes: Array) -> None:
    """The arrays are of 64-bit offsets and sizes."""
    lib.copy_spans(to, u64(starts), source, u64(sources), u64(sizes), len(sizes))
