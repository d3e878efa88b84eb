"""What a help desk's writes and searches cost each kind of process, at the rates that one process gets at full size.

    python experiments/benchmarks/help_desk.py [--shards 2] [--set stores=2] [--writes 75] [--searches 1000]

Searches all go to the first node. Several of these may run side by side, and `--start-at` makes their phases agree.
"""

import argparse
import asyncio
import itertools
import os
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy as np
import psutil
import uvloop

from efface import AsyncClient
from efface.bench.connections import Call, Pool
from efface.bench.crew import each
from efface.bench.helpdesk import questions, tickets
from efface.bench.helpdesk.tickets import HelpDesk
from efface.bench.people import owners_of
from efface.bench.workload import tenant_name
from efface.bench.writes import as_requests
from efface.cli.cluster import split_settings
from efface.client.access import find_nodes
from efface.node.local import LocalCluster


def spent(cluster):
    """Seconds on a CPU and wake-ups, by kind. A store's threads count apart."""
    cpu_s, wakes = Counter(), Counter()
    for node in range(3):
        for process in psutil.Process(cluster.pid(node)).children(recursive=True):
            name = process.name().removeprefix("efface-")
            kind = name.rstrip("0123456789")
            kind = name if kind == "serve" and not node else kind
            for thread in os.listdir(f"/proc/{process.pid}/task"):
                on_cpu_ns, _, count = Path(f"/proc/{process.pid}/task/{thread}/schedstat").read_text().split()
                its = "threads" if kind == "store" and int(thread) != process.pid else kind
                cpu_s[its] += int(on_cpu_ns) / 1e9
                wakes[its] += int(count)
    return cpu_s, wakes


async def measured(cluster, name, rate, seconds, latencies, scale):
    (cpu_s, wakes), began_s = await asyncio.to_thread(spent, cluster), time.monotonic()
    latencies.clear()
    await asyncio.sleep(seconds)
    (cpu_after, wakes_after), count = await asyncio.to_thread(spent, cluster), rate * (time.monotonic() - began_s)
    used = {kind: (cpu_after[kind] - cpu_s[kind]) * scale / count for kind in sorted(cpu_after)}
    parts = " ".join(f"{kind} {value:.3g}" for kind, value in used.items())
    p50, p99 = np.percentile(latencies or [0], [50, 99]) * 1000
    woken = (wakes_after.total() - wakes.total()) / count
    print(
        f"{given.name} {name}: {sum(used.values()):.4g} ({parts}) wakes {woken:.1f} p50 {p50:.0f} p99 {p99:.0f}",
        flush=True,
    )


async def keep_writing(client, workload, latencies):
    async def write(tenant, records, due_s):
        assert (await client.put_records(tenant, records))[0].status == "stored"
        latencies.append(time.monotonic() - due_s)

    due_s, rng = time.monotonic(), np.random.default_rng(0)
    async with asyncio.TaskGroup() as tasks:
        for call in itertools.count():
            new = workload.written(call)
            records = as_requests(new, owners_of(workload, new.numbers))
            await asyncio.sleep((due_s := due_s + rng.geometric(given.writes / 300) / 300) - time.monotonic())
            tasks.create_task(write(tenant_name(new.tenant), records, due_s))


async def keep_searching(cluster, workload, asked, latencies):
    def settle(call, status, _):
        latencies.append(time.monotonic() - call.due if status == 200 else 9)

    nodes, rng = find_nodes(cluster.client_toml, None, None, None), np.random.default_rng(0)
    pool, due_s = Pool(nodes[:1], [[0]] * workload.tenants, settle), time.monotonic() + 0.5
    keepers = pool.keep_connected([given.searches // 10])
    try:
        for tenant, body in itertools.cycle(asked):
            if (due_s := due_s + rng.exponential(1 / given.searches)) > time.monotonic():
                await asyncio.sleep(due_s - time.monotonic())
            head = b"POST /v1/tenants/%b/search HTTP/1.1\r\n%b" % (tenant_name(tenant).encode(), nodes[0].headers)
            pool.send(Call(b"%bcontent-length: %d\r\n\r\n%b" % (head, len(body), body), tenant, due_s))
    finally:
        for keeper in keepers:
            keeper.cancel()


async def run(cluster, workload):
    async def load(block):
        await client.put_records(tenant_name(block.tenant), as_requests(block, owners_of(workload, block.numbers)))

    urls = cluster.urls[:1] if given.searches else None
    async with AsyncClient(cluster.client_toml, urls=urls) as client:
        await client.put_tenant(tenant_name(0), shards=given.shards, dim=workload.dim)
        await each((block for tenant in range(workload.tenants) for block in workload.blocks(tenant)), load, 8)
        stream = itertools.islice(questions.stream(workload, np.random.default_rng(1)), 10 * given.searches)
        asked = [(question.tenant, question.body()) for question, _ in stream]
        await asyncio.sleep(max(given.start_at - time.time(), 3))
        print(given.name, "nodes", *map(cluster.pid, range(3)), flush=True)
        await measured(cluster, "idle, cores", 1, 3, [], 1)
        latencies, loads = [], []
        if given.writes:
            loads.append(asyncio.create_task(keep_writing(client, workload, latencies)))
            await asyncio.sleep(4)
            for _ in range(0 if given.searches else given.turns):
                await measured(cluster, "write, ms", given.writes, given.seconds, latencies, 1e3)
        if given.searches:
            loads.append(asyncio.create_task(keep_searching(cluster, workload, asked, latencies := [])))
            await asyncio.sleep(6)
            for _ in range(given.turns):
                await measured(cluster, "search, us", given.searches, given.seconds, latencies, 1e6)
        for task in loads:
            assert task.cancel(), task.exception()
        await asyncio.wait(loads)


parser = argparse.ArgumentParser(description=__doc__)
defaults = {"shards": 2, "chunks": 40_000, "writes": 75, "searches": 0, "hot": 100}
for option, default in (defaults | {"turns": 3, "seconds": 8, "start_at": 0}).items():
    parser.add_argument("--" + option.replace("_", "-"), type=int, default=default)
parser.add_argument("--name", default="")
parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
given = parser.parse_args()
tickets.HOT_TICKETS = given.hot
settings = {"snapshot_interval_s": 0, "stores": given.shards, "workers": 1} | split_settings(given.set)
with tempfile.TemporaryDirectory() as folder, LocalCluster(Path(folder), 3, given.shards, **settings) as cluster:
    cluster.wait_healthy()
    uvloop.run(run(cluster, HelpDesk(given.chunks, given.chunks // 200)))
