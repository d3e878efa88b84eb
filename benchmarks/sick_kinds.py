"""Runs `efface bench --sick` with each kind of sickness, and gives a line for each. It needs root.

    python benchmarks/sick_kinds.py [--at-once 3] [--kind none --kind throttled_cpu] [-- --scale 0.25]

What follows `--` goes to `efface bench`. Runs that are made at once get equal shares of the cores, and share the disk.
`none` is a healthy run through the same client. A run that is not valid also shows in which seconds of the burst over
1% of its searches, or any erasure, took longer than the limit. Exit 0 only if all are valid.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue

import msgspec

from efface.bench import judge
from efface.bench.results import Result
from efface.chaos.sicknesses import SICKNESSES

COLUMNS = {
    "calm p99": "calm_p99_ms",
    "worst p99": "worst_window_p99_ms",
    "lag": "generator_lag_p99_ms",
    "failed": "failed_share",
    "blocked p50": "blocked_p50_ms",
    "p99": "blocked_p99_ms",
    "write p99": "write_p99_ms",
    "named, s": "sick_named_after_s",
    "cleared": "sick_cleared_after_s",
    "certified": "last_certificate_s",
}
SHOWN_SECONDS = 6


def late_seconds(result: Result) -> str:
    run, first_s = result.run, result.run.marks.burst.at_s
    tails = {at_s: tally.latency.quantile_ms(0.99) or 0 for at_s, tally in run.seconds.items() if at_s >= first_s}
    searches = Counter({at_s - first_s: round(ms) for at_s, ms in tails.items() if ms > judge.SEARCH_P99_MS})
    erasures = zip(run.acknowledged_s.values(), run.evidence.timings.get("blocked", ()), strict=True)
    blocked = Counter(int(at_s - s - first_s) for at_s, s in erasures if 1000 * s > judge.BLOCKED_P99_MS)
    worst = (dict(sorted(each.most_common(SHOWN_SECONDS))) for each in (searches, blocked))
    return "p99 by second {}, late erasures {} of {}".format(*worst, blocked.total())


def measure(kind: str, cores: list[int], options: list[str]) -> bool:
    with tempfile.TemporaryDirectory() as folder:
        output, sickness = Path(folder, "result"), [f"--sick={kind}"] * (kind != "none")
        command = [sys.executable, "-m", "efface", "bench", "--stage=load", "--stage=run", "--transport=client"]
        command = ["taskset", "-c", ",".join(map(str, cores)), *command, *sickness, f"--output={output}", *options]
        ended = subprocess.run(command, capture_output=True, text=True, check=False)
        if not (output.exists() and output.stat().st_size):
            print(f"{kind}: {ended.stderr.strip()[-300:]}", flush=True)
            return False
        report = judge.judge([result := msgspec.json.decode(output.read_bytes(), type=Result)])
    values = (report.figures.get(name) for name in COLUMNS.values())
    cells = ("-" if value is None else f"{value:.2g}" if value < 10 else f"{value:.0f}" for value in values)
    verdict = (
        "valid" if report.valid else f"NOT VALID: {'; '.join(report.broken + report.missed)}; {late_seconds(result)}"
    )
    print(kind, *cells, verdict, sep=" | ", flush=True)
    return report.valid


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--kind", action="append", choices=[*SICKNESSES, "none"], help="otherwise all")
    parser.add_argument("--at-once", type=int, default=1)
    parser.add_argument("bench_options", nargs="*")
    given, cores = parser.parse_args(), sorted(os.sched_getaffinity(0))
    if not 1 <= given.at_once <= len(cores):
        parser.error(f"--at-once is from 1 to {len(cores)}")
    free, each = SimpleQueue[list[int]](), len(cores) // given.at_once
    for share in range(given.at_once):
        free.put(cores[share * each : (share + 1) * each])

    def on_free_cores(kind: str) -> bool:
        try:
            return measure(kind, own := free.get(), given.bench_options)
        finally:
            free.put(own)

    print("kind", *COLUMNS, sep=" | ", flush=True)
    with ThreadPoolExecutor(given.at_once) as pool:
        sys.exit(not all(list(pool.map(on_free_cores, given.kind or ["none", *SICKNESSES]))))


if __name__ == "__main__":
    main()
