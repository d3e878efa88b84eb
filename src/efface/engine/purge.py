"""Removes the bytes of all that is dead or replaced in a slice, from its files and from its index."""

import asyncio
from collections.abc import Callable
from itertools import filterfalse, islice

import numpy as np

from efface.base.tasks import paced
from efface.engine.heads import Heads, Rows, keys_in
from efface.engine.slice import STEP_ITEMS, EngineContext, Slice
from efface.engine.storage.layout import SLOT_BYTES
from efface.engine.storage.segment_store import SegmentStore

STUBS_A_STEP = 1024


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
    hidden, store = slice_.catalog.hidden, slice_.segment_store
    is_first = True  # later rounds wait for no thread, or a slow disk and steady erasures might never let it end
    while hidden and not slice_.closed:
        async for some in paced(filterfalse(slice_.catalog.artifact_keys.__contains__, list(hidden)), STUBS_A_STEP):
            if is_first:
                await store.warm(some, with_frames=False)
            if not slice_.closed:
                await _stub_records(slice_, some)
        # From a copy: each look at the front of a dict walks past all that has been deleted there.
        async for some in paced(list(hidden), STUBS_A_STEP):
            if is_first:
                await store.warm(list(filter(slice_.catalog.artifact_keys.__contains__, some)), with_frames=True)
            await _admit_stubs(slice_, some)
        is_first = False


async def _admit_stubs(slice_: Slice, keys: list[bytes]) -> None:
    due, metrics = filter(slice_.catalog.hidden.__contains__, keys), slice_.context.env.metrics
    while not slice_.closed and (some := list(islice(due, STEP_ITEMS // 2))):
        before = sum(map(slice_.segment_store.stored_bytes, some))
        slice_.admit(slice_.copies(some))
        stubs = sum(map(slice_.segment_store.stored_bytes, some))
        metrics["efface_purge_bytes_erased_total"] += before
        metrics["efface_purge_bytes_written_total"] += stubs
        await asyncio.sleep(0)


async def _stub_records(slice_: Slice, keys: list[bytes]) -> None:
    """Nearly all records, a column at a time. The few whose stubs do not fit in a slot are left hidden."""
    catalog = slice_.catalog

    def take() -> tuple[Rows, Heads]:
        rows = catalog.heads.find(keys_in(b"".join(filter(catalog.hidden.__contains__, keys))))
        heads, state = catalog.heads.heads_at(rows), slice_.context.state
        subjects = heads.subjects.tolist()
        causes = slice_.context.door.logged.among(list(dict.fromkeys(subjects)), state.position)
        return rows, heads.stubs(np.array([subject in causes for subject in subjects], bool))

    await put_stubs(slice_, take)


async def put_stubs(slice_: Slice, take: Callable[[], tuple[Rows, Heads]]) -> None:
    """For records that are dead already, so nothing need pass the door. The caller holds the upkeep lock."""

    def take_if_open() -> tuple[Rows, Heads]:
        slice_.require_open()
        return take()

    rows, stubs, erased_bytes = await slice_.segment_store.put_stubs(take_if_open)
    slice_.catalog.enter_records(stubs, rows)
    for key in stubs.keys.tolist() if slice_.lost_with else ():
        slice_.lost_with.pop(key, None)
    metrics = slice_.context.env.metrics
    metrics["efface_purge_bytes_erased_total"] += erased_bytes
    metrics["efface_purge_bytes_written_total"] += len(rows) * SLOT_BYTES


def has_sparse_files(slice_: Slice) -> bool:
    return bool(slice_.segment_store.sparse_keys(1))


def needs_compaction(slice_: Slice) -> bool:
    return bool(slice_.catalog.hidden or slice_.segment_store.dirty or has_sparse_files(slice_))


async def compact(slice_: Slice) -> None:
    """A purge that first moves what lives out of files that are mostly dead."""
    with slice_.closing_on_failure():
        while not slice_.closed and (sparse := slice_.segment_store.sparse_keys(8 * STEP_ITEMS)):
            async for keys in paced(sparse, STEP_ITEMS):
                slice_.admit(slice_.copies([key for key in keys if key in slice_.catalog.heads]))
            await asyncio.sleep(0)
    await purge(slice_)


async def destroy(slice_: Slice) -> None:
    """Of a closed slice. The caller holds its upkeep lock."""
    await slice_.segment_store.destroy()
    await slice_.wait_closed()


async def destroy_files(context: EngineContext, path: str) -> None:
    """A folder or a file that no slice has."""
    disk = context.env.disk
    if disk.is_folder(path):
        await SegmentStore(disk, path, context.cipher).destroy()
    else:
        await disk.run(lambda: disk.shred_file(path))
