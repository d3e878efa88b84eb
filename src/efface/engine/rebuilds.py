"""Foretells which of the artifacts that an erasure has reached will be rebuilt.

The purge queues a build by the door's rule. That build then removes an artifact whose other parents are all deleted.
"""

from collections.abc import Callable
from contextlib import suppress

import numpy as np

from efface.base.errors import Unavailable
from efface.base.items import Item, artifact_detail
from efface.base.tasks import paced, paced_by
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


async def coming_back(slice_: Slice, artifacts: set[bytes]) -> set[bytes]:
    """Those of the artifacts, which erasures have reached, that have been rebuilt since or will be."""
    catalog, verdicts = slice_.catalog, dict[bytes, bool]()

    def has_future(parent: bytes) -> bool:
        return verdicts[parent] if parent in verdicts else catalog.has_future(parent)

    def weight_of(key: bytes) -> int:
        return max(STEP_BYTES // STEP_ITEMS, slice_.stored_bytes(key))

    with suppress(Unavailable):  # the slice has been closed, and the count is a lower bound
        in_order = catalog.parents_first(sorted(artifacts), along=catalog.waiting.by_key)
        async for keys in paced(in_order, 16 * STEP_ITEMS):
            await slice_.segment_store.warm(keys, with_frames=True)
        async for keys in paced_by(filter(catalog.recipes.__contains__, in_order), STEP_BYTES, weight_of):
            for key in keys:
                is_back = catalog.alive(key) is not None
                verdicts[key] = is_back or will_rebuild(slice_, catalog, slice_.stored(key), has_future)
    return set(filter(verdicts.get, artifacts))
