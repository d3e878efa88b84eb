"""Removes the bytes of all that is dead or replaced in a slice, from its files and from its index."""

import asyncio
from itertools import islice

from efface.engine.slice import STEP_ITEMS, Slice


async def purge(held: Slice) -> None:
    async with held.upkeep:
        await purge_locked(held)


async def purge_locked(held: Slice) -> None:
    doomed, metrics = held.catalog.doomed, held.fittings.env.metrics
    while doomed and not held.closed:
        # From a copy: each look at the front of a dict walks past all that has been deleted there.
        due = filter(doomed.__contains__, list(doomed))
        while not held.closed and (keys := list(islice(due, STEP_ITEMS // 2))):
            before = sum(map(held.shelf.stored_bytes, keys))
            held.admit(held.export(keys))
            graves = sum(map(held.shelf.stored_bytes, keys))
            metrics["efface_purge_bytes_erased_total"] += before
            metrics["efface_purge_bytes_written_total"] += graves
            await asyncio.sleep(0)
    if held.closed:
        return
    # No turn of the event loop comes between the last burial and this, so the files are cut at a whole lineage.
    shredded_bytes = await held.shelf.shred()
    metrics["efface_purge_bytes_written_total"] += shredded_bytes
    if not held.closed:
        await held.index.purge()
