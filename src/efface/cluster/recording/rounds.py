"""Reads the shards' entries from one place, in rounds that all who wait share (journal/shared-reads.md).

A round has one fence and one listing, and both begin after each of its requests. So it finds all that was acknowledged
before them. It goes on for as long as it makes progress and anybody waits for it.
"""

import asyncio
from dataclasses import dataclass, field
from functools import partial

from efface.base.backoff import with_backoff
from efface.base.errors import Overloaded
from efface.base.tasks import now_s
from efface.bundle.recovery_log import gate as gates
from efface.bundle.recovery_log import segments
from efface.bundle.recovery_log.reading import Entries
from efface.bundle.recovery_log.segments import Entry, Opened
from efface.bundle.stores.objects import ArchiveError
from efface.cluster.recording import calls
from efface.cluster.recording.places import Place

FENCE_TRIES = 3
STALL_S = 120.0  # for the listing, and from one segment to the next
ROUND_BYTES = 256 << 20  # of entries. Beyond that the largest requests wait for the next round, but for one


@dataclass(eq=False)
class _Request:
    call: calls.ReadEntries
    most_bytes: float
    reply: asyncio.Future[Entries]
    entries: set[Entry] = field(default_factory=set)
    size: int = 0
    is_whole: bool = True


class Rounds:
    def __init__(self, place: Place, fence_s: float) -> None:
        self._place, self._fence_s = place, fence_s
        self._waiting: list[_Request] = []
        self._served: list[_Request] = []  # by the round that is under way
        self._round: asyncio.Task[None] | None = None

    async def read(self, call: calls.ReadEntries, most_bytes: float) -> Entries:
        """The state must have reached the call's position. Raises Overloaded if the shard has more than so much."""
        self._waiting.append(request := _Request(call, most_bytes, asyncio.get_running_loop().create_future()))
        self._begin()
        try:
            return await request.reply
        finally:
            if self._round and self._served and all(each.reply.done() for each in self._served):
                self._round.cancel()

    def _begin(self) -> None:
        if not self._round and self._waiting:
            self._round = asyncio.create_task(self._run())
            self._round.add_done_callback(self._end)

    def _end(self, ended: asyncio.Task[None]) -> None:
        failure = None if ended.cancelled() else ended.exception()
        for request in self._served:
            if failure and not request.reply.done():
                request.reply.set_exception(failure)
        self._round, self._served = None, []
        self._begin()

    async def _run(self) -> None:
        """A move may have taken the segments away meanwhile, so the gate must be open afterwards too."""
        self._served, self._waiting = [each for each in self._waiting if not each.reply.done()], []
        if not self._served:
            return
        place, mask = self._place, segments.mask_of_all(each.call.shard for each in self._served)
        fences = [each.call.position for each in self._served if each.call.fences]
        async with place.within(self._fence_s):
            await with_backoff(partial(place.fence, max(fences)) if fences else place.open, FENCE_TRIES)
        async with place.within(STALL_S) as limit:
            async for name, opened in place.reader.read(segments.own(await place.reader.names(), mask)):
                self._take(name, opened)
                limit.reschedule(now_s() + STALL_S)
            if not place.is_open((await with_backoff(partial(gates.read, place.bundle))).gate):
                raise ArchiveError(f"the recovery log in {place.bundle.store.place} has been closed")
        for request in self._served:
            if not request.reply.done():
                request.reply.set_result(Entries.of(request.entries, request.is_whole))

    def _take(self, name: str, opened: Opened) -> None:
        by_shard, mask = dict[int, list[Entry]](), segments.mask_in(name)
        for record in opened.records:
            if isinstance(record, Entry):
                by_shard.setdefault(record.shard, []).append(record)
        for request in self._served:
            if mask & segments.mask_of(shard := request.call.shard) and not request.reply.done():
                new = {each for each in by_shard.get(shard, ()) if each.stamp > request.call.after} - request.entries
                request.entries |= new
                request.size += sum(each.size for each in new)
                request.is_whole &= opened.is_whole
                if request.size > request.most_bytes:
                    request.reply.set_exception(Overloaded(f"shard {shard} has too many entries for one reply"))
        self._served = [each for each in self._served if not each.reply.done()] or self._served
        while len(self._served) > 1 and sum(each.size for each in self._served) > ROUND_BYTES:
            self._served.remove(largest := max(self._served, key=lambda each: each.size))
            self._waiting.append(_Request(largest.call, largest.most_bytes, largest.reply))
            largest.entries.clear()
