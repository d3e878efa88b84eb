"""Removes the bytes of all that is dead or replaced in a slice, from its files and from its index."""

import asyncio
from collections.abc import Iterator, Set
from itertools import filterfalse, islice

from msgspec.structs import replace

from efface.base.digests import unpack
from efface.base.items import Item, Kind
from efface.base.room import may_compact, room_on
from efface.base.tasks import paced, paced_by
from efface.engine.heads import among, keys_in
from efface.engine.slice import STEP_BYTES, STEP_ITEMS, EngineContext, Slice
from efface.engine.storage.appending import SEGMENT_BYTES
from efface.engine.storage.layout import SLOT_BYTES, fit_in_slots
from efface.engine.storage.segment_store import SegmentStore

STUBS_A_STEP = 8 * STEP_ITEMS
_MOVED_AT_ONCE = 8  # segments. After an upgrade all of them may be due, and would double the slice


async def purge(slice_: Slice, forgotten: Set[bytes] = frozenset(), is_urgent: bool = False) -> None:
    """Afterwards no stub names a subject that is `forgotten`.

    It waits for searches to stop reading replaced versions, unless it is urgent since their confirmation waits for it.
    A search that then misses one goes to another replica.
    """
    async with slice_.upkeep:
        await purge_locked(slice_, forgotten, is_urgent)


async def purge_locked(slice_: Slice, forgotten: Set[bytes] = frozenset(), is_urgent: bool = False) -> None:
    with slice_.closing_on_failure():
        await slice_.hide_rest()
        slice_.last_reach = None  # it says whose the records were
        await _stub_artifacts(slice_)
        async for keys in paced(list(slice_.catalog.naming_stubs) if forgotten else (), STEP_ITEMS):
            forget(slice_, keys, forgotten)
        await _write_stubs(slice_, forgotten)
        if slice_.closed:
            return
        # No turn of the event loop comes between the last stub and this, so the files are cut at a whole lineage.
        shred, is_read = slice_.segment_store.shred, slice_.has_replaced_rows and not is_urgent
        shredded_bytes = await (shred(slice_.until_confirmed) if is_read else shred())
        slice_.context.env.metrics["efface_purge_bytes_written_total"] += shredded_bytes
        if not slice_.closed:
            await slice_.index.purge()
        await slice_.context.heap.wipe_closed(slice_.shard, slice_.tenant)


def forget(slice_: Slice, keys: list[bytes], subjects: Set[bytes]) -> None:
    """Takes the subjects out of those stubs. The seqno stays, so replicas still agree."""
    stubs = [Item(slice_.catalog.heads[key], None) for key in keys if key in slice_.catalog.naming_stubs]
    changed = [after for stub in stubs if (after := _without(stub, subjects)) is not stub]
    if changed and not slice_.closed:
        slice_.admit(changed)


def _without(stub: Item, subjects: Set[bytes]) -> Item:
    if subjects.isdisjoint(named := list(unpack(stub.head.subjects))):
        return stub
    return Item(replace(stub.head, subjects=b"".join(each for each in named if each not in subjects)), stub.body)


async def _stub_artifacts(slice_: Slice) -> None:
    """While their records still say whose they were, which decides on one that is named after her (namesakes.py)."""
    hidden = slice_.catalog.hidden
    async for keys in paced(filter(slice_.catalog.artifact_keys.__contains__, list(hidden)), STUBS_A_STEP):
        if not slice_.closed:
            await slice_.segment_store.warm(keys, with_frames=True)
        await _append_stubs(slice_, filter(hidden.__contains__, keys), frozenset())


async def _write_stubs(slice_: Slice, forgotten: Set[bytes]) -> None:
    hidden, store = slice_.catalog.hidden, slice_.segment_store
    is_first = True  # later rounds wait for no thread, or a slow disk and steady erasures might never let it end
    while hidden and not slice_.closed:
        # From a copy: each look at the front of a dict walks past all that has been deleted there.
        async for keys in paced(filterfalse(slice_.catalog.artifact_keys.__contains__, list(hidden)), STUBS_A_STEP):
            if is_first:
                await store.warm(keys, with_frames=False)
            if not slice_.closed:
                _stub_in_slots(slice_, list(filter(hidden.__contains__, keys)), forgotten)
        async for keys in paced(list(hidden), STUBS_A_STEP):
            if is_first:
                await store.warm(keys, with_frames=True)
            await _append_stubs(slice_, filter(hidden.__contains__, keys), forgotten)
        is_first = False


async def _append_stubs(slice_: Slice, due: Iterator[bytes], forgotten: Set[bytes]) -> None:
    metrics = slice_.context.env.metrics
    while not slice_.closed and (keys := list(islice(due, STEP_ITEMS // 2))):
        before = sum(map(slice_.segment_store.stored_bytes, keys))
        slice_.admit([_without(stub, forgotten) for stub in slice_.copies(keys)])
        metrics["efface_purge_bytes_erased_total"] += before
        metrics["efface_purge_bytes_written_total"] += sum(map(slice_.segment_store.stored_bytes, keys))
        await asyncio.sleep(0)


def _stub_in_slots(slice_: Slice, keys: list[bytes], forgotten: Set[bytes]) -> None:
    """Nearly all hidden records. The others stay hidden, and their stubs are appended.

    No manifest tells a file from its copy of before this. So a record must name a tombstone itself, for the door to
    know it in such a copy.
    """
    slice_.require_open()
    catalog, context = slice_.catalog, slice_.context
    rows = catalog.heads.find(keys_in(b"".join(keys)))
    heads = catalog.heads.heads_at(rows)
    subjects, kinds = heads.subjects.tolist(), heads.fields["kind"]
    others = list(filterfalse(forgotten.__contains__, dict.fromkeys(subjects)))
    named = context.door.logged.among(others, context.state.position) if others else set()
    stubs, is_covered = heads.stubs(is_named := among(subjects, named)), among(keys, forgotten)
    is_covered[heads.owners()[is_named | among(subjects, forgotten)]] = True
    fits = is_covered & fit_in_slots(stubs) & (kinds != int(Kind.WATERMARK))
    fits &= (stubs.fields["subjects"] == 0) | (heads.fields["subjects"] == 1)
    if not fits.all():
        stubs, rows = stubs.take(fits.nonzero()[0]), rows[fits]
    erased_bytes = slice_.segment_store.put_stubs(stubs)
    catalog.enter_stubs(stubs, rows)
    for key in stubs.keys.tolist() if slice_.lost_with else ():
        slice_.lost_with.pop(key, None)
        slice_.phrases.remove(key)
    context.env.metrics["efface_purge_bytes_erased_total"] += erased_bytes
    context.env.metrics["efface_purge_bytes_written_total"] += len(stubs) * SLOT_BYTES


def needs_purge(slice_: Slice) -> bool:
    return bool(slice_.catalog.hidden or slice_.segment_store.dirty)


def is_sparse(slice_: Slice) -> bool:
    """Whether a file is mostly dead. A purge only overwrites what is dead, so such a file needs `compact`."""
    return bool(slice_.segment_store.sparse_keys(1))


async def compact(slice_: Slice) -> None:
    """A purge that first moves what lives out of files that are mostly dead, as far as the disk has room."""
    while await _empty_sparse_files(slice_):
        await purge(slice_)
    await purge(slice_)


async def _empty_sparse_files(slice_: Slice) -> bool:
    """True if it has stopped early, and can go on once the emptied files are deleted."""
    is_known, disk = slice_.catalog.heads.__contains__, slice_.context.env.disk

    def weight_of(key: bytes) -> int:
        return max(STEP_BYTES // STEP_ITEMS, slice_.stored_bytes(key))

    with slice_.closing_on_failure():
        most_bytes = slice_.segment_store.nbytes + _MOVED_AT_ONCE * SEGMENT_BYTES
        while not slice_.closed and (sparse := slice_.segment_store.sparse_keys(8 * STEP_ITEMS)):
            if slice_.segment_store.nbytes > most_bytes and slice_.segment_store.has_emptied_file:
                return True
            async for keys in paced_by(filter(is_known, sparse), STEP_BYTES, weight_of):
                if room_on(disk).spare_bytes < SEGMENT_BYTES and slice_.segment_store.has_emptied_file:
                    return True
                if not may_compact(disk):
                    return False
                async with slice_.parsing(keys):
                    slice_.admit(slice_.copies(list(filter(is_known, keys))))
            await asyncio.sleep(0)
    return False


async def destroy(slice_: Slice) -> None:
    """Of a closed slice. The caller holds its upkeep lock."""
    await slice_.segment_store.destroy()
    await slice_.wait_closed()


async def destroy_files(context: EngineContext, path: str) -> None:
    """A folder or a file that no slice has, and that the manifest does not list."""
    disk = context.env.disk
    if disk.is_folder(path):
        await SegmentStore(disk, path, context.cipher).destroy()
    else:
        await disk.run(lambda: disk.shred_file(path))
