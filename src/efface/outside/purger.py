"""A custodian's purger: it works off the cluster's tasks in one store, sweeps it when it must, and checks it daily.

It keeps nothing but a note in the store, so it may be killed at any moment, and several may run at once.
"""

import logging
import threading
import time
from collections import Counter, deque
from collections.abc import Callable, Coroutine, Iterator, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from functools import partial
from itertools import filterfalse
from typing import Any, Literal

import msgspec
from msgspec import Struct

from efface.api.outside import Attestation, Level, Task
from efface.base.errors import Unavailable
from efface.client import AsyncClient, Client
from efface.client.blocking import finish
from efface.outside.store import Page, Row, Store, StoreError, Wanted
from efface.outside.sweeping import NO_TENANT, Sweeper

log = logging.getLogger(__name__)

CHECK_S = 24 * 3600.0
POLL_S = 1.0
LONGEST_PAUSE_S = 30.0
TASKS_S = 5.0  # a long pass stops so often for the tasks that have come
BATCHES_A_ROUND = 20  # of tasks, so that a steady stream of them does not put the daily check off
PAGES_AT_ONCE = 4
_NEW_SWEEP = "the cluster has asked for a new sweep, which begins in the next round"

Covered = frozenset[str] | None  # a custodian's tenants, or None for all
_Work = Coroutine[Any, Any, None]
_Begun = list[tuple[Sweeper, Callable[[], _Work]]]  # each tenant's part of a page, with what finishes it


class Report(Struct):
    """What one round has done. `faults` counts the rows that cannot be registered, and `fault` explains the first."""

    tasks: int = 0
    level: Level | None = None
    remaining: int = 0
    passed: Literal["sweep", "check"] | None = None
    read: int = 0
    labelled: int = 0
    deleted: int = 0
    faults: int = 0
    fault: str = ""

    @property
    def is_stuck(self) -> bool:
        return bool(self.remaining or self.faults)


class _Note(Struct):
    """How far the pass over all rows has come. A pass with no `sweep` token is the daily check."""

    sweep: str | None = None
    cursor: str | None = None
    checked_s: float | None = None  # when the last whole pass ended
    serial: int = 0  # rises with each purge, so that a running purger sees the store go back to a backup


class AsyncPurger:
    """The store's calls block, so give it an event loop of its own. `progress` is called after each page of a pass."""

    def __init__(
        self,
        client: AsyncClient,
        name: str,
        store: Store,
        *,
        physical: bool = False,
        progress: Callable[[Report], object] = lambda _: None,
        clock: Callable[[], float] = time.time,
    ) -> None:
        self._client, self._name, self._store = client, name, store
        self._physical, self._progress, self._clock = physical, progress, clock
        self.threads: Executor | None = None
        self._serial = 0

    async def run_once(self, *, check: bool = False) -> Report:
        """Does all that is owed now. With `check`, or a day after the last pass, it also sweeps all rows."""
        report, saved = Report(), self._store.load_note()
        note = msgspec.json.decode(saved, type=_Note) if saved else _Note()
        if note.serial < self._serial:
            self._save(note := _Note())
        self._serial = max(self._serial, note.serial)
        sweep = await self._work_off(report)
        if report.deleted:
            self._save(note)
        is_due = check or note.checked_s is None or abs(self._clock() - note.checked_s) >= CHECK_S
        if sweep or is_due:
            owes_sweep, covered = await self._standing()  # after the token, so that no new tenant is missed
            if sweep or not owes_sweep:  # else the cluster holds the token back until it has merged a disk
                cursor = note.cursor if sweep == note.sweep and not check else None
                await self._pass(_Note(sweep, cursor, note.checked_s), covered, report)
        return report

    async def _standing(self) -> tuple[bool, Covered]:
        """Whether the custodian owes a sweep, and its tenants."""
        custodian, tenant = await self._client.custodian(self._name), self._store.fields.tenant
        if custodian.tenants is not None and tenant not in (None, *custodian.tenants):
            raise StoreError(f"the store's rows are of the tenant {tenant!r}, which {self._name} does not cover")
        return custodian.owes_sweep, None if custodian.tenants is None else frozenset(custodian.tenants)

    async def _work_off(self, report: Report) -> str | None:
        """Returns the token of the sweep that is owed."""
        for _ in range(BATCHES_A_ROUND):
            if not (work := await self._client.custodian_work(self._name)).tasks:
                break
            statuses = await self._client.custodian_receipts(self._name, await self._purge(work.tasks, report))
            report.tasks += statuses.count("confirmed")
            if "remaining" in statuses or work.sweep:
                break
        return work.sweep

    async def _purge(self, tasks: Sequence[Task], report: Report) -> list[Attestation]:
        """The receipts rest on a second look, which takes nothing from the deletion.

        A row that was written with no key may be anybody's, so it is registered first, unless a sweep will do that.
        One that cannot be registered counts as remaining for each task of its tenant.
        """
        store, (owes_sweep, covered), faulty = self._store, await self._standing(), Counter[str]()
        keys = frozenset(key for task in tasks for key in task.keys)
        wanted = Wanted(keys, frozenset(task.tenant for task in tasks if task.everything))
        store.bar(keys)
        for rows in store.pages(wanted if owes_sweep else wanted._replace(unkeyed=covered)):
            if erased := list(filter(wanted.is_erased, rows)):
                report.deleted += store.delete(erased)
            begun = self._begin(list(filterfalse(wanted.is_erased, rows)), covered)
            await _collect(begun, report)
            faulty.update({sweeper.tenant: len(sweeper.faults) for sweeper, _ in begun})
        # Before the files are reclaimed, or they might keep a row that somebody else deleted in between.
        left = [row for rows in store.pages(wanted) for row in rows if wanted.is_erased(row)]
        report.remaining = len(left)
        of_tenant = Counter(row.tenant for row in left)

        def remaining(task: Task) -> int:
            own = set(task.keys)
            found = of_tenant[task.tenant] if task.everything else sum(not own.isdisjoint(row.keys) for row in left)
            return found + faulty[task.tenant] + faulty[NO_TENANT]

        counts = list(map(remaining, tasks))
        report.level = "physical" if self._physical and 0 in counts and store.reclaim() else "logical"
        return [Attestation(task.token, count, report.level) for task, count in zip(tasks, counts, strict=True)]

    async def _pass(self, note: _Note, covered: Covered, report: Report) -> None:
        """A sweep that meets a faulty row goes on to the end, and is resumed at that row."""
        report.passed, worked_s = "sweep" if note.sweep else "check", self._clock()
        for (rows, cursor), begun in self._begun_pages(note, covered):
            await _collect(begun, report)
            report.read += len(rows)
            self._progress(report)
            if cursor and not (note.sweep and report.faults):
                self._save(_Note(note.sweep, cursor, note.checked_s))
            if self._clock() >= worked_s + TASKS_S:
                if await self._work_off(report) != note.sweep:
                    raise Unavailable(_NEW_SWEEP)
                worked_s = self._clock()
        if note.sweep:
            if report.faults:
                raise StoreError(describe_faults(report))
            if await self._client.custodian_receipts(self._name, [Attestation(note.sweep, 0)]) != ["confirmed"]:
                raise Unavailable(_NEW_SWEEP)
        self._save(_Note(checked_s=self._clock()))

    def _begun_pages(self, note: _Note, covered: Covered) -> Iterator[tuple[Page, _Begun]]:
        """With threads, the next few pages are under way while one is waited for."""
        ahead, cursor = deque[tuple[Page, _Begun]](), note.cursor
        while True:
            page = self._store.page(cursor)
            ahead.append((page, self._begin(page.rows, covered)))
            if (cursor := page.next) is None:
                break
            if len(ahead) >= (PAGES_AT_ONCE if self.threads else 1):
                yield ahead.popleft()
        yield from ahead

    def _begin(self, rows: list[Row], covered: Covered) -> _Begun:
        by_tenant, begun = dict[str, list[Row]](), _Begun()
        for row in rows:
            by_tenant.setdefault(row.tenant or NO_TENANT, []).append(row)
        for tenant, own in by_tenant.items():
            if covered is None or tenant == NO_TENANT or tenant in covered:
                sweeper = Sweeper(self._client, self._store, tenant)
                work = partial(sweeper.sweep, own)
                begun.append((sweeper, _on_thread(self.threads, work) if self.threads else work))
        return begun

    def _save(self, note: _Note) -> None:
        note.serial = self._serial + 1
        self._store.save_note(msgspec.json.encode(note).decode())
        self._serial = note.serial


def _on_thread(threads: Executor, work: Callable[[], _Work]) -> Callable[[], _Work]:
    """Only for a blocking client, whose coroutines need no event loop."""
    started = threads.submit(lambda: finish(work()))

    async def wait() -> None:
        started.result()

    return wait


async def _collect(begun: _Begun, report: Report) -> None:
    for sweeper, work in begun:
        await work()
        report.labelled += sweeper.labelled
        report.deleted += sweeper.deleted
        report.faults += len(sweeper.faults)
        report.fault = report.fault or next((f"{row_id}: {why}" for row_id, why in sweeper.faults.items()), "")


def describe_faults(report: Report) -> str:
    problem = f"{report.faults:,} of the rows cannot be registered, and erasures wait until you mend or delete them"
    return f"{problem}. The first is {report.fault}"


class Purger:
    """The purger for a blocking client. With `physical`, it has the store reclaim its files for each batch of tasks."""

    def __init__(
        self,
        client: Client,
        name: str,
        store: Store,
        *,
        physical: bool = False,
        progress: Callable[[Report], object] = lambda _: None,
    ) -> None:
        self._threads = store.threads
        self._purger = AsyncPurger(client.calls, name, store, physical=physical, progress=progress)

    def run_once(self, *, check: bool = False) -> Report:
        """See `AsyncPurger.run_once`. Raises StoreError, Unavailable or Refused, and is then safe to call again."""
        threads = ThreadPoolExecutor(self._threads)
        self._purger.threads = threads if self._threads > 1 else None
        try:
            return finish(self._purger.run_once(check=check))
        finally:
            threads.shutdown(cancel_futures=True)

    def run(
        self,
        stop: threading.Event | None = None,
        *,
        poll_s: float = POLL_S,
        check: bool = False,
        on_round: Callable[[Report], object] = lambda _: None,
        on_failure: Callable[[Exception], object] = log.warning,
    ) -> None:
        """Until `stop` is set. It outlasts a store or a cluster that is away, and ends only on a refusal."""
        stop, pause_s = stop or threading.Event(), 0.0
        while not stop.wait(pause_s):
            try:
                on_round(report := self.run_once(check=check))
                check, is_stuck = False, report.is_stuck
            except (StoreError, Unavailable) as failure:
                on_failure(failure)
                is_stuck = True
            pause_s = max(poll_s, min(2 * pause_s, LONGEST_PAUSE_S) * is_stuck)
