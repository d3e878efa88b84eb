"""What a machine's sampler notes, and the sums over a stretch of time."""

import lzma
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

import msgspec

SAMPLES, FACTS = "samples.jsonl", "machine.facts"
METRICS = {
    "chunks": "efface_chunks",
    "artifacts": "efface_artifacts",
    "saved": "efface_snapshot_items_saved_total",
    "started": "efface_start_items_total",
    "purged": "efface_purge_bytes_erased_total",
    "rebuilt": "efface_summaries_rebuilt_total",
    "verified": "efface_verified_bytes_total",
    "recording_s": "efface_recovery_log_write_seconds_total",
    "searches": "efface_search_duration_seconds_count",
    "prompt_searches": 'efface_search_duration_seconds_bucket{le="0.05"}',
}


class Facts(msgspec.Struct):
    name: str
    role: str
    cores: int
    squares_ms: float  # of CPU time, for a million


class Span(msgspec.Struct):
    """Of a stage, in UNIX time. A round begins at its first erasure, or at its fault if that is earlier."""

    stage: str
    kind: str
    began: float
    ended: float


class Sample(msgspec.Struct):
    at: float
    cpu_s: dict[str, float]  # of the whole machine, by the kernel's states
    processes: dict[str, float]  # the CPU time of each of the run's own, by name and id
    sent_bytes: int
    read_bytes: int
    written_bytes: int
    free_memory_bytes: int
    free_disk_bytes: int
    node_pid: int
    metrics: dict[str, float]  # empty if the node did not answer in full


@dataclass
class Trace:
    facts: Facts
    samples: list[Sample]

    @classmethod
    def read(cls, results: Path) -> "Trace":
        lines = lzma.decompress((results / f"{SAMPLES}.xz").read_bytes()).rpartition(b"\n")[0]
        facts = msgspec.json.decode((results / FACTS).read_bytes(), type=Facts)
        return cls(facts, msgspec.json.Decoder(Sample).decode_lines(lines))

    def between(self, began: float, ended: float) -> "Trace":
        """With the last sample before that time, from which the first step is counted."""
        before = [sample for sample in self.samples if sample.at <= began][-1:]
        return Trace(self.facts, before + [sample for sample in self.samples if began < sample.at <= ended])

    def steps(self, metric: str) -> Iterator[tuple[float, float]]:
        """The time and the size of each change. A node that has started again counts from 0."""
        known = (sample for sample in self.samples if metric in sample.metrics or not sample.node_pid)
        for before, after in pairwise(known):
            if after.node_pid:
                earlier = before.metrics[metric] if before.node_pid == after.node_pid else 0
                yield after.at, after.metrics[metric] - earlier

    def growth(self, metric: str) -> float:
        return sum(change for _, change in self.steps(metric))

    @property
    def seconds(self) -> float:
        return self.samples[-1].at - self.samples[0].at

    def rate(self, field: str) -> float:
        return (getattr(self.samples[-1], field) - getattr(self.samples[0], field)) / self.seconds

    @property
    def has_restarted(self) -> bool:
        return len({sample.node_pid for sample in self.samples}) > 1

    def cores_by_process(self) -> dict[str, float]:
        cores = defaultdict[str, float](float)
        for before, after in pairwise(self.samples):
            for name, cpu_s in after.processes.items():
                cores[name] += (cpu_s - before.processes.get(name, 0)) / self.seconds
        return cores

    def cores(self) -> dict[str, float]:
        """Sending is all work outside the run's processes: interrupts, the kernel's threads, and any tunnel."""
        first, last = self.samples[0].cpu_s, self.samples[-1].cpu_s
        used = {state: (last[state] - first[state]) / self.seconds for state in last}
        disk, waiting, stolen = map(used.pop, ("iowait", "idle", "steal"))
        computing = min(sum(self.cores_by_process().values()), busy := sum(used.values()))
        return {"computing": computing, "sending": busy - computing, "disk": disk, "waiting": waiting, "stolen": stolen}
