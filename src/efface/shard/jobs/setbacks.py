"""Jobs whose inputs keep changing. Left to the usual rules, one whose records are in constant use would never be done.

Such a job becomes overdue. Its result is then stored as if it had come just before the latest changes, and the job is
queued again for those. Erasures are no such changes: they refuse a result as ever.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field

from efface.base.tasks import now_s
from efface.shard.jobs.queue import JobId

SETBACKS, OVERDUE_S = 3, 20.0  # it takes both


@dataclass
class _Record:
    first_s: float
    count: int = 0
    awaited: dict[bool, set[tuple[bytes, int]]] = field(default_factory=dict)  # before and after its inputs are read


class Setbacks:
    def __init__(self) -> None:
        self._records: dict[JobId, _Record] = {}
        self.follow_ups: set[JobId] = set()  # builds after an overdue one; no child waits for those

    def note(self, job: JobId) -> None:
        self._records.setdefault(job, _Record(now_s())).count += 1

    def is_overdue(self, job: JobId) -> bool:
        record = self._records.get(job)
        return record is not None and record.count >= SETBACKS and now_s() >= record.first_s + OVERDUE_S

    def still_awaited(self, job: JobId, unembedded: Iterable[tuple[bytes, int]], is_read: bool) -> list[bytes]:
        """An overdue build waits only for the versions of records that it has waited for all along."""
        record = self._records.get(job) or _Record(0)
        earlier = record.awaited.get(is_read)
        left = [each for each in unembedded if earlier is None or each in earlier]
        record.awaited[is_read] = set(left)
        return [key for key, _ in left]

    def stored(self, job: JobId, is_behind: bool) -> None:
        self.forget(job)
        if is_behind:
            self.follow_ups.add(job)

    def forget(self, job: JobId) -> None:
        self._records.pop(job, None)
        self.follow_ups.discard(job)

    def forget_tenant(self, tenant: bytes) -> None:
        for job in [job for job in (*self._records, *self.follow_ups) if job[0] == tenant]:
            self.forget(job)
