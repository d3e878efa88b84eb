"""The order in which one primary hands out its jobs. It is rebuilt from the stored items at each new term."""

import heapq
from collections import OrderedDict
from collections.abc import Callable, Sequence

from efface.base.tasks import Signal, now_s

JobId = tuple[bytes, bytes]  # the tenant, and the key of the item that waits

QUIET_S = 1.0
TENANT_QUIET_S = 30.0  # a burst reaches a small tenant only now and then
LONGEST_HOLD_S = 120.0


class JobQueue:
    """A job is ready, held or put off, and in only one of these at a time.

    Rebuilds are held while erasures keep coming, so that a burst rebuilds each summary about once, and while
    their process purges, so that they never slow a completion. Other tenants' erasures hold them only for a while.
    """

    def __init__(self, purging: Callable[[], bool]) -> None:
        self.stirred = Signal()
        self._last_erasure_s = -QUIET_S
        self._erased_s: dict[bytes, float] = {}  # of each tenant with held jobs, the earliest first
        self._purging = purging
        self.since_s: dict[JobId, float] = {}  # every job, oldest first
        self._recipes: dict[JobId, str] = {}
        self._ready: dict[str, dict[bytes, OrderedDict[bytes, None]]] = {}  # by recipe, then by tenant in turn
        self._held: dict[JobId, float] = {}
        self._put_off: dict[JobId, float] = {}
        self._timers: list[tuple[float, JobId]] = []
        self._turn = 0

    def note_erasure(self, tenant: bytes) -> None:
        """After the jobs that it has caused have been added."""
        self._last_erasure_s = now_s()
        if self._erased_s.pop(tenant, None) is not None:
            self._erased_s[tenant] = now_s()

    def add(self, job: JobId, recipe: str, hold: bool) -> None:
        """One that is queued so already keeps its place, or a record that is written often would never get a turn."""
        is_ready = job[1] in self._ready.get(recipe, {}).get(job[0], ())
        if (job in self._held and self._recipes[job] == recipe) if hold else is_ready:
            return
        self._withdraw(job)
        self._recipes[job] = recipe
        self.since_s.setdefault(job, now_s())
        if hold:
            if not self._held:
                self.stirred.notify()
            self._held[job] = now_s()
            self._erased_s.setdefault(job[0], now_s())
        else:
            self._make_ready(job)

    def remove(self, job: JobId) -> None:
        if job in self._recipes:
            self._withdraw(job)
            del self._recipes[job], self.since_s[job]

    def remove_tenant(self, tenant: bytes) -> None:
        for job in [job for job in self._recipes if job[0] == tenant]:
            self.remove(job)

    def put_off(self, job: JobId, delay_s: float) -> None:
        if job in self._recipes:
            self._withdraw(job)
            if delay_s:
                self._put_off[job] = until_s = now_s() + delay_s
                heapq.heappush(self._timers, (until_s, job))
            else:
                self._make_ready(job)

    def hasten(self, job: JobId) -> None:
        if self._put_off.pop(job, None) is not None:
            self._make_ready(job)

    def take(self, recipes: Sequence[str], tenant: bytes | None) -> JobId | None:
        """A ready job, which the caller must then put off or remove. Recipes take turns, and so do tenants."""
        self._release()
        for at in range(len(recipes)):
            by_tenant = self._ready.get(recipes[(self._turn + at) % len(recipes)], {})
            if (owner := tenant or next(iter(by_tenant), None)) in by_tenant:
                keys = by_tenant[owner] = by_tenant.pop(owner)
                job = (owner, next(iter(keys)))
                self._withdraw(job)
                self._turn += at + 1
                return job
        return None

    def _make_ready(self, job: JobId) -> None:
        self._ready.setdefault(self._recipes[job], {}).setdefault(job[0], OrderedDict())[job[1]] = None
        self.stirred.notify()

    def _withdraw(self, job: JobId) -> None:
        self._held.pop(job, None)
        self._put_off.pop(job, None)
        by_tenant = self._ready.get(self._recipes.get(job, ""), {})
        if job[0] in by_tenant:
            by_tenant[job[0]].pop(job[1], None)
            if not by_tenant[job[0]]:
                del by_tenant[job[0]]
            if not by_tenant:
                del self._ready[self._recipes[job]]

    def _release(self) -> None:
        now = now_s()
        while self._timers and self._timers[0][0] <= now:
            until_s, job = heapq.heappop(self._timers)
            if self._put_off.get(job) == until_s:
                self.hasten(job)
        if not self._put_off:
            self._timers.clear()
        if not self._held:
            return
        is_overdue = now >= next(iter(self._held.values())) + LONGEST_HOLD_S
        if not is_overdue and self._purging():
            return
        if is_overdue or now >= self._last_erasure_s + QUIET_S:
            self._release_held(set(self._erased_s))
        elif now >= next(iter(self._erased_s.values())) + TENANT_QUIET_S + QUIET_S:  # so that several share one scan
            self._release_held({tenant for tenant, at_s in self._erased_s.items() if now >= at_s + TENANT_QUIET_S})

    def _release_held(self, tenants: set[bytes]) -> None:
        for job in [job for job in self._held if job[0] in tenants]:
            del self._held[job]
            self._make_ready(job)
        for tenant in tenants:
            del self._erased_s[tenant]
