"""What it costs to follow a source: an update, a patch, a deletion, `efface export` and `efface expire`.

    python experiments/benchmarks/following.py [--records 1000000] [--dim 64] [--shards 1] [--set stores=2]

The records are one tenant's, and have four chunks each. A neighbour searches 100 times a second meanwhile.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
from writes import KINDS, cpu_s

from efface import Client
from efface.cli.cluster import split_settings
from efface.node.local import LocalCluster

TENANT, NEIGHBOUR, CHUNKS, BATCH, CALLS_AT_ONCE, CHANGED = "desk", "neighbour", 4, 500, 4, 20_000
IDLE_CORES = 0.3


class Desk:
    def __init__(self, cluster: LocalCluster, client: Client, dim: int) -> None:
        self._cluster, self._client, self._dim = cluster, client, dim

    def whole(self, number: int) -> dict[str, Any]:
        vectors = np.random.standard_normal((CHUNKS, self._dim)).astype(np.float32)
        texts = (" ".join(f"w{number * (at + word) % 9973}" for word in range(20)) for at in range(CHUNKS))
        chunks = [{"text": text, "vector": vector} for text, vector in zip(texts, vectors, strict=True)]
        return {"subjects": [f"p{number // 12}"], "chunks": chunks, "meta": {"status": "closed"}}

    def write(self, numbers: range, fields: Callable[[int], dict[str, Any]]) -> None:
        def send(some: range) -> None:
            results = self._client.put_records(TENANT, [{"id": f"r{number}"} | fields(number) for number in some])
            assert all(result.status == "stored" for result in results)

        with ThreadPoolExecutor(CALLS_AT_ONCE) as pool:
            list(pool.map(send, [numbers[at : at + BATCH] for at in range(0, len(numbers), BATCH)]))

    def command(self, name: str, *options: str) -> subprocess.Popen[bytes]:
        given = [sys.executable, "-m", "efface", name, TENANT, "--config", str(self._cluster.client_toml), *options]
        return subprocess.Popen(given, stdout=subprocess.PIPE)

    @contextmanager
    def timing(self, name: str, records: int) -> Iterator[None]:
        """The CPU time lasts until the stores are idle again."""
        before, began_s, done = cpu_s(self._cluster), time.monotonic(), threading.Event()
        with ThreadPoolExecutor(1) as pool:
            waits_ms = pool.submit(self._search_until, done)
            try:
                yield
            finally:
                done.set()
        rate, last = records / (time.monotonic() - began_s), before
        while ((now := cpu_s(self._cluster)) - last)["store"] > IDLE_CORES:
            last = now
            time.sleep(1)
        cpu = ", ".join(f"{kind} {(now - before)[kind] * 1e6 / records:.0f}" for kind in KINDS)
        p99_ms = np.percentile(waits_ms.result(), 99)
        print(f"{name}: {rate:,.0f} a second; us a record: {cpu}; the neighbour's p99 {p99_ms:.0f} ms", flush=True)

    def _search_until(self, done: threading.Event) -> list[float]:
        waits_ms = list[float]()
        while not waits_ms or not done.wait(0.01):
            began_s = time.monotonic()
            assert self._client.search(NEIGHBOUR, vector=np.random.standard_normal(self._dim)).hits
            waits_ms.append(1000 * (time.monotonic() - began_s))
        return waits_ms


def measure(desk: Desk, records: int) -> None:
    changed = range(min(CHANGED, records // 2))
    with desk.timing("load", records):
        desk.write(range(records), desk.whole)
    for option in "--vectors", "--no-vectors":
        with desk.timing(f"export {option}", records), desk.command("export", option) as export:
            assert subprocess.check_output(["wc", "-l"], stdin=export.stdout).split() == [b"%d" % records]
    for name, fields in {
        "update": desk.whole,
        "patch of meta": lambda _: {"patch": True, "meta": {"agent": "kim"}},
        "deletion": lambda _: {"deleted": True},
    }.items():
        with desk.timing(name, len(changed)):
            desk.write(changed, fields)
    closed, left = json.dumps({"meta": {"status": "closed"}}), records - len(changed)
    with desk.timing("expire", left), desk.command("expire", "--yes", "--json", "--filter", closed) as expire:
        assert json.loads(expire.communicate()[0])["deleted"] == left


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=1_000_000)
    parser.add_argument("--dim", type=int, default=64)
    parser.add_argument("--shards", type=int, default=1, help="of the tenant")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
    given = parser.parse_args()
    settings = {"snapshot_interval_s": 0} | split_settings(given.set)
    with tempfile.TemporaryDirectory() as folder, LocalCluster(Path(folder), **settings) as cluster:
        cluster.wait_healthy()
        with Client(cluster.client_toml) as client:
            client.put_tenant(TENANT, shards=given.shards, dim=given.dim)
            desk = Desk(cluster, client, given.dim)
            client.put_records(NEIGHBOUR, [{"id": f"n{number}"} | desk.whole(number) for number in range(BATCH)])
            measure(desk, given.records)


if __name__ == "__main__":
    main()
