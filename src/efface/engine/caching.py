"""Spare memory is a cache of rows' text and fine vectors. It goes to the slices with the most searches for each row.

A start leaves wide rows on disk, and so does a write that finds the budget spent. Searches read those from there.
"""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import NoReturn

from efface.base.memory import give_back_free_pages
from efface.base.pace import Pace
from efface.base.tasks import attempt, now_s
from efface.engine.index.batch import Fine
from efface.engine.index.on_disk import hit_lines
from efface.engine.index.writer import IndexHeap
from efface.engine.slice import Slice
from efface.engine.storage.errors import Corrupt
from efface.engine.storage.reader import ChunkReader

ROUND_S = 2.0

_SLICES_A_PAUSE = 2000  # a round looks at every slice, so rounds are rarer where there are many
_STEPS_A_ROUND = 2048  # about a million rows
_TRIM_S, _WORTH_TRIMMING_BYTES = 20.0, 32 << 20
_KEPT = 0.95  # of the searches counted so far, at each round
_HOTTER = 2  # times the searches for each row, or else slices that are alike would keep evicting each other
_LEAST_SEARCHES = 100  # fewer are too poor a sample


class RowCache:
    """Of one store process."""

    def __init__(self, heap: IndexHeap, slices: Callable[[], list[Slice]]) -> None:
        self._heap, self._slices = heap, slices
        self._searches: dict[Slice, tuple[int, float]] = {}  # all when last looked at, and the recent ones

    async def run(self, pace: Pace) -> NoReturn:
        taken_bytes, looked_s, was_busy = 0, now_s(), False
        while True:
            if not await pace.run(self.fill()):
                await asyncio.sleep(ROUND_S * (1 + len(self._slices()) // _SLICES_A_PAUSE))
            if now_s() - looked_s > _TRIM_S:
                # Once more after the last busy spell, since a training frees its memory only as it ends.
                is_busy = self._heap.heap.taken_bytes - taken_bytes > _WORTH_TRIMMING_BYTES
                if is_busy or was_busy:
                    await self.trim()
                taken_bytes, looked_s, was_busy = self._heap.heap.taken_bytes, now_s(), is_busy

    async def trim(self) -> None:
        """Gives the machine back what a start, a copy or a training has used only for a while."""
        await self._heap.run(self._heap.heap.trim)
        await self._heap.run(give_back_free_pages)

    async def fill(self) -> bool:
        """One round. Says whether it stopped with more to do."""
        indexes = [slice_.index for slice_ in self._slices()]
        has_room = self._heap.spare_bytes > 0 or any(index.has_cached_rows for index in indexes)
        if not (has_room and any(index.has_rows_on_disk for index in indexes)):
            self._searches = {}
            return False
        heat, steps = self._take_heat(), 0
        coldest_first = sorted(heat, key=heat.__getitem__)
        cached = [slice_ for slice_ in reversed(coldest_first) if slice_.index.has_cached_rows]
        for slice_ in reversed(coldest_first):
            is_searched = self._searches[slice_][1] >= _LEAST_SEARCHES
            while slice_.index.has_rows_on_disk and not slice_.upkeep.locked() and steps < _STEPS_A_ROUND:
                while cached and (cached[-1].upkeep.locked() or not cached[-1].index.has_cached_rows):
                    cached.pop()
                if self._heap.spare_bytes > 0:
                    if not await attempt(self._cache_some(slice_)):
                        break
                elif cached and is_searched and heat[slice_] > _HOTTER * heat[cached[-1]]:
                    async with cached[-1].upkeep:
                        await cached[-1].index.evict_some()
                else:
                    break
                steps += 1
                await asyncio.sleep(0)
        return steps == _STEPS_A_ROUND

    def _take_heat(self) -> dict[Slice, float]:
        before, self._searches = self._searches, {}
        for slice_ in self._slices():
            count, recent = before.get(slice_, (slice_.index.searches, 0.0))
            self._searches[slice_] = slice_.index.searches, _KEPT * recent + max(0, slice_.index.searches - count)
        return {slice_: recent / (1 + slice_.index.rows) for slice_, (_, recent) in self._searches.items()}

    async def _cache_some(self, slice_: Slice) -> bool:
        async with slice_.upkeep:
            with slice_.closing_on_failure():
                await slice_.index.cache_some(partial(_read, slice_))
        return True


async def _read(slice_: Slice, locators: list[int]) -> Fine:
    disk, folder = slice_.context.env.disk, slice_.folder
    reader = ChunkReader(disk, slice_.context.cipher)
    await disk.run(partial(reader.read_ahead, folder, locators))
    chunks = list(filter(None, reader.read_all(folder, locators, may_wait=True)))
    if len(chunks) < len(locators):
        raise Corrupt("a block fails its checksum")
    vectors = [chunk.vector for chunk in chunks if chunk.vector]
    return Fine(b"".join(vectors), len(vectors), hit_lines(chunks))
