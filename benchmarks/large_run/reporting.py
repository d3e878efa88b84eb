"""What a run leaves behind: a timeline and a verdict for each stage, and one table of them all."""

import contextlib
import json
import lzma
import subprocess
import sys
import time
from pathlib import Path

import click
import logs
import msgspec
from jobs import Job
from machine import EFFACE, Machine
from samples import SAMPLES, Span

from efface.base.errors import Unavailable
from efface.bench import meters

RESTARTED_WITHIN_S = 60
HEADLINES = [
    "searches_per_s",
    "searches_per_cpu_s",
    "worst_window_p99_ms",
    "blocked_p99_ms",
    "last_certificate_s",
    "restarted_s",
    "rebuild_s",
    "tenants_created_s",
    "ingest_chunks_per_s",
    "summaries_built_s",
    "memory_bytes_per_chunk",
    "disk_bytes_per_chunk",
]
FURTHER = [
    "calm_searches_per_cpu_s",
    "server_cores",
    "burst_p50_ms",
    "calm_p99_ms",
    "blocked_p50_ms",
    "failed_share",
    "recall_large",
    "recall_small",
    "last_rebuild_s",
    "write_p99_ms",
    "generator_lag_p99_ms",
    "lineage_memory_bytes_per_chunk",
    "replies_scanned",
    "leaks",
    "lost_writes",
    "chaos_passed",
]


class Timeline:
    """Prints the state of the cluster, with the seconds since `zero`, which is a UNIX time."""

    def __init__(self, job: Job, kind: str, zero: float, first_s: float = 0) -> None:
        self._machine, self._zero = job.machine, zero
        self._before_s, self._before = self.now_s, job.machine.meters()
        self._span = Span(job.name, kind, zero + first_s, zero + first_s)

    @property
    def now_s(self) -> float:
        return time.time() - self._zero

    def note(self) -> bool:
        """Returns whether the cluster is healthy."""
        self._span.ended = time.time()
        (self._machine.results / f"{self._span.stage}.span").write_bytes(msgspec.json.encode(self._span))
        now_s, nodes, before = self.now_s, self._machine.meters(), self._before
        used_s = [nodes[url][meters.CPU_S] - before[url][meters.CPU_S] for url in meters.steady(before, nodes)]
        cores = [each / (now_s - self._before_s) for each in used_s]
        self._before_s, self._before, cluster = now_s, nodes, None
        with contextlib.suppress(Unavailable), self._machine.client() as client:
            cluster = client.cluster()

        def most(name: str) -> float:
            return max((node.get(f"efface_{name}", 0) for node in nodes.values()), default=0)

        news = [*cluster.problems[:1], *cluster.changes[:1]] if cluster else ["no status"]
        print(
            f"{now_s:.0f} s: {len(nodes)} nodes, {sum(cores):.1f} cores (most {max(cores, default=0):.1f}),"
            f" {meters.total(nodes, 'efface_chunks') / 1e6:.1f} million chunks (most {most('chunks') / 1e6:.1f}),"
            f" at most {most('memory_bytes') / 1e9:.1f} GB of memory, {most('erasures_open'):.0f} erasures open,"
            f" {meters.total(nodes, meters.JOBS_WAITING):.0f} jobs,"
            f" {meters.total(nodes, 'efface_failovers_total'):.0f} failovers",
            *(line[:100] for line in news),
            sep="; ",
        )
        return bool(cluster and cluster.healthy)


def hand_in(job: Job, bench: subprocess.Popen, output: Path) -> None:
    """A part's own verdict does not count, so it has failed only if it has no result."""
    job.outlast(bench)
    if not (result := output.exists() and output.read_bytes()):
        raise click.ClickException(f"`efface bench` ended with: {job.last_line()}")
    job.post("result", result)
    print("done")


def conclude(job: Job, figures: dict) -> None:
    """Judges the loaders' results together with these figures, and exits with 0 only if the stage was valid."""
    machine, paths = job.machine, []
    for result in job.gather("result", machine.plan.loaders) + job.gather("tenants", 0):
        paths.append(path := machine.work / f"{job.name}-{len(paths)}.json")
        path.write_bytes(result)
    merged = subprocess.run([*EFFACE, "bench", "--merge", *paths], stdout=subprocess.PIPE).stdout
    figures |= json.loads(merged.splitlines()[-1])
    misses = {
        "`efface chaos` has failed": figures.get("chaos_passed") is False,
        "the cluster is not healthy": figures.get("healthy_at_the_end") is False,
        f"the restart took over {RESTARTED_WITHIN_S} s": figures.get("restarted_s", 0) > RESTARTED_WITHIN_S,
        f"the rebuild is {figures.get('rebuild')}": figures.get("rebuild", "done") != "done",
    }
    figures["missed"] += [miss for miss, has_happened in misses.items() if has_happened]
    problems = figures["broken"] + figures["missed"]
    figures["valid"] = not problems
    (machine.results / f"{job.name}.json").write_text(json.dumps(figures, indent=1))
    shown = (f"{name} {figures[name]}" for name in HEADLINES if name in figures)
    print(", ".join(shown), "NOT VALID: " + "; ".join(problems) if problems else "valid", sep="; ")
    sys.exit(int(bool(problems)))


def report(machine: Machine, log_bytes: int) -> None:
    for log in machine.work.glob("*.log"):
        (machine.results / f"{log.name}.xz").write_bytes(logs.packed(log.read_bytes(), log_bytes))
    (machine.results / f"{SAMPLES}.xz").write_bytes(lzma.compress((machine.work / SAMPLES).read_bytes()))
    paths = sorted(machine.results.glob("*.json"), key=lambda path: path.stat().st_mtime)
    stages = [json.loads(path.read_text()) for path in paths]
    for name in "stage", "kind", "valid", *HEADLINES, *FURTHER:
        if any(name in stage for stage in stages):
            click.echo(f"{name:<32}" + "".join(f"{stage.get(name, '')!s:>11}" for stage in stages))
