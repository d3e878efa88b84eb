"""One `efface bench` against the nodes of the checkout in the current folder, with what the machine did meanwhile.

Usage: python experiments/timed_run.py [--own-bench] [--set KEY=VALUE]... OPTIONS OF BENCH

The benchmark is that of the Python which runs this script, unless --own-bench is given. It prints under 2,000
characters: the figures, why the run is not valid, and the machine's state in the slowest seconds.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

from efface.bench.histogram import Histogram

THEIRS = os.path.abspath(".venv/bin/python")
CLUSTER = """
import json, sys
from pathlib import Path
from efface.node.local import LocalCluster
with LocalCluster(Path(sys.argv[1]), 3, None, **json.loads(sys.argv[2])) as cluster:
    cluster.wait_healthy()
    print(cluster.client_toml, flush=True)
    sys.stdin.read()
"""
FIGURES = {
    "main": "searches_per_cpu_s",
    "calm": "calm_searches_per_cpu_s",
    "per_s": "searches_per_s",
    "until_rebuilt": "until_rebuilt_searches_per_cpu_s",
    "cores": "server_cores",
    "search_us": "search_cpu_us",
    "write_ms": "write_cpu_ms",
    "burst_s": "burst_cpu_s",
    "idle": "idle_cores",
    "generator_cores": "generator_cores",
    "lag99": "generator_lag_p99_ms",
    "calm99": "calm_p99_ms",
    "p50": "burst_p50_ms",
    "worst99": "worst_window_p99_ms",
    "blocked50": "blocked_p50_ms",
    "blocked99": "blocked_p99_ms",
    "write99": "write_p99_ms",
    "searchable": "searchable_p99_s",
    "failed": "failed_share",
    "cert_s": "last_certificate_s",
    "rebuild_s": "last_rebuild_s",
    "rebuilds": "rebuilds_per_summary",
    "missing_s": "summary_missing_p50_s",
    "ingest": "ingest_chunks_per_s",
    "mem": "memory_bytes_per_chunk",
    "disk": "disk_bytes_per_chunk",
    "cached": "repeated_searches_per_cpu_s",
    "wide_s": "wide_person_rebuilt_s",
    "one_call": "all_targets_in_one_call_s",
    "leaks": "leaks",
    "lost": "lost_writes",
    "certs": "certificates_verified",
}


def machine() -> list[float]:
    """Seconds so far: stolen, in the kernel, idle, and with some task stalled on a core, on a disk, or on memory."""
    ticks = [int(word) / 100 for word in Path("/proc/stat").read_text().split()[1:9]]
    paths = (Path("/proc/pressure", kind) for kind in ("cpu", "io", "memory"))
    stalls = [int(re.search(r"total=(\d+)", path.read_text())[1]) / 1e6 for path in paths]
    return [ticks[7], ticks[2], ticks[3] + ticks[4], *stalls]


def watch(samples: dict[int, list[float]]) -> None:
    while True:
        time.sleep(1 - time.time() % 1)
        samples[round(time.time())] = machine()


def short(value: object) -> str:
    return re.sub(r"[\"' {}]", "", str(value))


def p99(seconds: list[dict], name: str) -> int:
    histograms = (Histogram({int(key): n for key, n in second[name].get("counts", {}).items()}) for second in seconds)
    return round(Histogram.total(histograms).quantile_ms(0.99) or 0)


def show_seconds(run: dict, start: int, samples: dict[int, list[float]]) -> None:
    first = run["marks"]["burst"]["at_s"]
    seconds = {int(at) - first: tally for at, tally in run["seconds"].items() if int(at) >= first}

    def grown(begin: int, end: int) -> str:
        before, after = (samples.get(start + first + at, [0] * 6) for at in (begin, end))
        return "/".join(f"{b - a:.2g}" if b - a < 10 else f"{b - a:.0f}" for a, b in zip(before, after, strict=True))

    tens = (
        [seconds[at] for at in range(ten, ten + 10) if at in seconds] for ten in range(0, min(len(seconds), 150), 10)
    )
    print("p99 by 10 s", short([p99(ten, "latency") for ten in tens]))
    print("stolen/kernel/idle/stall cpu/io/mem: calm", grown(-20, 0), "0-60", grown(0, 60), "60-90", grown(60, 90))
    worst = sorted(seconds, key=lambda at: -p99([seconds[at]], "latency"))[:5]
    for at in sorted(worst):
        print(
            f"s{at} p99", p99([seconds[at]], "latency"), "lag", p99([seconds[at]], "generator_lag"), grown(at, at + 1)
        )
    print("burst began", time.strftime("%H:%M:%S", time.gmtime(start + first)))


def show_figures(report: dict) -> None:
    print("VALID" if report["valid"] else "NOT VALID " + "; ".join(report["broken"] + report["missed"])[:380])
    print(*(f"{name}={report[key]}" for name, key in FIGURES.items() if report.get(key) is not None))
    print("recall", short([value for key, value in report.items() if "recall" in key]))
    print("calm", short(report.get("calm_cores_by_kind")), "burst", short(report.get("burst_cpu_s_by_kind")))
    print("slow", short(report.get("slow_seconds"))[:70], "; ".join(report.get("failures", []))[:160])


def main(options: list[str]) -> None:
    began, samples, settings, start = time.time(), {}, {}, 0
    if own := options[0] == "--own-bench":
        del options[0]
    while options[0] == "--set":
        settings.update([options[1].split("=")])
        del options[:2]
    threading.Thread(target=watch, args=(samples,), daemon=True).start()
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with tempfile.TemporaryDirectory(prefix="efface-bench-") as scratch:
        output, folder = Path(scratch, "result.json"), Path(scratch, "cluster")
        if own:
            lines = subprocess.run(
                [THEIRS, "-m", "efface", "bench", *options], check=False, **pipes
            ).stdout.splitlines()
        else:
            with subprocess.Popen([THEIRS, "-c", CLUSTER, folder, json.dumps(settings)], **pipes) as nodes:
                more = ["--cluster", nodes.stdout.readline().strip(), "--ask-start", "--output", output]
                with subprocess.Popen([sys.executable, "-m", "efface", "bench", *options, *more], **pipes) as bench:
                    if bench.stdout.readline():
                        print(start := int(time.time()) + 3, file=bench.stdin, flush=True)
                    lines = bench.stdout.read().splitlines()
                logged = [line for log in folder.glob("logs/*") for line in log.read_text().splitlines()]
            warned = Counter(
                re.sub(r'.*"message": |\d+', "", line)[:90] for line in logged if re.search('"(warning|error)"', line)
            )
            print("logs", [(" ".join(line.split()), n) for line, n in warned.most_common(2)])
        if lines:
            if not own:
                show_seconds(json.loads(output.read_bytes())["run"], start, samples)
            show_figures(json.loads(lines[-1]))
    info = Path("/proc/cpuinfo").read_text()
    model = "/".join(re.search(rf"{name}\s*: (.*)", info)[1] for name in ("model name", "cpu family", "model"))
    stolen_s = machine()[0] - samples[min(samples)][0]
    print(model, "vnni" * ("avx_vnni" in info), f"wall {time.time() - began:.0f} stolen {stolen_s:.0f}")


if __name__ == "__main__":
    main(sys.argv[1:])
