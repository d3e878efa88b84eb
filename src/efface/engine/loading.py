"""The order of a slice's start: count the rows of each list, take the segments in turn, and finish the index.

Threads only read ahead and run the kernel. journal/index-frames.md has where the time goes.
"""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing
from functools import partial

import numpy as np

from efface.base.disk import Disk
from efface.engine.heads import Heads, Mask, distinct
from efface.engine.index.kernel import Array
from efface.engine.index.writer import SliceIndex
from efface.engine.storage.index_frames import NO_TRAINING
from efface.engine.storage.recovery import Loaded, read_front, read_whole
from efface.engine.storage.segment import Segment
from efface.engine.storage.segment_store import SegmentStore

_READ_AHEAD = 4  # segments


async def load(
    disk: Disk,
    store: SegmentStore,
    index: SliceIndex,
    stops: Callable[[Heads], Mask],
    enter: Callable[[Loaded], None],
    is_doubted: bool,
) -> None:
    """`enter` gets each step in the same turn of the loop in which `stops` has judged it."""
    segments = store.begin_load()
    trainings = await _take_census(disk, store, index, segments) if len(segments) > 1 else {}
    building: asyncio.Future[bool] | None = None  # training takes a thread, and reading need not wait for it
    read = partial(read_whole, disk) if is_doubted else partial(read_front, disk, or_all=True)
    async with aclosing(_fronts(disk, segments, read)) as fronts:
        async for segment, front in fronts:
            for loaded in store.load_segment(segment, front, stops, is_doubted):
                enter(loaded)
                if building and index.is_behind:
                    await building
                if (building is None or building.done()) and index.due:
                    if building:
                        building.result()
                    building = asyncio.ensure_future(index.maintain(growth=len(segments) / store.segment_count))
                await asyncio.sleep(0)
                if index.is_closed:
                    return
    if building:
        await building
    await index.finish_restoring()
    while await index.maintain():  # a search of rows that wait for training scans them all
        pass
    for segment in segments:
        if (found := trainings.get(segment)) and found <= index.trainings:
            segment.listed_by = index.trainings


async def _take_census(
    disk: Disk, store: SegmentStore, index: SliceIndex, segments: list[Segment]
) -> dict[Segment, set[int]]:
    """Readies the index for the rows that name a list. Returns the trainings that each segment names."""
    census: dict[int, Array] = {}
    trainings, items, rows, dim = {}, 0, 0, 0
    async with aclosing(_fronts(disk, segments, partial(read_front, disk, or_all=False))) as fronts:
        async for segment, front in fronts:
            numbers = (region := store.index_frames_in(segment, front)).list_numbers()
            items, rows = items + len(region), rows + len(numbers.lists)
            if not dim and (frames := store.index_frames_in(segment, front, most=1).frames()):
                dim = frames[0].dim
            trainings[segment] = set(distinct(numbers.trainings).tolist())
            for training in trainings[segment] - {NO_TRAINING}:
                before = census.get(training, np.zeros(0, np.intp))
                census[training] = np.bincount(numbers.lists[numbers.trainings == training], minlength=len(before))
                census[training][: len(before)] += before
    store.reserve(items)
    if dim:
        await index.begin_restoring(census, rows / items, dim)
    return trainings


async def _fronts(
    disk: Disk, segments: list[Segment], read: Callable[[Segment], bytes]
) -> AsyncGenerator[tuple[Segment, bytes], None]:
    reads: deque[asyncio.Future[bytes]] = deque()
    try:
        for number, segment in enumerate(segments):
            for later in segments[number + len(reads) : number + _READ_AHEAD]:
                reads.append(asyncio.ensure_future(disk.run(partial(read, later))))
            yield segment, await reads.popleft()
    finally:
        for unused in reads:
            if not unused.cancel() and not unused.cancelled():
                unused.exception()
