"""Publishes, builds and rebuilds the summaries of one tenant that lies on several shards of a local cluster.

Each shard has a store process of its own, so the CPU time of the busiest process bounds what any number of machines
could do for one tenant.
"""

import asyncio
import os
import tempfile
import time
from collections.abc import Awaitable
from pathlib import Path
from typing import Any

import click
import numpy as np

from efface.api.schemas import Artifact, Parent
from efface.bench import meters
from efface.bench.crew import each
from efface.bench.people import SUMMARIES_PER_OVERVIEW, Roster, subject_id, summary_id
from efface.bench.workload import Workload, record_id, tenant_name
from efface.bench.writes import as_requests
from efface.client import AsyncClient, Client
from efface.client.worker import Content, Worker
from efface.node.local import LocalCluster
from efface.shard.jobs.nightly import RECORDS_A_SUMMARY

TENANT = tenant_name(0)


def cpu_s_by_process(nodes: LocalCluster) -> dict[int, float]:
    groups, used = {nodes.pid(node) for node in range(len(nodes.configs))}, {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            fields = path.read_text().rpartition(")")[2].split()
        except OSError:
            continue
        if int(fields[2]) in groups:
            used[int(path.parent.name)] = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return used


async def run(nodes: LocalCluster, workload: Workload, shards: int, outside: bool, nightly: bool) -> None:
    roster, worker = Roster(workload, 0), Worker(Client(nodes.client_toml))
    worker.recipe("summary")(lambda parents: Content(" ".join(one.text[:8] for one in parents), parents[0].vector))

    async def until_idle() -> None:
        while meters.total(await meters.read(nodes.client_toml), meters.JOBS_WAITING):
            if not outside or not await asyncio.to_thread(worker.drain):
                await asyncio.sleep(0.1)

    async def timed(name: str, count: int, work: Awaitable[object]) -> None:
        before, began_s = cpu_s_by_process(nodes), time.monotonic()
        await work
        await until_idle()
        took_s = time.monotonic() - began_s
        used = {pid: cpu_s - before.get(pid, 0) for pid, cpu_s in cpu_s_by_process(nodes).items()}
        busiest = max(used, key=used.__getitem__)
        print(
            f"{name}: {count / took_s:,.0f} a second; CPU for each: {used[busiest] / count * 1000:.2f} ms in the"
            f" busiest process ({busiest}), {sum(used.values()) / count * 1000:.2f} ms in all",
            flush=True,
        )

    async def write(block: int) -> None:
        owners = roster.owners_of(workload.block_numbers(0, block))
        await client.put_records(TENANT, as_requests(workload.block(0, block), owners))

    async def post(indexes: range, **fields: Any) -> None:
        parents = {i: [Parent(record_id(number)) for number in roster.summaries[i].tolist()] for i in indexes}
        artifacts = [Artifact(summary_id(i), "summary", parents[i], **fields) for i in indexes]
        if {result.status for result in await client.put_artifacts(TENANT, artifacts)} != {"stored"}:
            raise click.ClickException("a summary was refused")

    async def erase(people: list[int]) -> None:
        await (await client.erase(TENANT, *map(subject_id, people))).wait()

    def post_all(indexes: range, **fields: Any) -> Awaitable[object]:
        calls = [indexes[at : at + SUMMARIES_PER_OVERVIEW] for at in range(0, len(indexes), SUMMARIES_PER_OVERVIEW)]
        return each(calls, lambda some: post(some, **fields), 6)

    async with AsyncClient(nodes.client_toml) as client:
        await client.put_tenant(TENANT, shards=shards, dim=workload.dim)
        await each(range(workload.block_count(0)), write, 4)
        await asyncio.sleep(10)
        if nightly:
            await timed("condense and build", workload.records // RECORDS_A_SUMMARY, client.condense(TENANT))
            samples = await meters.read(nodes.client_toml)
            for place in "memory", "disk":
                total = meters.total(samples, f'efface_lineage_bytes{{where="{place}"}}')
                print(f"lineage, {place}: {total / len(nodes.configs) / workload.chunks:.1f} bytes a chunk")
            return
        everything, turn = range(len(roster.summaries)), len(roster.summaries) // workload.summaries_per_record
        await timed("post with text, parents new", turn, post_all(everything[:turn], text="a summary"))
        await timed("post with text, parents known", 3 * turn, post_all(everything[turn:], text="a summary"))
        await timed("post and build, parents known", 4 * turn, post_all(everything, recipe="summary"))
        people = np.unique(roster.owners)[1::100]
        reached = sum(np.isin(roster.owners_of(numbers), people).any() for numbers in roster.summaries)
        await timed("erase and rebuild", int(reached), erase(people.tolist()))


@click.command()
@click.option("--chunks", default=600_000)
@click.option("--shards", default=8)
@click.option("--dim", default=64)
@click.option("--outside", is_flag=True, help="Build with a Python worker over HTTP. Its own CPU is not counted.")
@click.option("--nightly", is_flag=True, help="Have the nightly job make the summaries, and weigh their lineage.")
def main(chunks: int, shards: int, dim: int, outside: bool, nightly: bool) -> None:
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(Path(folder), shards=shards, workers=1, stores=shards, builtin_workers=not outside) as nodes,
    ):
        asyncio.run(run(nodes, Workload(chunks, tenants=1, dim=dim), shards, outside, nightly))


main()
