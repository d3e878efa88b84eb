"""Deletes the segments that checkpoints cover. Any node may at any time, and the log appender's does.

A segment in a folder can still grow. So its epoch is ended after it is listed, and only then is it read.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from typing import NoReturn

from msgspec.structs import replace

from efface.base.tasks import TaskGroup, attempt, attempt_all, now_s
from efface.bundle.recovery_log import gate as gates
from efface.bundle.recovery_log import reading, segments
from efface.bundle.recovery_log.segments import Run, Stamp
from efface.bundle.stores.objects import Full, takes_any_writer
from efface.cluster.control import commands as c
from efface.cluster.control.log import Log
from efface.cluster.control.rescue import rescued
from efface.cluster.recording import calls
from efface.cluster.recording.needs import Barrier, End, Needs, overdue
from efface.cluster.recording.places import Place
from efface.cluster.recording.recorder import Recorder

log = logging.getLogger(__name__)

COLLECT_S = 15.0
ASK_S = 3.0
STEP_S, LONG_STEP_S = 30.0, 300.0
READS_A_ROUND = 2000
DAMAGED = "recovery_log_damaged"

Covers = dict[int, calls.Cover]
Known = dict[str, Needs | Barrier]  # by segment. A damaged one may need anything


class Collector:
    def __init__(self, own: Log, recorder: Recorder, checkpoint: Callable[[int, bool], Awaitable[object]]) -> None:
        """`checkpoint` returns once the tail holds the control log through a position and, if asked, that is noted."""
        self._log, self._state, self._recorder, self._checkpoint = own, own.state, recorder, checkpoint
        self._env, self._places = recorder.places.control.env, recorder.places
        self._known: dict[Place, Known] = {}
        self._full: set[Place] = set()  # at their last round
        self._covers = Covers()  # as they were last told

    @property
    def is_in_charge(self) -> bool:
        return self._log.booted and self._state.bundle.shared and self._log.appenders.in_order()[:1] == [self._env.node]

    def gauges(self) -> dict[str, float]:
        return {"efface_recovery_log_segments": sum(map(len, self._known.values()))}

    async def run(self) -> NoReturn:
        """A place that hangs, or has the segments of a long outage, holds up no other."""
        rounds = dict[Place, asyncio.Task[None]]()
        async with TaskGroup() as group:
            while True:
                await asyncio.sleep(COLLECT_S)
                places = [self._places.home, *self._places.read_mirrors] if self.is_in_charge else []
                places += [self._places.snapshots] if places and self._state.snapshots.marker else []
                self._known = {place: self._known.get(place, {}) for place in places}
                rounds = {place: task for place, task in rounds.items() if not task.done()}
                for place in (place for place in places if place not in rounds):
                    rounds[place] = group.start(attempt(self._collect(place, self._known[place])))
                self._clear_notice()

    def _clear_notice(self) -> None:
        if not any(isinstance(needs, Barrier) for known in self._known.values() for needs in known.values()):
            self._env.notices.clear(DAMAGED)

    async def covers(self, overdue: dict[int, Stamp] | None = None) -> Covers:
        """As the shards' primaries tell them, once they have applied the log as far as this node has."""
        env, call = self._env, calls.GetCovers(self._state.position, overdue or {})
        stores = dict.fromkeys(env.store_of(shard.primary, number) for number, shard in enumerate(self._state.shards))
        found = Covers()
        for answer in await attempt_all(env.net.call(store, call, ASK_S) for store in stores):
            found |= {n: new for n, new in (answer or {}).items() if n not in found or found[n].covered < new.covered}
        return found

    async def _collect(self, place: Place, known: Known) -> None:
        try:
            await self._survey(place, known)
        except Full:
            await self._make_room(place)
            raise
        self._full.discard(place)
        needs_shards = any(isinstance(needs, Barrier) or needs.stamps for needs in known.values())
        firsts = (its for name, its in known.items() if isinstance(its, Needs) and name.startswith(gates.FOLDER))
        covers = await self.covers(overdue(firsts, self._covers)) if needs_shards else {}
        self._covers |= covers
        due = {
            name: needs
            for name, needs in known.items()
            if (needs.is_passed(covers) if isinstance(needs, Barrier) else needs.are_covered(covers))
        }
        ends = {name: needs.ends if isinstance(needs, Needs) else [] for name, needs in due.items()}
        ends = {name: some for name, some in ends.items() if some or isinstance(due[name], Barrier)}
        taken = set(await attempt(self._cover_runs(place, ends)) or ()) if ends else set()
        due = {name: needs for name, needs in due.items() if name not in ends or name in taken}
        async with place.within(LONG_STEP_S):
            if due and place.is_open((await gates.read(place.bundle)).gate):
                await place.bundle.store.delete(list(due))
                for name in due:
                    del known[name]
                self._clear_notice()

    async def _make_room(self, place: Place) -> None:
        """No segment can go without a checkpoint, which needs room. A failed snapshot gets a round to free its own."""
        if place in self._full:
            async with place.within(LONG_STEP_S):
                if place.is_open((await gates.read(place.bundle)).gate):
                    await reading.drop_copies(place.bundle.store)
        self._full.add(place)

    async def _cover_runs(self, place: Place, ends: dict[str, list[End]]) -> list[str]:
        """Has the tail take the control log's entries in these segments. Returns those whose entries it has."""
        names = [name for name, some in ends.items() if not any(map(self._is_ahead, some))]
        await self.rescue(place, [name for name in names if any(map(self._is_stray, ends[name]))])
        # Only a restore that lacks the home needs the note, so the home's log shrinks without the snapshots' place.
        await self._checkpoint(self._log.tip.position, place is not self._places.home)
        return names

    async def _survey(self, place: Place, known: Known) -> None:
        """Learns what each segment needs that can no longer gain an acknowledged record."""
        store, written = place.bundle.store, self._recorder.writer(place).written
        async with place.within(LONG_STEP_S):
            names = await segments.names_in(store)
            known |= {name: written.pop(name) for name in names if name in written}
            for name in known.keys() - set(names):
                del known[name]
            unknown = (name for name in names if name not in known)
            new = sorted(unknown, key=lambda name: name.partition("/")[2])[:READS_A_ROUND]  # each beside its copy
            if new and not takes_any_writer(store):
                await place.change(lambda gate: replace(gate, epoch=gates.new_epoch()))
        async with place.within(LONG_STEP_S):
            async for name, contents in reading.read(place.bundle, new):
                known[name] = Needs.of(contents.records) if contents.is_whole else Barrier(self._state)
                if not contents.is_whole:
                    self._env.notices.warning(DAMAGED, f"found {name} damaged in {store.place}")
                    self._env.metrics["efface_corruption_total"] += 1

    def _is_ours(self, origin: str, generation: int) -> bool:
        """A claim has put all that earlier generations acknowledged into the tail."""
        return origin == self._state.bundle.origin and generation >= self._state.bundle.generation

    def _is_ahead(self, end: End) -> bool:
        is_later = end.position > self._state.position or end.generation > self._state.bundle.generation
        return self._is_ours(end.origin, end.generation) and is_later

    def _is_stray(self, end: End) -> bool:
        return self._is_ours(end.origin, end.generation) and end.link not in (b"", self._log.feed.link(end.position))

    async def rescue(self, place: Place, names: list[str]) -> None:
        """Adds to the log what is irrevocable of the entries in these segments that have forked from it."""
        strays = dict[bytes, c.Entry]()
        async with place.within(STEP_S) as limit:
            async for _, contents in place.reader.read(names):
                limit.reschedule(now_s() + STEP_S)
                runs = (each for each in contents.records if isinstance(each, Run))
                for run in (run for run in runs if self._is_ours(run.origin, run.generation)):
                    for position, raw in enumerate(run.entries, run.after + 1):
                        if self._log.local_log.link(position) != c.link_of(raw):
                            strays[raw] = c.decode(raw)
        if strays:
            await self._log.reach(await self._log.propose([], here=True))  # which fails on the lost side of a fork
            forked = [
                entry for raw, entry in strays.items() if self._log.local_log.link(entry.position) != c.link_of(raw)
            ]
            for entry in rescued(sorted(forked, key=lambda entry: entry.position)):
                log.critical("the recovery log has forked from the control log; keeping every tombstone of both")
                await self._log.take_over(entry.commands)
