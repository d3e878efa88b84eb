"""What a search costs one real node whose rows are on disk, with its files in the page cache and out of it.

python experiments/benchmarks/rows_on_disk.py FOLDER [--rate 1000] [--seconds 8] [--kept 1 --kept 0.33 --kept 0]

The first run loads the folder as `--model` says, and later ones, of any commit, use it again.
 `--kept` is the share of each file that
stays in the page cache: the rest is dropped four times a second. The quantiles are of the searches that were served.
"""

import argparse
import asyncio
import base64
import json
import os
import subprocess
import sys
import threading
import time
from pathlib import Path

import numpy as np
import psutil
import uvloop

from efface.bench.workload import Workload, tenant_name
from efface.node.local import LocalCluster, NodeGroup

MODELS = {  # the workload; nodes and shards; more options of the load
    "wide": (Workload(500_000, 100, 384), 1, 1, ""),
    "narrow": (Workload(6_000_000, 3333, 8), 1, 2, "--words 0 --least-text"),
    "spread": (Workload(3_000_000, 1, 8), 6, 12, "--words 0 --least-text --shard-chunks 250000"),
}


def load(folder: Path, model: str) -> None:
    workload, nodes, shards, more = MODELS[model]
    with LocalCluster(folder, nodes, shards, workers=1, stores=2, index_memory_mb=1) as cluster:
        cluster.wait_healthy()
        sizes = f"--chunks {workload.chunks} --tenants {workload.tenants} --dim {workload.dim} {more}"
        command = f"-m efface bench --cluster {cluster.client_toml} --stage load --no-snapshot {sizes}"
        command += " --summaries-per-record 0"
        subprocess.run([sys.executable, *command.split()], stdout=subprocess.DEVNULL)
        cluster.stop()


def keep_dropping(folder: Path, kept: float, stop: threading.Event) -> None:
    files = [path.open("rb") for path in folder.rglob("*.seg")]
    for file in files:
        while file.read(1 << 20):
            pass
    while kept < 1:
        for file in files:
            os.posix_fadvise(file.fileno(), int(kept * file.tell()), 0, os.POSIX_FADV_DONTNEED)
        if stop.wait(0.25):
            return


async def search(group: NodeGroup, options: argparse.Namespace, seconds: float) -> np.ndarray:
    """Open loop. Returns each search's latency."""
    rate, extra = options.rate, json.loads(options.extra)
    workload, rng, count = MODELS[options.model][0], np.random.default_rng(), int(rate * seconds)
    idle, latencies = asyncio.Queue(), []
    for number in range(options.connections):
        me = group.configs[number % len(group.configs)].me
        idle.put_nowait((me, *await asyncio.open_connection(me.host, me.port)))

    async def one(tenant: int, vector: np.ndarray, due_s: float) -> None:
        me, reader, writer = await idle.get()
        body = json.dumps({"vector": base64.b64encode(vector.astype("<f4")).decode()} | extra)
        head = f"POST /v1/tenants/{tenant_name(tenant)}/search HTTP/1.1\r\nHost: {me.host}:{me.port}\r\n"
        head += f"Authorization: Bearer {group.token}\r\nContent-Type: application/json\r\nContent-Length: {len(body)}"
        writer.write(f"{head}\r\n\r\n{body}".encode())
        answer = (await reader.readuntil(b"\r\n\r\n")).lower()
        reply = await reader.readexactly(int(answer.partition(b"content-length: ")[2].split()[0]))
        latencies.append(time.monotonic() - due_s if reply.count(b'"score"') == 10 else np.inf)
        idle.put_nowait((me, reader, writer))

    asked = zip(workload.query_tenants(rng, count), workload.query_vectors(rng, count), strict=True)
    due_s, tasks = time.monotonic(), []
    for tenant, vector in asked:
        if (due_s := due_s + rng.exponential(1 / rate)) > time.monotonic() + 0.001:
            await asyncio.sleep(due_s - time.monotonic())
        tasks.append(asyncio.create_task(one(tenant, vector, due_s)))
    await asyncio.gather(*tasks)
    return np.array(latencies)


def cpu_s(group: NodeGroup, name: str = "") -> float:
    """Of the processes whose names hold this one."""
    nodes = [psutil.Process(group.pid(node)) for node in range(len(group.configs))]
    processes = [each for node in nodes for each in node.children(recursive=True) if name in each.name()]
    return sum(sum(each.cpu_times()[:2]) for each in processes)


def read_kb(group: NodeGroup) -> float:
    nodes = [psutil.Process(group.pid(node)) for node in range(len(group.configs))]
    return sum(each.io_counters().read_bytes for node in nodes for each in node.children()) / 1000


def outwait_start(group: NodeGroup) -> None:
    """A node reads all its content once after it starts."""
    before_s = 0.0
    while (now_s := cpu_s(group)) - before_s > 0.12 * len(group.configs):
        before_s = now_s
        time.sleep(1.5)
    print("idle", flush=True)


def main(options: argparse.Namespace) -> None:
    if not options.folder.exists():
        load(options.folder, options.model)
    group = NodeGroup(options.folder)
    for node in range(len(group.configs)):
        group.start(node)
    try:
        group.wait_healthy()
        outwait_start(group)
        for kept in options.kept or (1, 0.33, 0):
            threading.Thread(target=keep_dropping, args=(options.folder, kept, stop := threading.Event())).start()
            try:
                uvloop.run(search(group, options, 2))
                began_s, began_kb = np.array([cpu_s(group), cpu_s(group, "serve")]), read_kb(group)
                latencies = uvloop.run(search(group, options, options.seconds))
                each_us, serving_us = ([cpu_s(group), cpu_s(group, "serve")] - began_s) / len(latencies) * 1e6
            finally:
                stop.set()
            p50, p99 = np.quantile(latencies[np.isfinite(latencies)], [0.5, 0.99], method="nearest") * 1e3
            failed = np.isinf(latencies).mean()
            cost = f"{each_us:.0f} us ({serving_us:.0f} in serving)"
            cost += f", {(read_kb(group) - began_kb) / len(latencies):.0f} KB from the disk"
            print(f"kept {kept}: {cost}, p50 {p50:.1f} ms, p99 {p99:.1f} ms, {failed:.1%} failed", flush=True)
    finally:
        group.stop()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--model", choices=MODELS, default="wide")
    parser.add_argument("--rate", type=float, default=1000)
    parser.add_argument("--seconds", type=float, default=8)
    parser.add_argument("--connections", type=int, default=128)
    parser.add_argument("--kept", type=float, action="append")
    parser.add_argument("--extra", default="{}", help="more fields of each search, as JSON")
    main(parser.parse_args())
