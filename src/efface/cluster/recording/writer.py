"""Group commit to one place: all records that wait share a frame, and one reading of the gate after it.

A folder takes one append at a time, with one sync. A bucket charges for each request and now and then holds one up, so
its writes are paced and overlap, and the records of one that is late go with the next too (journal/recovery-log.md).
"""

import asyncio
import math
from collections import deque
from typing import NamedTuple

from efface.base.errors import Overloaded, Unavailable
from efface.base.tasks import now_s, together
from efface.bundle.recovery_log import gate as gates
from efface.bundle.recovery_log import segments
from efface.bundle.recovery_log.gate import GATE, Gate
from efface.bundle.recovery_log.segments import CONTROL, Record, Run
from efface.bundle.stores.objects import ArchiveError, Conflict, Stored, takes_any_writer
from efface.cluster.control import commands as c
from efface.cluster.recording.needs import Needs
from efface.cluster.recording.places import Place

PACE_S = 0.02  # between the starts of a bucket's writes
COPYING_PACE_S = 1 / 30  # the same where each may be two requests
OVERLAPPING = 8
LATE = 1.5  # times the usual time
STUCK_S = 2.0  # a write that is older no longer holds others back
WRITE_S = 10.0
TRIES = 3
FRAME_BYTES = 4 << 20
QUEUED_FRAMES = 8
SEGMENT_BYTES, SEGMENT_S = 4 << 20, 60.0
REMEMBERED = 20_000  # segments

Outcome = asyncio.Future[Unavailable | None]  # a failure is a result, since nobody may be left to take it


class _Batch:
    def __init__(self) -> None:
        self.records, self.size, self.mask = list[Record](), 0, 0
        self.outcome: Outcome = asyncio.get_running_loop().create_future()
        self.repeats: list[Outcome] = []  # of late batches whose records this one has too

    def add(self, record: Record) -> None:
        self.records.append(record)
        self.size, self.mask = self.size + record.size, self.mask | record.mask

    def end(self, failure: Unavailable | None) -> None:
        for outcome in (self.outcome, *(() if failure else self.repeats)):
            if not outcome.done():
                outcome.set_result(failure)


class _Segment(NamedTuple):
    names: list[str]  # with its copy's
    mask: int
    epoch: str
    begun_s: float
    frames: int = 0
    size: int = 0


def _follows_upgrade(run: Run) -> bool:
    """Version 7 lists no name with a position. It must find each entry through the one that it refuses."""
    first = c.decode(run.entries[0]) if run.entries else None
    return first is not None and first.format >= 8 and not any(type(each) is c.SetVersion for each in first.commands)


class Writer:
    def __init__(self, place: Place) -> None:
        self._place, self._bundle, self._metrics = place, place.bundle, place.control.env.metrics
        self._is_bucket = takes_any_writer(place.bundle.store)
        self._queue: deque[_Batch] = deque()
        self._running: dict[asyncio.Task[None], float] = {}  # and since when
        self._begun_s = -math.inf
        self._timer: asyncio.Handle | None = None
        self._segment: _Segment | None = None  # in a folder, while no write uses it
        self._mask = 0  # of all that it has written to a folder, so that a segment seldom ends for that
        self._seen: tuple[Stored | None, Gate | None] = None, None
        self._is_open = False
        self._usual_s = STUCK_S / LATE
        self._has_timed = False
        self.written: dict[str, Needs] = {}  # in a bucket, which saves the collector a read of each

    def submit(self, *records: Record) -> Outcome:
        """The outcome is shared, so it must not be cancelled. With no records, it only tries the place."""
        if len(self._queue) > QUEUED_FRAMES:
            (refusal := _Batch()).end(Overloaded(f"too many writes wait for {self._bundle.store.place}"))
            return refusal.outcome
        batch = self._last_batch()
        for record in records:
            batch.add(record)
        return batch.outcome

    def _last_batch(self) -> _Batch:
        if not self._queue or self._queue[-1].size >= FRAME_BYTES:
            self._queue.append(_Batch())
            self._stir()
        return self._queue[-1]

    def _stir(self) -> None:
        if self._timer:
            self._timer.cancel()
        loop, self._timer = asyncio.get_running_loop(), None
        if not self._queue:
            return
        bucket_pace_s = COPYING_PACE_S if self._place.takes_copies else PACE_S
        most, pace_s = (OVERLAPPING, bucket_pace_s) if self._is_bucket else (1, 0.0)
        begun_s = list(self._running.values())
        due_s = max(self._begun_s + pace_s, begun_s[-most] + STUCK_S if len(begun_s) >= most else -math.inf)
        self._timer = loop.call_at(due_s, self._begin) if due_s > now_s() else loop.call_soon(self._begin)

    def _begin(self) -> None:
        self._begun_s = now_s()
        self._running[task := asyncio.create_task(self._send(self._queue.popleft()))] = self._begun_s
        task.add_done_callback(self._end)
        self._stir()

    def _end(self, task: asyncio.Task[None]) -> None:
        del self._running[task]
        self._stir()

    async def _send(self, batch: _Batch) -> None:
        began_s, failure = now_s(), None
        hedges = self._is_bucket and batch.records and not batch.repeats
        hedge = asyncio.get_running_loop().call_later(LATE * self._usual_s, self._repeat, batch) if hedges else None
        try:
            async with self._place.within(WRITE_S):
                await self._write(batch)
            self._note_time(now_s() - began_s)
            self._metrics["efface_recovery_log_write_seconds_total"] += now_s() - began_s
        except Unavailable as error:
            failure, self._is_open = error, False
        finally:
            if hedge:
                hedge.cancel()
        batch.end(failure)

    def _note_time(self, took_s: float) -> None:
        """It follows the median, which a few late writes do not move."""
        self._usual_s = self._usual_s * (1.05 if took_s > self._usual_s else 0.95) if self._has_timed else took_s
        self._usual_s, self._has_timed = max(self._usual_s, PACE_S), True

    def _repeat(self, late: _Batch) -> None:
        if len(self._queue) <= 1:
            batch = self._last_batch()
            batch.repeats.append(late.outcome)
            for record in late.records:
                batch.add(record)

    async def _write(self, batch: _Batch) -> None:
        for _ in range(TRIES):
            if await (self._put(batch) if self._is_bucket else self._append(batch)):
                self._metrics["efface_recovery_log_writes_total"] += 1
                self._metrics["efface_recovery_log_records_total"] += len(batch.records)
                return
        raise ArchiveError(f"the recovery log in {self._bundle.store.place} keeps changing")

    def _needs_copy(self, mask: int) -> bool:
        return bool(mask & ~CONTROL) and self._place.takes_copies

    async def _create(self, mask: int, frame: bytes, last: int = 0) -> list[str]:
        name = segments.new_name(mask, last)
        names = [name, segments.copy_of(name)] if self._needs_copy(mask) else [name]
        await together(*(self._bundle.store.swap(each, frame, None) for each in names))
        return names

    async def _put(self, batch: _Batch) -> bool:
        store = self._bundle.store
        if not self._is_open:
            await self._place.open()
        needs = Needs.of(batch.records)
        runs = [record for record in batch.records if isinstance(record, Run)]
        last = max((run.last for run in runs), default=0) if all(map(_follows_upgrade, runs)) else 0
        names = await self._create(batch.mask, segments.frame(self._bundle, 0, batch.records), last)
        self.written |= dict.fromkeys(names, needs)
        while len(self.written) > REMEMBERED:
            del self.written[next(iter(self.written))]
        self._is_open = is_open = await self._place.counts(self._gate_in(await store.get(GATE)))
        return is_open

    async def _append(self, batch: _Batch) -> bool:
        """A new segment comes after a look at the gate too, so that an empty mount point stays empty."""
        store, segment, self._segment = self._bundle.store, self._segment, None
        self._mask |= batch.mask
        is_full = segment and (segment.size >= SEGMENT_BYTES or now_s() > segment.begun_s + SEGMENT_S)
        fits = segment and segment.mask == self._mask and len(segment.names) == 1 + self._needs_copy(self._mask)
        if segment and fits and not is_full:
            frame = segments.frame(self._bundle, segment.frames, batch.records)
            try:
                stored = await store.append(segment.names, frame, segment.size, GATE)
            except Conflict:  # it has been collected
                return False
        else:
            mask, epoch = self._mask, (await self._place.open()).epoch
            frame = segments.frame(self._bundle, 0, batch.records)
            segment = _Segment(await self._create(mask, frame), mask, epoch, now_s())
            stored = await store.get(GATE)
        gate = self._gate_in(stored)
        if not (gate and gate.epoch == segment.epoch and await self._place.counts(gate)):
            return False
        self._segment = segment._replace(frames=segment.frames + 1, size=segment.size + len(frame))
        return True

    def _gate_in(self, stored: Stored | None) -> Gate | None:
        if stored != self._seen[0]:
            self._seen = stored, gates.decode(self._bundle, stored)
        return self._seen[1]
