"""How long a redaction takes to be blocked, and what redactions add to the CPU time of a tenant's other calls.

python experiments/benchmarks/redactions.py [--records 100000] [--shards 2] [--redactions 1000] [--rate 20]
        [--erasures 0]

Each record is in a nightly summary, which the built-in workers rebuild meanwhile. `--redactions 0` is the control for
the other calls.
"""

import argparse
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path

import numpy as np
import psutil

from efface.client import Chunk, Client, Record
from efface.node.local import LocalCluster

DIM, CALLS = 64, 3000


def ticket(number: int, revision: int, redact: bool = False) -> Record:
    vector = np.random.default_rng([number, revision]).normal(size=DIM).astype("<f4").tobytes()
    chunks = [Chunk(f"ticket {number} at revision {revision} asks for a refund", vector)]
    return Record(f"r{number}", [f"u{number // 10}"], chunks, revision=revision, redact=redact)


def cpu_us(cluster: LocalCluster, call: Callable[[int], object]) -> float:
    """Of all nodes, for each call."""
    nodes = (psutil.Process(cluster.pid(node)) for node in range(len(cluster.urls)))
    processes = [process for node in nodes for process in node.children(recursive=True)]
    before_s = sum(sum(process.cpu_times()[:2]) for process in processes)
    for number in range(CALLS):
        call(number)
    return 1e6 * (sum(sum(process.cpu_times()[:2]) for process in processes) - before_s) / CALLS


def measure_other_calls(cluster: LocalCluster, client: Client, first: int, when: str) -> None:
    write = cpu_us(cluster, lambda number: client.put_records("desk", [ticket(first + number, 1)]))
    search = cpu_us(cluster, lambda number: client.search("desk", str(first + number)))
    print(f"{when}: {write:.0f} us of CPU a write, {search:.0f} us a search", flush=True)


def measure_redactions(client: Client, numbers: range, rate: float, erasures: float) -> None:
    start_s = time.monotonic() + 1

    def erase(turn: int) -> None:
        time.sleep(max(start_s + turn / erasures - time.monotonic(), 0))
        client.erase("desk", f"nobody {start_s} {turn}", near="ignore")

    def redact(turn: int) -> float:
        due_s = start_s + turn / rate
        time.sleep(max(due_s - time.monotonic(), 0))
        client.put_records("desk", [ticket(numbers[turn], 2, redact=True)])
        return 1000 * (time.monotonic() - due_s)

    with ThreadPoolExecutor(64) as pool, ThreadPoolExecutor(32) as others:
        others.map(erase, range(int(erasures * len(numbers) / rate)))
        took_ms = list(pool.map(redact, range(len(numbers))))
    print("blocked, in ms: p50 {:.0f}, p99 {:.0f}, most {:.0f}".format(*np.percentile(took_ms, [50, 99, 100])))
    ended_s = time.monotonic()
    while client.count_erasures(state="complete") < client.count_erasures():
        time.sleep(0.1)
    print(f"the last was complete {time.monotonic() - ended_s:.1f} s after it was blocked", flush=True)


def await_jobs(client: Client) -> None:
    while client.jobs("desk").waiting:
        time.sleep(0.5)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=100_000)
    parser.add_argument("--shards", type=int, default=2)
    parser.add_argument("--redactions", type=int, default=1000)
    parser.add_argument("--rate", type=float, nargs="+", default=[20.0], help="a second; one round for each")
    parser.add_argument("--erasures", type=float, nargs="+", default=[0.0], help="a second, beside each round")
    given = parser.parse_args()
    settings = {"workers": 1, "stores": 2, "snapshot_interval_s": 0, "builtin_workers": True, "audit_pause_s": 3600}
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(Path(folder), **settings) as cluster,
        Client(cluster.client_toml) as client,
    ):
        client.put_tenant("desk", shards=given.shards)
        client.put_records("desk", (ticket(number, 1) for number in range(given.records)))
        client.condense("desk")
        await_jobs(client)
        measure_other_calls(cluster, client, given.records, "before any redaction")
        for turn, rates in enumerate(product(given.rate, given.erasures)) if given.redactions else ():
            measure_redactions(client, range(turn, given.records, given.records // given.redactions), *rates)
        await_jobs(client)
        measure_other_calls(cluster, client, given.records + CALLS, "afterwards")


if __name__ == "__main__":
    main()
