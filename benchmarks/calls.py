"""Times every call other than search, on a small cluster and on one with ten times the data. Answers are checked.

    python benchmarks/calls.py [--chunks 100000] [--dim 64]

The data is the reference workload, and the calls go to its largest tenant, one at a time.
"""

import asyncio
import statistics
import tempfile
import time
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

import click
import numpy as np
import uvloop

from efface import AsyncClient
from efface.api.schemas import Artifact, Chunk, JobOutput, JobResult, Parent, Record
from efface.bench import loading
from efface.bench.crew import Crew
from efface.bench.people import WIDE_PERSON, Roster, subject_id, summary_id
from efface.bench.plan import Plan
from efface.bench.victims import find_records
from efface.bench.workload import Workload, record_id, tenant_name
from efface.node.local import LocalCluster

TENANTS = 20
REPEATS = 100
TENANT = tenant_name(0)
PHRASED = "phrases"
OUTSIDE = "outside"  # A recipe that no built-in worker takes.


class Timer:
    def __init__(self) -> None:
        self.rows: dict[str, str] = {}

    async def time(
        self, name: str, cases: Sequence, call: Callable[..., Awaitable], right: Callable[..., bool]
    ) -> None:
        took_ms = []
        for case in cases:
            began = time.perf_counter()
            answer = await call(case)
            took_ms.append((time.perf_counter() - began) * 1000)
            if not right(case, answer):
                raise click.ClickException(f"{name}: wrong answer for {case}")
        worst = f" (worst {max(took_ms):,.1f})" if len(took_ms) > 1 else ""
        self.rows[name] = f"{statistics.median(took_ms):,.1f}{worst}"
        click.echo(f"{name}: {self.rows[name]} ms", err=True)


async def time_reads(timer: Timer, client: AsyncClient, roster: Roster) -> None:
    rng = np.random.default_rng(1)
    records = rng.integers(len(roster.owners), size=REPEATS).tolist()
    people = np.unique(roster.owners[records]).tolist()
    await timer.time(
        "get a record",
        records,
        lambda number: client.get_record(TENANT, record_id(number)),
        lambda number, record: record.subjects == [subject_id(int(roster.owners[number]))],
    )
    await timer.time(
        "get a summary",
        rng.integers(len(roster.summaries), size=REPEATS).tolist(),
        lambda index: client.get_artifact(TENANT, summary_id(index)),
        lambda index, summary: set(find_records(summary.text.encode())[1]) == set(roster.summaries[index]),
    )
    for name, cases in (("lineage of a person", people), ("lineage of the widest person", [WIDE_PERSON] * 5)):
        await timer.time(
            name,
            cases,
            lambda person: client.lineage(TENANT, subject=subject_id(person)),
            lambda person, found: (
                set(found.records) == set(map(record_id, np.flatnonzero(roster.owners == person).tolist()))
            ),
        )
    await timer.time(
        "preview of 100 people",
        [np.unique(roster.owners)[:100].tolist()] * 3,
        lambda many: client.preview(TENANT, *map(subject_id, many)),
        lambda many, reaches: [reach.records for reach in reaches] == np.bincount(roster.owners)[many].tolist(),
    )


async def time_suggest(timer: Timer, client: AsyncClient, count: int) -> None:
    """A tenant of its own, with a different phrase on every second record."""
    phrases = [f"order {number // 2:07d}" for number in range(count // 2 * 2)]
    records = (Record(f"r{n}", [f"p{n // 12}"], [Chunk("", [1.0, 0.0])], [text]) for n, text in enumerate(phrases))
    await client.put_records(PHRASED, records)
    for name, prefix in (("suggest, short prefix", "o"), ("suggest, long prefix", "order 000012")):
        await timer.time(
            name,
            [prefix] * REPEATS,
            lambda prefix: client.suggest(PHRASED, prefix),
            lambda prefix, reply: [(s.text[: len(prefix)], s.count) for s in reply.suggestions] == [(prefix, 2)] * 10,
        )


async def time_jobs(timer: Timer, client: AsyncClient, count: int) -> None:
    """Leases from a backlog of `count` jobs with one input each."""
    jobs = (Artifact(f"j{n}", "note", [Parent(record_id(n))], recipe=OUTSIDE) for n in range(count))
    await client.put_artifacts(TENANT, jobs)
    leases = []

    async def lease(_: int) -> list:
        leases.append(await client.lease_jobs([OUTSIDE], count=10, lease_s=600))
        return leases[-1]

    await timer.time("lease 10 jobs", range(20), lease, lambda _, jobs: [len(job.inputs) for job in jobs] == [1] * 10)
    await timer.time(
        "complete 10 jobs",
        leases,
        lambda jobs: client.complete_jobs(JobResult(job.token, [JobOutput("a note")]) for job in jobs),
        lambda _, statuses: statuses == ["stored"] * 10,
    )


async def time_erasures(timer: Timer, client: AsyncClient, roster: Roster, count: int) -> None:
    """After `count` erasures, of which up to a twentieth of the tenant's people had data."""
    people = np.unique(roster.owners)[1::20].tolist()
    erasing = await client.erase(TENANT, *map(subject_id, people), *(f"nobody{n}" for n in range(count - len(people))))
    await erasing.wait()
    ids = erasing.ids[:: count // REPEATS]

    async def first_page(filters: dict) -> list:
        listing = client.erasures(page_size=100, **filters)
        return [await anext(listing) for _ in range(100)]

    await timer.time("status", ids, client.erasure, lambda id_, found: (found.id, found.state) == (id_, "complete"))
    await timer.time("certificate", ids, client.certificate, lambda id_, certificate: certificate["erasure"] == id_)
    for name, filters in (("list 100", {}), ("list 100, filtered", {"tenant": TENANT, "state": "complete"})):
        await timer.time(name, [filters] * 20, first_page, lambda _, page: {e.id for e in page} <= set(erasing.ids))
    await timer.time(
        "count by state", ["complete"] * 20, lambda state: client.count_erasures(state=state), lambda _, n: n == count
    )


async def time_operations(timer: Timer, client: AsyncClient, cluster: LocalCluster, workload: Workload) -> None:
    last = workload.block(workload.tenants - 1, 0)

    async def searchable_on(nodes: Sequence[int]) -> bool:
        await asyncio.to_thread(cluster.wait_healthy)
        async with AsyncClient(cluster.client_toml, urls=[cluster.urls[nodes[0]]]) as direct:
            reply = await direct.search(tenant_name(last.tenant), vector=last.vectors[0])
        return reply.hits[0].text == last.text(0)

    async def restart(nodes: Sequence[int]) -> bool:
        for node in nodes:
            cluster.kill(node)
        for node in nodes:
            cluster.start(node)
        return await searchable_on(nodes)

    await timer.time("snapshot", [None], lambda _: client.create_snapshot(), lambda _, made: made.state == "ready")
    snapshots = [snapshot.id for snapshot in await client.snapshots()][:1]
    await timer.time("rebuild every replica", snapshots, client.rebuild, lambda _, done: done.state == "done")
    await timer.time("restart one node, until healthy", [[0]], restart, lambda _, found: found)
    await timer.time("restart all nodes, until healthy", [[0, 1, 2]], restart, lambda _, found: found)


async def time_all(cluster: LocalCluster, workload: Workload) -> dict[str, str]:
    plan = Plan(workload, cluster.client_toml, 1, "vector", 1, 1, 1, 1, False, 0, None, processes=4)
    async with Crew(plan.processes) as crew:
        await loading.load(plan, crew)
    timer, roster = Timer(), Roster(workload, 0)
    async with plan.client() as client:
        await time_reads(timer, client, roster)
        await time_suggest(timer, client, len(roster.owners))
        await time_jobs(timer, client, len(roster.owners) // 10)
        await time_erasures(timer, client, roster, workload.chunks // 100)
        await time_operations(timer, client, cluster, workload)
    return timer.rows


@click.command(help=__doc__)
@click.option("--chunks", type=click.IntRange(40_000), default=100_000, help="Of the small cluster.")
@click.option("--dim", default=64)
def main(chunks: int, dim: int) -> None:
    columns = []
    for size in (chunks, 10 * chunks):
        with tempfile.TemporaryDirectory() as folder, LocalCluster(Path(folder, "c"), purge_interval_s=1) as cluster:
            cluster.wait_healthy()
            columns.append(uvloop.run(time_all(cluster, Workload(size, TENANTS, dim))))
    click.echo(f"| median ms | {chunks:,} chunks | {10 * chunks:,} chunks |\n| --- | --- | --- |")
    for name, small in columns[0].items():
        click.echo(f"| {name} | {small} | {columns[1][name]} |")


if __name__ == "__main__":
    main()
