"""What one part of a run saw: plain observations, with no verdict. The parts' files are judged together."""

from collections import Counter
from enum import StrEnum
from typing import Any, Literal

from msgspec import Struct, field

from efface.bench.histogram import Histogram

WHOLE_TENANT = -1  # Stands for a person's number when the target is the tenant that leaves.
CAUSES_SHOWN = 3

Sample = dict[str, float]  # One node's metrics.


class Fault(StrEnum):
    """A broken promise that one process can see for itself."""

    LEAK = "erased data was returned"
    FOREIGN = "another tenant's data was returned"
    WRONG_HIT = "a hit failed its filter, came twice, or was not as it was written"
    LOST = "an acknowledged write was lost or changed"
    BYSTANDER = "a bystander's write was refused as erased"
    LATE = "a sampled write was found, but too late"
    UNSEARCHABLE = "a sampled write is stored, but did not become searchable"
    SAMPLE_LOST = "a sampled write is lost"
    UNANSWERED = "no search for a sampled write got a whole answer"
    SUMMARY_MISSING = "a summary with a parent left did not come back"
    SUMMARY_WRONG = "a summary leaves out a parent that is left"
    UNACKNOWLEDGED = "a write or an erasure was never acknowledged"
    CERTIFICATE = "a certificate is missing or not valid"


class Evidence(Struct):
    """Adds up across processes. A sighting is when the last request was sent that showed a victim's data."""

    faults: dict[Fault, int] = {}
    sightings_s: dict[int, float] = {}
    counts: dict[str, int] = {}
    timings: dict[str, list[float]] = {}
    causes: dict[Fault, dict[str, int]] = {}  # The errors behind a fault, and how often each came.

    def fault(self, fault: Fault, times: int = 1) -> None:
        if times:
            self.faults[fault] = self.faults.get(fault, 0) + times

    def fail(self, fault: Fault, error: Exception) -> None:
        self.fault(fault)
        self._blame(fault, str(error), 1)

    def _blame(self, fault: Fault, cause: str, times: int) -> None:
        causes = self.causes.setdefault(fault, {})
        causes[cause] = causes.get(cause, 0) + times

    def describe(self, fault: Fault) -> str:
        commonest = Counter(self.causes.get(fault)).most_common(CAUSES_SHOWN)
        return f"{fault} ({self.faults[fault]} times{''.join(f'; {times} of {cause!r}' for cause, times in commonest)})"

    def sight(self, victim: int, sent_s: float) -> None:
        self.sightings_s[victim] = max(sent_s, self.sightings_s.get(victim, sent_s))

    def count(self, name: str, times: int = 1) -> None:
        self.counts[name] = self.counts.get(name, 0) + times

    def time(self, name: str, *durations_s: float) -> None:
        self.timings.setdefault(name, []).extend(durations_s)

    def absorb(self, *others: "Evidence") -> "Evidence":
        for other in others:
            for fault, times in other.faults.items():
                self.fault(fault, times)
            for fault, causes in other.causes.items():
                for cause, times in causes.items():
                    self._blame(fault, cause, times)
            for victim, sent_s in other.sightings_s.items():
                self.sight(victim, sent_s)
            for name, times in other.counts.items():
                self.count(name, times)
            for name, durations_s in other.timings.items():
                self.time(name, *durations_s)
        return self


class Tally(Struct):
    """The searches that were due in one second. `failed` counts by reason; their waits are in `latency` too."""

    answered: int = 0
    cached: int = 0
    failed: dict[str, int] = {}
    latency: Histogram = field(default_factory=Histogram)
    generator_lag: Histogram = field(default_factory=Histogram)

    @classmethod
    def total(cls, tallies: "list[Tally]") -> "Tally":
        reasons = {reason for tally in tallies for reason in tally.failed}
        return cls(
            sum(tally.answered for tally in tallies),
            sum(tally.cached for tally in tallies),
            {reason: sum(tally.failed.get(reason, 0) for tally in tallies) for reason in reasons},
            Histogram.total(tally.latency for tally in tallies),
            Histogram.total(tally.generator_lag for tally in tallies),
        )


class Reading(Struct):
    """The metrics of every node that answered, at a whole second of the run."""

    at_s: int
    nodes: dict[str, Sample]


class Marks(Struct):
    """Taken as each step of the load begins, and as the window of the main figure and the burst's work end."""

    idle: Reading
    writes: Reading
    searches: Reading
    calm: Reading
    burst: Reading
    window: Reading
    certified: Reading | None  # None: the last certificate did not come in time.
    rebuilt: Reading

    @property
    def last(self) -> Reading:
        return max(self.rebuilt, self.window, key=lambda reading: reading.at_s)


class Load(Struct):
    chunks: int
    ingest_s: float
    summaries_s: float
    settled: bool
    nodes: dict[str, Sample]
    evidence: Evidence
    snapshot_s: float | None = None


class Run(Struct):
    seconds: dict[int, Tally]
    acknowledged_s: dict[int, float]  # By victim.
    marks: Marks
    cluster_nodes: int
    generator_cpu_s: float
    evidence: Evidence
    stopped: bool = False  # By a signal, and so not audited.


class Finale(Struct):
    cached: Tally
    cached_cpu_s: float
    evidence: Evidence


class Result(Struct):
    format: Literal[2]
    settings: dict[str, Any]  # Equal in all parts of one run.
    part: int
    load: Load | None = None
    run: Run | None = None
    finale: Finale | None = None
    tenants_s: float | None = None
