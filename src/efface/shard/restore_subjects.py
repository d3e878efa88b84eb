"""Gives each stored record the subjects that the log knows, and that trusted files or those from before a give-up lack.

Every replica does so by itself and keeps the seqnos. So no newer version loses to an old one, and no comparison would
repair a replica that had left it out. Until it is done, the replica neither answers nor signs.
"""

import asyncio
from collections.abc import AsyncIterator
from typing import NoReturn

from efface.base.digests import united
from efface.base.tasks import attempt, paced
from efface.engine.catalog import BUCKETS
from efface.engine.slice import Slice
from efface.shard.replica import Replica

KEYS_A_STEP = 2048
PAUSE_S = 0.1


async def restore_subjects(replica: Replica) -> NoReturn:
    while True:
        if not (replica.open and replica.lacking_subjects):
            await replica.changed.wait(60)
            continue
        for slice_, through in list(replica.lacking_subjects.items()):
            is_done = slice_.closed or await attempt(_restore_slice(replica, slice_))
            if is_done and replica.lacking_subjects[slice_] == through:
                del replica.lacking_subjects[slice_]
        replica.publish()
        await asyncio.sleep(PAUSE_S)


async def keys_in_steps(slice_: Slice) -> AsyncIterator[list[bytes]]:
    catalog = slice_.catalog
    async for buckets in paced(range(BUCKETS), max(1, KEYS_A_STEP * BUCKETS // max(len(catalog.heads), 1))):
        slice_.require_open()
        yield sorted(catalog.states(buckets))  # the table's own order differs from one process to the next


async def _restore_slice(replica: Replica, slice_: Slice) -> bool:
    """Nothing is synced, since each load is followed by this."""
    catalog, door = slice_.catalog, slice_.context.door
    async for some in keys_in_steps(slice_):
        gained = door.gained_subjects(slice_, some)
        living = filter(None, map(catalog.alive, gained))
        keys = [head.key for head in living if united(head.subjects, gained[head.key]) != head.subjects]
        while keys:
            slice_.require_open()
            items, used = replica.peer_view(slice_.tenant).export(keys)
            replica.apply(slice_.tenant, items)
            del keys[:used]
            await asyncio.sleep(0)
    return True
