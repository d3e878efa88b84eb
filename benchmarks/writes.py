"""What a write costs three replicas, from its HTTP body to their disks: in bulk, and in small calls.

    python benchmarks/writes.py [--dim 384] [--chunks 200000] [--seconds 10] [--set stores=8]

The requests are made beforehand, so that the client takes little of the machine. The bulk figure lasts until the
indexes are built. What an idle cluster costs is given beside the small calls, and is not taken off.
"""

import argparse
import asyncio
import os
import tempfile
import time
from collections import Counter
from pathlib import Path

import msgspec
import numpy as np
import psutil

from efface import Client
from efface.api.schemas import Record, Target, WriteRecords, WriteResults
from efface.bench.crew import each
from efface.bench.people import Roster
from efface.bench.workload import CHUNKS_PER_RECORD, Workload, tenant_name
from efface.bench.writes import RECORDS_PER_CALL, as_requests, new_records, owners_of_new, tenants_of_new
from efface.cli.cluster import split_settings
from efface.client.access import find_nodes
from efface.client.transport import AsyncioTransport
from efface.node.local import LocalCluster

CHUNKS_PER_S = 2000
KINDS = ("serve", "store", "other")

Call = tuple[int, bytes, int]  # the tenant, the body and its records


def cpu_s(cluster: LocalCluster) -> Counter[str]:
    spent = Counter[str]()
    for node in range(len(cluster.configs)):
        for process in psutil.Process(cluster.pid(node)).children(recursive=True):
            name = process.name().removeprefix("efface-").rstrip("0123456789")
            spent[name if name in KINDS else "other"] += sum(process.cpu_times()[:2])
    return spent


def show(name: str, spent: Counter[str], divisor: float, unit: str) -> None:
    parts = ", ".join(f"{kind} {spent[kind] / divisor:.3g}" for kind in KINDS)
    print(f"{name}: {spent.total() / divisor:.3g} {unit} ({parts})", flush=True)


def call_of(tenant: int, records: list[Record]) -> Call:
    return tenant, msgspec.json.encode(WriteRecords(records)), len(records)


async def measure(cluster: LocalCluster, workload: Workload, seconds: float, at_once: int) -> None:
    nodes, transport, written = find_nodes(cluster.client_toml, None, None, None), AsyncioTransport(), Counter[int]()

    async def send(call: Call) -> None:
        tenant, body, count = call
        node, path = nodes[tenant % len(nodes)], f"/v1/tenants/{tenant_name(tenant)}/records".encode()
        head = b"POST %b HTTP/1.1\r\n%bContent-Length: %d\r\n\r\n" % (path, node.headers, len(body))
        reply = await transport.exchange(node, head + body, 30)
        assert reply.status == 200, reply.body
        assert [result.status for result in msgspec.json.decode(reply.body, type=WriteResults).results] == [
            "stored"
        ] * count
        written[tenant] += count

    bulk: list[Call] = []
    for tenant in range(workload.tenants):
        roster = Roster(workload, tenant)
        bulk += [call_of(tenant, as_requests(one, roster.owners_of(one.numbers))) for one in workload.blocks(tenant)]
    small = [
        call_of(int(tenants_of_new(workload, new.numbers)[0]), as_requests(new, owners_of_new(workload, new.numbers)))
        for new in (
            new_records(workload, n) for n in range(int(seconds * CHUNKS_PER_S / CHUNKS_PER_RECORD / RECORDS_PER_CALL))
        )
    ]

    print("bulk begins", flush=True)
    before, began_s = cpu_s(cluster), time.monotonic()
    await each([bulk[at] for at in np.random.default_rng(0).permutation(len(bulk))], send, at_once)
    rate, last = workload.chunks / (time.monotonic() - began_s), before
    while ((now := cpu_s(cluster)) - last)["store"] > 0.15:
        last = now
        await asyncio.sleep(0.5)
    show(f"bulk, at {rate:,.0f} chunks a second", now - before, workload.chunks / 1e6, "us a chunk")

    async def timed(place: int) -> float:
        due_s = began_s + place * seconds / len(small)
        await asyncio.sleep(due_s - time.monotonic())
        await send(small[place])
        return 1000 * (time.monotonic() - due_s)

    before, began_s = cpu_s(cluster), time.monotonic()
    p50, p99 = np.percentile(await asyncio.gather(*map(timed, range(len(small)))), [50, 99])
    show(f"small calls, p50 {p50:.1f} ms, p99 {p99:.0f} ms", (now := cpu_s(cluster)) - before, seconds, "cores")
    await asyncio.sleep(seconds / 2)
    show("idle", cpu_s(cluster) - now, seconds / 2, "cores")
    transport.close()
    with Client(cluster.client_toml) as client:
        for tenant, count in written.items():
            [reach] = client.preview(tenant_name(tenant), Target(everything=True))
            assert (reach.records, reach.chunks) == (count, count * CHUNKS_PER_RECORD)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dim", type=int, default=64)
    parser.add_argument("--chunks", type=int, default=200_000)
    parser.add_argument("--tenants", type=int, default=50)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--at-once", type=int, default=2 * len(os.sched_getaffinity(0)))
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
    given = parser.parse_args()
    workload = Workload(chunks=given.chunks, tenants=given.tenants, dim=given.dim)
    settings = {"snapshot_interval_s": 0} | split_settings(given.set)
    with tempfile.TemporaryDirectory() as folder, LocalCluster(Path(folder), **settings) as cluster:
        with Client(cluster.client_toml) as client:
            for tenant in range(workload.tenants):
                client.put_tenant(tenant_name(tenant), dim=workload.dim)
        asyncio.run(measure(cluster, workload, given.seconds, given.at_once))


if __name__ == "__main__":
    main()
