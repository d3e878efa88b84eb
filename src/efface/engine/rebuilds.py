"""Foretells which of the artifacts that an erasure has reached will be rebuilt.

The purge queues a build by the door's rule. That build then removes an artifact whose other parents are all deleted.
"""

from collections.abc import Callable, Generator
from contextlib import suppress

import numpy as np

from efface.base.errors import Unavailable
from efface.base.items import Item, artifact_detail
from efface.engine.catalog import Catalog, DeadNumbers
from efface.engine.door import Surroundings, can_rebuild
from efface.engine.lineage.encoding import Numbers, decode
from efface.engine.slice import STEP_BYTES, STEP_ITEMS, Slice

_RECORDS_A_LOOK = 256  # the first few mostly settle it


def will_rebuild(inside: Surroundings, catalog: Catalog, artifact: Item, has_future: Callable[[bytes], bool]) -> bool:
    if artifact.body is None or not can_rebuild(inside, artifact, has_future):
        return False
    if not catalog.markers:
        return True
    detail = artifact_detail(artifact.body.detail)
    records = artifact.head.sources if detail.records is None else detail.records
    return any(has_future(key) for key, _ in detail.artifacts) or any_stays(
        catalog, inside.dead_numbers, decode(records)
    )


def any_stays(catalog: Catalog, dead: DeadNumbers, records: Numbers) -> bool:
    """Whether one of the records is neither dead nor deleted."""
    if dead.issuperset(records):
        return False
    for at in range(0, len(records), _RECORDS_A_LOOK):
        some = records[at : at + _RECORDS_A_LOOK]
        deleted = catalog.living(catalog.deleted_among(catalog.keys_of(some)))[1]
        if not dead.issuperset(np.setdiff1d(some, deleted)):
            return True
    return False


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
                if will_rebuild(slice_, catalog, slice_.stored(key), has_future):
                    returning.add(key)
                read_bytes += max(STEP_BYTES // STEP_ITEMS, slice_.stored_bytes(key))
            if read_bytes >= STEP_BYTES:
                read_bytes = 0
                yield None
    return len(returning.intersection(built))
