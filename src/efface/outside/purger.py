"""A custodian's purger: when it reads its store, and what it then tells the cluster.

    tasks arrive -> their keys are barred -> every row is swept -> the serial rises -> the store settles and expunges
    -> a second look -> the server names other copies -> the store is still the one that was read -> receipts

It keeps only that serial in the store, and checks all rows at its start. So it may be killed at any moment, and several
may run at once.
"""

import logging
import math
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import Executor, ThreadPoolExecutor

import msgspec
from msgspec import Struct

from efface.api import limits
from efface.api.outside import Attestation, Custodian, OtherCopy, Task, Work
from efface.base.errors import Unavailable
from efface.client import AsyncClient, Client
from efface.client.blocking import finish
from efface.outside.judging import NO_TENANT
from efface.outside.reading import Reading, Report
from efface.outside.store import Store, StoreError, Wanted, tenant_key

log = logging.getLogger(__name__)

CHECK_S = 24 * 3600.0
FIRST_RECHECK_S, RECHECK_GROWTH = 4.0, 4
POLL_S = 1.0
MARKS_S, MARKS_REST = 5.0, 100  # the least pause between looks for marked rows, and that as a multiple of the last look
LONGEST_PAUSE_S = 30.0
REWRITING_REST = 9  # the least pause between two rewrites of a store's files, as a multiple of the first
READING_REST, LONGEST_REST_S = 9, 3600.0  # likewise, between two sweeps that only requests wait for
STANDING_S = 5.0  # a long read asks so often whether the cluster has lost data
REPLIES_A_ROUND = 50  # of tasks, which share one read
RECEIPTS_A_CALL = 1000
_VOID = "the cluster has asked for a new sweep, or another purger was quicker; the next round begins anew"


class WrongStore(StoreError):
    """The custodian stands for another store, or for other fields, than this purger was given."""


class _Note(Struct):
    """The serials rise before each receipt, and the cluster keeps them too. They are by custodian."""

    serials: dict[str, int] = {}


class AsyncPurger:
    """The store's calls block, so give it an event loop of its own. `progress` is called after each page of a read."""

    def __init__(
        self,
        client: AsyncClient,
        name: str,
        store: Store,
        *,
        physical: bool = False,
        progress: Callable[[Report], object] = lambda _: None,
        clock: Callable[[], float] = time.monotonic,
    ) -> None:
        self._client, self._name, self._store = client, name, store
        self._physical, self._progress, self._clock = physical, progress, clock
        self.threads: Executor | None = None
        self._epoch = ""  # the store's, at the last check
        self._check_at_s, self._between_checks_s = -math.inf, CHECK_S
        self._reconnect_at_s = self._marks_at_s = self._expunge_at_s = self._read_at_s = -math.inf
        self._tried: set[str | None] = set()  # the tokens of the last round

    async def run_once(self, *, check: bool = False, retry: bool = True, may_rest: bool = False) -> Report:
        """Does all that is owed now. With `check`, it sweeps all tenants' rows even if that is not due.

        Without `retry`, tasks that the last round could not confirm are no reason to read the store again.
        With `may_rest`, a round soon after a rewrite of the store's files deletes rows, and leaves receipts for later.
        A sweep that may wait is then put off for a while too, or steady requests would have the store read without end.
        """
        store, work = self._store, await self._work()
        if may_rest and work.sweep_may_wait and self._clock() < self._read_at_s:
            work.sweep, work.sweep_may_wait = None, False
        is_resting = may_rest and self._clock() < self._expunge_at_s and bool(work.tasks or work.sweep)
        if work.store not in ("", store.fingerprint):
            raise WrongStore(
                f"the custodian {self._name} stands for another store, or other fields, than this purger was given. If"
                f" the purger is right, run `efface custodian add` again, or set its `store` to {store.fingerprint!r}"
            )
        tokens = {None, work.sweep, *(task.token for task in work.tasks)}
        has_work = bool(tokens.difference([None], () if retry and not is_resting else self._tried))
        if has_work or self._clock() >= self._reconnect_at_s:
            self._reconnect_at_s = self._clock() + LONGEST_PAUSE_S
            store.reconnect()
        epoch, serial = store.epoch(), self._note().serials.get(self._name, 0)
        if check or epoch != self._epoch or serial < work.serial or store.lacks_bars():
            self._check_at_s = -math.inf
        is_due = self._clock() >= self._check_at_s
        if not (is_due or has_work):
            is_time = store.marks_rows and self._clock() >= self._marks_at_s
            return await self._sweep_marked(work) if is_time else Report()
        custodian = await self._client.custodian(self._name)  # after the token, so that no new tenant is missed
        if custodian.owes_sweep and not work.sweep:  # the cluster holds the token back until it has merged a disk
            return Report()
        if not work.store and (note := store.inner_note()):
            raise StoreError(
                f"{note} shows that another custodian has some of these rows, perhaps under other tenants. Run"
                " `efface custodian add` again, which compares them, or remove that note if its custodian is retired"
            )
        if not work.store and work.has_unknown_peers and (note := store.doubtful_note()):
            raise StoreError(
                f"{note} may be another custodian's, whose store is not known yet. Run the other custodians' purgers of"
                " this release first, or run `efface custodian add` again"
            )
        reading = self._reading(custodian, work, is_whole=is_due or bool(work.sweep))
        is_barred = await self._bar(work.tasks) and not store.can_be_bypassed
        began_s = self._clock()
        await self._sweep(reading, work)
        if work.sweep_may_wait:
            self._read_at_s = self._clock() + min(READING_REST * (self._clock() - began_s), LONGEST_REST_S)
        serial = self._raise_serial(work, epoch, serial)
        if not is_resting:
            self._settle(reading, work, is_awaited=bool(work.sweep and custodian.erasures and not work.sweep_may_wait))
        store.reconnect()
        self._note_unless_gone_back(epoch, serial)
        self._epoch = epoch
        self._plan_check(reading, may_gain_rows=bool(work.tasks) and not is_barred)
        if not is_resting:
            await self._confirm(reading, work, serial)
        self._tried = tokens
        return reading.report

    async def _sweep_marked(self, work: Work) -> Report:
        """They may be a publisher's, whose library has left the unchanged keys out of its update."""
        if (custodian := await self._client.custodian(self._name)).owes_sweep:
            return Report()
        reading = Reading(self._client, self._store, Wanted(_covered_by(custodian), only_marked=True), [], self.threads)
        began_s = self._clock()
        self._store.bar(frozenset())  # which renews a marking trigger that a migration has outdated
        await self._sweep(reading, work)
        self._marks_at_s = self._clock() + max(MARKS_S, MARKS_REST * (self._clock() - began_s))
        return reading.report

    async def _work(self) -> Work:
        more = work = await self._client.custodian_work(self._name)
        for _ in range(REPLIES_A_ROUND - 1):
            if not more.more:
                break
            more = await self._client.custodian_work(self._name, skip=len(work.tasks))
            work.tasks += more.tasks
        return work

    def _reading(self, custodian: Custodian, work: Work, is_whole: bool) -> Reading:
        own, asked = self._store.fields.tenant, frozenset(task.tenant for task in work.tasks)
        if custodian.tenants is not None and own not in (None, *custodian.tenants):
            raise StoreError(f"the store's rows are of the tenant {own!r}, which {self._name} does not cover")
        covered = _covered_by(custodian)
        wanted = Wanted(covered if is_whole else asked & (covered or asked))
        reading = Reading(self._client, self._store, wanted, work.tasks, self.threads)
        reading.report.passed = "sweep" if work.sweep else "check" if is_whole else None
        for tenant in sorted(asked - {own}) if own else ():
            problem = f"all rows of this store are of {own!r}, so it cannot speak for another"
            reading.leave_out(tenant, f"{problem}. Give that one a custodian of its own, and take it from {self._name}")
        return reading

    async def _bar(self, tasks: list[Task]) -> bool:
        """Returns whether the store now refuses their keys. One that may have gone back gets earlier ones too."""
        if not self._store.bar(_keys_of(tasks)):
            return False
        if self._check_at_s == -math.inf:
            finish_renewal, count, is_more = self._store.renew_bars(), 0, True
            while is_more:
                done = await self._client.custodian_work(self._name, most=limits.TASKS, skip=count, done=True)
                if not self._store.bar(_keys_of(done.tasks if count else [*tasks, *done.tasks])):
                    return False
                count, is_more = count + len(done.tasks), done.more
            finish_renewal()
        return True

    async def _sweep(self, reading: Reading, work: Work) -> None:
        asked_s = self._clock()

        async def require_standing() -> None:
            nonlocal asked_s
            owes_sweep = (await self._client.custodian(self._name)).owes_sweep
            if owes_sweep and (await self._client.custodian_work(self._name, most=1)).sweep != (work.sweep or ""):
                raise Unavailable(_VOID)
            asked_s = self._clock()

        async def after_page() -> None:
            self._progress(reading.report)
            if self._clock() >= asked_s + STANDING_S:
                await require_standing()

        await reading.sweep(after_page, require_standing)

    def _raise_serial(self, work: Work, epoch: str, serial: int) -> int:
        """Returns the new serial. It rises after the deletions, so every backup that lacks them has a lower one."""
        note = self._note_unless_gone_back(epoch, serial)
        serial = note.serials[self._name] = max(note.serials.get(self._name, 0), work.serial) + 1
        self._store.save_note(msgspec.json.encode(note).decode())
        return serial

    def _settle(self, reading: Reading, work: Work, *, is_awaited: bool) -> None:
        """A sweep `is_awaited` if an erasure is open, since one from before the custodian has no task."""
        if work.tasks or work.sweep or reading.report.deleted:
            self._store.settle()
            if is_awaited or not all(reading.remaining(task.tenant) for task in work.tasks):
                reading.report.copies += self._store.expunge()
                self._plan_rest()
            reading.look_again()
        if work.tasks or work.sweep:
            reading.report.copies += self._store.other_copies()

    def _plan_rest(self) -> None:
        """Without a rest, a trickle of erasures would have a large store rewritten without end."""
        rest_s = REWRITING_REST * self._store.rewriting_s()
        self._expunge_at_s = self._clock() + rest_s
        if rest_s > LONGEST_PAUSE_S:
            log.warning("The store has rewritten its files. For %d s, rows are deleted and receipts wait.", rest_s)

    def _note(self) -> _Note:
        try:
            return msgspec.json.decode(self._store.load_note() or "{}", type=_Note)
        except msgspec.DecodeError:
            return _Note()

    def _note_unless_gone_back(self, epoch: str, serial: int) -> _Note:
        if (note := self._note()).serials.get(self._name, 0) < serial or self._store.epoch() != epoch:
            self._check_at_s = -math.inf
            raise StoreError("the store was restarted, restored or replaced while it was read")
        return note

    def _plan_check(self, reading: Reading, may_gain_rows: bool) -> None:
        """A store that bars no keys may yet get a late row, so it is checked soon, and then ever more rarely."""
        if reading.report.passed:
            self._check_at_s, self._between_checks_s = math.inf, min(RECHECK_GROWTH * self._between_checks_s, CHECK_S)
        if may_gain_rows and not reading.report.is_stuck:
            self._between_checks_s = FIRST_RECHECK_S
        elif may_gain_rows or (reading.failed and reading.report.passed):
            self._between_checks_s = min(self._between_checks_s, LONGEST_PAUSE_S)
        self._check_at_s = min(self._check_at_s, self._clock() + self._between_checks_s)

    async def _confirm(self, reading: Reading, work: Work, serial: int) -> None:
        report, store, receipts = reading.report, self._store, list[Attestation]()
        if work.tasks:
            counts = [reading.remaining(task.tenant) for task in work.tasks]
            # After the second look, or the files might keep a row that somebody else deleted in between.
            report.level = "physical" if self._physical and 0 in counts and store.reclaim() else "logical"
            receipts = [Attestation(task.token, n, report.level) for task, n in zip(work.tasks, counts, strict=True)]
        unswept = sorted({*reading.left, *reading.failed})
        is_futile = NO_TENANT in unswept or store.fields.tenant in unswept or len(unswept) > limits.UNSWEPT_TENANTS
        if work.sweep and not is_futile:
            receipts.append(Attestation(work.sweep, 0, report.level or "logical", unswept))
        statuses = list[str]()
        for first in range(0, len(receipts), RECEIPTS_A_CALL):
            some = receipts[first : first + RECEIPTS_A_CALL]
            statuses += await self._client.custodian_receipts(
                self._name, some, store=store.fingerprint, serial=serial, copies=_within_limits(report.copies)
            )
        report.tasks = statuses[: len(work.tasks)].count("confirmed")
        if "void" in statuses:
            raise Unavailable(_VOID)
        if work.sweep and is_futile:
            if report.warnings:
                raise StoreError(" ".join(report.warnings))
            raise Unavailable("erased rows came while the store was swept")


def _covered_by(custodian: Custodian) -> frozenset[str] | None:
    return None if custodian.tenants is None else frozenset(custodian.tenants)


def _within_limits(copies: list[OtherCopy]) -> list[OtherCopy]:
    """If there are too many, each kind stands for all of its places."""
    sent = (OtherCopy(copy.kind, "" if copy.number else copy.name[: limits.ID_BYTES], copy.number) for copy in copies)
    distinct = list({copy.label: copy for copy in sent}.values())
    kinds = sorted({copy.kind for copy in copies})
    return distinct if len(distinct) <= limits.OTHER_COPIES else [OtherCopy(kind, "*") for kind in kinds]


def _keys_of(tasks: Iterable[Task]) -> frozenset[str]:
    return frozenset(key for task in tasks for key in ([tenant_key(task.tenant)] if task.everything else task.keys))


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

    def run_once(self, *, check: bool = False, retry: bool = True, may_rest: bool = False) -> Report:
        """See `AsyncPurger.run_once`. Raises StoreError, Unavailable or Refused, and is then safe to call again."""
        threads = ThreadPoolExecutor(self._threads)
        self._purger.threads = threads if self._threads > 1 else None
        try:
            return finish(self._purger.run_once(check=check, retry=retry, may_rest=may_rest))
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
        """Until `stop` is set. It outlasts a store or a cluster that is away, and ends only on a refusal or WrongStore.

        Tasks that are stuck are tried ever more rarely, and keep no new one waiting.
        """
        stop, pause_s, backoff_s, retry_at_s = stop or threading.Event(), 0.0, 0.0, -math.inf
        while not stop.wait(pause_s):
            longer_s = max(poll_s, min(2 * backoff_s, LONGEST_PAUSE_S))
            try:
                retry = time.monotonic() >= retry_at_s
                on_round(report := self.run_once(check=check, retry=retry, may_rest=True))
            except WrongStore:
                raise
            except (StoreError, Unavailable) as failure:
                on_failure(failure)
                pause_s = backoff_s = longer_s
                continue
            check, pause_s = False, poll_s
            if report.is_stuck:
                backoff_s, retry_at_s = longer_s, time.monotonic() + longer_s
            elif retry:
                backoff_s = 0.0
