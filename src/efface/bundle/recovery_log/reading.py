"""Reads and copies the recovery log. A checkpoint may delete a segment at any time, so read the checkpoint later."""

import contextlib
from collections.abc import AsyncIterator, Iterable
from itertools import starmap
from typing import NamedTuple

from efface.base.tasks import TaskGroup, paced, together
from efface.bundle.recovery_log import segments
from efface.bundle.recovery_log.gate import FOLDER, GATE
from efface.bundle.recovery_log.segments import CONTROL, COPIES, Entry, Opened, Run
from efface.bundle.stores.objects import ArchiveError, Conflict, ObjectStore
from efface.bundle.tail import Bundle

PARALLEL = 16
FRAMES_A_STEP = 16  # the log appender collects, and an erasure needs dozens of turns of its loop


class Entries(NamedTuple):
    entries: list[Entry]
    is_whole: bool  # else some may be missing


class Runs(NamedTuple):
    runs: list[Run]
    is_whole: bool


async def read(bundle: Bundle, names: Iterable[str]) -> AsyncIterator[tuple[str, Opened]]:
    """Those that no checkpoint has deleted."""
    async for name, data in _fetch(bundle.store, names):
        steps = paced(segments.frames_in(bundle, data), FRAMES_A_STEP)
        yield name, segments.joined([frame async for step in steps for frame in step])


async def _fetch(store: ObjectStore, names: Iterable[str]) -> AsyncIterator[tuple[str, bytes]]:
    missing = list[str]()
    async for some in paced(names, PARALLEL):
        async with TaskGroup() as group:
            reads = [group.start(store.get(name)) for name in some]
        async for [(name, done)] in paced(zip(some, reads, strict=True), 1):
            if stored := done.result():
                yield name, stored.data
            else:
                missing.append(name)
    for name in await _still_listed(store, missing) if missing else ():
        stored = await store.get(name)
        yield name, stored.data if stored else b""  # which is a damaged segment


async def _still_listed(store: ObjectStore, missing: list[str]) -> list[str]:
    """A segment counts as deleted only once a listing lacks it. The gate tells that listing from an empty mount's."""
    listed = set(await store.names(COPIES)) if any(name.startswith(COPIES) for name in missing) else set()
    listed.update(await store.names(FOLDER))
    if GATE not in listed:
        raise ArchiveError(f"the recovery log has gone from {store.place}")
    return [name for name in missing if name in listed]


async def shard_entries(places: Iterable[Bundle], shard: int) -> Entries:
    found = []
    for bundle in places:
        async for _, (records, is_whole) in read(
            bundle, await segments.names_in(bundle.store, segments.mask_of(shard))
        ):
            found.append(
                Entries([each for each in records if isinstance(each, Entry) and each.shard == shard], is_whole)
            )
    return merged(found)


def merged(parts: list[Entries]) -> Entries:
    entries = dict.fromkeys(entry for part in parts for entry in part.entries)
    return Entries(sorted(entries, key=lambda entry: entry.stamp), all(part.is_whole for part in parts))


async def control_runs(places: Iterable[Bundle]) -> Runs:
    runs, is_whole = list[Run](), True
    for bundle in places:
        async for _, contents in read(bundle, await segments.names_in(bundle.store, CONTROL)):
            runs += [record for record in contents.records if isinstance(record, Run)]
            is_whole &= contents.is_whole
    return Runs(runs, is_whole)


async def copy(source: ObjectStore, target: ObjectStore) -> None:
    """Once the source's gate is closed. Any copy of a segment then has all that was acknowledged of it."""

    async def write(name: str, data: bytes) -> None:
        with contextlib.suppress(Conflict):
            await target.swap(name, data, None)

    present = set(await segments.names_in(target))
    async for some in paced([name for name in await segments.names_in(source) if name not in present], PARALLEL):
        fetched = [each async for each in _fetch(source, some)]
        await together(*starmap(write, fetched))


async def drop_copies(store: ObjectStore) -> None:
    """Those whose segment has all their bytes. A frame that comes meanwhile counts only once the segment has it."""
    for name in segments.own(await store.names(FOLDER)):
        second = await store.get(segments.copy_of(name))
        if second and (first := await store.get(name)) and first.data.startswith(second.data):
            await store.delete([segments.copy_of(name)])
