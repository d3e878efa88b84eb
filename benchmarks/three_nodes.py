"""What the benchmarks of single calls share: their options, a quiet cluster, and its CPU time."""

import argparse
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import psutil

from efface.client import Client
from efface.node.local import LocalCluster

SETTINGS = {"workers": 1, "stores": 2, "snapshot_interval_s": 0, "audit_pause_s": 3600, "builtin_workers": False}


def options(description: str | None, **defaults: float) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description)
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    return parser.parse_args()


@contextmanager
def three_nodes(shards: int | None = 4, **settings: Any) -> Iterator[tuple[LocalCluster, Client]]:
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(Path(folder), shards=shards, **SETTINGS | settings) as cluster,
        Client(cluster.client_toml) as client,
    ):
        yield cluster, client


def cpu_s(cluster: LocalCluster) -> Counter[str]:
    """By kind of process, over all nodes."""
    used: Counter[str] = Counter()
    for node in range(len(cluster.urls)):
        for process in psutil.Process(cluster.pid(node)).children(recursive=True):
            used[process.name().removeprefix("efface-").rstrip("0123456789- ")] += sum(process.cpu_times()[:2])
    return used


def timed(name: str, rounds: int, call: Callable[[], object]) -> None:
    took_ms = []
    for _ in range(rounds):
        start_s = time.perf_counter()
        call()
        took_ms.append(1000 * (time.perf_counter() - start_s))
    print(f"{name}: {', '.join(f'{each:.0f}' for each in took_ms)} ms", flush=True)
