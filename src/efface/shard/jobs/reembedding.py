"""Tells the log whether a shard has the vectors of its tenant's new or next model. A new primary finds that out again.

There may be new writes without end, so a shard counts as whole while all that lacks a vector is recent. Passes over the
waiting items show that: when one has ended, whatever still waits has come since it began. journal/changing-models.md
has the reasons.
"""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import NoReturn

from efface.base.items import EMBED
from efface.base.tasks import Signal, attempt, every, now_s
from efface.cluster.control import commands as c
from efface.engine.next_vectors import has_only_next_vector
from efface.engine.renewal import has_lost_vector
from efface.engine.slice import Slice
from efface.engine.waiting import Waiting
from efface.shard.jobs.calls import CountNextVectors
from efface.shard.jobs.workers import Workers
from efface.shard.replication.primary import Primary

CHECK_S = 0.5
SCAN_S = 5.0  # between looks for the slices that have a next model
RECENT_S = 25.0  # a shard becomes whole when all that it lacks is younger
LATE_S = 50.0  # and stops being whole when something may be older, in time for the promised 60 s
INHERITED_S = 5.0  # a new primary cannot tell how long an item has waited, and gives it this long
REPORTS_AN_ENTRY = 1000
FILLING_S, POLL_S = 0.5, 0.01  # for which a count waits until all items have been looked at


class _Pass:
    """Goes once through the items that wait, and stops at each that is owed a vector until it has one."""

    def __init__(
        self,
        slice_: Slice,
        waiting: Waiting,
        is_owed: Callable[[bytes], bool] = lambda _: True,
        has_others: Callable[[], bool] = lambda: False,
    ) -> None:
        self._catalog, self._waiting, self._is_owed, self._has_others = slice_.catalog, waiting, is_owed, has_others
        self._pages, self._keys = map(slice_.catalog.keys_of, waiting.numbers()), list(waiting.by_key)
        self.began_s, self.has_stopped = now_s(), False

    async def has_ended(self) -> bool:
        is_left = await self._is_left() or self._has_others()
        self.has_stopped |= is_left
        return not is_left

    async def _is_left(self) -> bool:
        while True:
            if self._keys:
                key = self._keys[-1]
                if key in self._waiting and self._catalog.readable(key) and self._is_owed(key):
                    return True
                self._keys.pop()
            elif (page := next(self._pages, None)) is not None:
                self._keys = self._waiting.among(page)
            else:
                return False
            await asyncio.sleep(0)


def _for_model(slice_: Slice, will_embed: bool) -> _Pass | None:
    """An item that never had a vector of any model is owed one only if there is an embedder."""

    def is_owed(key: bytes) -> bool:
        if will_embed and slice_.catalog.waiting.get(key) == EMBED:
            return True
        return has_lost_vector(item := slice_.stored(key)) or has_only_next_vector(item)

    def awaits_a_writer() -> bool:
        work = (catalog := slice_.catalog).next_work
        return work is not None and any(map(catalog.readable, work.ahead.among(list(catalog.set_aside))))

    return None if slice_.is_renewing else _Pass(slice_, slice_.catalog.waiting, is_owed, awaits_a_writer)


def _for_model_beside_next(slice_: Slice) -> _Pass | None:
    return _Pass(slice_, work.ahead) if (work := slice_.catalog.next_work) else None


def _for_next_model(slice_: Slice) -> _Pass | None:
    if not (work := slice_.catalog.next_work) or slice_.filling:
        return None
    return _Pass(slice_, work.waiting, has_others=lambda: bool(work.set_aside))


class _Watch:
    """Makes one pass after another. `terms` are what the passes rest on."""

    def __init__(self, terms: object, begin: Callable[[], _Pass | None], late_s: float) -> None:
        self.terms, self._begin, self._late_s = terms, begin, late_s
        self._pass: _Pass | None = None
        self._is_first = True

    async def has_caught_up(self) -> bool:
        while current := self._pass or self._begin():
            self._pass = current
            if not await current.has_ended():
                break
            is_recent = not self._is_first and now_s() < current.began_s + RECENT_S
            self._pass, self._is_first, self._late_s = None, False, current.began_s + LATE_S
            if is_recent or not current.has_stopped:
                return True
        return False

    @property
    def is_late(self) -> bool:
        return self._pass is not None and now_s() > self._late_s


class Reporter:
    def __init__(self, primary: Primary, workers: Workers) -> None:
        self._primary, self._state, self._shard, self._workers = primary, primary.state, primary.replica.number, workers
        self._watches: dict[tuple[bytes, bool], _Watch] = {}  # by tenant, and whether it is of the next model
        self._changing: list[bytes] = []  # tenants that have a next model
        self._stirred, self._scan_s, self._hurry_s, self._is_new = Signal(), 0.0, 0.0, True

    def on_command(self, command: c.Command) -> None:
        """Searches are `partial` from a finish or a cancel until the report, which should then be brief."""
        if isinstance(command, c.FinishNextModel | c.CancelNextModel):
            awaited = self._state.reembedding.get(command.tenant)
            if awaited and self._shard in awaited.shards:
                self._hurry_s = now_s() + CHECK_S
                self._stirred.notify()

    async def run(self) -> NoReturn:
        await every(CHECK_S, self._steps, self._stirred)

    async def _steps(self) -> None:
        while self._primary.is_writable:
            await self._step()
            if not (self._state.reembedding and now_s() < self._hurry_s):
                return
            await asyncio.sleep(POLL_S)

    async def _step(self) -> None:
        due = self._due()
        self._watches = {which: watch for which, watch in self._watches.items() if which in due}
        reports = [report for which, since in due.items() if (report := await self._report(*which, since))]
        self._is_new = False
        if reports:
            await self._primary.committed()
            await self._primary.propose(*reports[:REPORTS_AN_ENTRY])

    def _due(self) -> dict[tuple[bytes, bool], int]:
        """With the position since which the log awaits the shard's report, or 0 if it takes the shard for whole."""
        state = self._state
        if now_s() >= self._scan_s and state.version >= 8:
            self._changing = [one.tenant for one in self._primary.replica.slices() if one.catalog.next_work]
            self._scan_s = now_s() + SCAN_S
        due = {(tenant, of_next): 0 for tenant in self._changing for of_next in (False, True)}
        for of_next, awaited in (False, state.reembedding), (True, state.next_embedding):
            due |= {(tenant, of_next): one.since for tenant, one in awaited.items() if self._shard in one.shards}
        return due

    async def _report(self, tenant: bytes, of_next: bool, since: int) -> c.Command | None:
        kind = c.NextModelEmbedded if of_next else c.Reembedded
        if (slice_ := self._primary.replica.find(tenant)) is None:
            return kind(tenant, self._shard, since) if since else None
        watch = self._watch(slice_, of_next, since)
        if await watch.has_caught_up():
            return kind(tenant, self._shard, since) if since else None
        return kind(tenant, self._shard, 0, is_behind=True) if watch.is_late and not since else None

    def _watch(self, slice_: Slice, of_next: bool, since: int) -> _Watch:
        will_embed = bool(since) and not of_next and self._workers.will_embed(slice_.tenant)
        terms = slice_, slice_.catalog.next_work, since, will_embed
        if (watch := self._watches.get((slice_.tenant, of_next))) is None or watch.terms != terms:
            of_model = partial(_for_model, will_embed=will_embed) if since else _for_model_beside_next
            begin = partial(_for_next_model if of_next else of_model, slice_)
            late_s = now_s() + (INHERITED_S if self._is_new else LATE_S - RECENT_S)
            watch = self._watches[slice_.tenant, of_next] = _Watch(terms, begin, late_s)
        return watch


async def count_next_vectors(primary: Primary, call: CountNextVectors) -> tuple[int, int]:
    """If all are done it reports so at once, so that a caller who sees that gets no `partial` search."""
    await primary.writable()
    slice_, end_s = primary.replica.find(call.tenant), now_s() + FILLING_S
    while slice_ and slice_.filling and now_s() < end_s:
        await asyncio.sleep(POLL_S)
    shard, awaited = primary.replica.number, primary.state.next_embedding.get(call.tenant)
    done, total = _counts(slice_) if slice_ else (0, 0)
    if done == total:
        await primary.committed()
        if awaited and shard in awaited.shards:
            await attempt(primary.propose(c.NextModelEmbedded(call.tenant, shard, awaited.since)))
    return done, total


def _counts(slice_: Slice) -> tuple[int, int]:
    """Until every item has been looked at, all count."""
    catalog, guests = slice_.catalog, list(slice_.guests())
    if not (work := catalog.next_work):
        return 0, 1  # its next model has just gone, or the slice is to be loaded afresh
    done = len(work.done) - len(work.done.among(guests))
    if slice_.filling:
        return done, max(done + 1, catalog.records + catalog.artifacts)
    return done, done + len(work.waiting) + len(work.set_aside) - len(work.left_among(guests))
