"""Loads the fastest build of the C loops that this processor can run. Every call into them releases the GIL."""

import hashlib
import os
from functools import partial
from itertools import pairwise
from typing import Any

import numpy as np
from cffi import FFI
from numpy.typing import NDArray

from efface.engine.native.build import FOLDER, api_checksum, cpu_level, library_path

Pointer = Any  # cffi's values have no static types
Array = NDArray[Any]

ffi: Any = FFI()
ffi.cdef((FOLDER / "api.h").read_text())


def _load() -> Any:
    portable = ffi.dlopen(str(library_path(0)))
    if not hasattr(portable, "api_checksum") or portable.api_checksum() != api_checksum():  # it would misread requests
        raise ImportError("the index's kernel is older than its sources: run `python -m efface.engine.native.build`")
    level = cpu_level()
    ceiling = int(os.environ.get("EFFACE_KERNEL_LEVEL", level))
    return ffi.dlopen(str(library_path(min(level, ceiling))))


lib = _load()

NUMBERS = ffi.typeof("uint32_t[]")
u8, u16, u32, u64, i32 = (
    partial(ffi.from_buffer, ffi.typeof(f"{name}_t[]")) for name in ("uint8", "uint16", "uint32", "uint64", "int32")
)
i64 = partial(ffi.from_buffer, ffi.typeof("int64_t[]"))

# Of the rotation. It is the same everywhere, so that no code depends on anybody else's data.
_SIGNS = np.frombuffer(hashlib.shake_128(b"efface rotation").digest(4 * lib.MAX_DIM), np.uint8) % 2
SIGNS = ffi.from_buffer("float[]", _SIGNS.astype(np.float32) * 2 - 1)


def pieces_of(buffer: Any, bounds: Pointer) -> list[memoryview]:
    """Views, since a copy of each would go to memory that is in no cache (journal/prepared-searches.md)."""
    whole = memoryview(buffer)
    return [whole[start:end] for start, end in pairwise(ffi.unpack(bounds, len(bounds)))]
