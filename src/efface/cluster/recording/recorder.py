"""Writes records to every place, and says when enough have them. It also fences and reads a shard's entries.

Any process may be a recorder at any time, since each writes segments of its own. So none is elected, and a caller
whose recorder is slow just asks the next (routing.py).
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from copy import copy
from functools import cache
from typing import TypeVar

from efface.base.errors import Unavailable
from efface.base.tasks import attempt_all
from efface.bundle.recovery_log import gate as gates
from efface.bundle.recovery_log import reading
from efface.bundle.recovery_log.reading import Entries
from efface.bundle.recovery_log.segments import Record
from efface.bundle.stores.objects import ArchiveError
from efface.cluster.recording import calls
from efface.cluster.recording.places import Place, Places
from efface.cluster.recording.writer import Outcome, Writer

T = TypeVar("T")

FENCE_S, MIRROR_FENCE_S = 10.0, 3.0
READ_S = 120.0


class Recorder:
    def __init__(self, places: Places) -> None:
        self.places, self._control, self._state = places, places.control, places.control.state
        self.writer: Callable[[Place], Writer] = cache(Writer)

    def serve(self, may_serve: Callable[[], bool]) -> None:
        """Takes the calls of other processes."""

        def guarded(handler: Callable[[T], Awaitable[object]]) -> Callable[[T], Awaitable[object]]:
            def handle(call: T) -> Awaitable[object]:
                if not may_serve():
                    raise Unavailable(f"{self._control.env.node} is starting")
                return handler(call)

            return handle

        self._control.env.net.handle(calls.RecordEntry, guarded(self.record_entry))
        self._control.env.net.handle(calls.ReadEntries, guarded(self.read_entries))

    def record(self, record: Record) -> Outcome:
        outcomes = [self.writer(place).submit(record) for place in self.places.written]
        return enough(outcomes, self._state.bundle.mirrors.writes_needed)

    async def record_entry(self, call: calls.RecordEntry) -> None:
        """The term is checked afterwards, when the state has come as far as the places' fences."""
        state, entry = self._state, call.entry
        if call.position > state.position:
            await self._control.reach(call.position)
        if failure := await asyncio.shield(self.record(entry)):
            raise Unavailable(str(failure))
        if (entry.generation, entry.term) != (state.bundle.generation, state.shards[entry.shard].term):
            raise Unavailable(f"shard {entry.shard} has a newer primary")

    async def read_entries(self, call: calls.ReadEntries) -> Entries:
        await self._control.reach(call.position)
        known, mirrors = copy(self._state.bundle.mirrors), self.places.read_mirrors
        others = asyncio.ensure_future(attempt_all(self._read(place, call, MIRROR_FENCE_S) for place in mirrors))
        try:
            home = await self._read(self.places.home, call, FENCE_S)
            found = {place.mirror: its for place, its in zip(mirrors, await others, strict=True) if its}
        finally:
            others.cancel()
        is_whole = home.is_whole and known.suffice(mark for mark, its in found.items() if its.is_whole)
        return Entries(reading.merged([home, *found.values()]).entries, is_whole)

    async def _read(self, place: Place, call: calls.ReadEntries, fence_s: float) -> Entries:
        """A move may have taken the segments away meanwhile, so the gate must be open afterwards too."""
        async with place.within(fence_s):
            await (place.fence(call.position) if call.fences else place.open())
        async with place.within(READ_S):
            found = await reading.shard_entries([place.bundle], call.shard)
            if not place.is_open((await gates.read(place.bundle)).gate):
                raise ArchiveError(f"the recovery log in {place.bundle.store.place} has been closed")
        return found


def enough(outcomes: Sequence[Outcome], needed: int) -> Outcome:
    """It has the first one's failure once too many have failed."""
    if len(outcomes) == 1:
        return outcomes[0]
    decided: Outcome = asyncio.get_running_loop().create_future()

    def count(_: Outcome) -> None:
        results = [outcome.result() for outcome in outcomes if outcome.done()]
        failures = [failure for failure in results if failure]
        if not decided.done() and (len(results) - len(failures) >= needed or len(failures) > len(outcomes) - needed):
            decided.set_result(None if len(results) - len(failures) >= needed else failures[0])

    for outcome in outcomes:
        outcome.add_done_callback(count)
    return decided
