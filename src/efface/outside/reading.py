"""The two reads of a store on which receipts rest. One sweeps each row, and the next looks for what is left."""

from collections import deque
from collections.abc import Awaitable, Callable, Coroutine, Iterator, Sequence
from concurrent.futures import Executor
from functools import partial
from typing import Any, Literal

from msgspec import Struct

from efface.api.outside import Level, OtherCopy, Task
from efface.base.errors import Refused, Unavailable
from efface.base.row_keys import stem_of
from efface.client import AsyncClient
from efface.client.blocking import finish
from efface.outside.judging import NO_TENANT
from efface.outside.rows import Row
from efface.outside.store import Store, Wanted
from efface.outside.sweeping import Sweeper

PAGES_AT_ONCE = 4

_Work = Coroutine[Any, Any, None]
_Begun = list[tuple[Sweeper, Callable[[], _Work]]]  # each tenant's part of a page, with what finishes it


class Report(Struct):
    """What one round has done.

    `faults` counts the rows that hold up their tenant's erasures, and `hidden` those that only lack valid keys. `fault`
    and `why_hidden` explain the first of each. `failure` says why a tenant was left out. `copies` are the other
    places that the receipts have named.
    """

    tasks: int = 0
    level: Level | None = None
    remaining: int = 0
    passed: Literal["sweep", "check"] | None = None
    read: int = 0
    labelled: int = 0
    deleted: int = 0
    faults: int = 0
    fault: str = ""
    hidden: int = 0
    why_hidden: str = ""
    failure: str = ""
    copies: list[OtherCopy] = []

    @property
    def is_stuck(self) -> bool:
        return bool(self.remaining or self.faults or self.failure)

    @property
    def warnings(self) -> list[str]:
        faults = f"{self.faults:,} of the rows cannot be registered or deleted, and their tenants' erasures wait"
        faults += f" until you mend or delete them. The first is {self.fault}"
        hidden = f"{self.hidden:,} of the rows cannot be given valid keys. The first is {self.why_hidden}"
        return [faults] * bool(self.faults) + [self.failure] * bool(self.failure) + [hidden] * bool(self.hidden)


class Reading:
    """Of the rows that are `wanted`. It must begin after the tasks have arrived."""

    def __init__(
        self, client: AsyncClient, store: Store, wanted: Wanted, tasks: Sequence[Task], threads: Executor | None
    ) -> None:
        self._client, self._store, self._wanted, self._threads = client, store, wanted, threads
        self._erased_keys = {key for task in tasks for key in task.keys}
        self._erased_tenants = {task.tenant for task in tasks if task.everything}
        self._asked = {task.tenant for task in tasks}
        self._doomed: set[int] = set()
        self.report = Report()
        self.left: dict[str, set[str]] = {}  # by tenant, the ids of the rows that hold it up
        self.failed: set[str] = set()  # the tenants that have been left out

    def remaining(self, tenant: str) -> int:
        """A row that names no tenant may be of any."""
        return len(self.left.get(tenant, ())) + len(self.left.get(NO_TENANT, ())) or int(tenant in self.failed)

    def leave_out(self, tenant: str, why: object) -> None:
        self.failed.add(tenant)
        self.report.failure = self.report.failure or f"The erasures of the tenant {tenant!r} wait: {why}"

    async def sweep(self, after_page: Callable[[], Awaitable[None]], require_cluster: Callable[[], _Work]) -> None:
        """A tenant that the cluster cannot serve is left out, unless `require_cluster` fails too."""
        for begun in self._begun_pages():
            for sweeper, work in begun:
                try:
                    await work()
                except (Refused, Unavailable) as failure:
                    if self._store.fields.tenant:
                        raise
                    await require_cluster()
                    self.leave_out(sweeper.tenant, failure)
                self._collect(sweeper)
            await after_page()

    def look_again(self) -> None:
        """It takes nothing from the deletions, nor from any query but a plain read of all rows."""
        spellings = {tenant.casefold(): tenant for tenant in self._asked} if self._store.ignores_case() else {}
        for rows in self._store.pages() if self._doomed or self._asked else ():
            for row in filter(self._wanted.covers, rows):
                stems = map(stem_of, row.keys)
                is_erased = row.tenant in self._erased_tenants or not self._erased_keys.isdisjoint(stems)
                if is_erased or (self._doomed and _likeness(row) in self._doomed):
                    self.left.setdefault(row.tenant or NO_TENANT, set()).add(row.id)
                    self.report.remaining += 1
            for row in rows if spellings else ():
                if (meant := spellings.get((row.tenant or NO_TENANT).casefold())) and meant != row.tenant:
                    why = f"its tenant is {row.tenant!r}, which the store takes for {meant!r}, and efface does not"
                    self._blame(meant, {row.id: why})

    def _begun_pages(self) -> Iterator[_Begun]:
        """With threads, the next few pages are under way while one is waited for."""
        ahead = deque[_Begun]()
        for rows in self._store.pages(self._wanted):
            self.report.read += len(rows)
            ahead.append(self._begin(rows))
            if len(ahead) >= (PAGES_AT_ONCE if self._threads else 1):
                yield ahead.popleft()
        yield from ahead

    def _begin(self, rows: list[Row]) -> _Begun:
        by_tenant, begun = dict[str, list[Row]](), _Begun()
        for row in rows:
            by_tenant.setdefault(row.tenant or NO_TENANT, []).append(row)
        for tenant, own in by_tenant.items():
            if tenant not in self.failed:
                sweeper = Sweeper(self._client, self._store, tenant, tenant in self._erased_tenants)
                work = partial(sweeper.sweep, own)
                begun.append((sweeper, _on_thread(self._threads, work) if self._threads else work))
        return begun

    def _collect(self, sweeper: Sweeper) -> None:
        report = self.report
        report.labelled += sweeper.labelled
        report.deleted += sweeper.deleted
        report.hidden += len(sweeper.hidden)
        report.why_hidden = report.why_hidden or _first(sweeper.hidden)
        self._doomed.update(map(_likeness, sweeper.doomed))
        if sweeper.faults:
            self._blame(sweeper.tenant, sweeper.faults)

    def _blame(self, tenant: str, faults: dict[str, str]) -> None:
        self.report.faults += len(faults)
        self.report.fault = self.report.fault or _first(faults)
        self.left.setdefault(tenant, set()).update(faults)


def _likeness(row: Row) -> int:
    return hash((row.id, row.tenant, repr(row.sources), *row.keys))


def _first(reasons: dict[str, str]) -> str:
    return next((f"{row_id}: {why}" for row_id, why in reasons.items()), "")


def _on_thread(threads: Executor, work: Callable[[], _Work]) -> Callable[[], _Work]:
    """Only for a blocking client, whose coroutines need no event loop."""
    started = threads.submit(lambda: finish(work()))

    async def wait() -> None:
        started.result()

    return wait
