"""Runs `efface bench`, and prints where the time went as Markdown tables.

    python benchmarks/timeline.py --dim 384 --rate 45000 [--perf] [--nodes 7] [--set workers=6]

The tables say when each kind of work and each node finished, what the processes did until nine tenths were done, and
who was still busy afterwards. `--perf` splits CPU time by its use, and needs Linux's `perf` and the right to sample the
kernel. Other options go to `efface bench`.
"""

import argparse
import asyncio
import contextlib
import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import sampling
from sampling import MACHINE, Process, Second

from efface.bench import meters
from efface.bench.results import Result, Run, Sample, Tally
from efface.cli.cluster import split_settings
from efface.node.local import LocalCluster

LEAD_S = 15
METER_S = 2
DONE = 0.99  # of a node's share of the work, since writes and the probe keep adding a little
SHARES = (0.5, 0.9, 1.0)
KINDS = ("serve", "store", "log", "coordinator", "etcd", "other")
WORK: dict[str, Callable[[Sample], float]] = {
    "block": lambda sample: sample.get("efface_erasures_total", 0),
    "purge": lambda sample: sample.get("efface_purge_bytes_erased_total", 0),
    "certify": lambda sample: sample.get("efface_erasures_total", 0) - sample.get("efface_erasures_open", 0),
    "rebuild": lambda sample: sample.get("efface_summaries_rebuilt_total", 0),
}
FIGURES = (
    *("valid", "missed", "broken", "searches_per_cpu_s", "calm_searches_per_cpu_s", "idle_cores", "search_cpu_us"),
    *("write_cpu_ms", "burst_cpu_s", "burst_cpu_s_by_kind", "calm_cores_by_kind", "worst_window_p99_ms"),
)

Readings = list[tuple[float, dict[str, Sample]]]  # by Unix time, and then by node


@dataclass
class Finish:
    """Seconds from the first erasure, at each of `SHARES`."""

    work_s: list[float]
    nodes_s: list[float]


def read_meters(client_toml: Path, goes_on: Callable[[], bool]) -> Readings:
    readings = Readings()
    while goes_on():
        readings.append((time.time(), asyncio.run(meters.read(client_toml))))
        time.sleep(max(0, readings[-1][0] + METER_S - time.time()))
    return readings


def finish(readings: Readings, began_at: float, done: Callable[[Sample], float]) -> Finish | None:
    nodes = {node for _, samples in readings for node in samples}
    whole = [(at - began_at, samples) for at, samples in readings if samples.keys() == nodes]
    times_s = np.array([at_s for at_s, _ in whole])
    counts = np.array([[done(samples[node]) for node in nodes] for _, samples in whole])
    counts -= counts[0]
    if not counts[-1].any():
        return None
    total = counts.sum(axis=1)
    nodes_s = times_s[(counts >= DONE * counts[-1]).argmax(axis=0)]
    work_s = [times_s[(total >= min(share, DONE) * total[-1]).argmax()] for share in SHARES]
    return Finish(work_s, list(np.quantile(nodes_s, SHARES, method="higher")))


def table(head: Iterable[str], rows: Iterable[Iterable[object]]) -> None:
    head = list(head)
    for cells in head, ["---"] * len(head), *rows:
        print("|", " | ".join(map(str, cells)), "|")
    print()


def summed(seconds: list[Second]) -> Counter[tuple[str, str]]:
    total = Counter[tuple[str, str]]()
    for second in seconds:
        for (process, what), amount in second.items():
            total["machine" if process == MACHINE else process.kind, what] += amount
    return total


def print_uses(phases: dict[str, list[Second]], sizes: Counter[str], has_perf: bool) -> None:
    """A main thread is `running`, or waits for a `core`, a `lock` such as the interpreter's, the `kernel`, or work."""
    states, uses, rows = ("running", "core", "lock", "kernel"), sampling.USES * has_perf, []
    for phase, seconds in phases.items():
        total = summed(seconds)
        for kind in KINDS[:-1]:
            shares = [total[kind, state] / len(seconds) / sizes[kind] for state in states]
            sampled_s = sum(total[kind, use] for use in uses) or 1
            row = [phase, kind, f"{total[kind, 'cpu'] / len(seconds):.2f}"]
            row += [f"{100 * share:.0f}" if kind != "etcd" else "" for share in (*shares, 1 - sum(shares))]
            row += [f"{total[kind, 'on disk'] / len(seconds):.1f}"]
            rows.append(row + [f"{100 * total[kind, use] / sampled_s:.0f}" for use in uses])
    loop = ["Loop runs, %", "Waits for a core", "For a lock", "In the kernel", "For a message"]
    table(["Phase", "Processes", "Cores", *loop, "Threads on disk", *(f"CPU: {use}, %" for use in uses)], rows)
    measures = "idle", "stolen", "disk busy", "MB written", "MB read"
    table(
        ["The machine, a second", "Idle core-s", "Core-s stolen by the host", "Disk busy, s", *measures[3:]],
        (
            [phase, *(f"{summed(seconds)['machine', what] / len(seconds):.2f}" for what in measures)]
            for phase, seconds in phases.items()
        ),
    )


def print_last(before: list[Second], tail: list[Second], stores: list[Process]) -> None:
    """A store that is last with more CPU time had more work. With the same, it was slow or waited."""

    def spent(seconds: list[Second], store: Process, what: str) -> float:
        return sum(second[store, what] for second in seconds)

    def row(name: str, some: list[Process]) -> list[str]:
        cells = (before, "cpu"), (before, "core"), (tail, "cpu"), (tail, "core"), (tail, "on disk")
        return [name, *(f"{statistics.median(spent(s, each, what) for each in some):.1f}" for s, what in cells)]

    if not tail:
        return
    last = sorted(stores, key=lambda store: spent(tail, store, "cpu"), reverse=True)[:3]
    table(
        ["Store", "CPU-s until 90%", "Waited for a core, s", f"CPU-s in the last {len(tail)} s", "Waited", "On disk"],
        [row("median", stores), *(row(f"node {store.node + 1}, {store.name}", [store]) for store in last)],
    )


def print_requests(run: Run, figures: dict[str, Any]) -> None:
    def timed(name: str) -> list[str]:
        return [f"{1000 * at_s:.0f}" for at_s in np.quantile(run.evidence.timings.get(name, [np.nan]), (0.5, 0.99))]

    rows = [[f"search, {when}", figures[f"{when}_p50_ms"], figures[f"{when}_p99_ms"]] for when in ("calm", "burst")]
    rows += [["write, calm", *timed("written calmly")], ["write, burst", *timed("written")]]
    table(["Request", "p50, ms", "p99, ms"], [*rows, ["erasure, until blocked", *timed("blocked")]])
    first_s, span = run.marks.burst.at_s, range(run.marks.calm.at_s, run.marks.last.at_s)
    p99_ms = {at_s - first_s: run.seconds.get(at_s, Tally()).latency.quantile_ms(0.99) or 0 for at_s in span}
    worst = sorted(sorted(p99_ms, key=p99_ms.__getitem__)[-10:])
    print("The slowest seconds, with their search p99 in ms:", *(f"{at_s}: {p99_ms[at_s]:.0f};" for at_s in worst))


def report(
    run: Run, figures: dict[str, Any], start_at: float, seconds: list[Second], readings: Readings, has_perf: bool
) -> None:
    first_s, end_s = run.marks.burst.at_s, run.marks.last.at_s
    during = [each for each in readings if first_s - METER_S <= each[0] - start_at <= end_s + METER_S]
    ends = {name: end for name, done in WORK.items() if (end := finish(during, start_at + first_s, done))}
    table(
        ["Seconds from the first erasure", "Half of the work", "90%", "99%", "Half of the nodes", "90%", "The last"],
        ([name, *(f"{at_s:.0f}" for at_s in (*end.work_s, *end.nodes_s))] for name, end in ends.items()),
    )
    blocked_s = first_s + figures["settings"]["burst_s"]
    nearly_s = max(blocked_s + 1, first_s + round(max(end.work_s[1] for end in ends.values())))
    phases = {
        "calm": seconds[run.marks.calm.at_s : first_s],
        "erasures arrive": seconds[first_s:blocked_s],
        "until 90%": seconds[blocked_s:nearly_s],
    }
    everyone = {process for second in seconds for process, _ in second} - {MACHINE}
    print_uses(phases, Counter(process.kind for process in everyone), has_perf)
    stores = [process for process in everyone if process.kind == "store"]
    print_last(seconds[first_s:nearly_s], seconds[nearly_s : run.marks.rebuilt.at_s], stores)
    print_requests(run, figures)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--perf", action="store_true")
    own, options = parser.parse_known_args()
    settings: dict[str, Any] = split_settings(own.set)
    with (
        tempfile.TemporaryDirectory(prefix="efface-timeline-") as scratch,
        LocalCluster(Path(scratch, "cluster"), own.nodes, **settings) as cluster,
    ):
        cluster.wait_healthy()
        output, stacks = Path(scratch, "run.json"), Path(scratch, "perf.data")
        command = [sys.executable, "-m", "efface", "bench", "--cluster", str(cluster.client_toml), *options]
        loaded = subprocess.run([*command, "--stage", "load"], stdout=subprocess.PIPE, check=True).stdout
        watched, start_at = sampling.processes(list(map(cluster.pid, range(own.nodes)))), time.time() + LEAD_S
        command += ["--stage", "run", "--start-at", str(start_at), "--output", str(output)]
        with (
            sampling.recording(stacks) if own.perf else contextlib.nullcontext(),
            subprocess.Popen(command, stdout=subprocess.PIPE) as bench,
            ThreadPoolExecutor() as threads,
        ):
            time.sleep(start_at - time.time())
            reading = threads.submit(read_meters, cluster.client_toml, lambda: bench.poll() is None)
            seconds = list(sampling.watch(watched, start_at, lambda: bench.poll() is None))
            figures = json.loads(bench.communicate()[0].splitlines()[-1])
        for at, process, use in sampling.recorded(watched, stacks) if own.perf else ():
            if 0 <= at - start_at < len(seconds):
                seconds[int(at - start_at)][process, use] += 1 / sampling.PERF_HZ
        if run := msgspec.json.decode(output.read_bytes(), type=Result).run:
            report(run, figures, start_at, seconds, reading.result(), own.perf)
    print(f"ingest_chunks_per_s {json.loads(loaded.splitlines()[-1])['ingest_chunks_per_s']}", end=", ")
    print(", ".join(f"{name} {figures.get(name)}" for name in FIGURES))


if __name__ == "__main__":
    main()
