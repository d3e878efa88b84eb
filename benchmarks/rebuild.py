"""Times a snapshot and a rebuild on a local cluster, and then runs `efface bench` during another rebuild.

    python benchmarks/rebuild.py [--nodes 6] [--shards 12] [--chunks 1000000] [--tenants 2000] [--place s3://BUCKET]

The CPU time of the busiest node shows what does not spread.
"""

import contextlib
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

import click

from efface import Client
from efface.node.local import LocalCluster

CPU_SAMPLED_S = 3.0


def cpu_seconds(cluster: LocalCluster, token: str) -> list[float]:
    time.sleep(CPU_SAMPLED_S)
    asks = [
        urllib.request.Request(f"{url}/metrics", headers={"Authorization": f"Bearer {token}"}) for url in cluster.urls
    ]
    pages = [urllib.request.urlopen(ask).read().decode() for ask in asks]
    return [float(re.search(r"^efface_node_cpu_seconds_total (\S+)", page, re.M)[1]) for page in pages]


@click.command()
@click.option("--nodes", default=6)
@click.option("--shards", default=12)
@click.option("--chunks", default=1_000_000)
@click.option("--tenants", default=2000)
@click.option("--place", help="For the snapshots and the bundle.  [default: a folder]")
def main(nodes: int, shards: int, chunks: int, tenants: int, place: str | None) -> None:
    places = {"snapshot_dir": f"{place}/snapshots", "bundle_path": f"{place}/bundle"} if place else {}
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(Path(folder), nodes, shards, workers=1, stores=1, **places) as cluster,
        Client(cluster.client_toml) as client,
    ):
        token = re.search(r'token = "(.*)"', cluster.client_toml.read_text())[1]
        bench = [
            sys.executable,
            "-m",
            "efface",
            "bench",
            f"--cluster={cluster.client_toml}",
            "--dim=16",
            "--processes=2",
        ]
        bench += [f"--chunks={chunks}", f"--tenants={tenants}", f"--shard-chunks={chunks // shards}"]
        subprocess.run([*bench, "--stage=load"], check=True, stdout=subprocess.DEVNULL)
        for snapshot in client.snapshots():  # the load stage takes one
            client.delete_snapshot(snapshot.id)

        @contextlib.contextmanager
        def timed(what: str):
            before, began_s = cpu_seconds(cluster, token), time.monotonic()
            yield
            took_s = time.monotonic() - began_s
            used = [b - a for a, b in zip(before, cpu_seconds(cluster, token), strict=True)]
            click.echo(f"{what:20} {took_s:6.1f} s, {sum(used):6.1f} CPU-s, {max(used):5.1f} on the busiest node")

        with timed("idle"):
            time.sleep(10)
        for what in ("first snapshot", "unchanged snapshot"):
            with timed(what):
                if (snapshot := client.create_snapshot()).state != "ready":
                    raise click.ClickException(snapshot.detail)
        with timed("rebuild"):
            if (rebuild := client.rebuild(snapshot.id)).state != "done":
                raise click.ClickException(rebuild.detail)
        run = subprocess.Popen(
            [*bench, "--stage=run", "--rate=300", "--write-rate=200", "--erasures=1000", "--burst-s=20"]
        )
        while run.poll() is None:
            client.rebuild(snapshot.id, wait=False)
            time.sleep(1)


if __name__ == "__main__":
    main()
