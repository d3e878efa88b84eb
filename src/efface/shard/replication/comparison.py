"""Narrows the buckets in which two replicas differ down to cells of a few keys, so that only those states are sent.

A bucket's fingerprint is kept up to date. Its cells' are worked out when needed, from that bucket's rows alone.
"""

from collections.abc import AsyncIterator

import numpy as np

from efface.base.tasks import paced
from efface.engine.catalog import BUCKETS, Catalog
from efface.engine.slice import Slice

KEYS_A_CELL = 16  # to twice as many
ROWS_A_STEP = 8192
_MOST_CELLS = 1 << 16


def cells_a_bucket(items: int) -> int:
    return min(_MOST_CELLS, 1 << (items // BUCKETS // (2 * KEYS_A_CELL)).bit_length())


async def cell_prints(slice_: Slice | None, buckets: list[int], cells: int) -> bytes:
    """A fingerprint for each cell of each bucket."""
    return b"".join([catalog.heads.cell_prints(some, cells) async for catalog, some in _in_steps(slice_, buckets)])


async def differing_cells(slice_: Slice | None, buckets: list[int], their_prints: bytes) -> bytes:
    """A byte for each cell, which is 1 where the fingerprints differ."""
    theirs = np.frombuffer(their_prints, np.uint64)
    ours = np.frombuffer(await cell_prints(slice_, buckets, len(theirs) // len(buckets)), np.uint64)
    return bytes(ours != theirs)


async def states_in(slice_: Slice | None, buckets: list[int], wanted_cells: bytes) -> dict[bytes, int]:
    found: dict[bytes, int] = {}
    cells, end = len(wanted_cells) // len(buckets), 0
    async for catalog, some in _in_steps(slice_, buckets):
        start, end = end, end + cells * len(some)
        found |= catalog.heads.states(some, wanted_cells[start:end])
    return found


async def _in_steps(slice_: Slice | None, buckets: list[int]) -> AsyncIterator[tuple[Catalog, bytes]]:
    catalog = slice_.catalog if slice_ else Catalog()
    async for some in paced(buckets, max(1, ROWS_A_STEP * BUCKETS // max(len(catalog.heads), 1))):
        yield catalog, bytes(some)
