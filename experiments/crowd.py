"""A crowd of writers on the one shard of a local cluster, and another tenant that writes one record at a time."""

import asyncio
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click
import numpy as np

from efface.base.errors import Unavailable
from efface.bench.crew import each
from efface.bench.workload import CHUNKS_PER_RECORD, RECORDS_PER_BLOCK, Workload
from efface.bench.writes import as_requests
from efface.client import AsyncClient
from efface.node.local import LocalCluster

PROCESSES = 4
RETRY_S = 20.0  # as in `efface bench`
CHUNKS_A_CALL = RECORDS_PER_BLOCK * CHUNKS_PER_RECORD


async def timed(client: AsyncClient, tenant: str, records: list) -> tuple[float, bool]:
    began_s = time.monotonic()
    try:
        await client.put_records(tenant, records)
    except Unavailable:
        return time.monotonic() - began_s, False
    return time.monotonic() - began_s, True


async def crowd(client_toml: Path, workload: Workload, blocks: range, callers: int) -> list[tuple[float, bool]]:
    calls = []

    async def write(block: int) -> None:
        records = workload.block(0, block)
        calls.append(await timed(client, "crowd", as_requests(records, records.numbers // 12)))

    async with AsyncClient(client_toml, retry_s=RETRY_S) as client:
        await each(blocks, write, callers)
    return calls


def run_crowd(*arguments) -> list[tuple[float, bool]]:
    return asyncio.run(crowd(*arguments))


async def bystander(client_toml: Path, is_done) -> list[tuple[float, bool]]:
    calls = []
    async with AsyncClient(client_toml, retry_s=RETRY_S) as client:
        while not is_done():
            calls.append(await timed(client, "other", [{"id": f"r{len(calls)}", "subjects": ["u"]}]))
            await asyncio.sleep(0.1)
    return calls


def report(name: str, calls: list[tuple[float, bool]]) -> None:
    p50, p99, most = np.percentile([took_s for took_s, _ in calls], [50, 99, 100])
    failed = sum(not stored for _, stored in calls)
    print(f"{name}: {failed} of {len(calls)} calls failed; p50 {p50:.2f} s, p99 {p99:.2f} s, longest {most:.2f} s")


@click.command()
@click.option("--callers", default=864)
@click.option("--calls", default=2000)
def main(callers: int, calls: int) -> None:
    workload = Workload(calls * CHUNKS_A_CALL, tenants=1)
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(Path(folder), shards=1, workers=2, stores=1) as nodes,
        ProcessPoolExecutor(PROCESSES) as pool,
    ):
        began_s = time.monotonic()
        shares = [
            pool.submit(run_crowd, nodes.client_toml, workload, range(at, calls, PROCESSES), callers // PROCESSES)
            for at in range(PROCESSES)
        ]
        others = asyncio.run(bystander(nodes.client_toml, lambda: all(share.done() for share in shares)))
        took_s, crowded = time.monotonic() - began_s, [call for share in shares for call in share.result()]
    print(f"{sum(stored for _, stored in crowded) * CHUNKS_A_CALL / took_s:,.0f} chunks a second for {took_s:.0f} s")
    report("the crowd", crowded)
    report("the other tenant", others)


if __name__ == "__main__":
    main()
