"""Verifies a part by reading what searches read. It takes the purge's word for nothing."""

import hashlib
from collections.abc import Callable, Iterable, Iterator

import numpy as np
from msgspec import Struct

from efface.engine.index.arena import LINE, ROOT, Arena
from efface.engine.index.heap import STEP_BYTES
from efface.engine.index.kernel import Array, ffi, lib, u32
from efface.engine.index.lanes import LANES, codes_in, counting, masks_of, tags_at, tags_in
from efface.engine.index.lists import Layout, Lists
from efface.engine.index.part import Part
from efface.engine.index.payloads import Page
from efface.engine.index.runs import Run, rows_of

ROWS_A_STEP = 1 << 16
_MIXERS = np.frombuffer(hashlib.shake_128(b"efface inspection").digest(4 * (1 + lib.MAX_DIM // 8)), np.uint32) | 1

NotLive = Callable[[bytes], Iterable[bytes]]


class Findings(Struct):
    keys: list[bytes] = []  # of rows that a search can return, though their item is not live
    orphans: int = 0  # vectors, postings, terms, centroids and rows that no live item explains

    @property
    def clean(self) -> bool:
        return not self.keys and not self.orphans


class Inspection:
    """The hidden rows, which may grow in number meanwhile, rightly wait for a purge, but for the first `overdue`.

    No row may move, and no retired block be wiped, until it has finished. Only an audit checks again a list or a
    run's postings that an earlier inspection found right, and that are the same as then.
    """

    def __init__(self, arena: Arena, part: Part, overdue: int, audit: bool, findings: Findings) -> None:
        self._arena, self._part, self._audit, self._findings = arena, part, audit, findings
        self._excused_until, self._effort, self._lanes_seen = overdue, 0, 0
        self._excused = self._seen = np.zeros(0, bool)

    def _catch_up(self) -> None:
        """Rows are added and hidden between steps."""
        rows = self._part.rows
        if len(self._seen) < rows.capacity:
            more = np.zeros(rows.capacity - len(self._seen), bool)
            self._excused, self._seen = np.concatenate([self._excused, more]), np.concatenate([self._seen, more])
        if self._excused_until < len(rows.hidden):
            self._excused[np.frombuffer(rows.hidden[self._excused_until :], np.uint32)] = True
            self._excused_until = len(rows.hidden)

    def _unknown(self, numbers: Array) -> int:
        """How many of these rows are neither live nor excused."""
        live = self._part.rows.live
        if len(numbers) and numbers.max() >= len(live):
            return len(numbers) - len(real := numbers[numbers < len(live)]) + self._unknown(real)
        if np.count_nonzero(theirs := live.take(numbers)) == len(numbers):
            return 0
        return int(np.count_nonzero(~self._excused[numbers[theirs == 0]]))

    def steps(self, not_live: NotLive) -> Iterator[None]:
        """`not_live` picks from concatenated keys."""
        arena, part = self._arena, self._part
        if root_at := arena.words[part.entry + ROOT]:
            root = part.root()
            self._findings.orphans += arena.bytes[root_at : root_at + len(root)] != root
            self._catch_up()
            for rows in self._checks(not_live):
                self._effort += rows + ROWS_A_STEP // 64
                if self._effort >= ROWS_A_STEP:
                    self._effort = 0
                    yield
                    self._catch_up()

    def _checks(self, not_live: NotLive) -> Iterator[int]:
        """Yields about how many rows each has read."""
        arena, part, findings = self._arena, self._part, self._findings
        for some in list(part.loose):
            if some.count:
                self._check_tags(lanes := some.used)
                self._check_vacant(lanes)
                yield some.count
        if part.lists:
            yield from self._check_lists(part.lists)
        findings.orphans += self._lanes_seen - int(np.count_nonzero(self._seen))  # rows with more than one
        if open_run := part.open_run:
            findings.orphans += self._unknown(rows_of(arena, open_run))
        for run in list(part.runs):
            with_postings = self._audit or not run.proven
            wrong = self._unknown(rows_of(arena, run)) + (with_postings and self._stray_postings(run))
            findings.orphans, run.proven = findings.orphans + wrong, not wrong
            yield run.documents + with_postings * run.postings // 16
        for start in range(0, part.rows.high_water, ROWS_A_STEP):
            rows, live = (
                part.rows.table[start : start + ROWS_A_STEP],
                part.rows.live[start : start + ROWS_A_STEP] != 0,
            )
            unknown = rows.take((~(live | self._excused[start : start + len(rows)])).nonzero()[0]).view(np.uint64)
            if np.count_nonzero(unknown):
                findings.orphans += int(np.count_nonzero(unknown.reshape(-1, 4).any(axis=1)))
            firsts = (live & (rows["chunk"] & lib.HAS_VECTOR - 1 == 0)).nonzero()[0]
            findings.keys += not_live(rows.view("V16").take(2 * firsts).tobytes())
            yield len(rows)
        for page in list(part.payloads.pages.values()):
            self._check_page(page)
            yield len(page.owners)

    def _check_page(self, page: Page) -> None:
        part = self._part
        owners = part.rows.pointer, u32(page.owners[:]), len(page.owners)  # a copy, since it may grow meanwhile
        self._findings.orphans += lib.unowned_stretches(self._arena.base, page.at, page.limit, *owners, part.code.dim)

    def _check_tags(self, lanes: Array) -> Array:
        """Each must name a known row, in a lane that counts. Returns a sum of each block's."""
        tags = tags_in(self._arena, lanes)
        numbers = (tags.compress(np.logical_and(tags, counting(lanes))) >> 8).astype(np.intp)
        self._findings.orphans += int(np.count_nonzero(tags)) - len(numbers) + (unknown := self._unknown(numbers))
        numbers = numbers[numbers < len(self._seen)] if unknown else numbers
        self._seen[numbers], self._lanes_seen = True, self._lanes_seen + len(numbers)
        sums: Array = np.einsum("bl->b", (tags * tags ^ tags).reshape(-1, LANES))
        return sums

    def _check_vacant(self, lanes: Array) -> None:
        """A lane that holds no row must be zero."""
        vacant = (~np.logical_and(tags_in(self._arena, lanes), counting(lanes))).nonzero()[0]
        if np.count_nonzero(codes := codes_in(self._arena, self._part.code.lines)[tags_at(lanes, vacant)]):
            self._findings.orphans += int(np.count_nonzero(codes.any(axis=1)))

    def _stray_postings(self, run: Run) -> int:
        """Counts the postings of no document, and the terms with no posting."""
        postings, ends = run.postings_in(self._arena), run.terms_in(self._arena)["end"]
        if not run.terms:
            return run.postings
        wrong = np.count_nonzero(postings >= run.documents << 16) + np.count_nonzero(ends[1:] <= ends[:-1])
        return int(wrong) + int(ends[0] == 0) + int(ends[-1] != run.postings)

    def _published(self, lists: Lists) -> Layout:
        lanes = self._arena.array(lists.layout_at, len(lists.layout.lanes), np.uint64)
        return Layout(self._arena.array(lists.layout_at + lanes.nbytes, len(lists.layout.starts), np.uint32), lanes)

    def _check_lists(self, lists: Lists) -> Iterator[int]:
        """A centroid must be the mean of lanes that hold rows."""
        arena, part, centroids, layout = self._arena, self._part, lists.centroids, self._published(lists)
        lines, sums = part.code.lines, np.zeros(len(layout.lanes), np.uint32)
        is_all, before = self._audit or part.proven is None, self._findings.orphans
        for start in range(0, len(sums), ROWS_A_STEP // LANES):
            lanes = layout.lanes[start : start + ROWS_A_STEP // LANES]
            sums[start : start + len(lanes)] = self._check_tags(lanes)
            yield len(lanes) * LANES
        stored = arena.array(centroids.at, centroids.size // 4, np.uint32).reshape(-1, centroids.lines, LANES)
        of_centroids = np.einsum("bnl,n->bl", stored, _MIXERS[: centroids.lines]).ravel()
        running = np.zeros(len(layout.lanes) + 1, np.int64)
        np.cumsum(sums, out=running[1:])
        prints = np.diff(running[layout.starts]) + (lists.arrivals << 40)
        prints[:-1] += of_centroids[: centroids.count]
        if centroids.groups:
            prints[:-1] += np.repeat(of_centroids[centroids.count :], lib.GROUP_LISTS)
        doubtful = np.ones(len(prints), bool) if is_all else prints != part.proven
        part.proven = None
        averaged = layout.with_masks(lists.averaged & masks_of(layout.lanes))
        fresh, owners = stored.copy(), layout.owners()
        step = max(1, len(prints) * STEP_BYTES // max(1, len(layout.lanes) * lines * LINE))
        changed = np.flatnonzero(doubtful).astype(np.uint32)
        for some in (changed[start : start + step] for start in range(0, len(changed), step)):
            span = slice(layout.starts[some[0]], layout.starts[some[-1] + 1])
            lanes = layout.lanes[span][doubtful[owners[span]]]
            centroids.average(averaged, some[some < centroids.count], ffi.from_buffer(fresh))
            self._check_vacant(lanes)
            yield len(lanes) * LANES
        if not np.array_equal(fresh, stored):
            self._findings.orphans += int(np.count_nonzero((fresh != stored).any(axis=1)))
        part.proven = prints if self._findings.orphans == before else None
