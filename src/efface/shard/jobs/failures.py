"""Tells an input that no worker can do from workers that can do nothing.

A failure counts against a job only once a worker has since succeeded with that tenant and recipe. If no other job gives
that evidence, a probe does: a job with a harmless text of ours. So an outage, however long, counts as one failure.

A job with two that count may still be a bystander, leased with the one that killed its worker. So it is leased alone
from then on, with half as many chunks after each failure, until a single input has struck out. The strikes are the
input's and not the job's, so text that replaces it starts with none.
"""

from dataclasses import dataclass
from enum import Enum, auto
from typing import NamedTuple

from efface.api.limits import CHUNKS
from efface.base.tasks import now_s
from efface.shard.jobs.queue import JobId

SUSPECT_AFTER = 2
STRIKES = 3
LONGEST_PAUSE_S = 60.0


class Course(Enum):
    AS_USUAL = auto()
    ALONE = auto()
    PROBE = auto()
    SET_ASIDE = auto()


class Attempt(NamedTuple):
    """What a worker was given."""

    places: tuple[int, ...] = (0,)  # of the chunks, if it is a record
    content: int = 0  # a hash of the inputs


@dataclass
class _Failure:
    at_s: float
    attempt: Attempt
    was_alone: bool
    is_probed: bool = False


@dataclass
class _Trouble:
    doubtful: _Failure | None = None  # the last failure, until it counts
    streak: int = 0  # failures since the last one that counted
    counted: int = 0
    width: int = CHUNKS
    struck: Attempt | None = None  # the one that has the strikes
    strikes: int = 0


class Failures:
    """Of one primary's jobs. A new primary starts again, which only delays a verdict."""

    def __init__(self) -> None:
        self._troubles: dict[JobId, _Trouble] = {}
        self._succeeded_s: dict[tuple[bytes, str], float] = {}  # by tenant and recipe

    def __bool__(self) -> bool:
        return bool(self._troubles)

    def failed(self, job: JobId, attempt: Attempt, was_alone: bool) -> float:
        """Returns how long to pause if the worker has said so itself."""
        trouble = self._troubles.setdefault(job, _Trouble())
        # Most lost leases are nobody's fault, so a job's first failure is not worth a probe.
        trouble.doubtful = _Failure(now_s(), attempt, was_alone, is_probed=not (trouble.streak or trouble.counted))
        trouble.streak += 1
        return min(LONGEST_PAUSE_S, 2.0 ** min(trouble.streak + trouble.strikes - 1, 16))

    def succeeded(self, tenant: bytes, recipe: str) -> None:
        if self._troubles:
            self._succeeded_s[tenant, recipe] = now_s()

    def probed(self, job: JobId) -> None:
        """Probes and the job take turns, since a recipe may be unable to do a probe."""
        if (trouble := self._troubles.get(job)) and trouble.doubtful:
            trouble.doubtful.is_probed = True

    def acquit(self, job: JobId) -> None:
        """A worker has made a result, even if it came too late."""
        if trouble := self._troubles.get(job):
            trouble.doubtful, trouble.streak, trouble.strikes = None, 0, 0

    def forget(self, job: JobId) -> None:
        if self._troubles.pop(job, None) and not self._troubles:
            self._succeeded_s.clear()

    def forget_tenant(self, tenant: bytes) -> None:
        for job in [job for job in self._troubles if job[0] == tenant]:
            self.forget(job)

    def course(self, job: JobId, recipe: str) -> Course:
        """What to do with a job that is due."""
        if (trouble := self._troubles.get(job)) is None:
            return Course.AS_USUAL
        if failure := trouble.doubtful:
            if self._succeeded_s.get((job[0], recipe), -1.0) >= failure.at_s:
                _count(trouble, failure)
            elif not failure.is_probed:
                return Course.PROBE
        if trouble.strikes >= STRIKES:
            return Course.SET_ASIDE
        return Course.ALONE if trouble.counted >= SUSPECT_AFTER else Course.AS_USUAL

    def width(self, job: JobId) -> int:
        """The most chunks that the job's next lease may have."""
        return trouble.width if (trouble := self._troubles.get(job)) else CHUNKS

    def convict(self, job: JobId, attempt: Attempt) -> bool:
        """Whether this is what has struck out. Either way the job starts afresh, but stays a suspect."""
        trouble, self._troubles[job] = self._troubles.get(job), _Trouble(counted=SUSPECT_AFTER)
        return trouble is not None and trouble.strikes >= STRIKES and trouble.struck == attempt


def _count(trouble: _Trouble, failure: _Failure) -> None:
    trouble.doubtful, trouble.streak = None, 0
    trouble.counted += 1
    if trouble.counted < SUSPECT_AFTER:
        return
    if len(failure.attempt.places) > 1:
        trouble.width = len(failure.attempt.places) // 2
    elif failure.was_alone:
        trouble.strikes = trouble.strikes + 1 if trouble.struck == failure.attempt else 1
        trouble.struck = failure.attempt
