"""Times erasures in the largest tenant of a cluster filled by `efface bench --stage load`, and watches for pauses.

    python experiments/benchmarks/big_shard.py DIR/client.toml --chunks N --tenants N STEP...

A step is a number of people to erase in one go, or `leave` to erase the whole tenant. All the while a record of
another tenant is read, which the store process has to answer. `efface bench` counts these erasures as losses, so run
it first.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from datetime import datetime
from itertools import islice
from pathlib import Path

import click
import numpy as np
import uvloop

from efface.api.schemas import Chunk, Record, Target
from efface.base.errors import Unavailable
from efface.bench import meters
from efface.bench.people import people_starts, subject_id
from efface.bench.workload import Workload, tenant_name
from efface.client import AsyncClient

TENANT = tenant_name(0)
NEIGHBOUR = "neighbour"
POLL_S = 0.005
MB = 1e6


@contextlib.asynccontextmanager
async def watching(client: AsyncClient) -> AsyncIterator[list[float]]:
    """Gives how long each read of a neighbour's record took."""
    waits_s: list[float] = []

    async def read() -> None:
        while True:
            began = time.monotonic()
            with contextlib.suppress(Unavailable):
                await client.get_record(NEIGHBOUR, "r")
            waits_s.append(time.monotonic() - began)
            await asyncio.sleep(POLL_S)

    await client.put_records(NEIGHBOUR, [Record("r", ["neighbour"], [Chunk("text")])])
    reading = asyncio.create_task(read())
    try:
        yield waits_s
        await client.get_record(NEIGHBOUR, "r")
    finally:
        reading.cancel()


async def erase(client: AsyncClient, targets: list[Target]) -> str:
    began = time.time()
    erasing = await client.erase(TENANT, *targets)
    blocked_s = time.time() - began
    last = max(await erasing.wait(), key=lambda erasure: erasure.completed_at or "")
    at = {step.state: datetime.fromisoformat(step.at).timestamp() for step in last.timeline}
    purge_s, verify_s = at["verifying"] - at["purging"], at["complete"] - at["verifying"]
    complete_s = at["complete"] - began
    if complete_s < 0:
        return "had been erased before"
    return f"blocked {blocked_s:.3f} s, purge {purge_s:.2f} s, verify {verify_s:.2f} s, complete {complete_s:.1f} s"


async def measure(client_toml: Path, workload: Workload, steps: tuple[str, ...]) -> None:
    people = iter((1 + np.random.default_rng().permutation(people_starts(workload)[1] - 1)).tolist())
    async with AsyncClient(client_toml) as client:
        for step in steps:
            before = await meters.read(client_toml)
            async with watching(client) as waits_s:
                if step == "leave":
                    told = await erase(client, [Target(everything=True)])
                else:
                    told = await erase(client, [Target(subject=subject_id(n)) for n in islice(people, int(step))])
            after = await meters.read(client_toml)
            cpu_s, written, read = (
                meters.growth(before, after, name)
                for name in (meters.CPU_S, "efface_purge_bytes_written_total", "efface_verified_bytes_total")
            )
            p99_ms, longest_ms = 1000 * np.percentile(waits_s, [99, 100])
            click.echo(f"{step}: {told}; CPU {cpu_s:.1f} s; MB written {written / MB:.2f}, verified {read / MB:.0f}")
            click.echo(f"  a neighbour's read: p99 {p99_ms:.0f} ms, longest {longest_ms:.0f} ms")
            while meters.total(await meters.read(client_toml), meters.JOBS_WAITING):
                await asyncio.sleep(0.5)


@click.command(help=__doc__)
@click.argument("client_toml", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.argument("steps", nargs=-1, required=True)
@click.option("--chunks", default=16_700_000, help="As it was loaded.")
@click.option("--tenants", default=1, help="As it was loaded.")
def main(client_toml: Path, steps: tuple[str, ...], chunks: int, tenants: int) -> None:
    uvloop.run(measure(client_toml, Workload(chunks, tenants), steps))


if __name__ == "__main__":
    main()
