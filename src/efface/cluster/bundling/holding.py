"""Has the bundle hold this node's log, when asked: in the recovery log, or else in the tail.

The tail follows at its heartbeat. Only a new owner, and a move's switch, must be in the tail first, since a reader
goes by the tail to find the recovery log.
"""

import asyncio
from collections import defaultdict
from typing import NamedTuple

from msgspec.structs import replace

from efface.base.environment import Environment
from efface.base.errors import Unavailable
from efface.base.tasks import attempt_all
from efface.bundle.recovery_log.reading import control_names
from efface.bundle.recovery_log.segments import Run
from efface.cluster.bundling import calls
from efface.cluster.bundling.appender import WAIT_S, Appender
from efface.cluster.bundling.site import Site
from efface.cluster.control.log import Log
from efface.cluster.recording.collector import Collector
from efface.cluster.recording.places import Place
from efface.cluster.recording.recorder import FENCE_S, MIRROR_FENCE_S, Recorder, enough
from efface.cluster.recording.rounds import STALL_S
from efface.cluster.recording.writer import Outcome

SECOND_PLACE_S = 0.5  # for which a reply waits for a second place, beside one mirror
HUNG_PLACE_S = 0.1  # the same once that wait has run out, until a run has reached two places again


class _Recording(NamedTuple):
    last: int
    held: Outcome
    noted: Outcome | None  # in a second place: the snapshots', or with mirrors any

    def serves(self, position: int, is_noted: bool) -> bool:
        has_failed = any(each and each.done() and each.result() for each in (self.held, self.noted))
        return self.last >= position and not has_failed and (self.noted is not None or not is_noted)


class Holding:
    def __init__(
        self, env: Environment, own: Log, site: Site, appender: Appender, recorder: Recorder, collector: Collector
    ) -> None:
        self._env, self._log, self._state, self._site = env, own, own.state, site
        self._appender, self._recorder, self._collector = appender, recorder, collector
        self._recorded = self.noted = 0
        self._latest: _Recording | None = None
        self._turns = defaultdict[Place, asyncio.Lock](asyncio.Lock)
        self._patience_s = SECOND_PLACE_S
        env.net.handle(calls.AppendToBundle, self.append)

    @property
    def held(self) -> int:
        """The bundle is known to have held our log through this position."""
        return max(self._recorded, self._appender.held)

    @property
    def needs_note(self) -> bool:
        """Whether a second place must know how far that is, before a reply. Until version 8, a mirror waives that."""
        state = self._state
        return bool(state.snapshots.marker) and (state.version >= 8 or not state.bundle.mirrors.written)

    def learn(self, held: int, is_noted: bool) -> None:
        self._recorded, self.noted = max(self._recorded, held), max(self.noted, held * is_noted)

    async def append(self, call: calls.AppendToBundle) -> int:
        await self._log.reach(position := call.position)
        if self._log.feed.link(position) != call.link or not self._state.bundle.shared or not self._site.booted:
            raise Unavailable(f"{self._env.node} cannot write to the recovery bundle yet")
        self._site.require_owner()
        known = self._state.bundle
        self.learn(max(min(call.held, position), known.holds, known.mirrors.checkpointed), False)
        if call.is_start:
            await self._shut_out_forks(position, call.link)
            return await self._appender.append(self._log.tip.position)
        while (reached := self.noted if call.is_noted else self.held) < position:
            if not (self._may_record and await self._record(position, call.is_noted)):
                self.learn(await self._appender.append(position, call.is_noted), call.is_noted)
        return reached

    @property
    def _may_record(self) -> bool:
        known = self._state.bundle
        return max(self._site.checkpointed, known.mirrors.checkpointed) >= known.placed_at

    async def _record(self, position: int, is_noted: bool) -> bool:
        """One page. False if that is refused."""
        if not ((recording := self._latest) and recording.serves(position, is_noted)):
            recording = self._latest = self._begin()
        outcomes = [recording.held, *([recording.noted] if is_noted and recording.noted else [])]
        _, late = await asyncio.wait(outcomes, timeout=WAIT_S)
        if late:
            place = self._recorder.places.home if recording.held in late else self._recorder.places.snapshots
            raise Unavailable(f"{place.bundle.store.place} does not answer")
        if any(outcome.result() for outcome in outcomes):
            return False
        self.learn(recording.last, len(outcomes) > 1)
        return not is_noted or len(outcomes) > 1

    def _begin(self) -> _Recording:
        """The note is the same run, written at the same time. If only it lands, a restore takes its entries."""
        known, feed, recorder, after = self._state.bundle, self._log.feed, self._recorder, self.held
        is_mirrored = self.needs_note and len(known.mirrors.written) == 1
        run = Run(known.origin, known.generation, after, feed.link(after), feed.page(after), is_mirrored)
        copies = [recorder.writer(place).submit(run) for place in recorder.places.written]
        held = enough(copies, known.mirrors.writes_needed)
        held.add_done_callback(lambda _: self.learn(0 if held.result() else run.last, False))
        if not self.needs_note or known.mirrors.writes_needed > 1:
            return _Recording(run.last, held, held if self.needs_note else None)
        noted = recorder.writer(recorder.places.snapshots).submit(run)
        if is_mirrored:
            noted = asyncio.create_task(self._await_second_place(enough([*copies, noted], 2)))
        return _Recording(run.last, held, noted)

    async def _await_second_place(self, twice: Outcome) -> Unavailable | None:
        """It never fails, since one mirror must carry the cluster while the bundle and the snapshots are both away."""

        def note_success(_: Outcome) -> None:
            self._patience_s = self._patience_s if twice.result() else SECOND_PLACE_S

        twice.add_done_callback(note_success)
        await asyncio.wait([twice], timeout=self._patience_s)
        if not twice.done():
            self._patience_s = HUNG_PLACE_S
        return None

    async def _shut_out_forks(self, position: int, link: bytes) -> None:
        """After a start on disks that may be old. A node that is only cut off may be recording entries that we lack."""

        async def shut_out(place: Place, timeout_s: float) -> None:
            async with place.within(timeout_s):
                await place.change(lambda gate: replace(gate, start=max(gate.start, (position, link))))
            async with self._turns[place]:  # each voter asks after a power cut, and the first one's reads are kept
                async with place.within(STALL_S):
                    names = await control_names(place.bundle.store)
                await self._collector.rescue(place, names)

        await self._appender.append(position)
        await shut_out(self._recorder.places.home, FENCE_S)
        await attempt_all(shut_out(mirror, MIRROR_FENCE_S) for mirror in self._recorder.places.read_mirrors)
