"""A part's runs of postings, and their upkeep: four of a size are merged, and a purge rewrites those with hidden rows.

Methods run on the event loop. A thread only reads runs that have been withdrawn from merging, and builds a new one.
"""

from array import array
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Protocol, TypeVar

import numpy as np

from efface.engine.index.batch import Batch, SortedWords
from efface.engine.index.heap import Blocks
from efface.engine.index.kernel import Pointer, ffi, lib, u32, u64
from efface.engine.index.rows import Rows
from efface.engine.index.runs import OpenRun, Run, as_flags, described, hidden_in, rewrite, rows_of

T = TypeVar("T")

_FULL_EFFORT, _FULL_DOCUMENTS = 1 << 19, 16_000  # Never merged again, which bounds what erasing one row rewrites.
# A search looks each word up in each run. In a part of so many rows, a purge has much else to read anyway.
HUGE_ROWS, _HUGE_EFFORT, _HUGE_DOCUMENTS = 400_000, 5 << 19, 32_000
_MOST_OPEN_POSTINGS = lib.OPEN_POSTINGS  # Every search of words reads them all.
_INLINE_EFFORT = 1 << 15  # smaller merges are cheaper than a hand-over to a thread
_ON_LOOP_EFFORT = 4 * _INLINE_EFFORT
_ON_LOOP_SWEEP_EFFORT, _STEP_EFFORT = 1 << 20, 1 << 18
_RUNS_A_STEP = 16
_LARGE_ROWS = 100_000  # In a smaller part, scoring the first candidates costs more than further columns save.
_MOST_UNSORTED = 8


class OnThread(Protocol):
    def __call__(self, work: Callable[[], T], /) -> Awaitable[T]: ...


class Postings:
    def __init__(self, blocks: Blocks, rows: Rows) -> None:
        self._blocks, self._arena, self._rows = blocks, blocks.arena, rows
        self.runs: dict[Run, bytes] = {}
        self.open: OpenRun | None = None
        self.sorts_later = False  # only during a start, when nothing reads or purges the runs
        self._unsorted: list[OpenRun] = []  # full, and left to a thread. No reader finds them
        self._tiers: dict[int, list[Run]] = {}  # the runs that wait for others of their size
        self._is_huge = False
        self._homes = array("I")  # of each row: the place of its run in `_places` << 16 | its document
        self._places = array("Q")  # where each run lies, or 0

    def packed(self) -> bytes:
        return b"".join([self.open.packed() if self.open else b"", *self.runs.values()])

    def has_room(self, batch: Batch) -> bool:
        return self.open is not None and self.open.has_room(batch)

    def append(self, batch: Batch, numbers: Pointer, shared: Pointer | None) -> None:
        """As hidden rows, which the caller shows at once, or else a merge would take them for gone.

        `shared` is the open run as readers see it, if it has room. Otherwise the caller must publish.
        """
        if not (open_ := self.open) or not (shared or open_.has_room(batch)):
            open_ = self._begin(batch)
        if (lacking := self._rows.high_water - len(self._homes)) > 0:
            self._homes.frombytes(bytes(4 * lacking))
        run, place = shared or described(bytearray(open_.packed())), self._places.index(open_.at)
        open_.append(self._arena, run, batch, self._rows, numbers, u32(self._homes), place)
        if open_.most_documents > lib.OPEN_DOCS or open_.room > _MOST_OPEN_POSTINGS:
            self._close(batch.sorted_words if open_.documents == batch.rows else None)

    def switch(self, numbers: Pointer, count: int, is_hidden: bool, log: Pointer) -> None:
        """`log` is the undo log, or NULL for runs that no reader can see yet."""
        lib.switch_documents(self._arena.base, u64(self._places), u32(self._homes), numbers, count, is_hidden, log)

    def _begin(self, batch: Batch) -> OpenRun:
        """With room for more batches like this one, but no more than a small part holds anyway."""
        self._close()
        self._merge_small()
        times = max(1, min(_MOST_OPEN_POSTINGS // batch.most_postings, self._rows.taken // (2 * batch.rows)))
        documents = max(batch.rows, min(lib.OPEN_DOCS, 2 * times * batch.rows))
        self.open = OpenRun(self._blocks, documents, times * batch.most_postings, (2 * times - 1) * len(batch.values))
        self._give_place(self.open)
        return self.open

    def _close(self, ready: SortedWords | None = None) -> None:
        if open_ := self.open:
            self.open = None
            if self.sorts_later and open_.postings > _INLINE_EFFORT and len(self._unsorted) < _MOST_UNSORTED:
                self._unsorted.append(open_)
            else:
                self._replace([open_], open_.sorted(self._blocks, ready))

    async def sort_waiting(self, run: OnThread) -> None:
        if not (some := list(self._unsorted)):
            return
        for open_, new in zip(some, await run(lambda: [each.sorted(self._blocks) for each in some]), strict=True):
            hidden = hidden_in(self._arena, open_)  # more may be by now
            self._arena.bytes[new.at : new.at + len(hidden)] = hidden
            self._replace([open_], new)
        del self._unsorted[: len(some)]

    def _merge_small(self) -> None:
        """Larger ones too if they pile up, as they do while a slice is loaded: each add publishes all runs."""
        while some := self._mergeable():
            piled = len(self._tiers[_tier(some[0])]) >= 2 * lib.RUNS_A_MERGE
            if _effort(some) > (_ON_LOOP_EFFORT if piled else _INLINE_EFFORT):
                return
            self._rewrite_now(some)

    def _mergeable(self) -> list[Run]:
        """Four of a size, or as many as make a full one."""
        for _, waiting in sorted(self._tiers.items()):
            for end in range(2, len(waiting) + 1):
                if end == lib.RUNS_A_MERGE or self._is_full(waiting[:end]):
                    return waiting[:end]
        return []

    @property
    def needs_merge(self) -> bool:
        return bool(self._unsorted or self._has_grown_huge or self._mergeable())

    @property
    def _has_grown_huge(self) -> bool:
        return not self._is_huge and self._rows.taken >= HUGE_ROWS

    async def merge(self, run: OnThread, publish: Callable[[], None]) -> None:
        if self._unsorted:
            await self.sort_waiting(run)
            publish()
        if self._has_grown_huge:  # here, since no thread has any of the runs now
            self._is_huge, self._tiers = True, {}
            for each in self.runs:
                self._offer(each)
        if some := self._mergeable():
            await self._rewrite(some, run, publish, _ON_LOOP_EFFORT)
            publish()

    async def sweep(self, run: OnThread, publish: Callable[[], None], pause: Callable[[], Awaitable[None]]) -> None:
        """Until no run holds a row that is hidden now. Small ones that merge meanwhile lose theirs by that."""
        arena, effort = self._arena, 0
        if self.open and any(hidden_in(arena, self.open)):
            self._close()
        for each in filter(self.runs.__contains__, [each for each in self.runs if hidden_in(arena, each).strip(b"\0")]):
            await self._rewrite([each], run, publish, _ON_LOOP_SWEEP_EFFORT)
            effort += each.effort + _STEP_EFFORT // _RUNS_A_STEP
            if effort >= _STEP_EFFORT:
                publish()
                await pause()
                effort = 0
        publish()

    def _rewrite_now(self, olds: list[Run]) -> None:
        gone = [hidden_in(self._arena, old) for old in olds]
        self._replace([*olds], rewrite(self._blocks, olds, gone, False))

    async def _rewrite(self, olds: list[Run], run: OnThread, publish: Callable[[], None], most_on_loop: int) -> None:
        if _effort(olds) <= most_on_loop:
            self._rewrite_now(olds)
            return
        for old in olds:
            self._withdraw(old)
        publish()
        gone = [hidden_in(self._arena, old) for old in olds]
        self._replace([*olds], await run(partial(rewrite, self._blocks, olds, gone, self._rows.taken >= _LARGE_ROWS)))
        for old, before in zip(olds, gone, strict=True):
            is_hidden_since = as_flags(hidden_in(self._arena, old), old.documents) > as_flags(before, old.documents)
            self.switch(u32(rows := rows_of(self._arena, old)[is_hidden_since]), len(rows), True, ffi.NULL)

    def _is_full(self, runs: list[Run]) -> bool:
        effort, documents = (_HUGE_EFFORT, _HUGE_DOCUMENTS) if self._is_huge else (_FULL_EFFORT, _FULL_DOCUMENTS)
        return _effort(runs) >= effort or sum([run.documents for run in runs]) >= documents

    def _offer(self, run: Run) -> None:
        if not self._is_full([run]):
            self._tiers.setdefault(_tier(run), []).append(run)

    def _withdraw(self, run: Run) -> None:
        if run in (waiting := self._tiers.get(_tier(run), [])):
            waiting.remove(run)

    def _replace(self, olds: list[Run | OpenRun], new: Run) -> None:
        arena = self._arena
        if new.documents:
            first = self._give_place(new) << 16
            np.frombuffer(self._homes, np.uint32)[rows_of(arena, new)] = np.arange(
                first, first + new.documents, dtype=np.uint32
            )
            self.runs[new] = new.packed()
            self._offer(new)
        else:
            self._blocks.free(new.at)
        for old in olds:
            if isinstance(old, Run):
                self._withdraw(old)
                del self.runs[old]
            self._places[self._places.index(old.at)] = 0
            self._blocks.retire(old.at)

    def _give_place(self, run: Run | OpenRun) -> int:
        if 0 not in self._places:
            self._places.append(0)
        self._places[place := self._places.index(0)] = run.at
        return place


def _effort(runs: list[Run]) -> int:
    return sum([run.effort for run in runs])


def _tier(run: Run) -> int:
    return max(run.effort, run.documents, 64).bit_length() // 2
