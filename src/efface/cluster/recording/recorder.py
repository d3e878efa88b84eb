"""Writes records to every place, and says when enough have them. It also fences and reads a shard's entries.

Any process may be a recorder at any time, since each writes segments of its own. So none is elected, and a caller
whose recorder is slow just asks the next (routing.py).
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sequence
from copy import copy
from functools import cache, partial
from typing import TypeVar

from efface.base.errors import Overloaded, Unavailable
from efface.base.tasks import TaskGroup
from efface.bundle.recovery_log import reading
from efface.bundle.recovery_log.reading import Entries
from efface.bundle.recovery_log.segments import Record
from efface.cluster.recording import calls
from efface.cluster.recording.places import Place, Places
from efface.cluster.recording.rounds import Rounds
from efface.cluster.recording.writer import Outcome, Writer

T = TypeVar("T")

FENCE_S, MIRROR_FENCE_S = 10.0, 3.0
REPLY_BYTES = 32 << 20  # of one shard's entries in one place. Its own process reads more


class Recorder:
    def __init__(self, places: Places) -> None:
        self.places, self._control, self._state = places, places.control, places.control.state
        self.writer: Callable[[Place], Writer] = cache(Writer)
        self._rounds: Callable[[Place], Rounds] = cache(
            lambda place: Rounds(place, MIRROR_FENCE_S if place.mirror else FENCE_S)
        )

    def serve(self, may_serve: Callable[[], bool]) -> None:
        """Takes the calls of other processes."""

        def guarded(handler: Callable[[T], Awaitable[object]]) -> Callable[[T], Awaitable[object]]:
            def handle(call: T) -> Awaitable[object]:
                if not may_serve():
                    raise Unavailable(f"{self._control.env.node} is starting")
                return handler(call)

            return handle

        self._control.env.net.handle(calls.RecordEntry, guarded(self.record_entry))
        self._control.env.net.handle(calls.ReadEntries, guarded(partial(self.read_entries, most_bytes=REPLY_BYTES)))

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

    async def read_entries(self, call: calls.ReadEntries, most_bytes: float = math.inf) -> Entries:
        """Raises Overloaded if a place has more than so much of the shard."""

        async def in_mirror(place: Place) -> Entries | None:
            try:
                return await self._rounds(place).read(call, most_bytes)
            except Overloaded:
                raise
            except Unavailable:
                return None

        await self._control.reach(call.position)
        known, mirrors = copy(self._state.bundle.mirrors), self.places.read_mirrors
        async with TaskGroup() as group:
            others = {place.mirror: group.start(in_mirror(place)) for place in mirrors}
            home = await self._rounds(self.places.home).read(call, most_bytes)
        found = {mark: its for mark, other in others.items() if (its := other.result())}
        is_whole = home.is_whole and known.suffice(mark for mark, its in found.items() if its.is_whole)
        return Entries(reading.merged([home, *found.values()]).entries, is_whole)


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
