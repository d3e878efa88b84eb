"""Real three-node clusters, one for each kind of freshness round, side by side: in calm, then under faults.

Run: python experiments/freshness/compare.py [calm] [crowds] [faults] [leaks]
"""

import asyncio
import contextlib
import http.client
import json
import os
import signal
import ssl
import subprocess
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path
from statistics import median
from threading import Lock
from unittest import mock

from efface import AsyncClient, Client
from efface.base.errors import Unavailable
from efface.node.local import LocalCluster

HERE = Path(__file__).parent
WORKLOAD = ["--chunks", "200000", "--tenants", "50"]
FAULT_S = 6.0
FREEZES = 8

_environment = Lock()
_people = count()


class Rival(LocalCluster):
    def start(self, node: int, *options: str) -> None:
        path = os.pathsep.join(filter(None, [str(HERE), os.environ.get("PYTHONPATH")]))
        with _environment, mock.patch.dict(os.environ, PYTHONPATH=path, FRESHNESS_RIVAL=self.folder.name):
            super().start(node, *options)

    def etcd_leader(self) -> int:
        for node, config in enumerate(self.configs):
            context = ssl.create_default_context(cafile=config.folder / "ca.pem")
            context.load_cert_chain(config.folder / "node.pem", config.folder / "node.key")
            connection = http.client.HTTPSConnection(config.me.host, config.me.port + 1, timeout=5, context=context)
            with contextlib.closing(connection):
                connection.request("GET", "/metrics")
                if b"\netcd_server_is_leader 1" in connection.getresponse().read():
                    return node
        raise Unavailable("etcd has no leader")


@contextlib.contextmanager
def started(root: Path, name: str, **shape: object) -> Iterator[Rival]:
    with Rival(root / name, **{"workers": 1, "stores": 1} | shape) as cluster:
        cluster.wait_healthy()
        yield cluster


def calm(root: Path) -> None:
    side_by_side(root, ["none", "witness", "ledger", "lease"], [300, 300, 9000, 9000, 9000, 24_000])


def crowds(root: Path) -> None:
    """Fifteen serving processes, with the load that each had on 45 machines, and with next to none."""
    side_by_side(root, ["witness", "spaced", "relayed"], [150, 3300, 3300, 3300], nodes=5, workers=3, tls=True)


def side_by_side(root: Path, names: list[str], rates: list[int], **shape: object) -> None:
    with contextlib.ExitStack() as stack:
        clusters = [stack.enter_context(started(root, name, **shape)) for name in names]
        files = [str(cluster.client_toml) for cluster in clusters]
        for file in files:
            load = ["bench", "--cluster", file, "--stage", "load", "--summaries-per-record", "0", "--processes", "2"]
            subprocess.run([sys.executable, "-m", "efface", *load, *WORKLOAD], check=True, capture_output=True)
        for rate in rates:
            print(f"{rate} searches a second", flush=True)
            driver = HERE.parent / "experiments/benchmarks/search_path.py"
            subprocess.run(
                [sys.executable, driver, *files, *WORKLOAD, f"--rate={rate}", f"--generators={1 + rate // 20_000}"],
                check=True,
            )


async def timed(call: Callable[[], Awaitable[object]], for_s: float) -> list[float]:
    """How long each of a series of calls took, with the client's retries."""
    taken_ms, end_s = [], time.monotonic() + for_s
    while (began_s := time.monotonic()) < end_s:
        await call()
        taken_ms.append(1000 * (time.monotonic() - began_s))
        await asyncio.sleep(0.02)
    return taken_ms


async def watch(cluster: Rival, victim: int, harm: Callable[[], None]) -> str:
    survivor = cluster.urls[victim - 1]
    async with AsyncClient(cluster.client_toml, urls=[survivor]) as client:
        await client.search("t", "word")
        asyncio.get_running_loop().call_later(0.3, harm)
        searches_ms, erasures_ms = await asyncio.gather(
            timed(lambda: client.search("t", "word"), FAULT_S),
            timed(lambda: client.erase("t", f"person{next(_people)}"), FAULT_S),
        )
    return "; ".join(
        f"{name} p50 {median(taken_ms):.1f} ms, worst {max(taken_ms):.0f}"
        for name, taken_ms in (("search", searches_ms), ("erase", erasures_ms))
    )


def faults(root: Path, name: str) -> list[str]:
    with started(root, name) as cluster:
        with Client(cluster.client_toml) as client:
            client.put_records("t", [{"id": "r", "subjects": ["kept"], "chunks": [{"text": "word"}]}])
        lines = [f"{name}, calm: {asyncio.run(watch(cluster, 0, lambda: None))}"]
        for role, step in ("follower", 1), ("leader", 0):
            for number in signal.SIGKILL, signal.SIGSTOP:
                victim = (cluster.etcd_leader() + step) % 3
                seen = asyncio.run(watch(cluster, victim, lambda: cluster.signal(victim, number)))  # noqa: B023
                lines.append(f"{name}, {number.name} to the {role}'s node: {seen}")
                cluster.kill(victim)
                cluster.start(victim)
                cluster.wait_healthy()
        return lines


def leaks(root: Path, name: str) -> list[str]:
    """Freezes a node, has an erasure acknowledged, sends that node a search, and thaws it."""
    leaked = 0
    with started(root, name) as cluster:
        for trial in range(FREEZES):
            victim = (cluster.etcd_leader() + 1) % 3
            me, word = cluster.configs[victim].me, f"secret{trial}"
            connection = http.client.HTTPConnection(me.host, me.port, timeout=10)
            search = "POST", "/v1/tenants/t/search", json.dumps({"text": word})
            headers = {"Authorization": f"Bearer {cluster.token}"}
            with Client(cluster.client_toml, urls=[cluster.urls[victim - 1]]) as client, contextlib.closing(connection):
                client.put_records("t", [{"id": word, "subjects": [word], "chunks": [{"text": word}]}])
                time.sleep(0.3)
                connection.request(*search, headers)
                if word.encode() not in connection.getresponse().read():
                    raise RuntimeError("the record was not there to be erased")
                cluster.signal(victim, signal.SIGSTOP)
                client.erase("t", word)
                connection.request(*search, headers)
                cluster.signal(victim, signal.SIGCONT)
                leaked += word.encode() in connection.getresponse().read()
            cluster.wait_healthy()
    return [f"{name}: {leaked} of {FREEZES} searches after a thaw showed the erased record"]


def main() -> None:
    trials = {
        "faults": (faults, ["witness", "ledger", "lease"]),
        "leaks": (leaks, ["none", "witness", "ledger", "lease", "lease-stopped-clock"]),
    }
    for chosen in sys.argv[1:] or ["calm", "crowds", *trials]:
        with tempfile.TemporaryDirectory() as root:
            if chosen not in trials:
                {"calm": calm, "crowds": crowds}[chosen](Path(root))
                continue
            trial, names = trials[chosen]
            with ThreadPoolExecutor(len(names)) as pool:
                for lines in pool.map(trial, [Path(root)] * len(names), names):
                    print(*lines, sep="\n", flush=True)


if __name__ == "__main__":
    main()
