"""What years of erasures cost a node. Each goes through the public API and etcd, as far as its certificate.

Two one-node clusters get the same records, and only one gets the tombstones. Searches and writes then go to each in
turn, so that both see the same noise.
"""

import asyncio
import statistics
import tempfile
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import click
import numpy as np
import psutil
import uvloop

from efface.api.schemas import NewNode
from efface.base.errors import Unavailable
from efface.bench import loading
from efface.bench.crew import Crew, each
from efface.bench.plan import Plan
from efface.bench.workload import Workload, tenant_name
from efface.bench.writes import as_requests
from efface.client import AsyncClient
from efface.node.local import LocalCluster

TARGETS_A_CALL = 10_000
MOST_OPEN = 300_000
WORKLOAD = Workload(200_000, 20, summaries_per_record=1)
ROUNDS = 15
SEARCHES_A_ROUND = 5000
CALLS_A_ROUND = 20
MB = 1e6


def processes(cluster: LocalCluster, node: int = 0) -> list[psutil.Process]:
    return psutil.Process(cluster.pid(node)).children(recursive=True)


def cpu_s(cluster: LocalCluster) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in processes(cluster))


def memory_mb(cluster: LocalCluster) -> dict[str, int]:
    return {process.name(): round(process.memory_full_info().pss / MB) for process in processes(cluster)}


def disk_mb(folder: Path, pattern: str = "**/*") -> int:
    return round(sum(path.stat().st_blocks * 512 for path in folder.glob(pattern)) / MB)


async def fill(cluster: LocalCluster, client: AsyncClient, tombstones: int) -> str:
    """Returns the id of the oldest erasure."""
    began, oldest, etcd_mb = time.monotonic(), "", 0
    for call, first in enumerate(range(0, tombstones, TARGETS_A_CALL)):
        people = (f"former{n}" for n in range(first, first + TARGETS_A_CALL))
        erasing = await client.erase(tenant_name(call % WORKLOAD.tenants), *people, allow_unknown_tenant=True)
        oldest = oldest or erasing.ids[0]
        while first - await client.count_erasures(state="complete") > MOST_OPEN:
            await asyncio.sleep(0.2)
        etcd_mb = max(etcd_mb, disk_mb(cluster.data(0) / "etcd", "**/snap/db"))
        if call % 100 == 99:
            click.echo(f"{time.monotonic() - began:5.0f} s {first + TARGETS_A_CALL:11,}, MB {memory_mb(cluster)}")
    while await client.count_erasures(state="complete") < tombstones:
        await asyncio.sleep(0.2)
    click.echo(f"{tombstones:,} complete in {time.monotonic() - began:.0f} s; etcd's database peaked at {etcd_mb} MB")
    return oldest


async def search(client: AsyncClient, round_: int) -> int:
    rng = np.random.default_rng(round_)
    tenants, vectors = WORKLOAD.query_tenants(rng, SEARCHES_A_ROUND), WORKLOAD.query_vectors(rng, SEARCHES_A_ROUND)
    await each(range(SEARCHES_A_ROUND), lambda at: client.search(tenant_name(tenants[at]), vector=vectors[at]), 64)
    return SEARCHES_A_ROUND


async def write(client: AsyncClient, round_: int) -> int:
    for call in range(round_ * CALLS_A_ROUND, (round_ + 1) * CALLS_A_ROUND):
        numbers = WORKLOAD.records + 250 * call + np.arange(250)
        records = WORKLOAD.draw_records(0, numbers, np.random.default_rng(call))
        await client.put_records(tenant_name(0), as_requests(records, numbers))
    return 250 * CALLS_A_ROUND


async def compare(clusters: list[LocalCluster], work: Callable[[AsyncClient, int], Awaitable[int]]) -> None:
    costs_us: list[list[float]] = [[], []]
    for round_ in range(ROUNDS):
        for cluster, costs in zip(clusters, costs_us, strict=True):
            async with AsyncClient(cluster.client_toml) as client:
                before = cpu_s(cluster)
                done = await work(client, round_)
                costs.append(1e6 * (cpu_s(cluster) - before) / done)
    full, empty = map(statistics.median, costs_us)
    low, middle, high = np.percentile(np.divide(costs_us[0], costs_us[1]), [25, 50, 75])
    click.echo(f"{work.__name__}: {full:.1f} us of CPU with tombstones, {empty:.1f} without")
    click.echo(f"  ratio {middle:.3f}, quartiles {low:.3f} and {high:.3f}")


async def ask_after(cluster: LocalCluster, node: int, erasure: str) -> None:
    async with AsyncClient(cluster.client_toml, urls=[cluster.urls[node]]) as client:
        await client.whoami()
        for name, ask in (("status", client.erasure), ("certificate", client.certificate)):
            began = time.monotonic()
            await ask(erasure)
            click.echo(f"the oldest erasure's {name}: {1000 * (time.monotonic() - began):.1f} ms")
        if (await client.erasure(erasure)).state != "complete":
            raise click.ClickException("the oldest erasure is not complete")


async def join(cluster: LocalCluster, client: AsyncClient, tombstones: int) -> int:
    node = cluster.add()
    me = cluster.configs[node].me
    await client.add_node(NewNode(me.name, me.host, me.port, me.zone))
    began = time.monotonic()
    cluster.start(node)
    await asyncio.to_thread(cluster.wait_ready, 7200)
    click.echo(f"a new node is ready after {time.monotonic() - began:.0f} s")
    async with AsyncClient(cluster.client_toml, urls=[cluster.urls[node]]) as direct:
        while True:
            try:
                if await direct.count_erasures(state="complete") == tombstones:
                    break
            except Unavailable:
                await asyncio.sleep(1)
    click.echo(f"and answers for every erasure after {time.monotonic() - began:.0f} s")
    return node


async def measure(full: LocalCluster, empty: LocalCluster, tombstones: int) -> None:
    for cluster in (full, empty):
        async with Crew(1) as crew:
            await loading.load(Plan(WORKLOAD, cluster.client_toml, 1, "vector", 1, 1, 1, 1, False, 0, None, 1), crew)
    async with AsyncClient(full.client_toml) as client:
        oldest = await fill(full, client, tombstones)
        for name, cluster in (("with tombstones", full), ("without", empty)):
            data = cluster.data(0)
            files = {db: disk_mb(data / "control", f"{db}.db*") for db in ("log", "ledger")}
            click.echo(f"{name}: memory MB {memory_mb(cluster)}, disk MB {files | {'etcd': disk_mb(data / 'etcd')}}")
        await compare([full, empty], search)
        await compare([full, empty], write)
        for name, cluster in (("with tombstones", full), ("without", empty)):
            cluster.kill(0)
            began = time.monotonic()
            cluster.start(0)
            cluster.wait_ready()
            click.echo(f"start {name}: {time.monotonic() - began:.1f} s")
        await ask_after(full, 0, oldest)
        await ask_after(full, await join(full, client, tombstones), oldest)


@click.command(help=__doc__)
@click.option("--tombstones", type=click.IntRange(TARGETS_A_CALL), default=30_000_000, help="A multiple of 10,000.")
def main(tombstones: int) -> None:
    settings = {"purge_interval_s": 1, "stores": 1, "workers": 1, "snapshot_interval_s": 0, "nightly_at": ""}
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(Path(folder, "full"), 1, 2, **settings) as full,
        LocalCluster(Path(folder, "empty"), 1, 2, **settings) as empty,
    ):
        uvloop.run(measure(full, empty, tombstones))


if __name__ == "__main__":
    main()
