"""Memory that the index has freed goes back to the machine, and what is in use stays as it is."""

import os

import numpy as np

from efface.engine.index.arena import Arena, create_arena
from efface.engine.index.heap import Blocks, Heap

MB = 1 << 20


def test_holes_between_blocks_are_given_back_once_the_budget_is_spent():
    arena = Arena(fd := create_arena(1, 1, 1))
    blocks = Blocks(heap := Heap(arena, 0), 0)
    taken = [blocks.store(b"\1" * MB) for _ in range(64)]
    for at in taken[::2]:
        blocks.free(at)
    before = 512 * os.fstat(fd).st_blocks
    heap.trim()
    assert before - 512 * os.fstat(fd).st_blocks > 24 * MB
    assert all(arena.array(at, MB, np.uint8).all() for at in taken[1::2])
    os.close(fd)
