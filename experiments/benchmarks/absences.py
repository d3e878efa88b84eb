"""Takes a node or a zone of a local cluster away, under the load of sick_node.py, and says how much was copied for it.

    python experiments/benchmarks/absences.py --nodes 6 --fault freeze --fault restart -- --rate 1000
    python experiments/benchmarks/absences.py --nodes 6 --fault lose_zone --away-s 60 --evict-after-s 10 -- --rate 6000

What follows `--` goes to sick_node.py's run. Given more cores than nodes, each node gets one and the load the rest.
"""

import argparse
import asyncio
import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from efface.base.config import layout
from efface.bench import meters
from efface.node.local import NodeGroup

LOAD = Path(__file__).parents[2] / "benchmarks/sick_node.py"
CALM_S, LEAD_S, AFTER_S, ZONES, FIRST_PORT = 5, 3, 5, 3, 7400
COPIED = "efface_items_levelled_total", "efface_parcel_bytes_total"
CORES = sorted(os.sched_getaffinity(0))


class PinnedGroup(NodeGroup):
    def prefix(self, node: int) -> list[str]:
        return ["taskset", "-c", str(CORES[node])] if len(CORES) > len(self.configs) else []


@contextlib.contextmanager
def away(group: NodeGroup, fault: str, node: int) -> Iterator[None]:
    if fault == "freeze":
        group.signal(node, signal.SIGSTOP)
    elif fault == "restart":
        group.kill(node)
    elif fault == "lose_zone":
        for each in range(node % ZONES, len(group.configs), ZONES):
            group.kill(each)
    yield
    if fault == "freeze":
        group.signal(node, signal.SIGCONT)
    elif fault == "restart":
        group.start(node)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--node", type=int, default=1, help="the one that goes, counted from 1")
    parser.add_argument("--fault", action="append", required=True, choices=("none", "freeze", "restart", "lose_zone"))
    parser.add_argument("--away-s", type=int, default=30, help="a lost zone never returns, so it must come last")
    parser.add_argument("--evict-after-s", type=float, default=3600)
    parser.add_argument("--shards", type=int, default=12)
    parser.add_argument("--chunks", type=int, default=400_000)
    parser.add_argument("--tenants", type=int, default=100)
    parser.add_argument("load_options", nargs="*")
    options = parser.parse_args()
    data = [f"--chunks={options.chunks}", f"--tenants={options.tenants}"]
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as undo:
        addresses = [f"127.0.0.1:{FIRST_PORT + 100 * node}@zone{node % ZONES}" for node in range(options.nodes)]
        settings = {"tls": True, "workers": 1, "stores": 1, "purge_interval_s": 10}
        layout.init_cluster(
            Path(folder), addresses, options.shards, settings | {"evict_after_s": options.evict_after_s}
        )
        group = PinnedGroup(Path(folder))
        undo.callback(group.stop)
        for node in range(options.nodes):
            group.start(node)
        os.sched_setaffinity(0, CORES[options.nodes :] or CORES)
        group.wait_healthy()
        subprocess.run([sys.executable, LOAD, "load", group.client_toml, *data], check=True)
        for fault in options.fault:
            group.wait_healthy()
            print(f"\n{fault}", flush=True)
            before = asyncio.run(meters.read(group.client_toml))
            end_s, start_at = CALM_S + options.away_s, time.time() + LEAD_S
            times = [f"--start-at={start_at}", f"--seconds={end_s + AFTER_S}", f"--fault={CALM_S}:{end_s}"]
            with subprocess.Popen(
                [sys.executable, LOAD, "run", group.client_toml, *data, *times, *options.load_options]
            ):
                time.sleep(start_at + CALM_S - time.time())
                with away(group, fault, options.node - 1):
                    time.sleep(options.away_s)
            after = asyncio.run(meters.read(group.client_toml))
            items, nbytes = (meters.growth(before, after, name) for name in COPIED)
            print(f"copied: {items:.0f} items, and {nbytes / 1e6:.1f} MB in parcels", flush=True)


if __name__ == "__main__":
    main()
