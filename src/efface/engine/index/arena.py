"""The shared memory that holds a node's index. It has no name, is on no disk, and is left out of core dumps."""

import os

from efface.base import memory, resources
from efface.engine.index.kernel import Pointer, ffi, last_error, lib

_SHARE_OF_MEMORY = 0.4
_LEAST_HEAP_BYTES = 16 << 30
_HEAP_BYTES_A_BUDGET_BYTE = 64


def create_arena(writers: int, readers: int, memory_mb: int, nodes: int = 1) -> int:
    """Sparse. Past `memory_mb` (0: a share of the memory, split among `nodes`) it keeps only the compact index."""
    memory_bytes = resources.memory_bytes()
    budget_bytes = memory_mb << 20 or int(memory_bytes * _SHARE_OF_MEMORY / nodes)
    # Only address space: the compact index must fit whatever the budget is.
    heap_bytes = min(memory_bytes, max(_LEAST_HEAP_BYTES, budget_bytes * _HEAP_BYTES_A_BUDGET_BYTE))
    # A secret seed keeps anyone from choosing words that collide. No result depends on it.
    seed = int.from_bytes(os.urandom(8))
    fd = memory.create_shared("efface-index")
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
