"""How fast a node of three gets its replicas back after it has lost its disk. Other options go to `efface bench`.

python experiments/copying.py --shards 8 --chunks 400000 --dim 384 --tenants 100
"""

import argparse
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from efface import Client
from efface.node.local import LocalCluster


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--shards", type=int, default=8)
    parser.add_argument("--chunks", type=int, default=400_000)
    options, passed = parser.parse_known_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(Path(folder, "cluster"), 3, options.shards, workers=1, stores=4) as cluster,
        Client(cluster.client_toml, urls=cluster.urls[:1]) as client,
    ):
        bench = [sys.executable, "-P", "-m", "efface", "bench", "--cluster", str(cluster.client_toml), "--stage=load"]
        subprocess.run([*bench, f"--chunks={options.chunks}", *passed], check=True, stdout=subprocess.DEVNULL)
        cluster.stop(2)
        shutil.rmtree(cluster.data(2))
        cluster.start(2)
        while not any("catching up" in problem for problem in client.cluster().problems):
            time.sleep(0.05)
        began_s = time.monotonic()
        while client.cluster().nodes[2].replicas < options.shards:
            time.sleep(0.05)
        took_s = time.monotonic() - began_s
    print(f"{took_s:.1f} s, {options.chunks / took_s:,.0f} chunks a second")


if __name__ == "__main__":
    main()
