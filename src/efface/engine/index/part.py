"""One part of a slice: up to 33 million rows, their vector lists and their runs of postings, and the upkeep of each.

Methods run on the event loop. What they hand to `run` only reads published blocks and builds unpublished ones, so rows
can be added and hidden meanwhile.
"""

import math
from collections.abc import Awaitable, Callable, Iterator, Sequence
from functools import partial
from typing import Protocol, TypeVar

from efface.base.digests import DIGEST_BYTES
from efface.engine.index.batch import Batch
from efface.engine.index.calibration import calibrate
from efface.engine.index.inspection import Proven
from efface.engine.index.kernel import Pointer, ffi, lib

T = TypeVar("T")

STEP_BYTES = 2 << 20  # about what can be copied or wiped in half a millisecond
STEP_ITEMS = 1000

_LANES = 16
_LEAST_TRAINED_ROWS = 1024
_LEAST_TRAINED_BYTES = 56 << 10  # Codes smaller than this are scanned faster than they are routed.
_SAMPLE_ROWS_A_LIST = 32
_TRAINING_ROUNDS = 5
_RETRAIN_AFTER = 2  # times as many rows added or removed as the lists were planned for
_MOST_GROWTH_PLANNED = 9
_RECALIBRATE_AFTER = 1 / 3  # of the present rows
_MOST_STRAY_SHARE, _MOST_STRAYS = 0.125, 1 << 17  # Every search scans them.
_CATCH_UP_ROUNDS = 8

_RUNS_A_MERGE = 4
_RUNS_A_STEP = 16
_INLINE_RUN_SIZE = 1 << 15  # postings; smaller merges are cheaper than a hand-over to a thread
_ON_LOOP_RUN_SIZE = 4 * _INLINE_RUN_SIZE
_FULL_RUN_SIZE = 1 << 18  # Never merged again, which bounds what erasing one row rewrites.


class Run(Protocol):
    def __call__(self, work: Callable[[], T], /) -> Awaitable[T]: ...


class Part:
    def __init__(self, writer: Pointer) -> None:
        self._writer = writer
        self.shared = lib.ix_add_part(writer)
        self.hidden: list[int] = []  # first rows of the items that the next purge removes
        self.hides = 0  # how many items have ever been hidden
        self.proven = Proven()  # only for `inspect_part`
        self._runs: dict[int, int] = {}  # offset -> size
        self._tiers: dict[int, list[int]] = {}  # the runs that wait for others of their size
        self._trained_rows = self._planned_rows = 0
        self._changes_since_training = self._changes_since_calibration = 0
        self._evicted_until = 0
        self._drifted = False

    # Rows

    @property
    def is_closed(self) -> bool:
        """A large part whose new rows are unlike its old ones would be trained again and again, at a great cost."""
        return bool(self._drifted and self.shared.taken > _MOST_STRAYS / _MOST_STRAY_SHARE)

    def add_hidden(self, batch: Batch) -> Pointer:
        """Returns the first row of each item."""
        firsts = ffi.new("uint32_t[]", len(batch.keys) // DIGEST_BYTES)
        vectors = self.shared.vectors
        self._replace_runs([], lib.ix_add(self._writer, self.shared, firsts, *batch.arguments))
        self._count_changes(self.shared.vectors - vectors)
        return firsts

    def show(self, firsts: Pointer) -> None:
        lib.ix_show(self._writer, self.shared, firsts, len(firsts))

    def holds_any(self, keys: bytes) -> bool:
        return bool(lib.ix_holds_any(self._writer, self.shared, keys, len(keys) // DIGEST_BYTES))

    def tagged(self, tag: bytes) -> bytes:
        """The keys of the live items that carry the tag."""
        count = lib.ix_tagged(self._writer, self.shared, tag, ffi.NULL)
        keys = ffi.new("char[]", count * DIGEST_BYTES)
        if count:
            lib.ix_tagged(self._writer, self.shared, tag, keys)
        return bytes(ffi.buffer(keys))

    def hide(self, keys: bytes) -> None:
        firsts = ffi.new("uint32_t[]", len(keys) // DIGEST_BYTES)
        count = lib.ix_hide(self._writer, self.shared, keys, len(firsts), firsts)
        self.hidden += ffi.unpack(firsts, count)
        self.hides += count

    def release(self, firsts: list[int]) -> Iterator[None]:
        for start in range(0, len(firsts), STEP_ITEMS):
            some = firsts[start : start + STEP_ITEMS]
            lib.ix_release(self._writer, self.shared, some, len(some))
            yield

    @property
    def has_payloads(self) -> bool:
        return bool(self.shared.on_disk < self.shared.taken)

    def evict_some(self) -> None:
        start = self._evicted_until % self.shared.high_water
        self._evicted_until = lib.ix_evict(self._writer, self.shared, start, 4 * STEP_ITEMS)

    def retire(self) -> Iterator[None]:
        """Everything in it, once no reader can see it."""
        if self.shared.lists:
            lib.ix_publish_lists(self._writer, self.shared, 0)
        self._replace_runs(list(self._runs), 0)
        while self.has_payloads:
            self.evict_some()
            yield
        lib.ix_retire_rows(self._writer, self.shared)
        yield

    # Vectors

    def sweep_lists(self) -> Iterator[None]:
        start = 0
        while start < self.shared.list_count:
            vectors = self.shared.vectors
            start = lib.ix_sweep_lists(self._writer, self.shared, start, STEP_BYTES)
            self._count_changes(vectors - self.shared.vectors)
            yield

    def _count_changes(self, rows: int) -> None:
        self._changes_since_training += rows
        self._changes_since_calibration += rows

    def needs_training(self, dim: int) -> bool:
        if self.shared.list_count <= 1:
            return _lists_for(self.shared.vectors, dim) > 1
        rows = self.shared.vectors
        most = min(_MOST_STRAY_SHARE * rows, _MOST_STRAYS)
        drifted = self.shared.strays > max(_LEAST_TRAINED_ROWS / 2, most) and self._changes_since_training > most
        return bool(
            drifted
            or self._changes_since_training >= _RETRAIN_AFTER * self._planned_rows
            or rows < self._trained_rows / 3
        )

    async def train(self, dim: int, growth: float, run: Run) -> None:
        """Plans for `growth` times the present rows, if those are sample enough for that many lists."""
        writer, shared = self._writer, self.shared
        self._trained_rows = rows = shared.vectors
        self._drifted = shared.list_count > 1 and shared.strays > _MOST_STRAYS
        grown = min(int(rows * growth), lib.PART_ROWS)
        foreseeable = growth <= _MOST_GROWTH_PLANNED and rows >= 1.5 * _SAMPLE_ROWS_A_LIST * _lists_for(grown, dim)
        self._planned_rows = grown if foreseeable else rows
        lists = _lists_for(self._planned_rows, dim)
        done = ffi.new("uint32_t[]", shared.list_count)
        self._changes_since_training = self._changes_since_calibration = 0

        def build() -> int:
            table: int = lib.ix_train(writer, shared, lists, _SAMPLE_ROWS_A_LIST, _TRAINING_ROUNDS)
            lib.ix_transfer(writer, shared, table, done)
            if lists > 1:
                calibrate(writer, shared, table, lists)
            return table

        table = await run(build)
        catch_up = partial(lib.ix_transfer, writer, shared, table, done)
        for _ in range(_CATCH_UP_ROUNDS):
            if shared.vectors - sum(done) <= STEP_ITEMS:
                break
            await run(catch_up)
        catch_up()
        lib.ix_publish_lists(writer, shared, table)

    @property
    def needs_calibration(self) -> bool:
        return bool(
            self.shared.list_count > 1 and self._changes_since_calibration > _RECALIBRATE_AFTER * self.shared.vectors
        )

    async def recalibrate(self, run: Run) -> None:
        self._changes_since_calibration = 0
        await run(partial(calibrate, self._writer, self.shared, self.shared.lists, self.shared.list_count))

    # Words

    def merge_small_runs(self) -> None:
        """Only once the newest rows are shown, since a merge leaves out hidden ones.

        Larger ones too if they pile up, as they do while a slice is loaded: each add publishes the list of all runs.
        """
        while runs := self._mergeable():
            piled = len(self._tiers[_tier(self._runs[runs[0]])]) >= 2 * _RUNS_A_MERGE
            if self._size(runs) > (_ON_LOOP_RUN_SIZE if piled else _INLINE_RUN_SIZE):
                return
            self._replace_runs(runs, lib.ix_merge_runs(self._writer, self.shared, runs, len(runs)))

    @property
    def needs_merge(self) -> bool:
        return bool(self._mergeable())

    async def merge(self, run: Run) -> None:
        await self._rewrite(self._mergeable(), run)

    async def sweep_runs(self, run: Run, pause: Callable[[], Awaitable[None]]) -> None:
        """A run that is merged meanwhile needs no sweep, since a merge leaves out hidden rows too."""
        for place, offset in enumerate(list(self._runs), 1):
            if offset in self._runs and lib.ix_run_is_stale(self._writer, self.shared, offset):
                await self._rewrite([offset], run)
                await pause()
            elif place % _RUNS_A_STEP == 0:
                await pause()

    def _mergeable(self) -> list[int]:
        full = [tier for tier, runs in self._tiers.items() if len(runs) >= _RUNS_A_MERGE]
        return self._tiers[min(full)][:_RUNS_A_MERGE] if full else []

    def _size(self, runs: Sequence[int]) -> int:
        return sum(self._runs[offset] for offset in runs)

    async def _rewrite(self, runs: list[int], run: Run) -> None:
        self._withdraw(runs)
        work = partial(lib.ix_merge_runs, self._writer, self.shared, runs, len(runs))
        self._replace_runs(runs, work() if self._size(runs) <= _ON_LOOP_RUN_SIZE else await run(work))

    def _withdraw(self, runs: Sequence[int]) -> None:
        for offset in runs:
            waiting = self._tiers.get(_tier(self._runs[offset]), [])
            if offset in waiting:
                waiting.remove(offset)

    def _replace_runs(self, old: Sequence[int], new: int) -> None:
        self._withdraw(old)
        for offset in old:
            del self._runs[offset]
        if new:
            size = self._runs[new] = lib.ix_run_size(self._writer, new)
            if size < _FULL_RUN_SIZE:
                self._tiers.setdefault(_tier(size), []).append(new)
        lib.ix_publish_runs(self._writer, self.shared, list(self._runs), len(self._runs))
        for offset in old:
            lib.ix_retire(self._writer, offset)


def _lists_for(rows: int, dim: int) -> int:
    if rows < _LEAST_TRAINED_ROWS or rows * (4 + max(dim, 32) // 2) < _LEAST_TRAINED_BYTES:
        return 1
    # Wide centroids cost more to train and to consult, so there are fewer of them.
    lists = (3 if dim <= 128 else 2) * math.sqrt(rows)
    if lists <= lib.MOST_FLAT_LISTS:
        return _LANES * math.ceil(lists / _LANES)
    # Only a few groups of them are consulted, so there can be more.
    unit: int = _LANES * lib.GROUP_LISTS
    most: int = 1 << lib.LIST_BITS
    return unit * round(min(2.5 * lists, most) / unit)


def _tier(size: int) -> int:
    return max(size, 64).bit_length() // 2
