"""A slice's start: count the rows of each list, take the segments in turn, and finish the index.

A record with a current index frame enters without its content, which `read_content` reads once the replica serves.
Threads only read ahead and run the kernel. journal/columns-at-a-start.md has where the time goes.
"""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, Iterable, Iterator
from contextlib import aclosing
from functools import partial

import numpy as np

from efface.base.items import Kind
from efface.base.tasks import paced
from efface.engine.cost import STEP_US
from efface.engine.heads import Rows
from efface.engine.index.batch import Fine
from efface.engine.index.postings import HUGE_ROWS
from efface.engine.slice import STEP_ITEMS, Slice, cost_us
from efface.engine.storage.errors import Corrupt
from efface.engine.storage.index_frames import NO_TRAINING, wants_index_frame
from efface.engine.storage.layout import SLOT_BYTES
from efface.engine.storage.segment import Front, Segment
from efface.engine.storage.survey import FRAMED_CHUNKS_A_STEP, Framed, Survey, frames_in
from efface.engine.unconfirmed import Stored

LEAST_SURVEYED_SLOTS = 32  # the records of a smaller segment are parsed sooner than its arrays are set up
_MOST_KEPT_BYTES = 32 << 20  # of fronts, between the census and the load. The rest are read twice
_READ_AHEAD = 4  # segments
_READ_ON_A_THREAD_SLOTS = 2048


async def load(slice_: Slice, is_doubted: bool = False) -> None:
    """Files that are doubted are read whole, so that the slice knows all that it has lost when this returns."""
    await _Loading(slice_).run(is_doubted)


def is_damaged(slice_: Slice) -> bool:
    """Whether the load met synced bytes that were bad or gone, so that items may be missing."""
    return slice_.segment_store.damaged


def is_outdated(slice_: Slice) -> bool:
    """Whether the load found that its files end before what was synced."""
    return slice_.segment_store.outdated


def has_unread_content(slice_: Slice) -> bool:
    """Whether the load took records from their index frames, and `read_content` has yet to check the rest."""
    return bool(slice_.segment_store.unchecked)


def missing(slice_: Slice) -> dict[bytes, int] | None:
    """By key, the seqno of each item that the load found damaged, and that has not come back. None if unknown."""
    store, heads = slice_.segment_store, slice_.catalog.heads
    if store.has_lost_slots:
        return None
    return {key: seqno for key, seqno in store.lost.items() if key not in heads or heads[key].seqno < seqno}


def start_empty(slice_: Slice) -> bool:
    """In place of `load`, for a tenant's first item here. False if its folder holds items after all."""
    return not list(slice_.segment_store.load())


async def read_content(slice_: Slice) -> None:
    """Opens every block that the load did not, and brings its rows into memory while there is room.

    Damage closes the replica, whose next load doubts the files.
    """
    store, env = slice_.segment_store, slice_.context.env

    async def check(segment: Segment) -> None:
        async with aclosing(store.raw_batches(segment, with_frames=False)) as raw_batches:
            async for raw_batch in raw_batches:
                slice_.require_open()
                env.metrics["efface_start_checked_bytes_total"] += raw_batch.nbytes
                if (index := slice_.index).has_spare_memory:
                    heads = raw_batch.heads()
                    keys = slice_.unconfirmed.masked(heads.keys)
                    index.cache(
                        keys, heads.fields["chunks"], partial(Fine.of_blocks, raw_batch.blocks(), model=index.model)
                    )

    with slice_.closing_on_failure():
        while store.unchecked and not slice_.closed:
            try:
                # It does not give way to searches while it fills the memory, since a row on disk costs them far more.
                checking = check(store.unchecked[-1])
                await (checking if slice_.index.has_spare_memory else env.pace.run(checking))
            except Corrupt:
                async with slice_.upkeep:  # a purge may have been writing to the table
                    await check(store.unchecked[-1])
            store.unchecked.pop()
        slice_.index.end_start()
        slice_.context.on_change(slice_)


class _Loading:
    def __init__(self, slice_: Slice) -> None:
        self._slice, self._loader, self._index = slice_, slice_.segment_store.loader, slice_.index
        self._disk, self._metrics = slice_.context.env.disk, slice_.context.env.metrics
        self._read: list[Stored] = []  # and not yet entered
        self._framed: list[Framed] = []  # likewise
        self._cost_us, self._most_effort = 0, FRAMED_CHUNKS_A_STEP
        self._kept: dict[Segment, Front] = {}  # from the census
        self._with_old_meta: list[bytes] = []

    async def run(self, is_doubted: bool) -> None:
        index, segments = self._index, self._loader.begin(is_doubted)
        surveyed = [
            each for each in segments if each.index_room and each.slots >= LEAST_SURVEYED_SLOTS and not is_doubted
        ]
        listed = await self._take_census(surveyed) if surveyed else {}
        building: asyncio.Future[bool] | None = None  # training takes a thread, and reading need not wait for it
        async with aclosing(self._fronts([each for each in surveyed if each not in self._kept])) as fronts:
            for done, segment in enumerate(segments, 1):
                is_read_again = segment in listed and segment not in self._kept
                front = await anext(fronts) if is_read_again else self._kept.pop(segment, None)
                survey = front and self._loader.survey(segment, front)
                for _ in () if self._slice.closed else self._steps(segment, survey, done == len(segments)):
                    if (building is None or building.done()) and index.due:
                        if building:
                            building.result()
                        building = asyncio.ensure_future(index.maintain(growth=len(segments) / done))
                    await asyncio.sleep(0)
                    if self._slice.closed:
                        break
        await self._withhold_orphans()
        await self._drop_old_meta()
        if building:
            await building
        await index.finish_restoring([segment.search_rule for segment in surveyed])
        while await index.maintain():  # a search of rows that wait for training scans them all
            pass
        for segment, (trainings, slots) in listed.items():
            if trainings <= index.trainings:
                segment.listed_by, segment.listed_slots = index.trainings, slots

    def _steps(self, segment: Segment, survey: Survey | None, is_last: bool) -> Iterator[None]:
        """Each step's items meet the door and enter in one turn of the loop."""
        for found in self._loader.load_segment(segment, survey):
            if not isinstance(found, Framed):
                yield from self._take_read([found])
                continue
            if sum(each.effort for each in [*self._framed, found]) > self._most_effort:
                yield from self._take_framed()
            self._framed.append(found)
        if is_last:
            yield from self._take_framed()
        if is_last and self._read:
            self._enter_read()
            yield

    def _take_framed(self) -> Iterator[None]:
        """Small segments share a step, since most of what one costs is by the call."""
        if parts := self._framed:
            self._framed = []
            left = self._enter_framed(Framed.joined(parts))
            yield
            yield from self._take_read(self._loader.load_content(left))

    def _take_read(self, read: Iterable[Stored]) -> Iterator[None]:
        for stored in read:
            self._read.append(stored)
            self._cost_us += cost_us(stored[0])
            if self._cost_us >= 4 * STEP_US:
                self._enter_read()
                yield

    def _enter_framed(self, framed: Framed) -> list[bytes]:
        """Returns the keys of those whose content is needed after all."""
        slice_, passing = self._slice, self._slice.passing(framed.heads, framed.frames)
        slice_.enter_framed(framed.only(passing))
        self._metrics['efface_start_items_total{from="index_frame"}'] += int(np.count_nonzero(passing))
        keys = framed.heads.keys
        self._loader.note_unframed(keys[slice_.are_stale(framed.frames)].tolist(), is_stale=True)
        left: list[bytes] = keys[~passing].tolist()
        return left

    def _enter_read(self) -> None:
        stored, self._read, self._cost_us = self._read, [], 0
        self._loader.note_unframed([item.head.key for item, _ in stored if wants_index_frame(item)], is_stale=False)
        for head in self._slice.enter_loaded(stored):
            if head.kind is not Kind.ARTIFACT:
                self._slice.lacked_subjects |= not head.purged
            elif not (head.purged and head.job):
                self._with_old_meta.append(head.key)
        self._metrics['efface_start_items_total{from="content"}'] += len(stored)

    async def _withhold_orphans(self) -> None:
        """The newest files are read first, so most artifacts come before their ancestors."""
        slice_ = self._slice
        async for numbers in paced(slice_.lineage.awaited_numbers(), STEP_ITEMS):
            slice_.lineage.note_records(numbers)
        if not slice_.closed:
            slice_.enter_loaded([])
        async for keys in paced(list(slice_.catalog.artifact_keys), 64 * STEP_ITEMS):
            if not slice_.closed:
                slice_.withhold(keys)

    async def _drop_old_meta(self) -> None:
        """And old names, before any rebuild. The next purge overwrites them."""
        slice_ = self._slice
        async for keys in paced(self._with_old_meta, STEP_ITEMS // 8):
            if not slice_.closed:
                slice_.admit(slice_.copies(keys))

    async def _take_census(self, segments: list[Segment]) -> dict[Segment, tuple[set[int], int]]:
        """Readies the index for the rows that name a list.

        Returns the trainings that each segment names, and about how many of its slots have list numbers.
        """
        census: dict[int, Rows] = {}
        listed, items, rows, dim = {segment: (set[int](), 0) for segment in segments}, 0, 0, 0
        kept_bytes = 0
        async with aclosing(self._fronts(segments)) as fronts:
            for segment in segments:
                front = await anext(fronts)
                if (kept_bytes := kept_bytes + len(front.table) + len(front.room)) <= _MOST_KEPT_BYTES:
                    self._kept[segment] = front
                region, newest = frames_in(self._slice.context.cipher, segment, front)
                items += len(region)
                if self._index.next or not self._slice.are_current(newest).any():
                    continue
                numbers, dim = region.list_numbers(), int(newest.numbers("dim")[0])
                rows += len(numbers.lists)
                changes = np.flatnonzero(numbers.trainings[1:] != numbers.trainings[:-1])
                trainings = {int(numbers.trainings[-1]), *numbers.trainings[changes].tolist()} - {NO_TRAINING}
                share = np.count_nonzero(numbers.trainings) / len(numbers.trainings)
                listed[segment] = trainings, round(len(front.table) // SLOT_BYTES * share)
                for training in trainings:
                    before = census.get(training, np.zeros(0, np.intp))
                    census[training] = np.bincount(numbers.lists[numbers.trainings == training], minlength=len(before))
                    census[training][: len(before)] += before
        self._slice.catalog.heads.reserve(items)
        self._most_effort *= 2 if rows >= HUGE_ROWS else 1  # each step makes a run, which then needs no merge
        if census:
            await self._index.begin_restoring(census, max(1, rows / items), dim)
        return listed

    async def _fronts(self, segments: list[Segment]) -> AsyncGenerator[Front, None]:
        loader, reads = self._loader, dict[Segment, asyncio.Future[Front]]()
        large = deque(segment for segment in segments if segment.slots > _READ_ON_A_THREAD_SLOTS)
        try:
            for segment in segments:
                while large and len(reads) < _READ_AHEAD:
                    later = large.popleft()
                    reads[later] = asyncio.ensure_future(self._disk.run(partial(loader.read_front, later)))
                await asyncio.sleep(0)
                yield await reads.pop(segment) if segment in reads else loader.read_front(segment)
        finally:
            for unused in reads.values():
                if not unused.cancel() and not unused.cancelled():
                    unused.exception()
