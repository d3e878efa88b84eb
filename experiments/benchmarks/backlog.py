"""What a deep backlog of embeddings on one shard costs: a new write, a failover, and the tenant's leaving.

A neighbour on the same shard writes all the time, and each step gives the longest that one of its writes took.

    python experiments/benchmarks/backlog.py --jobs 4000000
"""

import asyncio
import contextlib
import itertools
import tempfile
import time
from collections.abc import AsyncIterator
from pathlib import Path

import click

from efface.api.schemas import Chunk, JobOutput, JobResult, Record, Target
from efface.bench import meters
from efface.bench.crew import each
from efface.client import AsyncClient
from efface.node.local import LocalCluster
from efface.shard.jobs.recipes import embed

DIM, BATCH, JOBS_A_SECOND, WATCH_S, PATIENCE_S = 16, 1000, 100, 15.0, 70.0


async def run(nodes: LocalCluster, client: AsyncClient, jobs: int) -> None:
    serials = itertools.count()

    async def total(name: str) -> float:
        return meters.total(await meters.read(nodes.client_toml), name)

    @contextlib.asynccontextmanager
    async def watched(name: str) -> AsyncIterator[None]:
        waits_s = [0.0]

        async def neighbour() -> None:
            while True:
                began_s, record = time.monotonic(), Record(f"n{next(serials)}", ["n"], [Chunk("n", embed("n", DIM))])
                while (await client.put_records("neighbour", [record]))[0].status != "stored":
                    pass
                waits_s.append(time.monotonic() - began_s)
                if ended.is_set():
                    return
                await asyncio.sleep(0.05)

        ended, failovers = asyncio.Event(), await total("efface_failovers_total")
        writing = asyncio.create_task(neighbour())
        yield
        await asyncio.sleep(WATCH_S)
        ended.set()
        await writing
        failovers = await total("efface_failovers_total") - failovers
        print(f"{name}: the neighbour waited {max(waits_s):.2f} s at most; {failovers:g} failovers", flush=True)

    async def load(first: int) -> None:
        numbers = range(first, min(first + BATCH, jobs))
        results = await client.put_records("deep", [Record(f"r{n}", [f"p{n // 12}"], [Chunk("old")]) for n in numbers])
        if {result.status for result in results} != {"stored"}:
            raise click.ClickException("a record was refused")

    async def time_new_write(name: str) -> None:
        await client.put_records("deep", [Record(name, [name], [Chunk(name)])])
        began_s = time.monotonic()
        while time.monotonic() < began_s + PATIENCE_S:
            await client.complete_jobs(
                JobResult(job.token, [JobOutput(vector=embed(given.text, DIM)) for given in job.inputs])
                for job in await client.lease_jobs(["embed"], count=JOBS_A_SECOND // 10)
            )
            if name in [hit.record for hit in (await client.search("deep", vector=embed(name, DIM))).hits]:
                print(f"a new write was found by its vector after {time.monotonic() - began_s:.2f} s", flush=True)
                return
            await asyncio.sleep(0.1)
        print(f"a new write had no vector after {PATIENCE_S:g} s", flush=True)

    for tenant in "deep", "neighbour":
        await client.put_tenant(tenant, dim=DIM)
    began_s = time.monotonic()
    await each(range(0, jobs, BATCH), load, 3)
    print(f"{await total(meters.JOBS_WAITING):,.0f} jobs wait, after {time.monotonic() - began_s:.0f} s", flush=True)
    async with watched("calm"):
        await time_new_write("first")
    readings = await meters.read(nodes.client_toml)
    print("memory of each node, MB:", [round(one["efface_memory_bytes"] / 1e6) for one in readings.values()])
    primary = next(at for at, url in enumerate(nodes.urls) if readings[url]["efface_primaries"])
    async with watched("the primary is killed"):
        await asyncio.to_thread(nodes.kill, primary)
    await time_new_write("second")
    async with watched("the tenant leaves"):
        await client.erase("deep", Target(everything=True))


@click.command()
@click.option("--jobs", default=1_000_000)
def main(jobs: int) -> None:
    async def with_client(nodes: LocalCluster) -> None:
        async with AsyncClient(nodes.client_toml) as client:
            await run(nodes, client, jobs)

    settings = {"workers": 1, "stores": 1, "builtin_workers": False}
    with tempfile.TemporaryDirectory() as folder, LocalCluster(Path(folder), shards=1, **settings) as nodes:
        asyncio.run(with_client(nodes))


main()
