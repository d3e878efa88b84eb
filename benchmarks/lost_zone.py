"""A zone falls silent for good at 60% of the peak load. Exit 0 if at most 0.1% of searches fail and repair ends.

    python benchmarks/lost_zone.py [--nodes 9] [--peak 20000] [--set index_memory_mb=0] [-- --write-rate 500]

Each zone has cores of its own, so the lost one frees none, and the load of sick_node.py runs on the rest. What follows
`--` goes to that script. The peak is the highest rate at which the whole cluster answers 99% of searches within 0.5 s,
beside the same writes and erasures. If the load's own lag is large there, it needs more cores.
The lost zone has the first node, which appends to the control log and records.
Repair has ended once the other nodes hold three whole replicas of every shard, and it must end under the load.
"""

import argparse
import contextlib
import math
import os
import signal
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import psutil
import sick_node
from sick_node import SLOW_S, Seen, Table

from efface import Client
from efface.base.config import layout
from efface.cli.cluster import split_settings
from efface.cluster.control.placement import REPLICAS
from efface.node import ports
from efface.node.local import NodeGroup

ZONES = 3
CALM_S, LEAD_S, TRIAL_S, WARM_UP_S = 5, 1.5, 7, 2
CHUNK_WRITES_A_NODE = 2000 / 45  # a second, as in docs/scaling.md
SEARCHES_A_PROCESS = 2000
FAILED_SHARE = 0.001
PEAK_WITHIN = 1.1  # times the highest rate that has held
CORES = sorted(os.sched_getaffinity(0))
SETTINGS = {"tls": True, "workers": 1, "stores": 1, "snapshot_interval_s": 0, "evict_after_s": 20}
SETTINGS |= {"purge_interval_s": 10, "index_memory_mb": 1}  # rows are read from the files, as in a full cluster

Load = Callable[[float, int], argparse.Namespace]  # the options for a rate and a duration, beginning shortly


class Zones(NodeGroup):
    """Node `n` is in zone `n % ZONES`."""

    def __init__(self, folder: Path, zone_cores: int) -> None:
        super().__init__(folder)
        self._zone_cores, self.lost = zone_cores, range(0, len(self.configs), ZONES)

    def prefix(self, node: int) -> list[str]:
        cores = CORES[node % ZONES : ZONES * self._zone_cores : ZONES]
        own = cores[node // ZONES :: len(self.lost)] if len(cores) % len(self.lost) == 0 else cores
        return ["taskset", "-c", ",".join(map(str, own))]

    def lose_zone(self) -> None:
        """A lost machine closes no connection, so its node is frozen and not killed."""
        for node in self.lost:
            self.signal(node, signal.SIGSTOP)

    def cpu_s(self) -> dict[str, float]:
        """Of the nodes that stay, by kind of process."""
        used = dict[str, float]()
        for node in set(range(len(self.configs))).difference(self.lost):
            for process in psutil.Process(self.pid(node)).children(recursive=True):
                kind = process.name().removeprefix("efface-").rstrip("-.0123456789")
                used[kind] = used.get(kind, 0.0) + sum(process.cpu_times()[:2])
        return used


@contextlib.contextmanager
def started(given: argparse.Namespace) -> Iterator[Zones]:
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as undo:
        addresses = []
        for node in range(given.nodes):
            port, reservation = ports.reserve_block()
            undo.enter_context(reservation)
            addresses.append(f"127.0.0.1:{port}@zone{node % ZONES}")
        layout.init_cluster(Path(folder), addresses, given.shards, SETTINGS | split_settings(given.set))
        zones = Zones(Path(folder), given.zone_cores)
        for node in range(given.nodes):
            zones.start(node)
            undo.callback(zones.kill, node)
        os.sched_setaffinity(0, CORES[ZONES * given.zone_cores :])
        zones.wait_healthy()
        yield zones


def find_peak(load: Load, rate: float) -> float:
    held, broke = 0.0, math.inf
    while broke > PEAK_WITHIN * held:
        options = load(rate, TRIAL_S)
        options.certified_within_s = 0
        table = Table(sick_node.perform(options))
        p99_ms, lag_ms = (table.ms(kind, WARM_UP_S, TRIAL_S) for kind in ("search", "lag"))
        print(f"{rate:,.0f} searches a second: p99 {p99_ms:.0f} ms, the load's own lag {lag_ms:.0f} ms", flush=True)
        held, broke = (rate, broke) if p99_ms <= 1000 * SLOW_S else (held, rate)
        rate = min(1.5 * rate, (held + broke) / 2)
    return held


def repaired_at_s(zones: Zones, table: Table, shards: int) -> float:
    lost = {zones.configs[node].me.name for node in zones.lost}
    whole = ((due, sum(n for name, n in held.items() if name not in lost)) for due, _, held in table.looks)
    return next((due for due, count in whole if count >= REPLICAS * shards), math.inf)


def under_loss(zones: Zones, options: argparse.Namespace) -> tuple[list[Seen], list[str]]:
    """With the cores that the other zones' processes used, before the loss and in each third of the time after it."""
    lines: list[str] = []

    def follow() -> None:
        time.sleep(options.start_at + WARM_UP_S - time.time())
        before, since_s = zones.cpu_s(), WARM_UP_S
        for until_s in np.linspace(CALM_S, options.seconds, 4):
            time.sleep(options.start_at + until_s - time.time())
            zones.lose_zone()
            now = zones.cpu_s()
            cores = (f"{kind} {(now[kind] - before.get(kind, 0)) / (until_s - since_s):.2f}" for kind in sorted(now))
            lines.append(f"cores until second {until_s:.0f}: {', '.join(cores)}")
            before, since_s = now, until_s

    (following := threading.Thread(target=follow)).start()
    parts = sick_node.perform(options)
    following.join()
    return parts, lines


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=9, choices=range(2 * ZONES, 100, ZONES), metavar="NODES")
    parser.add_argument("--zone-cores", type=int, help="otherwise one for each node")
    parser.add_argument("--shards", type=int, default=18)
    parser.add_argument("--chunks", type=int, default=600_000)
    parser.add_argument("--peak", type=float, help="searches a second; otherwise it is measured")
    parser.add_argument("--guess", type=float, help="where that begins; otherwise 2,000 for each of the nodes' cores")
    parser.add_argument("--share", type=float, default=0.6, help="of the peak")
    parser.add_argument("--seconds", type=int, default=90, help="of load after the loss")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
    parser.add_argument("load_options", nargs="*")
    given = parser.parse_args()
    given.zone_cores = given.zone_cores or given.nodes // ZONES
    if (left := len(CORES) - ZONES * given.zone_cores) < 1:
        parser.error(f"{len(CORES)} cores leave none for the load; give fewer --zone-cores")
    with started(given) as zones:
        common = [
            str(zones.client_toml),
            f"--chunks={given.chunks}",
        ]
        common += [f"--write-rate={CHUNK_WRITES_A_NODE * given.nodes}", f"--erasure-rate={given.nodes / 2}"]

        def load(rate: float, seconds: int) -> argparse.Namespace:
            times = f"--rate={rate}", f"--seconds={seconds}", f"--start-at={time.time() + LEAD_S}"
            processes = max(1, min(left - 2, math.ceil(rate / SEARCHES_A_PROCESS)))  # each must learn every route
            return sick_node.parse(["run", *common, *times, f"--processes={processes}", *given.load_options])

        sick_node.perform(sick_node.parse(["load", *common, *given.load_options, f"--processes={min(left, 4)}"]))
        with Client(zones.client_toml) as client:
            client.create_snapshot()
        zones.wait_healthy()
        peak = given.peak or find_peak(load, given.guess or 2000 * ZONES * given.zone_cores)
        zones.wait_healthy()
        parts, cores = under_loss(zones, options := load(given.share * peak, CALM_S + given.seconds))
        is_right, table = sick_node.report(options, parts), Table(parts)
        repair_s = repaired_at_s(zones, table, given.shards) - CALM_S
    searches = table.taken("search", CALM_S, options.seconds)
    failed, slow = np.isinf(searches).mean(), (searches > SLOW_S).mean()
    p99_ms, blocked_ms = (table.ms(kind, 2 * CALM_S, options.seconds) for kind in ("search", "blocked"))
    print(*cores, sep="\n")
    print(
        f"peak {peak:,.0f} a second. At {options.rate:,.0f}, {failed:.3%} failed and {slow:.3%} failed or were slow."
        f" From {CALM_S} s on, p99 {p99_ms:.0f} ms and `blocked` {blocked_ms:.0f} ms. Repair took {repair_s:.0f} s"
    )
    sys.exit(not (is_right and failed <= FAILED_SHARE and repair_s < math.inf))


if __name__ == "__main__":
    main()
