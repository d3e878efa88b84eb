"""Finds a query's best keyword matches a few runs at a time, with no pin held from one step to the next.

Runs are merged and purged meanwhile, so each step looks at those that are there now. A run keeps its serial when it is
purged, and a merged one is new. Open runs change with every write, and are left for the last step.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from efface.engine.index.arena import Arena
from efface.engine.index.kernel import Array, Pointer, ffi, lib, u16
from efface.engine.index.payloads import LOCATOR_BYTES
from efface.engine.index.rows import ON_DISK, ROW
from efface.engine.index.runs import RUN_FORMAT, RUN_POINTER
from efface.engine.index.terms import query_words

STEP_POSTINGS = 1 << 20  # one to three milliseconds

_TRIES = 3  # when runs that were counted are merged, or rows that were found are hidden, before the end
_OFFSET_BITS = 48

Serial = tuple[int, int]  # with the number of its part


class Opened(NamedTuple):
    view: Pointer
    runs: bytes


class Match(NamedTuple):
    rank: int
    part: int
    row: int
    counts: bytes
    locator: int  # of the version that matched, if a step is to follow or has gone before


class Progress(NamedTuple):
    counted: tuple[tuple[frozenset[Serial], Array], ...] = ()  # some runs, and each term's holders in them
    to_count: frozenset[Serial] | None = None  # the only runs that count, once it has given up keeping pace with merges
    is_weighed: bool = False
    matched: frozenset[Serial] = frozenset()
    best: tuple[Match, ...] = ()
    tries: int = 1
    is_done: bool = False


def ranked_rows(pool: Pointer) -> list[tuple[int, int, int]]:
    """Of each row in a pool: its rank, the number of its part, and its offset."""
    ranks, rows = ffi.unpack(pool.ranks, pool.count), ffi.unpack(pool.rows, pool.count)
    return [(rank, *divmod(row, 1 << _OFFSET_BITS)) for rank, row in zip(ranks, rows, strict=True)]


class Matching:
    """A step changes no `Progress`, so one that has lost its pin can be taken again."""

    def __init__(self, arena: Arena, work: Pointer, text: str, depth: int, with_counts: bool) -> None:
        self._arena, self._work, self._depth, self._with_counts = arena, work, depth, with_counts
        self.terms, words = ffi.new("Terms *"), query_words(text)
        lib.read_terms(self.terms, words, len(words), arena.seed)
        self.holders = np.frombuffer(ffi.buffer(self.terms.holders, 8 * self.terms.count), np.uint64)
        self._copies: list[Pointer] = []  # of the runs that the pool's rows came from

    def step(self, parts: list[Opened], progress: Progress) -> Progress:
        if not self.terms.count:
            return Progress(is_done=True)
        runs = {
            (number, serial): part.runs[place * RUN_FORMAT.size : (place + 1) * RUN_FORMAT.size]
            for number, part in enumerate(parts)
            for place, serial in enumerate(memoryview(part.runs).cast("Q")[3::4])
        }
        self._work.budget, self._copies = STEP_POSTINGS, []
        progress = progress if progress.is_weighed else self._count(parts, runs, progress)
        return self._match(parts, runs, progress) if progress.is_weighed else progress

    def _count(self, parts: list[Opened], runs: dict[Serial, bytes], progress: Progress) -> Progress:
        work, terms = self._work, self.terms
        counted, to_count, tries = progress.counted, progress.to_count, progress.tries
        if to_count is None:
            counted = tuple(some for some in counted if some[0] <= runs.keys())
            tries += len(counted) < len(progress.counted)
            to_count = frozenset(runs) if tries > _TRIES else None
        else:  # The terms then seem a little rarer than they are, which is better than a search that never ends.
            runs = {serial: run for serial, run in runs.items() if serial in to_count}
        self.holders.fill(0)
        before = frozenset[Serial]().union(*[serials for serials, _ in counted])
        done, is_all = self._go_on(parts, runs, before, lambda view: lib.count_holders(work, view, terms))
        if not is_all:
            return Progress((*counted, (done, self.holders.copy())), to_count, tries=tries)
        for _, holders in counted:
            self.holders += holders
        terms.rows, terms.words = sum([part.view.rows for part in parts]), sum([part.view.words for part in parts])
        lib.weigh_terms(terms)
        return Progress(is_weighed=True)

    def _match(self, parts: list[Opened], runs: dict[Serial, bytes], progress: Progress) -> Progress:
        work, terms, depth, pool = self._work, self.terms, self._depth, self._work.matches
        pool.count, pool.depth = 0, depth
        pool.floor = progress.best[-1].rank if len(progress.best) == depth else 1 << 32
        done, is_all = self._go_on(parts, runs, progress.matched, lambda view: lib.find_matches(work, view, terms))
        lib.settle(ffi.addressof(pool))
        counts = np.empty((pool.count, terms.count * self._with_counts), np.uint16)
        if counts.size:
            lib.read_counts(work, terms, u16(counts))
        tables, is_only_step = [part.view.part.rows for part in parts], is_all and not progress.best
        locator_of = (lambda _: 0) if is_only_step else self._locator
        found = {
            Match(rank, part, (at - tables[part]) // ROW.itemsize, own.tobytes(), locator_of(at))
            for (rank, part, at), own in zip(ranked_rows(pool), counts, strict=True)
        }
        best = tuple(sorted(found.union(progress.best), reverse=True)[:depth])
        if is_all and progress.best:
            best, before = tuple(match for match in best if self._is_there(parts[match.part].view, match)), best
            if len(best) < len(before) and progress.tries < _TRIES:
                return Progress(is_weighed=True, tries=progress.tries + 1)
        return Progress((), None, True, progress.matched | done, best, progress.tries, is_all)

    def _is_there(self, view: Pointer, match: Match) -> bool:
        """Its row may have been hidden since, or even purged and given to another, or to its own next version."""
        if match.row >= view.source.rows or not view.source.allowed[match.row]:
            return False
        return self._locator(view.part.rows + ROW.itemsize * match.row) == match.locator

    def _locator(self, row_at: int) -> int:
        """Unlike the row's place, it is the same whether or not the row is in memory."""
        place = self._arena.words[row_at // 8 + 2]
        if place >= ON_DISK or self._work.pin[0] != self._work.mine:
            return place % ON_DISK
        return int(self._arena.unaligned[(place >> lib.HIT_BITS) - LOCATOR_BYTES])

    def _go_on(
        self, parts: list[Opened], runs: dict[Serial, bytes], before: frozenset[Serial], loop: Callable[[Pointer], int]
    ) -> tuple[frozenset[Serial], bool]:
        """Gives the loop the runs that are left. Returns those that it has done, and whether they were all."""
        left: list[list[Serial]] = [[] for _ in parts]
        for serial in runs:
            if serial[1] and serial not in before:
                left[serial[0]].append(serial)
        done: list[Serial] = []
        for part, serials in zip(parts, left, strict=True):
            count = self._call(loop, part.view, [runs[serial] for serial in serials])
            done += serials[:count]
            if count < len(serials):
                return frozenset(done), False
        for number, part in enumerate(parts):
            if open_run := runs.get((number, 0)):
                self._work.budget = max(1, self._work.budget)
                self._call(loop, part.view, [open_run])
        return frozenset(done), True

    def _call(self, loop: Callable[[Pointer], int], view: Pointer, runs: list[bytes]) -> int:
        if not runs:
            return 0
        self._copies.append(copy := ffi.from_buffer(RUN_POINTER, b"".join(runs)))
        view.runs, view.part.runs = copy, len(runs)
        return loop(view)
