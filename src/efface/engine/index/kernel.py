"""Loads the fastest build of the C kernel that this processor can run. Every call into it releases the GIL."""

import os
from typing import Any

from cffi import FFI

from efface.engine.native.build import FOLDER, library_path

Pointer = Any  # cffi's values have no static types

ffi: Any = FFI()
ffi.cdef((FOLDER / "api.h").read_text())


def _load() -> Any:
    level = ffi.dlopen(str(library_path(0))).ix_cpu_level()
    ceiling = int(os.environ.get("EFFACE_KERNEL_LEVEL", level))
    return ffi.dlopen(str(library_path(min(level, ceiling))))


lib = _load()


def last_error(what: str) -> OSError:
    return OSError(ffi.errno, f"{what}: {os.strerror(ffi.errno)}")
