"""Foretells which of the artifacts that an erasure has reached will be rebuilt, by the rule that the purge goes by."""

from collections.abc import Generator
from contextlib import suppress

from efface.base.errors import Unavailable
from efface.engine.door import can_rebuild
from efface.engine.slice import STEP_BYTES, STEP_ITEMS, Slice


def count_rebuilt(slice_: Slice, built: list[bytes], reached: set[bytes]) -> Generator[None, None, int]:
    """How many of the `built` will come back. That may depend on their parents among the `reached`.

    It yields after each step.
    """
    catalog, returning, read_bytes = slice_.catalog, set[bytes](), 0

    def has_future(parent: bytes) -> bool:
        return parent in returning if parent in reached else catalog.has_future(parent)

    with suppress(Unavailable):  # the slice has been closed, and the count is a lower bound
        for key in catalog.parents_first(built, along=reached):
            if key in catalog.recipes:
                if can_rebuild(slice_, slice_.stored(key), has_future):
                    returning.add(key)
                read_bytes += max(STEP_BYTES // STEP_ITEMS, slice_.stored_bytes(key))
            if read_bytes >= STEP_BYTES:
                read_bytes = 0
                yield None
    return len(returning.intersection(built))
