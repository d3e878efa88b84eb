"""Times the client and the commands on large inputs, against a throw-away cluster of three nodes.

    python experiments/benchmarks/client.py [--records 1000000] [--erasures 100000]

Each line gives the wall time, and the CPU time and peak memory of the client's side alone.
"""

import argparse
import asyncio
import csv
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from efface import AsyncClient, Client
from efface.node.local import LocalCluster

SEARCHES = 10_000
RECORDS_A_PERSON = 5


def write_inputs(folder: Path, records: int, erasures: int) -> None:
    rng = random.Random(1)
    words = [f"word{number}" for number in range(5000)]
    with (folder / "tickets.csv").open("w", newline="") as table, (folder / "tickets.jsonl").open("w") as lines:
        writer = csv.DictWriter(table, ["id", "subjects", "text"])
        writer.writeheader()
        for number in range(records):
            person = f"u{number // RECORDS_A_PERSON}@example.com"
            row = {"id": f"T-{number}", "subjects": person, "text": " ".join(rng.choices(words, k=14))}
            writer.writerow(row)
            lines.write(json.dumps(row) + "\n")
    rows = (f"C-{number},u{number}@example.com\n" for number in range(erasures))
    (folder / "list.csv").write_text("case,subject\n" + "".join(rows))


def time_command(title: str, *arguments: str | Path) -> None:
    started = time.monotonic()
    process = subprocess.Popen(
        [sys.executable, "-m", "efface", *arguments], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE
    )
    complaints = process.stderr.read()
    _, status, usage = os.wait4(process.pid, 0)
    if status:
        sys.exit(f"{title} failed: {complaints.decode()[-2000:]}")
    wall_s, cpu_s = time.monotonic() - started, usage.ru_utime + usage.ru_stime
    print(f"{title:44} {wall_s:7.2f} s wall {cpu_s:7.2f} s CPU {usage.ru_maxrss >> 10:5} MiB", flush=True)


class Stopwatch:
    def __init__(self, title: str, count: int) -> None:
        self._title, self._count = title, count

    def __enter__(self) -> None:
        self._wall, self._cpu = time.monotonic(), time.process_time()

    def __exit__(self, *_: object) -> None:
        wall_s, cpu_s = time.monotonic() - self._wall, time.process_time() - self._cpu
        each_us = cpu_s / self._count * 1e6
        print(f"{self._title:44} {wall_s:7.2f} s wall {cpu_s:7.2f} s CPU {each_us:5.1f} us each", flush=True)


def time_calls(config: Path, records: int) -> None:
    rng = np.random.default_rng(1)

    def generate(count):
        for number, vector in enumerate(rng.standard_normal((count, 64), np.float32)):
            yield {"id": f"r{number}", "subjects": [f"u{number}"], "chunks": [{"text": "x" * 120, "vector": vector}]}

    async def search_side_by_side(queries):
        async with AsyncClient(config) as client:

            async def search_all(share):
                for vector in share:
                    await client.search("small", vector=vector)

            await asyncio.gather(*map(search_all, np.array_split(queries, 32)))

    queries = rng.standard_normal((2, SEARCHES, 64), np.float32)
    with Client(config) as client:
        client.put_records("small", generate(1000))
        with Stopwatch(f"Client.search x {SEARCHES:,}", SEARCHES):
            for vector in queries[0]:
                client.search("small", vector=vector)
        with Stopwatch(f"AsyncClient.search x {SEARCHES:,}, 32 at once", SEARCHES):
            asyncio.run(search_side_by_side(queries[1]))
        with Stopwatch(f"Client.put_records x {records:,}", records):
            client.put_records("large", generate(records))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=1_000_000)
    parser.add_argument("--erasures", type=int, default=100_000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary:
        folder = Path(temporary)
        write_inputs(folder, options.records, options.erasures)
        with LocalCluster(
            folder / "cluster", workers=1, stores=1, builtin_workers=False, purge_interval_s=5
        ) as cluster:
            cluster.wait_healthy()
            os.environ["EFFACE_CONFIG"] = str(cluster.client_toml)
            time_command("status", "status")
            time_command(f"import {options.records:,} rows of CSV", "import", "acme", folder / "tickets.csv")
            time_command("import them again, as JSON Lines", "import", "acme", folder / "tickets.jsonl")
            erase = ["erase", "acme", "--list", folder / "list.csv"]
            time_command(f"preview {options.erasures:,} people", *erase, "--dry-run")
            time_command("preview, erase and wait", *erase, "--yes", "--wait")
            time_command("erasure list, first page", "erasure", "list")
            time_command("erasure list, all as a table", "erasure", "list", "--limit", "0")
            time_command("erasure list, all as JSON", "erasure", "list", "--json")
            time_command("events, all as JSON", "events", "--json")
            # Last, because a child's peak memory starts from that of this process.
            time_calls(cluster.client_toml, options.records)


if __name__ == "__main__":
    main()
