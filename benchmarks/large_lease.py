"""What one lease of a summary with 10,000 parents of 1,024 dimensions costs the node that answers it.

python benchmarks/large_lease.py
"""

import asyncio
import multiprocessing
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import psutil

from efface.api.schemas import Artifact, Chunk, Parent, Record
from efface.client import AsyncClient, Client
from efface.node.local import LocalCluster

PARENTS, DIM, BATCH = 10_000, 1024, 500


def peaks_mb(nodes: LocalCluster) -> list[float]:
    statuses = (Path(f"/proc/{one.pid}/status").read_text() for one in psutil.Process(nodes.pid(0)).children())
    return [int(status.partition("VmHWM:")[2].split()[0]) / 1000 for status in statuses]


async def run(nodes: LocalCluster, client: AsyncClient) -> None:
    vectors = np.random.default_rng(0).standard_normal((PARENTS, DIM), np.float32)
    vectors /= np.linalg.norm(vectors, axis=1)[:, None]
    for first in range(0, PARENTS, BATCH):
        numbers = range(first, first + BATCH)
        await client.put_records("t", [Record(f"r{n}", ["p"], [Chunk("text", vectors[n].tobytes())]) for n in numbers])
    await client.put_records("neighbour", [Record("r", ["p"], [Chunk("word")])])
    await asyncio.sleep(5)
    before = peaks_mb(nodes)
    for base64 in True, False:
        await client.put_artifacts("t", [Artifact(str(base64), "s", [Parent(f"r{n}") for n in range(PARENTS)], "own")])
        # In a process of its own, since reading the reply would hold this one's searches up.
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
            leasing = asyncio.wrap_future(pool.submit(lease, nodes.client_toml, base64))
            longest_s = 0.0
            while not leasing.done():
                began_s = time.monotonic()
                await client.search("neighbour", f"word {began_s}")
                longest_s = max(longest_s, time.monotonic() - began_s)
                await asyncio.sleep(0.01)
        if not np.allclose(leasing.result(), vectors, rtol=0, atol=1e-6):
            raise SystemExit("the job's vectors are wrong")
        grown_mb = max(now - then for now, then in zip(peaks_mb(nodes), before, strict=True))
        print(f"base64={base64}: a process grew by {grown_mb:.0f} MB at most, and a search took {longest_s:.2f} s")


def lease(client_toml: Path, base64: bool) -> list[object]:
    with Client(client_toml) as client:
        [job] = client.lease_jobs(["own"], lease_s=600, base64=base64)
    return [
        np.frombuffer(v, "<f4") if isinstance(v, bytes) else np.array(v, "<f4")
        for v in (one.vector for one in job.inputs)
    ]


async def main() -> None:
    settings = {"workers": 1, "stores": 1, "builtin_workers": False}
    with tempfile.TemporaryDirectory() as folder, LocalCluster(Path(folder), nodes=1, shards=1, **settings) as nodes:
        async with AsyncClient(nodes.client_toml) as client:
            await run(nodes, client)


if __name__ == "__main__":
    asyncio.run(main())
