"""The CPU that it takes to rebuild the reference workload's summaries after its burst, and nothing else.

    python benchmarks/rebuilding_summaries.py [--scale 0.1] [--dim 64]

The workers are stopped until the erasures are certified. Every summary is then checked.
"""

import asyncio
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import click
import numpy as np
from summaries import cpu_s_by_process

from efface.api.schemas import Settings
from efface.bench import meters
from efface.bench.crew import each
from efface.bench.people import Roster, subject_id, summary_id
from efface.bench.workload import Workload, record_id, tenant_name
from efface.client import AsyncClient
from efface.node.local import LocalCluster

ERASED_SHARE = 0.1  # of the people, as in the reference burst
IDLE_S, IDLE_CORES = 2.0, 0.4
REBUILT = "efface_summaries_rebuilt_total"


async def rebuild(nodes: LocalCluster, workload: Workload, round_: int) -> None:
    rosters = [Roster(workload, tenant) for tenant in range(workload.tenants)]
    step = round(1 / ERASED_SHARE)

    async def total(name: str) -> float:
        return meters.total(await meters.read(nodes.client_toml), name)

    async def erase(roster: Roster) -> None:
        if people := [person for person in np.unique(roster.owners).tolist() if person % step == round_]:
            await (await client.erase(tenant_name(roster.tenant), *map(subject_id, people))).wait()

    async def check(roster: Roster) -> None:
        for at, numbers in enumerate(roster.summaries):
            found = await client.get_artifact(tenant_name(roster.tenant), summary_id(at))
            left = numbers[roster.owners_of(numbers) % step > round_].tolist()
            if (found.text if found else "") != " ".join(map(record_id, left)):
                raise click.ClickException("a summary is wrong")

    def used_s() -> float:
        return sum(cpu_s_by_process(nodes).values())

    async with AsyncClient(nodes.client_toml) as client:
        await client.put_settings(Settings(builtin_workers=False))
        await each(rosters, erase, 64)
        rebuilt, before_s, is_idle = await total(REBUILT), used_s(), False
        while not is_idle:
            await asyncio.sleep(IDLE_S)
            is_idle, before_s = used_s() - before_s < IDLE_CORES * IDLE_S, used_s()
        began_s = time.monotonic()
        await client.put_settings(Settings(builtin_workers=True))
        while (await client.backlogs()).recipes:
            await asyncio.sleep(0.2)
        took_s, cpu_s, rebuilt = time.monotonic() - began_s, used_s() - before_s, await total(REBUILT) - rebuilt
        print(f"{rebuilt:,.0f} in {took_s:.1f} s and {cpu_s:.2f} CPU-seconds: {cpu_s / rebuilt * 1e3:.2f} ms each")
        await each(rosters, check, 8)


@click.command()
@click.option("--scale", default=0.1)
@click.option("--dim", default=64)
@click.option("--rounds", default=2)
def main(scale: float, dim: int, rounds: int) -> None:
    workload = Workload(round(4_000_000 * scale) // (1 if dim <= 64 else 2), round(1000 * scale), dim)
    with tempfile.TemporaryDirectory() as folder, LocalCluster(Path(folder), shards=3, workers=1, stores=1) as nodes:
        options = f"--chunks {workload.chunks} --tenants {workload.tenants} --dim {dim} --stage load --cluster"
        subprocess.run(
            [sys.executable, "-m", "efface", "bench", *options.split(), nodes.client_toml],
            check=True,
            capture_output=True,
        )
        for round_ in range(rounds):
            asyncio.run(rebuild(nodes, workload, round_))


if __name__ == "__main__":
    main()
