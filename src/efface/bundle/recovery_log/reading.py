"""Reads and copies the recovery log. A checkpoint may delete a segment at any time, so read the checkpoint later."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterable
from functools import partial
from itertools import starmap
from typing import NamedTuple

from efface.base.backoff import with_backoff
from efface.base.tasks import TaskGroup, paced, together
from efface.bundle.recovery_log import segments
from efface.bundle.recovery_log.gate import FOLDER, GATE
from efface.bundle.recovery_log.segments import CONTROL, COPIES, Entry, Opened, Run
from efface.bundle.stores.objects import ArchiveError, Conflict, ObjectStore, takes_any_writer
from efface.bundle.tail import Bundle

PARALLEL = 16
FRAMES_A_STEP = 16  # the log appender collects, and an erasure needs dozens of turns of its loop
KEPT_BYTES, KEPT_S, KEPT_A_STEP = 256 << 20, 60.0, 64
_KEEPING_BYTES = 1 << 10  # for each segment, beside its records


class Entries(NamedTuple):
    entries: list[Entry]
    is_whole: bool  # else some may be missing

    @classmethod
    def of(cls, entries: set[Entry], is_whole: bool) -> "Entries":
        return cls(sorted(entries, key=lambda entry: (entry.stamp, entry.sealed)), is_whole)


class Runs(NamedTuple):
    runs: list[Run]
    is_whole: bool


async def read(bundle: Bundle, names: Iterable[str]) -> AsyncIterator[tuple[str, Opened]]:
    """Those that no checkpoint has deleted. In a bucket, a segment that is whole stands for its copy too."""
    unread = dict.fromkeys(names)
    if takes_any_writer(bundle.store):
        async for name, opened in _open(bundle, [name for name in unread if name.startswith(FOLDER)]):
            yield name, opened
            if opened.is_whole and segments.copy_of(name) in unread:
                del unread[segments.copy_of(name)]
                yield segments.copy_of(name), opened
        unread = {name: None for name in unread if not name.startswith(FOLDER)}
    async for each in _open(bundle, unread):
        yield each


async def _open(bundle: Bundle, names: Iterable[str]) -> AsyncIterator[tuple[str, Opened]]:
    async for name, data in _fetch(bundle.store, names):
        steps = paced(segments.frames_in(bundle, data), FRAMES_A_STEP)
        yield name, segments.joined([frame async for step in steps for frame in step])


async def _fetch(store: ObjectStore, names: Iterable[str]) -> AsyncIterator[tuple[str, bytes]]:
    missing = list[str]()
    async for some in paced(names, PARALLEL):
        async with TaskGroup() as group:
            reads = [group.start(with_backoff(partial(store.get, name))) for name in some]
        async for [(name, done)] in paced(zip(some, reads, strict=True), 1):
            if stored := done.result():
                yield name, stored.data
            else:
                missing.append(name)
    for name in await with_backoff(partial(_still_listed, store, missing)) if missing else ():
        stored = await with_backoff(partial(store.get, name))
        yield name, stored.data if stored else b""  # which is a damaged segment


async def _still_listed(store: ObjectStore, missing: list[str]) -> list[str]:
    """A segment counts as deleted only once a listing lacks it. The gate tells that listing from an empty mount's."""
    listed = set(await store.names(COPIES)) if any(name.startswith(COPIES) for name in missing) else set()
    listed.update(await store.names(FOLDER))
    if GATE not in listed:
        raise ArchiveError(f"the recovery log has gone from {store.place}")
    return [name for name in missing if name in listed]


class Reader:
    """Of one place. It keeps a bucket's segments for a while, since those never change."""

    def __init__(self, bundle: Bundle) -> None:
        self._bundle, self._kept, self._kept_bytes = bundle, dict[str, Opened](), 0
        self._timer: asyncio.Handle | None = None

    async def names(self) -> list[str]:
        names = await with_backoff(partial(segments.names_in, self._bundle.store))
        self._forget(self._kept.keys() - set(names))
        return names

    async def read(self, names: list[str]) -> AsyncIterator[tuple[str, Opened]]:
        if self._timer:
            self._timer.cancel()
        kept = {name: self._kept[name] for name in names if name in self._kept}
        try:
            async for some in paced(kept.items(), KEPT_A_STEP):
                for each in some:
                    yield each
            async for name, opened in read(self._bundle, [name for name in names if name not in kept]):
                may_keep = opened.is_whole and takes_any_writer(self._bundle.store) and self._kept_bytes < KEPT_BYTES
                if may_keep and name not in self._kept:
                    self._kept[name] = opened
                    self._kept_bytes += _size_of(name, opened)
                yield name, opened
        finally:
            if self._timer:
                self._timer.cancel()
            if self._kept:
                self._timer = asyncio.get_running_loop().call_later(KEPT_S, lambda: self._forget(list(self._kept)))

    def _forget(self, names: Iterable[str]) -> None:
        self._kept_bytes -= sum(_size_of(name, self._kept.pop(name)) for name in names)


def _size_of(name: str, opened: Opened) -> int:
    """A copy shares the records of its segment."""
    return _KEEPING_BYTES + (0 if name.startswith(COPIES) else sum(record.size for record in opened.records))


async def entries_by_shard(places: Iterable[Bundle], shards: Iterable[int]) -> AsyncIterator[tuple[int, Entries]]:
    """Each place is listed once, before the first is given."""
    readers = {reader: await reader.names() for reader in map(Reader, places)}
    for shard in shards:
        entries, is_whole = set[Entry](), True
        for reader, names in readers.items():
            async for _, opened in reader.read(segments.own(names, segments.mask_of(shard))):
                entries.update(each for each in opened.records if isinstance(each, Entry) and each.shard == shard)
                is_whole &= opened.is_whole
        yield shard, Entries.of(entries, is_whole)


def merged(parts: list[Entries]) -> Entries:
    return Entries.of({entry for part in parts for entry in part.entries}, all(part.is_whole for part in parts))


async def control_names(store: ObjectStore, after: int = 0) -> list[str]:
    """Of the segments that may have a run which goes past this position."""
    return [name for name in await segments.names_in(store, CONTROL) if segments.last_in(name) > after]


async def control_runs(places: Iterable[Bundle], after: int = 0) -> Runs:
    """At least those that go past this position."""
    runs, is_whole = list[Run](), True
    for bundle in places:
        async for _, contents in read(bundle, await control_names(bundle.store, after)):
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
