"""One shard of one tenant on a real node: its memory and disk, its restart, and its copy to a second node.

    python experiments/benchmarks/restart_and_copy.py FOLDER [--chunks 4000000] [--dim 384] [--words 16] [--no-copy]

A chunk of 384 dimensions takes 2 KB of FOLDER on each node. Memory is that of all the node's processes, less what they
took when it was empty. With `--memory-mb 1`, the default, no text or vector is cached.
"""

import asyncio
import os
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import click

from efface import Client
from efface.api.schemas import NewNode
from efface.bench import meters
from efface.node.local import LocalCluster

PATIENCE_S, SETTLING_S = 3600, 25


def memory_bytes(cluster: LocalCluster, node: int) -> int:
    """The processes' own pages, and the index's, which need not all be mapped."""
    own = shared = 0
    for process in processes(cluster, node):
        lines = (process / "smaps_rollup").read_text().splitlines()
        own += 1024 * sum(int(line.split()[1]) for line in lines if line.startswith("Pss_Anon"))
        if not shared:
            shared = sum(512 * fd.stat().st_blocks for fd in (process / "fd").iterdir() if is_index(fd))
    return own + shared


def is_index(fd: Path) -> bool:
    return "efface-index" in os.path.realpath(fd)


def processes(cluster: LocalCluster, node: int) -> list[Path]:
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            found += [process] * (os.getpgid(int(process.name)) == cluster.pid(node))
    return found


def cpu_s(cluster: LocalCluster, node: int) -> float:
    ticks = [(process / "stat").read_text().rpartition(")")[2].split()[11:13] for process in processes(cluster, node)]
    return sum(int(user) + int(system) for user, system in ticks) / os.sysconf("SC_CLK_TCK")


def measured(cluster: LocalCluster, name: str) -> float:
    return meters.total(asyncio.run(meters.read(cluster.client_toml)), name)


def report(cluster: LocalCluster, node: int, empty_bytes: int, chunks: int) -> None:
    before_s = 0.0
    while (spent_s := cpu_s(cluster, node)) - before_s > 0.3 * SETTLING_S:
        before_s = spent_s
        time.sleep(SETTLING_S)
    disk_bytes = sum(512 * path.stat().st_blocks for path in cluster.data(node).rglob("*.seg"))
    each = (memory_bytes(cluster, node) - empty_bytes) / chunks
    click.echo(f"  bytes a chunk: {each:.0f} in memory, {disk_bytes / chunks:.0f} on disk")


def restart(cluster: LocalCluster, is_cold: bool) -> None:
    cluster.stop(0)
    for path in cluster.data(0).rglob("*.seg") if is_cold else ():
        with path.open() as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    began_s = time.monotonic()
    cluster.start(0)
    cluster.wait_ready(PATIENCE_S)
    while not measured(cluster, "efface_chunks"):
        time.sleep(0.2)
    took = f"{time.monotonic() - began_s:.1f} s, and {cpu_s(cluster, 0):.1f} s of CPU"
    click.echo(f"restart, {'cold' if is_cold else 'warm'}: {took}")


def copy(cluster: LocalCluster) -> None:
    node, before_s = cluster.add(), cpu_s(cluster, 0)
    with Client(cluster.client_toml) as client:
        me, admissions = cluster.configs[node].me, cluster.configs[node].admissions
        client.add_node(NewNode(me.name, me.host, me.port, me.zone, "", admissions[me.name]))
        began_s = time.monotonic()
        cluster.start(node)
        while not all(each.replicas for each in client.cluster().nodes):
            time.sleep(0.5)
    spent = f"{cpu_s(cluster, 0) - before_s:.1f} s at the sender and {cpu_s(cluster, node):.1f} at the receiver"
    click.echo(f"copy: {time.monotonic() - began_s:.1f} s; CPU {spent}")


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(file_okay=False, path_type=Path))
@click.option("--chunks", default=4_000_000)
@click.option("--dim", default=384)
@click.option("--words", default=16)
@click.option("--memory-mb", default=1, help="As index_memory_mb.")
@click.option("--copy/--no-copy", "with_copy", default=True)
def main(folder: Path, chunks: int, dim: int, words: int, memory_mb: int, with_copy: bool) -> None:
    settings = {"stores": 1, "workers": 1, "index_memory_mb": memory_mb, "spread_at_chunks": 100_000_000}
    with LocalCluster(folder, nodes=1, shards=1, **settings) as cluster:
        empty_bytes, began_s = memory_bytes(cluster, 0), time.monotonic()
        size = f"--dim {dim} --words {words} --chunks {chunks} --tenants 1 --summaries-per-record 1"
        load = f"bench --cluster {cluster.client_toml} {size} --shard-chunks 100000000 --stage load"
        subprocess.run([sys.executable, "-m", "efface", *load.split()], check=True, stdout=subprocess.DEVNULL)
        click.echo(f"load: {time.monotonic() - began_s:.0f} s")
        report(cluster, 0, empty_bytes, chunks)
        for is_cold in False, True:
            restart(cluster, is_cold)
        report(cluster, 0, empty_bytes, chunks)
        if with_copy:
            copy(cluster)
            report(cluster, 1, empty_bytes, chunks)


if __name__ == "__main__":
    main()
