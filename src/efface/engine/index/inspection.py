"""Verifies a part by reading what searches read. It takes the purge's word for nothing."""

import hashlib
from collections.abc import Callable, Iterable, Iterator

import numpy as np
from msgspec import Struct

from efface.base.digests import DIGEST_BYTES
from efface.engine.index.arena import LINE, ROOT, Arena
from efface.engine.index.heap import STEP_BYTES
from efface.engine.index.kernel import Pointer, ffi, lib, u8, u32, u64
from efface.engine.index.lanes import COLUMN_OF, LANES, Code, columns_of, masks_of
from efface.engine.index.lists import Layout, Lists
from efface.engine.index.part import KNOWN_POINTER, Part
from efface.engine.index.runs import Scratch, described

_ROWS_A_STEP = 1 << 16
_ONLY_TAGS = Code(0, 0)
_MIXERS = np.frombuffer(hashlib.shake_128(b"efface inspection").digest(lib.MAX_DIM), np.uint32) | 1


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

    def __init__(
        self, arena: Arena, scratch: Scratch, part: Part, overdue: int, audit: bool, findings: Findings
    ) -> None:
        self._arena, self._scratch, self._part, self._audit, self._findings = arena, scratch, part, audit, findings
        self._excused_until, self._effort = overdue, 0
        self._excused, self._seen = bytearray(), bytearray()
        self._pointers: tuple[Pointer, ...] = ()

    def _known(self) -> Pointer:
        """Rows are added and hidden between steps."""
        rows = self._part.rows
        if len(self._seen) < rows.capacity:
            more = bytes(rows.capacity - len(self._seen))
            self._excused, self._seen = self._excused + more, self._seen + more
            excused = u8(self._excused)
            self._pointers = ffi.new(KNOWN_POINTER, (rows.live_pointer, excused, rows.capacity)), excused
        if self._excused_until < len(rows.hidden):
            np.frombuffer(self._excused, np.uint8)[rows.hidden[self._excused_until :]] = 1
            self._excused_until = len(rows.hidden)
        return self._pointers[0]

    def steps(self, not_live: Callable[[bytes], Iterable[bytes]]) -> Iterator[None]:
        """`not_live` picks from concatenated keys."""
        arena, part = self._arena, self._part
        if root_at := arena.words[part.entry + ROOT]:
            root = part.root()
            self._findings.orphans += arena.bytes[root_at : root_at + len(root)] != root
            for rows in self._checks(not_live):
                self._effort += rows + _ROWS_A_STEP // 64
                if self._effort >= _ROWS_A_STEP:
                    self._effort = 0
                    yield

    def _checks(self, not_live: Callable[[bytes], Iterable[bytes]]) -> Iterator[int]:
        """Yields about how many rows each has read."""
        arena, part, findings = self._arena, self._part, self._findings
        base, rows = arena.base, part.rows
        for some in list(part.loose):
            lanes, known = some.lanes[: some.blocks], self._known()
            sums = u32(bytearray(4 * len(lanes)))
            findings.orphans += lib.check_lanes(base, u64(lanes), len(lanes), *part.code, known, u8(self._seen), sums)
            yield some.count
        if part.lists:
            yield from self._check_lists(part.lists)
        if open_run := part.postings.open:
            findings.orphans += lib.check_run(base, described(open_run.packed()), self._known(), False)
        for run in list(part.postings.runs):
            with_postings = self._audit or not run.proven
            wrong = lib.check_run(base, described(run.packed()), self._known(), with_postings)
            findings.orphans, run.proven = findings.orphans + wrong, not wrong
            yield run.documents + with_postings * run.postings // 16
        keys = ffi.cast("char *", self._scratch.rows)
        for start in range(0, rows.high_water, _ROWS_A_STEP):
            end = min(start + _ROWS_A_STEP, rows.high_water)
            wrong, count = divmod(lib.check_rows(rows.pointer, start, end, self._known(), keys), 1 << 32)
            findings.orphans += wrong
            findings.keys += not_live(ffi.unpack(keys, DIGEST_BYTES * count))
            yield end - start
        for anchor in part.anchors:  # every code is made from these rows too
            findings.orphans += part.recoder.anchor(anchor.row) != anchor
        for page in list(part.payloads.pages.values()):
            count = len(page.owners)
            findings.orphans += lib.check_page(
                base, page.at, page.limit, rows.pointer, u32(page.owners), count, part.code.dim
            )
            yield count

    def _published(self, lists: Lists) -> Layout:
        lanes = self._arena.array(lists.layout_at, len(lists.layout.lanes), np.uint64)
        return Layout(self._arena.array(lists.layout_at + lanes.nbytes, len(lists.layout.starts), np.uint32), lanes)

    def _check_lists(self, lists: Lists) -> Iterator[int]:
        """A lane that holds no row must be zero, and a centroid the mean of lanes that do."""
        arena, part, centroids, layout = self._arena, self._part, lists.centroids, self._published(lists)
        base, lines, sums = arena.base, part.code.lines, np.zeros(len(layout.lanes), np.uint32)
        is_all, before = self._audit or part.proven is None, self._findings.orphans
        for start in range(0, len(sums), _ROWS_A_STEP // LANES):
            lanes, known = layout.lanes[start : start + _ROWS_A_STEP // LANES], self._known()
            marks = known, u8(self._seen), u32(sums[start:])
            self._findings.orphans += lib.check_lanes(base, u64(lanes), len(lanes), *_ONLY_TAGS, *marks)
            yield len(lanes) * LANES
        stored = arena.array(centroids.at, centroids.size // 4, np.uint32).reshape(-1, centroids.lines, LANES)
        columns = columns_of(stored)
        of_centroids = (
            stored[:, 0] + np.einsum("bnl,n->bl", columns, _MIXERS[: columns.shape[1]])[:, COLUMN_OF]
        ).ravel()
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
            self._findings.orphans += lib.check_lanes(base, u64(lanes), len(lanes), *part.code, *[ffi.NULL] * 3)
            yield len(lanes) * LANES
        if not np.array_equal(fresh, stored):
            is_other = (fresh != stored)[:, 0] | (columns_of(fresh) != columns).any(axis=1)[:, COLUMN_OF]
            self._findings.orphans += int(np.count_nonzero(is_other))
        part.proven = prints if self._findings.orphans == before else None
