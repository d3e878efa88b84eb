"""Tells an input that no worker can do from a worker that can do nothing.

A failure counts against a job only if that very worker had just shown itself sound with that tenant and recipe, and
some worker has succeeded since the job last failed. If no other job gives them the chance, a probe does: a job with a
harmless text of ours. So an outage, however long, counts as one failure at most, and so does a broken worker beside a
sound one. A worker may live for one lease, so a new one starts with the standing of all that share its token. Each
strike takes a longer run of successes than the last, which no fixed order of good and bad turns gives. Only a named
worker that cannot do probes needs just one, since a quiet tenant may never give it more. A worker that has
failed what was then done is in doubt, and gives no strike until it has made up for that.

A job that has failed is kept from a worker that fails everything while another succeeds, or it would win the job again
and again.

A job with two that count may still be a bystander, leased with the one that killed its worker. So it is leased alone
from then on, with half as many chunks after each failure, until a single input has struck out. The strikes are the
input's and not the job's, so text that replaces it starts with none. A build keeps them while its parents only gain
chunks.

Some workers never give such runs. So once a job has gone on failing for ten minutes while others succeeded, each
failure that follows someone's success counts.

A verdict is in doubt if it needed that, or if no strike came from a named worker that had itself succeeded. See
retrials.py.
"""

import math
import struct
from collections import OrderedDict, deque
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from enum import Enum, auto
from typing import NamedTuple

from efface.api.limits import CHUNKS
from efface.base.tasks import now_s
from efface.shard.jobs.calls import Input
from efface.shard.jobs.queue import JobId

SUSPECT_AFTER = 2
STRIKES = 3
LONGEST_PAUSE_S = 60.0
PATIENCE_S = 600.0  # for fair trials of a job that keeps failing while others succeed
FIRST_RETRIAL_S, RETRIAL_GROWTH = 600.0, 2
DOUBT_A_MISTAKE, MOST_DOUBT = 8, 64  # in successes
BROKEN_AFTER = 3  # failures in a row
STANDINGS_KEPT = 4096  # a worker that is forgotten has only to show itself sound again
_ANY = -1  # no hash is this
_INPUT = struct.Struct("3q")


class Course(Enum):
    AS_USUAL = auto()
    ALONE = auto()
    PROBE = auto()
    SET_ASIDE = auto()


class Attempt(NamedTuple):
    """What a worker was given."""

    places: tuple[int, ...] = (0,)  # of the chunks, if it is a record
    content: bytes = b""  # of each input: the length and the hash of its text, and the hash of its vector

    @staticmethod
    def of(places: Sequence[int], inputs: Sequence[Input], is_hasty: bool = False) -> "Attempt":
        """A hasty build has not waited for appended chunks' vectors, so their coming makes no other input."""
        content = b"".join(
            _INPUT.pack(len(one.text), hash(one.text), _ANY if is_hasty else hash(one.vector)) for one in inputs
        )
        return Attempt(tuple(places or [0]), content)

    def is_within(self, parents: Sequence[Input]) -> bool:
        """Whether they are a build's inputs again, but for chunks that have been appended."""
        if len(self.content) != len(parents) * _INPUT.size:
            return False
        return all(
            hash(one.text[:length]) == text
            and (
                vector in (_ANY, hash(one.vector)) if len(one.text) == length else one.text[length : length + 1] == "\n"
            )
            for one, (length, text, vector) in zip(parents, _INPUT.iter_unpack(self.content), strict=True)
        )


@dataclass(slots=True)
class Standing:
    """With one tenant and recipe: of a worker, of all with one token, or of all."""

    group: "Standing | None" = None  # the next wider one
    successes: int = 0  # since its last failure
    does_probes: bool = False  # it did the last one; a recipe may be unable to
    failed_probes: int = 0  # since the last that it did
    results: int = 0  # ever
    is_named: bool = False
    has_succeeded: bool = False  # itself, and not only the group whose standing it began with
    doubt: int = 0  # the successes that it owes before it may give a strike
    failures: int = 0  # its own, since its last success
    results_before: int = 0  # everyone's, at the first of those
    succeeded_s: float = -math.inf
    unjudged: JobId | None = None  # a suspect that it is to get beside other jobs

    def with_groups(self) -> list["Standing"]:
        return [self, *self.group.with_groups()] if self.group else [self]

    @property
    def everyones_results(self) -> int:
        return self.with_groups()[-1].results

    @property
    def cannot_do_probes(self) -> bool:
        return self.failed_probes >= STRIKES

    @property
    def is_broken(self) -> bool:
        """It keeps failing, and another has succeeded meanwhile, and lately."""
        everyone = self.with_groups()[-1]
        is_outdone = everyone.results != self.results_before and now_s() < everyone.succeeded_s + LONGEST_PAUSE_S
        return self.failures >= BROKEN_AFTER and is_outdone

    def note_failure(self) -> None:
        self.results_before = self.results_before if self.failures else self.everyones_results
        self.failures += 1

    def succeeded(self, was_probe: bool) -> None:
        self.has_succeeded, self.failures = True, 0
        for standing in self.with_groups():
            standing.succeeded_s = now_s()
            standing.doubt = max(0, standing.doubt - 1)
            standing.results += 1
            standing.successes += 1
            standing.does_probes |= was_probe
            standing.failed_probes *= not was_probe


class Verdict(NamedTuple):
    """On an input that is set aside. One that is in doubt holds only for a while."""

    attempt: Attempt | None = None  # None if another primary gave it
    aside_s: float = math.inf
    until_s: float = math.inf

    @staticmethod
    def in_doubt(attempt: Attempt | None = None, last_aside_s: float = 0.0) -> "Verdict":
        aside_s = RETRIAL_GROWTH * last_aside_s or FIRST_RETRIAL_S
        return Verdict(attempt, aside_s, now_s() + aside_s)


@dataclass
class _Trouble:
    streak: int = 0  # failures since the last one that counted
    counted: int = 0
    probes: int = 0  # that may still be offered before the job itself is
    results: int = 0  # everyone's, at its last failure
    outdone_s: float = math.inf  # when it first failed again though another job had been done meanwhile
    width: int = CHUNKS
    struck: Attempt | None = None  # the one that has the strikes
    strikes: int = 0
    may_pair: bool = True  # until it has failed beside a job that was not done
    is_sure: bool = False  # a worker that is known to be sound gave one of them
    aside_s: float = 0.0  # for how long that attempt was last set aside, if this is a retrial
    accusers: deque[Standing] = field(default_factory=lambda: deque(maxlen=STRIKES))  # each had just succeeded


class Failures:
    """Of one primary's jobs. A new primary starts again, which only delays a verdict."""

    def __init__(self) -> None:
        self._troubles: dict[JobId, _Trouble] = {}
        self.verdicts: dict[JobId, dict[int, Verdict]] = {}  # by the place of the chunk
        self.reviewed: set[JobId] = set()  # those that have a verdict for every input that is set aside
        self._standings: OrderedDict[tuple[bytes | str, ...], Standing] = OrderedDict()

    def __bool__(self) -> bool:
        return bool(self._troubles)

    def standing(self, tenant: bytes, recipe: str, token: str, worker: str) -> Standing:
        everyone = self._standing((tenant, recipe), None)
        standing = self._standing((tenant, recipe, token, worker), self._standing((tenant, recipe, token), everyone))
        standing.is_named = bool(worker)
        return standing

    def _standing(self, key: tuple[bytes | str, ...], group: Standing | None) -> Standing:
        standing = self._standings.setdefault(key, replace(group) if group else Standing())
        standing.group = group
        self._standings.move_to_end(key)
        if len(self._standings) > STANDINGS_KEPT:
            self._standings.popitem(last=False)
        return standing

    def is_fair_trial(self, job: JobId, worker: Standing) -> bool:
        """Whether it would count if this worker were given the job now, and failed."""
        trouble = self._troubles.get(job) or _Trouble()
        run = 1 if worker.is_named and worker.has_succeeded and worker.cannot_do_probes else trouble.strikes + 1
        is_believed = not worker.doubt or trouble.counted < SUSPECT_AFTER
        return is_believed and worker.successes >= run and worker.everyones_results != trouble.results

    def is_kept_from(self, job: JobId, worker: Standing) -> bool:
        return job in self._troubles and worker.is_broken

    def failed(
        self, job: JobId, worker: Standing, attempt: Attempt, *, was_alone: bool, counts: bool, is_said: bool
    ) -> float:
        """Returns how long to pause if the worker has said so itself."""
        trouble = self._troubles.setdefault(job, _Trouble())
        if worker.successes and (is_said or was_alone):  # a lease that runs out takes sound jobs with the bad one
            trouble.accusers.append(worker)
        worker.note_failure()
        for standing in worker.with_groups():
            standing.successes = 0
        is_outdone, trouble.results = trouble.results != worker.everyones_results, worker.everyones_results
        # Most lost leases are nobody's fault, so a job's first failure is not worth a probe.
        is_first = not (trouble.streak or trouble.counted)
        pause_s = min(LONGEST_PAUSE_S, 2.0 ** min(trouble.streak + trouble.strikes, 16))
        trouble.streak += 1
        if is_outdone and not is_first:
            trouble.outdone_s = min(trouble.outdone_s, now_s())
        if trouble.aside_s and trouble.strikes:
            trouble.struck = trouble.struck or attempt
        if counts or (trouble.aside_s and trouble.strikes and trouble.struck == attempt):
            _count(trouble, attempt, was_alone, is_sure=counts and worker.is_named and worker.has_succeeded)
        elif is_outdone and now_s() >= trouble.outdone_s + PATIENCE_S:
            _count(trouble, attempt, was_alone, is_sure=False)
            trouble.is_sure = False
        if is_said and trouble.strikes and worker.cannot_do_probes and not worker.is_named:
            worker.unjudged = job
        trouble.probes = 0 if is_first else trouble.strikes + 1
        return pause_s

    def to_pair(self, worker: Standing, others: Iterable[JobId]) -> JobId | None:
        """The suspect to add to a lease of the others. Doing one of those shows what no probe can: that it is sound."""
        if not (job := worker.unjudged) or worker.doubt or any(map(self._troubles.__contains__, others)):
            return None
        worker.unjudged, trouble = None, self._troubles.get(job)
        if not (trouble and trouble.may_pair and 0 < trouble.strikes < STRIKES):
            return None
        trouble.probes = 0
        return job

    def keep_apart(self, job: JobId) -> None:
        if trouble := self._troubles.get(job):
            trouble.may_pair = False

    def failed_probe(self, job: JobId, worker: Standing) -> None:
        """The job has the next turn. If this worker could do probes, it was not as sound as it looked."""
        if trouble := self._troubles.get(job):
            trouble.probes = 0
            trouble.strikes *= not worker.does_probes
        worker.note_failure()
        for standing in worker.with_groups():
            standing.failed_probes += 1
            if standing.does_probes:
                standing.successes, standing.does_probes = 0, False

    def probed(self, job: JobId) -> None:
        if trouble := self._troubles.get(job):
            trouble.probes -= 1

    def acquit(self, job: JobId) -> None:
        """A worker has made a result, even if it came too late."""
        if trouble := self._troubles.get(job):
            trouble.probes = trouble.streak = trouble.strikes = 0
            while trouble.accusers:
                for standing in trouble.accusers.pop().with_groups():
                    standing.doubt = min(MOST_DOUBT, standing.doubt + DOUBT_A_MISTAKE)

    def forget(self, job: JobId) -> None:
        self._troubles.pop(job, None)

    def forget_tenant(self, tenant: bytes) -> None:
        for job in [job for job in self._troubles if job[0] == tenant]:
            self.forget(job)

    def course(self, job: JobId, worker: Standing) -> Course:
        """What to do with a job that is due, when this worker asks."""
        if (trouble := self._troubles.get(job)) is None:
            return Course.AS_USUAL
        if trouble.strikes >= STRIKES:
            return Course.SET_ASIDE
        if trouble.probes > 0 and not self.is_fair_trial(job, worker):
            return Course.PROBE
        return Course.ALONE if trouble.counted >= SUSPECT_AFTER else Course.AS_USUAL

    def width(self, job: JobId) -> int:
        """The most chunks that the job's next lease may have."""
        return trouble.width if (trouble := self._troubles.get(job)) else CHUNKS

    def attempt(self, job: JobId, places: Sequence[int], inputs: Sequence[Input], is_hasty: bool = False) -> Attempt:
        """A build has no `places`."""
        struck = trouble.struck if (trouble := self._troubles.get(job)) else None
        return struck if struck and not places and struck.is_within(inputs) else Attempt.of(places, inputs, is_hasty)

    def convict(self, job: JobId, attempt: Attempt) -> bool:
        """Whether this is what has struck out. Either way the job starts afresh, but stays a suspect."""
        trouble, self._troubles[job] = self._troubles.get(job), _Trouble(counted=SUSPECT_AFTER)
        if trouble is None or trouble.strikes < STRIKES or trouble.struck != attempt:
            return False
        verdict = Verdict() if trouble.is_sure else Verdict.in_doubt(attempt, trouble.aside_s)
        self.verdicts.setdefault(job, {})[attempt.places[0]] = verdict
        return True

    def review(self, job: JobId, places: Iterable[int]) -> None:
        """Nothing says how sure another primary was of those that it has set aside."""
        self.verdicts[job] = dict.fromkeys(places, Verdict.in_doubt()) | self.verdicts.get(job, {})
        self.reviewed.add(job)

    def forget_verdicts(self, job: JobId) -> None:
        self.verdicts.pop(job, None)
        self.reviewed.discard(job)

    def reopen(self, job: JobId, verdict: Verdict) -> None:
        """Any one failure of the same input sets it aside again, so a bad one costs little."""
        self._troubles[job] = _Trouble(
            counted=SUSPECT_AFTER, width=1, struck=verdict.attempt, strikes=STRIKES - 1, aside_s=verdict.aside_s
        )


def _count(trouble: _Trouble, attempt: Attempt, was_alone: bool, is_sure: bool) -> None:
    trouble.streak = 0
    trouble.counted += 1
    if trouble.counted < SUSPECT_AFTER:
        return
    if len(attempt.places) > 1:
        trouble.width = len(attempt.places) // 2
        trouble.accusers.clear()  # that a half is done does not show them wrong
    elif was_alone:
        if trouble.struck != attempt or not trouble.strikes:
            trouble.struck, trouble.strikes, trouble.is_sure, trouble.aside_s = attempt, 0, False, 0.0
        trouble.strikes += 1
        trouble.is_sure |= is_sure
