"""Runs beside `efface bench` while a zone is lost: a rebuild from the oldest snapshot, and an embedding backlog.

    python experiments/benchmarks/zone_loss.py DIR/client.toml --start-at UNIX_TIME --backlog CHUNKS

Both begin at that time; destroying the zone is up to you. A line of JSON every few seconds follows the cluster. The
last one says when each ended, and the exit code is 0 only if both did, and the cluster is healthy again.
docs/scaling.md has the commands of the whole experiment.
"""

import asyncio
import contextlib
import json
import time
from pathlib import Path
from typing import Any

import click
import uvloop

from efface.api.schemas import Chunk, Record
from efface.base.errors import Unavailable
from efface.bench import meters
from efface.bench.crew import Crew, each
from efface.bench.plan import Clock
from efface.bench.workload import CHUNKS_PER_RECORD, RECORDS_PER_BLOCK
from efface.client import AsyncClient
from efface.shard.jobs.recipes import embed

DIM = 16
TENANTS = 240
PROCESSES = 4
CALLS_AT_ONCE = 8
CALLS_PER_SAMPLE = 10
RETRY_S = 300
LINE_EVERY_S = 5
AWAITED = {"rebuild", "backlog embedded", "healthy"}


def backlog_call(call: int) -> tuple[str, list[Record]]:
    numbers = range(call * RECORDS_PER_BLOCK, (call + 1) * RECORDS_PER_BLOCK)
    return f"backlog-{call % TENANTS}", [
        Record(f"r{n}", [f"p{n}"], [Chunk(f"ticket r{n} part {part} of p{n}") for part in range(CHUNKS_PER_RECORD)])
        for n in numbers
    ]


async def write_backlog(client_toml: Path, calls: range) -> None:
    async with AsyncClient(client_toml, retry_s=RETRY_S) as client:
        await each(calls, lambda call: client.put_records(*backlog_call(call)), CALLS_AT_ONCE)


async def wait_until_embedded(client: AsyncClient, calls: range) -> None:
    """Until a search by vector finds the last record of some calls, and of each tenant's last call."""

    async def wait(call: int) -> None:
        tenant, [*_, record] = backlog_call(call)
        vector, subject = embed(record.chunks[0].text, DIM), record.subjects[0]
        while len((await client.search(tenant, vector=vector, subject=subject)).hits) < CHUNKS_PER_RECORD:
            await asyncio.sleep(1)

    await each(sorted({*calls[::CALLS_PER_SAMPLE], *calls[-TENANTS:]}), wait, CALLS_AT_ONCE)


async def follow(client_toml: Path, client: AsyncClient, clock: Clock, ended_s: dict[str, float]) -> None:
    """Prints the cluster's state until the rebuild and the backlog have ended and it is healthy."""
    before, before_s = await meters.read(client_toml), clock.now()
    while not ended_s.keys() >= AWAITED:
        await asyncio.sleep(clock.until(before_s + LINE_EVERY_S))
        now_s = clock.now()
        nodes = await meters.read(client_toml)
        steady = meters.steady(before, nodes)
        cores = [(nodes[url][meters.CPU_S] - before[url][meters.CPU_S]) / (now_s - before_s) for url in steady]
        line: dict[str, Any] = {
            "at_s": round(now_s),
            "nodes": len(nodes),
            "cores": round(sum(cores)),
            "most_cores": round(max(cores, default=0), 1),
            "most_chunks": round(max((node["efface_chunks"] for node in nodes.values()), default=0)),
            "erasures_open": round(max((node["efface_erasures_open"] for node in nodes.values()), default=0)),
            "jobs": round(meters.total(nodes, meters.JOBS_WAITING)),
            "failovers": round(meters.total(nodes, "efface_failovers_total")),
            "items_loaded": round(meters.total(nodes, "efface_snapshot_items_loaded_total")),
        }
        with contextlib.suppress(Unavailable):
            cluster = await client.cluster()
            line |= {"problems": len(cluster.problems), "changes": len(cluster.changes)}
            if cluster.healthy and "rebuild" in ended_s:
                ended_s.setdefault("healthy", round(now_s))
        print(json.dumps(line | {"ended": list(ended_s)}), flush=True)
        before, before_s = nodes, now_s


async def run(client_toml: Path, start_at: float, backlog: int, within_s: float) -> bool:
    calls, clock = range(backlog // CHUNKS_PER_RECORD // RECORDS_PER_BLOCK), Clock.starting_at(start_at)
    ended_s: dict[str, float] = {}
    outcome: dict[str, Any] = {"rebuild": "running"}

    async def rebuild(snapshot: str) -> None:
        operation = await client.rebuild(snapshot)
        outcome.update(rebuild=operation.state, detail=operation.detail)
        ended_s["rebuild"] = round(clock.now())

    async def write() -> None:
        await asyncio.gather(*(crew.do(write_backlog, client_toml, calls[n::PROCESSES]) for n in range(PROCESSES)))
        ended_s["backlog written"] = round(clock.now())
        await wait_until_embedded(client, calls)
        ended_s["backlog embedded"] = round(clock.now())

    async with Crew(PROCESSES) as crew, AsyncClient(client_toml, retry_s=RETRY_S) as client:
        if not (ready := [snapshot for snapshot in await client.snapshots() if snapshot.state == "ready"]):
            raise click.ClickException("the cluster has no snapshot")
        oldest = min(ready, key=lambda snapshot: snapshot.created_at or "")
        await each(range(TENANTS), lambda number: client.put_tenant(f"backlog-{number}", dim=DIM), CALLS_AT_ONCE)
        await asyncio.sleep(clock.until(0))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(within_s):
                await asyncio.gather(rebuild(oldest.id), write(), follow(client_toml, client, clock, ended_s))
    print(json.dumps(outcome | {"ended_s": ended_s}))
    return outcome["rebuild"] == "done" and ended_s.keys() >= AWAITED


@click.command(help=__doc__)
@click.argument("client_toml", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option("--start-at", type=float, default=time.time)
@click.option("--backlog", type=click.IntRange(0), default=8_000_000, help="Chunks that come without vectors.")
@click.option("--within-s", type=float, default=1800, help="When to give up.")
def main(**given: Any) -> None:
    raise SystemExit(0 if uvloop.run(run(**given)) else 1)


if __name__ == "__main__":
    main()
