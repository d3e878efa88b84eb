"""A slice's long operations on its index: training, merging, purging, inspecting and wiping.

They run one at a time, as tasks that outlive a cancelled caller: a thread cannot be stopped, and what it reads must
stay in place until it is done.
"""

import asyncio
from collections.abc import Callable, Coroutine, Iterable, Iterator, Sequence
from functools import partial
from itertools import chain, repeat
from typing import Any, TypeVar

from efface.base.pace import at_callers_pace
from efface.engine.index.heap import STEP_BYTES, Blocks
from efface.engine.index.inspection import Findings, Inspection
from efface.engine.index.part import STEP_ROWS, Part
from efface.engine.index.postings import OnThread
from efface.engine.index.rows import Sweep
from efface.engine.index.runs import Scratch
from efface.engine.index.undo import UndoLog

T = TypeVar("T")

_PATIENCE_POLLS, _POLL_S = 200, 0.001  # for a reader, which then has to start its search again
_LEAST_HIDDEN_ROWS, _MOST_HIDDEN_SHARE = 256, 0.3  # Past both, replaced rows are purged with no erasure asking for it.
_EVICT_PAST_BYTES = 1 << 20  # over the budget


class Upkeep:
    def __init__(
        self, blocks: Blocks, parts: list[Part], scratch: Scratch, run: OnThread, generations: Iterator[int]
    ) -> None:
        """The slice adds to `parts`."""
        self._blocks, self._arena, self._parts = blocks, blocks.arena, parts
        self._scratch, self._run, self._generations = scratch, run, generations
        self.undo = UndoLog(blocks)
        self.expected_rows = 0  # that a copy will bring in all
        self.is_stopped = False  # the slice is unpublished, so only wiping is left to do
        self._has_thread = self._inspecting = False
        self._latest: asyncio.Task[Any] | None = None

    def announce(self) -> None:
        """Whoever reads the new generation and then searches finds the change, in a snapshot too."""
        rows = 0
        for part in self._parts:
            part.count_rows()
            rows += part.rows.capacity
        self.undo.commit(rows)
        generation = next(self._generations)
        for part in self._parts:
            part.announce(generation)

    async def wait(self) -> None:
        if self._latest:
            await asyncio.wait([self._latest])

    def _start(self, operation: Callable[[], Coroutine[Any, Any, T]]) -> "asyncio.Task[T]":
        async def after(previous: asyncio.Task[Any] | None) -> T:
            if previous and not previous.done():
                await asyncio.wait([previous])
            return await operation()

        self._latest = task = asyncio.create_task(at_callers_pace(after(self._latest)))
        return task

    async def in_turn(self, operation: Callable[[], Coroutine[Any, Any, T]]) -> T:
        return await asyncio.shield(self._start(operation))

    async def run_holding_blocks(self, work: Callable[[], T]) -> T:
        self._set_thread(True)
        try:
            result = await self._run(work)
        except Exception:  # Not on cancellation, when the thread may still be running.
            self._set_thread(False)
            raise
        self._set_thread(False)
        return result

    def _set_thread(self, has_thread: bool) -> None:
        held, self._blocks.held = self._blocks.held, [] if has_thread else None
        self._has_thread = has_thread
        for offset in held or ():
            self._blocks.retire(offset)

    def next_chore(self, growth: float = 1) -> Callable[[], Coroutine[Any, Any, None]] | None:
        if self.is_stopped:
            return None
        run = self.run_holding_blocks
        for part in self._parts:
            is_cluttered = len(part.rows.hidden) > max(_LEAST_HIDDEN_ROWS, _MOST_HIDDEN_SHARE * part.rows.taken)
            if is_cluttered and not any(each.restoring for each in self._parts):
                return self.purge
            if part.is_settled:
                continue
            if part.needs_training and not part.restoring:
                coming = self.expected_rows / max(1, sum(each.rows.high_water for each in self._parts))
                return partial(part.train, max(growth, coming), run)
            if part.needs_axis:
                return partial(part.seek_axis, run)
            if part.needs_sorting:
                return partial(part.sort_some, run)
            if part.postings.needs_merge:
                return partial(part.merge, run)
            if part.needs_calibration:
                return partial(part.recalibrate, run)
            if part.payloads.is_wasteful:
                return partial(self._move_payloads, part)
            part.is_settled = True
        if self._blocks.retired_bytes > STEP_BYTES:
            return self._reclaim_all
        if self._arena.spare_bytes < -_EVICT_PAST_BYTES and any(part.payloads.pages for part in self._parts):
            return self._evict
        return None

    async def maintain(self, growth: float) -> bool:
        chore = self.next_chore(growth)
        if chore:
            await chore()
            await self._pause()
        return chore is not None

    async def _evict(self) -> None:
        """The compact index has grown into the budget, so text and fine vectors make way."""
        part = next(part for part in self._parts if part.payloads.pages)
        part.payloads.evict_oldest(part.code.dim)
        part.publish()
        await self._reclaim_all()

    async def _move_payloads(self, part: Part) -> None:
        part.payloads.tidy_oldest(part.code.dim)

    async def purge(self) -> None:
        if self.is_stopped:
            return
        sweeps = [(part, Sweep(part.rows)) for part in self._parts if part.rows.hidden]
        try:
            await self._reclaim_all()  # a search that began while those rows were live may still return them
            for part, sweep in sweeps:
                part.is_frozen = True
                for _ in part.sweep_lists(sweep):
                    await self._pause()
                if not all(sweep.stays[anchor.row] for anchor in part.anchors):
                    await part.renew_axis(self.run_holding_blocks)
                await part.sweep_runs(self.run_holding_blocks, self._pause)
            await self._reclaim_all()
        finally:
            for part in self._parts:  # Only now may a lane be used again: a reader's older table still counted it.
                part.is_frozen = part.is_settled = False
        for part, sweep in sweeps:
            numbers = part.rows.hidden[: sweep.count]
            del part.rows.hidden[: sweep.count]
            for _ in part.release(numbers):
                await asyncio.sleep(0)
        self.announce()
        # A table of rows that grew meanwhile has left a copy behind.
        if self._blocks.retired_bytes:
            await self._reclaim_all()

    async def inspect(
        self, findings: Findings, not_live: Callable[[bytes], Iterable[bytes]], audit: bool, baseline: Sequence[int]
    ) -> None:
        if self.is_stopped:
            return
        # Any add retires blocks, which a search may hold up. Those have their chance, and then none may be left.
        self._blocks.readers()
        began = self._blocks.retirements
        if self._blocks.retired_until(began):
            await self._reclaim_all()
            findings.orphans += self._blocks.retired_until(began)
        self._inspecting = True
        try:
            for part, marked in zip(list(self._parts), chain(baseline, repeat(0)), strict=False):
                overdue = max(0, len(part.rows.hidden) - (part.rows.hides - marked))
                part.is_frozen = True
                for _ in Inspection(self._arena, self._scratch, part, overdue, audit, findings).steps(not_live):
                    await asyncio.sleep(0)
        finally:
            self._inspecting = False
            for part in self._parts:
                part.is_frozen = part.is_settled = False

    async def _pause(self) -> None:
        self.reclaim_some()
        await asyncio.sleep(0)

    def reclaim_some(self) -> None:
        if self._blocks.retired_bytes and not self._inspecting:
            self._blocks.reclaim()

    async def _reclaim_all(self) -> None:
        """Waits out every search now under way, and wipes everything retired so far."""
        pins = self._blocks.readers()
        for _ in range(_PATIENCE_POLLS):
            if not self._arena.any_held(pins):
                break
            await asyncio.sleep(_POLL_S)
        for pin in pins:
            self._arena.unpin(*pin)
        while self._blocks.reclaim():
            await asyncio.sleep(0)

    def begin_wiping(self) -> None:
        idle = (self._latest is None or self._latest.done()) and not self._has_thread
        if idle and sum(part.rows.taken for part in self._parts) <= STEP_ROWS:
            for _ in self._wipe():
                pass
        else:
            self._start(self.wipe_in_steps)

    def _wipe(self) -> Iterator[None]:
        self._parts.clear()
        self._blocks.retire_all()
        for pin in self._blocks.readers():
            self._arena.unpin(*pin)
        while self._blocks.reclaim():
            yield

    async def wipe_in_steps(self) -> None:
        if not self._has_thread and self._blocks.sizes:
            for _ in self._wipe():
                await asyncio.sleep(0)
