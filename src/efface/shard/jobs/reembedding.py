"""Tells the log when a shard has the vectors of its tenant's new or next model. A new primary finds that out again."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import NoReturn

from efface.base.tasks import attempt, every, now_s
from efface.cluster.control import commands as c
from efface.engine.renewal import has_lost_vector
from efface.engine.slice import Slice
from efface.engine.waiting import Waiting
from efface.shard.jobs.calls import CountNextVectors
from efface.shard.replication.primary import Primary

CHECK_S = 0.5
REPORTS_AN_ENTRY = 1000
FILLING_S, POLL_S = 0.5, 0.01  # for which a count waits until all items have been looked at


class _Owed:
    """Goes once through the items that wait, and stops at each that is owed a vector until it has the new one.

    Later ones do not put the end off: there may be new writes without end.
    """

    def __init__(self, slice_: Slice, waiting: Waiting, is_owed: Callable[[bytes], bool]) -> None:
        self._catalog, self._waiting, self._is_owed = slice_.catalog, waiting, is_owed
        self._pages, self._keys = map(slice_.catalog.keys_of, waiting.numbers()), list(waiting.by_key)

    async def is_left(self) -> bool:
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


def _owed_by_model(slice_: Slice) -> _Owed | None:
    """An item that never had a vector is owed none, since there may be no embedder."""
    if slice_.is_renewing:
        return None
    return _Owed(slice_, slice_.catalog.waiting, lambda key: has_lost_vector(slice_.stored(key)))


def _owed_by_next_model(slice_: Slice) -> _Owed | None:
    work = slice_.catalog.next_work
    return _Owed(slice_, work.waiting, lambda _: True) if work and not slice_.filling else None


async def report_ends(primary: Primary) -> NoReturn:
    reporters = [_reporter(primary, of_next) for of_next in (False, True)]

    async def step() -> None:
        for report in reporters:
            await report()

    await every(CHECK_S, step)


def _reporter(primary: Primary, of_next: bool) -> Callable[[], Awaitable[None]]:
    state, shard = primary.state, primary.replica.number
    report, owed_by = (c.NextModelEmbedded, _owed_by_next_model) if of_next else (c.Reembedded, _owed_by_model)
    owed: dict[tuple[bytes, int], _Owed] = {}  # by tenant, and the position from which it counts

    async def has_ended(tenant: bytes, since: int) -> bool:
        if (slice_ := primary.replica.find(tenant)) is None:
            return True
        if not (left := owed.get((tenant, since)) or owed_by(slice_)):
            return False
        owed[tenant, since] = left
        return not await left.is_left() and not (of_next and (work := slice_.catalog.next_work) and work.set_aside)

    async def step() -> None:
        awaited = state.next_embedding if of_next else state.reembedding
        due = [(tenant, one.since) for tenant, one in awaited.items() if shard in one.shards]
        for ended in owed.keys() - due:
            del owed[ended]
        if primary.is_writable and (done := [one for one in due if await has_ended(*one)][:REPORTS_AN_ENTRY]):
            await primary.committed()
            await primary.propose(*(report(tenant, shard, since) for tenant, since in done))

    return step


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
