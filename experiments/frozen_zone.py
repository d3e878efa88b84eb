"""`efface bench` on local nodes in three zones, of which the first, with two control nodes, is frozen before the burst.

A frozen node is silent, as a destroyed machine is. All nodes share this machine's cores and disk. Other options go to
`efface bench`.

    python experiments/frozen_zone.py --nodes 12 --chunks 1000000 --dim 16 --rate 1000 --erasures 2000 --burst-s 30
"""

import argparse
import itertools
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from efface import Client
from efface.bench.plan import WARM_UP_S
from efface.node.local import LocalCluster

ZONES = "abc"
PREPARE_S, CALM_S, LOSS_AHEAD_S = 20, 20, 10


class Zoned(LocalCluster):
    _zones = itertools.cycle(ZONES)

    def reserve(self) -> str:
        return f"{super().reserve()}@{next(self._zones)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--evict-after-s", type=float, default=40)
    options, passed = parser.parse_known_args()
    settings = {"workers": 1, "stores": 2, "tls": True, "evict_after_s": options.evict_after_s}
    with (
        tempfile.TemporaryDirectory() as folder,
        Zoned(Path(folder, "cluster"), options.nodes, options.nodes * 8 // 3, **settings) as cluster,
    ):
        bench = [sys.executable, "-P", "-m", "efface", "bench", "--cluster", str(cluster.client_toml), *passed]
        subprocess.run([*bench, "--stage=load"], check=True)
        start_at = time.time() + PREPARE_S
        with subprocess.Popen([*bench, "--stage=run", f"--calm-s={CALM_S}", f"--start-at={start_at}"]) as run:
            time.sleep(PREPARE_S + WARM_UP_S + CALM_S - LOSS_AHEAD_S)
            lost_s = time.monotonic()
            for node in range(0, options.nodes, len(ZONES)):
                cluster.signal(node, signal.SIGSTOP)
            time.sleep(5)
            with Client(cluster.client_toml, urls=cluster.urls[1:2]) as client:
                while run.poll() is None and replicas(client) < 3 * client.cluster().shards:
                    time.sleep(0.5)
                print(
                    f"{replicas(client)} replicas in sync {time.monotonic() - lost_s:.0f} s after the loss", flush=True
                )
    sys.exit(run.returncode)


def replicas(client: Client) -> int:
    return sum(node.replicas for node in client.cluster().nodes if node.zone != ZONES[0])


if __name__ == "__main__":
    main()
