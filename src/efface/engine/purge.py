"""Removes the bytes of all that is dead or replaced in a slice, from its files and from its index."""

import asyncio
from itertools import islice

from efface.engine.slice import STEP_ITEMS, Slice


async def purge(slice_: Slice) -> None:
    async with slice_.upkeep:
        await purge_locked(slice_)


async def purge_locked(slice_: Slice) -> None:
    with slice_.closing_on_failure():
        await _write_stubs(slice_)
        if slice_.closed:
            return
        # No turn of the event loop comes between the last stub and this, so the files are cut at a whole lineage.
        shredded_bytes = await slice_.segment_store.shred()
        slice_.context.env.metrics["efface_purge_bytes_written_total"] += shredded_bytes
        if not slice_.closed:
            await slice_.index.purge()
        await slice_.context.heap.wipe_closed(slice_.shard, slice_.tenant)


async def _write_stubs(slice_: Slice) -> None:
    hidden, metrics = slice_.catalog.hidden, slice_.context.env.metrics
    while hidden and not slice_.closed:
        # From a copy: each look at the front of a dict walks past all that has been deleted there.
        due = filter(hidden.__contains__, list(hidden))
        while not slice_.closed and (keys := list(islice(due, STEP_ITEMS // 2))):
            before = sum(map(slice_.segment_store.stored_bytes, keys))
            slice_.admit(slice_.export(keys))
            stubs = sum(map(slice_.segment_store.stored_bytes, keys))
            metrics["efface_purge_bytes_erased_total"] += before
            metrics["efface_purge_bytes_written_total"] += stubs
            await asyncio.sleep(0)
