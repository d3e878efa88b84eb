"""The shared memory that holds a node's index. It has no name, is on no disk, and is left out of core dumps."""

import os
from pathlib import Path

from efface.engine.index.kernel import Pointer, ffi, last_error, lib

_SHARE_OF_MEMORY = 0.4
_CGROUPS = Path("/sys/fs/cgroup")
_OWN_CGROUPS = Path("/proc/self/cgroup")
_LEAST_HEAP_BYTES = 16 << 30
_HEAP_BYTES_A_BUDGET_BYTE = 64


def create_arena(writers: int, readers: int, memory_mb: int) -> int:
    """A sparse memfd. Past `memory_mb` (0: a share of the machine's memory) it keeps only the compact index."""
    memory_bytes = _memory_bytes()
    budget_bytes = memory_mb << 20 or int(memory_bytes * _SHARE_OF_MEMORY)
    # Only address space: the compact index must fit whatever the budget is.
    heap_bytes = min(memory_bytes, max(_LEAST_HEAP_BYTES, budget_bytes * _HEAP_BYTES_A_BUDGET_BYTE))
    # A secret seed keeps anyone from choosing words that collide. No result depends on it.
    seed = int.from_bytes(os.urandom(8))
    fd = os.memfd_create("efface-index")
    if lib.ix_format(fd, writers, readers, heap_bytes, budget_bytes, seed):
        error = last_error(f"cannot make an index for {writers} store and {readers} serving processes")
        os.close(fd)
        raise error
    return fd


def map_arena(fd: int) -> Pointer:
    """The mapping lasts as long as the returned value, whether or not `fd` stays open."""
    arena = lib.ix_map(fd)
    if not arena:
        raise last_error("cannot map the index")
    return ffi.gc(arena, lib.ix_unmap)


def _memory_bytes() -> int:
    """The machine's memory, or the lowest limit on this process's control group and those above it."""
    lines = _OWN_CGROUPS.read_text().splitlines() if _OWN_CGROUPS.exists() else []
    own = next((Path(line.removeprefix("0::/")) for line in lines if line.startswith("0::/")), Path())
    files = (_CGROUPS / group / "memory.max" for group in (own, *own.parents))
    limits = [int(limit) for file in files if file.exists() and (limit := file.read_text().strip()) != "max"]
    return min([os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE"), *limits])
