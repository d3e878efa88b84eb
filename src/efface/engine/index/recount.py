"""Verifies a large part by reading only the lists, runs and pages that have changed (journal/verification.md).

It notes how many rows each of them held when it was last read, if all were live, and the notes must add up to the rows
that are live now. So nothing rests on the purge's word about what it has changed: whatever it fails to name, or fails
to clean, leaves a total too high. It can only say "clean". On any doubt, an `Inspection` decides.
"""

from collections.abc import Iterator
from itertools import pairwise

import numpy as np

from efface.engine.index.arena import Arena
from efface.engine.index.inspection import ROWS_A_STEP, Findings, Inspection, NotLive
from efface.engine.index.kernel import Array, ffi, lib
from efface.engine.index.lanes import LANES, counting, masks_of, tags_in
from efface.engine.index.lists import Layout, Lists
from efface.engine.index.part import Part
from efface.engine.index.payloads import Page
from efface.engine.index.rows import UNCOUNTED
from efface.engine.index.runs import OpenRun, Run, rows_of

MOST_EXCUSED = 1024  # their lists are read again in one step

_LIVE_BYTES_A_STEP = 1 << 20


class Recount(Inspection):
    def __init__(self, arena: Arena, part: Part, overdue: int) -> None:
        super().__init__(arena, part, overdue, False, Findings())
        self._overdue, self._excused = overdue, np.zeros(0, np.uint32)

    @property
    def is_clean(self) -> bool:
        return self._findings.clean

    def _catch_up(self) -> None:
        if len(hidden := self._part.rows.hidden) != self._overdue + len(self._excused):
            self._excused = np.array(hidden[self._overdue :], np.uint32)

    def _unknown(self, numbers: Array) -> int:
        return int(np.count_nonzero(~np.isin(numbers[~self._are_live(numbers)], self._excused)))

    def _are_live(self, numbers: Array) -> Array:
        live = self._part.rows.live
        are: Array = (live.take(numbers, mode="clip") != 0) & (numbers < len(live))
        return are

    def _checks(self, not_live: NotLive) -> Iterator[int]:
        part, findings = self._part, self._findings
        lists = part.lists
        if lists:
            for _ in lists.find_homes(part.rows.high_water):
                yield ROWS_A_STEP
            yield from self._recount_lists(lists)
        for run in list(part.runs):
            if run.counted == UNCOUNTED and run in part.runs:
                self._count_run(run)
                yield run.documents + run.postings // 16
        for page in list(part.payloads.pages.values()):
            if page.counted == UNCOUNTED and part.payloads.pages.get(page.at) is page:
                self._count_page(page)
                yield len(page.owners)
        yield from self._check_free_rows()
        if findings.clean:  # or it would note lists whose centroids are in doubt
            findings.orphans += len(self._excused) > MOST_EXCUSED or not self._adds_up()

    def _adds_up(self) -> bool:
        """In one step, with whatever has been added or hidden meanwhile."""
        part, rows, lanes = self._part, self._part.rows, 0
        if lists := part.lists:
            again = np.union1d(np.flatnonzero(lists.counted == UNCOUNTED), lists.holding(self._excused))
            lanes = int(self._count_lists(lists, again).sum() + np.delete(lists.counted, again).sum())
        for loose in part.loose:
            lanes += int(self._count_lanes(loose.used)[0].sum()) if loose.count else 0
        excused = np.sort(self._excused)
        documents = self._live_documents(part.open_run) if part.open_run else 0
        for run in part.runs:
            is_noted = run.counted != UNCOUNTED and not (len(excused) and run.may_hold(self._arena, excused))
            documents += run.counted if is_noted else self._count_run(run)
        pages = part.payloads.pages.values()
        cached = sum(self._count_page(page) if page.counted == UNCOUNTED else page.counted for page in pages)
        return (lanes, documents, cached) == (rows.live_vectors, int(np.count_nonzero(rows.live)), rows.cached)

    def _check_free_rows(self) -> Iterator[int]:
        """A row that is neither live nor excused must be zero."""
        rows = self._part.rows
        for start in range(0, rows.high_water, _LIVE_BYTES_A_STEP):
            if not (live := rows.live[start : start + _LIVE_BYTES_A_STEP]).all():
                dead = np.flatnonzero(live == 0) + start
                self._findings.orphans += self._unknown(
                    dead[rows.table.take(dead).view(np.uint64).reshape(-1, 4).any(1)]
                )
                yield len(dead) + len(live) // LANES

    # Lists

    def _recount_lists(self, lists: Lists) -> Iterator[int]:
        stamps = lists.arrivals << 32 | lists.sizes
        lists.counted[stamps != lists.counted_at] = UNCOUNTED
        lists.counted_at, layout = stamps, self._published(lists)
        if not len(due := np.flatnonzero(lists.counted == UNCOUNTED)):
            return
        centroids, averaged = lists.centroids, layout.with_masks(lists.averaged & masks_of(layout.lanes))
        stored = self._arena.array(centroids.at, centroids.size // 4, np.uint32)
        fresh, sizes = stored.copy(), (np.diff(layout.starts)[due] * LANES).cumsum()
        cuts = np.unique([0, *sizes.searchsorted(np.arange(0, sizes[-1], ROWS_A_STEP // 2)), len(due)])
        is_proven = False
        try:
            for first, end in pairwise(cuts.tolist()):
                some = due[first:end]
                self._count_lists(lists, some)
                centroids.average(averaged, some[some < centroids.count].astype(np.uint32), ffi.from_buffer(fresh))
                yield ROWS_A_STEP
            is_proven = np.array_equal(fresh, stored)
            self._findings.orphans += not is_proven
        finally:
            if not is_proven:
                lists.counted[due] = UNCOUNTED

    def _count_lists(self, lists: Lists, some: Array) -> Array:
        """The live rows of each."""
        starts, lanes = _blocks_of(self._published(lists), some)
        before = self._findings.orphans
        live, taken = (np.append(0, by_block.cumsum()) for by_block in self._count_lanes(lanes))
        counts, is_sound = np.diff(live[starts]), self._findings.orphans == before
        lists.counted[some] = np.where((counts == np.diff(taken[starts])) & is_sound, counts, UNCOUNTED)
        return counts

    def _count_lanes(self, lanes: Array) -> tuple[Array, Array]:
        """For each block, how many lanes hold a live row, and how many hold any."""
        tags = tags_in(self._arena, lanes)
        taken = np.logical_and(tags, counting(lanes))
        self._findings.orphans += int(np.count_nonzero(tags) - np.count_nonzero(taken)) + self._unknown(
            tags[taken] >> 8
        )
        self._check_vacant(lanes)
        live = taken & self._are_live(tags >> 8)
        return live.reshape(-1, LANES).sum(axis=1), taken.reshape(-1, LANES).sum(axis=1)

    # Runs and pages

    def _live_documents(self, run: Run | OpenRun) -> int:
        numbers = rows_of(self._arena, run)
        self._findings.orphans += self._unknown(numbers)
        return int(np.count_nonzero(self._are_live(numbers)))

    def _count_run(self, run: Run) -> int:
        live, wrong = self._live_documents(run), 0 if run.proven else self._stray_postings(run)
        self._findings.orphans += wrong
        run.proven, run.counted = not wrong, live if live == run.documents and not wrong else UNCOUNTED
        return live

    def _count_page(self, page: Page) -> int:
        """The rows whose payloads lie in it."""
        before = self._findings.orphans
        self._check_page(page)
        hits = self._part.rows.table.take(np.array(page.owners))["place"] >> lib.HIT_BITS
        count = int(np.count_nonzero((hits >= page.at) & (hits < page.limit)))
        page.counted = count if self._findings.orphans == before else UNCOUNTED
        return count


def _blocks_of(layout: Layout, lists: Array) -> tuple[Array, Array]:
    """Where each list's blocks start among those of all, with the end of the last, and those blocks."""
    firsts = layout.starts[lists].astype(np.intp)
    sizes = layout.starts[lists + 1] - firsts
    starts = np.append(0, sizes.cumsum())
    return starts, layout.lanes[(firsts - starts[:-1]).repeat(sizes) + np.arange(starts[-1])]
