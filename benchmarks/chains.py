"""A rolling summary on a local cluster: what its lineage weighs, and how soon it is back after an erasure."""

import asyncio
import tempfile
import time
from pathlib import Path

import click
import numpy as np

from efface.bench import meters
from efface.client import Artifact, AsyncClient, Parent
from efface.node.local import LocalCluster

TENANT = "chain"


async def run(nodes: LocalCluster, links: int, each: int, scattered: bool) -> None:
    async def total(name: str) -> float:
        return meters.total(await meters.read(nodes.client_toml), name)

    async def lineage_mb() -> np.ndarray:
        await asyncio.sleep(2)
        sizes = [await total(f'efface_lineage_bytes{{where="{where}"}}') for where in ("memory", "disk")]
        return np.array(sizes) / len(nodes.configs) / 1e6

    async with AsyncClient(nodes.client_toml) as client:
        chunks = [{"text": "a few words", "vector": [1.0] * 16}]
        records = ({"id": f"r{n}", "subjects": [f"p{n}"], "chunks": chunks} for n in range(links * each))
        await client.put_records(TENANT, records)
        numbers = np.random.default_rng(0).permutation(links * each) if scattered else np.arange(links * each)
        before, last = await lineage_mb(), []
        for link, own in enumerate(numbers.reshape(links, each).tolist()):
            parents = [*(Parent(record=f"r{n}") for n in own), *last]
            [result] = await client.put_artifacts(
                TENANT, [Artifact(f"a{link}", "rolling", parents, "summary", "x", [1] * 16)]
            )
            last = [Parent(artifact=result.id, version=result.version)]
        print(
            "lineage of the chain: {:.2f} MB in memory, {:.2f} on disk".format(*await lineage_mb() - before), flush=True
        )
        cpu_s, began_s = await total(meters.CPU_S), time.monotonic()
        await client.erase(TENANT, f"p{numbers[0]}")
        while not await client.get_artifact(TENANT, last[0].artifact):
            await asyncio.sleep(0.1)
        took_s, cpu_s = time.monotonic() - began_s, await total(meters.CPU_S) - cpu_s
        print(f"the last link is back after {took_s:.1f} s; {cpu_s / links * 1000:.1f} ms of CPU a link on all nodes")


@click.command()
@click.option("--links", default=1000)
@click.option("--each", default=200, help="Records a link.")
@click.option("--scattered", is_flag=True, help="Draw each link's records from the whole tenant.")
def main(links: int, each: int, scattered: bool) -> None:
    with tempfile.TemporaryDirectory() as folder, LocalCluster(Path(folder), shards=1, builtin_workers=True) as nodes:
        asyncio.run(run(nodes, links, each, scattered))


main()
