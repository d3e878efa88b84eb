"""Runs `efface bench` and says where the machine's time went in each phase, and what held up the worst seconds.

    python benchmarks/timeline.py --rate 60000 [--dim 384] [--set workers=6]

For each kind of process it gives cores used (user+system), the share of time that its event loops waited for a CPU,
and where in the kernel they were blocked. `stolen` is time that a virtual machine's host gave to others.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterable
from itertools import pairwise
from pathlib import Path
from typing import Any

import msgspec
import psutil

from efface.bench.results import Result, Run, Tally
from efface.cli.cluster import split_settings
from efface.node.local import LocalCluster

LOOK_S = 0.02
LEAD_S = 12
LOOPS = ("serve", "store", "log")
IDLE = re.compile("^0$|poll|nanosleep")
FIGURES = {
    "searches_per_cpu_s": "burst",
    "calm_searches_per_cpu_s": "calm",
    "until_rebuilt_searches_per_cpu_s": "until rebuilt",
    "burst_p50_ms": "p50",
    "worst_window_p99_ms": "worst p99",
    "failed_share": "failed",
    "blocked_p50_ms": "blocked p50",
    "blocked_p99_ms": "p99",
    "write_p99_ms": "write p99",
    "last_certificate_s": "certified",
    "last_rebuild_s": "rebuilt",
    "summary_missing_p50_s": "missing",
    "recall_large": "recall",
    "recall_small": "and",
    "valid": "valid",
}

Second = Counter[tuple[str, str]]  # by kind of process and measure


def kinds(roots: Iterable[int]) -> dict[int, str]:
    found = {}
    for root in map(psutil.Process, roots):
        for process in root.children(recursive=True):
            name = process.name().removeprefix("efface-").rstrip("0123456789")
            found[process.pid] = name if name in (*LOOPS, "coordina", "manager", "etcd") else "generator"
    return found


def counters(processes: dict[int, str]) -> Second:
    read = Second()
    tick_s = 1 / os.sysconf("SC_CLK_TCK")
    for pid, kind in processes.items():
        try:
            stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            waited_ns = int(Path(f"/proc/{pid}/schedstat").read_text().split()[1])
        except OSError:
            continue
        read[kind, "user"] += int(stat[11]) * tick_s  # type: ignore[assignment]  # a Counter can hold floats
        read[kind, "system"] += int(stat[12]) * tick_s  # type: ignore[assignment]
        read[kind, "waited"] += waited_ns // 1_000_000
    machine = psutil.cpu_times()
    read["machine", "stolen"], read["machine", "idle"] = machine.steal, machine.idle + machine.iowait  # type: ignore[assignment]
    return read


def watch(bench: subprocess.Popen[bytes], processes: dict[int, str], start_at: float) -> list[Second]:
    """One sample of the counters a second, and many looks at where each event loop sleeps."""
    loops = [(kind, os.open(f"/proc/{pid}/wchan", os.O_RDONLY)) for pid, kind in processes.items() if kind in LOOPS]
    seconds, before = list[Second](), counters(processes)
    while bench.poll() is None:
        second = Second()
        while (left_s := start_at + len(seconds) + 1 - time.time()) > 0:
            time.sleep(min(left_s, LOOK_S))
            for kind, fd in loops:
                if not IDLE.search(place := os.pread(fd, 64, 0).decode()):
                    second[kind, f"in {place}"] += int(1000 * LOOK_S)
        now = counters(processes)
        second.update(now - before)
        seconds.append(second)
        before = now
    return seconds


def describe(seconds: list[Second], tallies: list[Tally], sizes: Counter[str]) -> str:
    total, count, tally = sum(seconds, Second()), max(1, len(seconds)), Tally.total(tallies)
    parts = [f"p99 {tally.latency.quantile_ms(0.99) or 0:.0f} lag {tally.generator_lag.quantile_ms(0.99) or 0:.0f}"]
    for kind in "serve", "store", "generator", "log", "etcd", "coordinator":
        part = f"{kind[:5]} {total[kind, 'user'] / count:.1f}+{total[kind, 'system'] / count:.1f}"
        for (whose, what), ms in total.most_common():
            share = ms / 10 / count / sizes[kind]
            if whose == kind and what.startswith(("in ", "waited")) and share >= 2:
                part += f" {what.removeprefix('in ')[:14]} {share:.0f}%"
        parts.append(part)
    return "; ".join([*parts, *(f"{what} {total['machine', what] / count:.1f}" for what in ("stolen", "idle"))])


def report(run: Run, burst_s: int, seconds: list[Second], sizes: Counter[str]) -> None:
    marks = run.marks
    ends = [marks.calm.at_s, marks.burst.at_s, marks.burst.at_s + burst_s]
    ends += [(marks.certified or marks.rebuilt).at_s, marks.rebuilt.at_s]
    tallies = [run.seconds.get(at_s, Tally()) for at_s in range(ends[-1])]
    for name, (first, end) in zip(("calm", "burst", "purge", "rebuild"), pairwise(ends), strict=True):
        print(f"{name} {first}-{end}: {describe(seconds[first:end], tallies[first:end], sizes)}")
    p99_ms = {at_s: tallies[at_s].latency.quantile_ms(0.99) or 0 for at_s in range(ends[0], ends[-1])}
    worst = sorted(p99_ms, key=p99_ms.__getitem__, reverse=True)
    for at_s in worst[:2]:
        print(f"second {at_s}: {describe(seconds[at_s : at_s + 1], tallies[at_s : at_s + 1], sizes)}")
    print("slow seconds:", *(f"{at_s}:{p99_ms[at_s]:.0f}" for at_s in sorted(worst[:16]) if p99_ms[at_s] > 30))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    own, options = parser.parse_known_args()
    settings: dict[str, Any] = split_settings(own.set)
    with (
        tempfile.TemporaryDirectory(prefix="efface-timeline-") as scratch,
        LocalCluster(Path(scratch, "cluster"), **settings) as cluster,
    ):
        cluster.wait_healthy()
        output = Path(scratch, "run.json")
        command = [sys.executable, "-m", "efface", "bench", "--cluster", str(cluster.client_toml), *options]
        loaded = subprocess.run([*command, "--stage", "load"], stdout=subprocess.PIPE, check=True).stdout
        start_at = time.time() + LEAD_S
        command += ["--stage", "run", "--start-at", str(start_at), "--output", str(output)]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as bench:
            time.sleep(start_at - time.time())
            processes = kinds([bench.pid, *map(cluster.pid, range(len(cluster.configs)))])
            seconds = watch(bench, processes, start_at)
            figures = json.loads(bench.communicate()[0].splitlines()[-1])
        if run := msgspec.json.decode(output.read_bytes(), type=Result).run:
            report(run, figures["settings"]["burst_s"], seconds, Counter(processes.values()))
    print(f"ingest {json.loads(loaded.splitlines()[-1])['ingest_chunks_per_s']}", *figures["broken"], end=", ")
    print(", ".join(f"{label} {figures.get(name)}" for name, label in FIGURES.items()))


if __name__ == "__main__":
    main()
