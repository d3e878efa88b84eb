"""What a write costs three replicas, from its HTTP body to their disks: in bulk, and in small calls.

    python benchmarks/writes.py [--profile helpdesk] [--dim 384] [--words 16] [--chunks 200000] [--set stores=8]

The requests are made beforehand, so that the client takes little of the machine. The bulk figure lasts until the
indexes are built. What an idle cluster costs is taken off the small calls, and given beside them.
"""

import argparse
import asyncio
import os
import tempfile
import time
from collections import Counter
from dataclasses import replace
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import psutil

from efface import Client
from efface.api.schemas import Target, WriteRecords, WriteResults
from efface.bench.crew import each
from efface.bench.people import owners_of
from efface.bench.profiles import PROFILES
from efface.bench.workload import CHUNKS_PER_RECORD, Records, Workload, tenant_name
from efface.bench.writes import as_requests
from efface.cli.cluster import split_settings
from efface.client.access import find_nodes
from efface.client.transport import AsyncioTransport
from efface.node.local import LocalCluster

KINDS = ("serve", "store", "other")
IDLE_CORES = 0.3
RETRY_S = 0.1

Call = tuple[int, bytes, list[int]]  # the tenant, the body and the numbers of its records


def cpu_s(cluster: LocalCluster) -> Counter[str]:
    spent = Counter[str]()
    for node in range(len(cluster.configs)):
        for process in psutil.Process(cluster.pid(node)).children(recursive=True):
            name = process.name().removeprefix("efface-").rstrip("0123456789")
            spent[name if name in KINDS else "other"] += sum(process.cpu_times()[:2])
    return spent


def call_of(workload: Workload, records: Records) -> Call:
    request = WriteRecords(as_requests(records, owners_of(workload, records.numbers)), seen="*")
    return records.tenant, msgspec.json.encode(request), records.numbers.tolist()


class Writer:
    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster, self._nodes = cluster, find_nodes(cluster.client_toml, None, None, None)
        self._transport = AsyncioTransport()
        self._written: dict[int, set[int]] = {}
        self._put_off = 0

    async def _send(self, call: Call) -> None:
        tenant, body, numbers = call
        node, path = self._nodes[numbers[0] % len(self._nodes)], f"/v1/tenants/{tenant_name(tenant)}/records".encode()
        head = b"POST %b HTTP/1.1\r\n%bContent-Length: %d\r\n\r\n" % (path, node.headers, len(body))
        while True:  # a cluster that is sent more than it can take puts calls off, wholly or in part
            if (reply := await self._transport.exchange(node, head + body, 30)).status != 429:
                assert reply.status == 200, reply.body
                statuses = [result.status for result in msgspec.json.decode(reply.body, type=WriteResults).results]
                if "unavailable" not in statuses:
                    break
            self._put_off += 1
            await asyncio.sleep(RETRY_S)
        assert statuses == ["stored"] * len(numbers), set(statuses)
        self._written.setdefault(tenant, set()).update(numbers)

    async def in_bulk(self, calls: list[Call], at_once: int) -> None:
        before, began_s = cpu_s(self._cluster), time.monotonic()
        await each(calls, self._send, at_once)
        chunks = CHUNKS_PER_RECORD * sum(len(numbers) for _, _, numbers in calls)
        rate, last = chunks / (time.monotonic() - began_s), before
        while ((now := cpu_s(self._cluster)) - last)["store"] > IDLE_CORES:
            last = now
            await asyncio.sleep(1)
        self._show(f"bulk, at {rate:,.0f} chunks a second", now - before, chunks / 1e6, "us a chunk")

    async def steadily(self, calls: list[Call], seconds: float) -> None:
        async def timed(call: Call, due_s: float) -> float:
            await self._send(call)
            return 1000 * (time.monotonic() - due_s)

        before, began_s, sent = cpu_s(self._cluster), time.monotonic(), []
        for place, call in enumerate(calls):
            await asyncio.sleep((due_s := began_s + place * seconds / len(calls)) - time.monotonic())
            sent.append(asyncio.create_task(timed(call, due_s)))
        p50, p99 = np.percentile(await asyncio.gather(*sent), [50, 99])
        took_s, after = time.monotonic() - began_s, cpu_s(self._cluster)
        await asyncio.sleep(took_s)
        idle, name = cpu_s(self._cluster) - after, f"small calls, p50 {p50:.1f} ms, p99 {p99:.0f} ms"
        self._show(name, after - before - idle, len(calls) / 1000, "ms a call")
        self._show("idle", idle, took_s, "cores")

    def _show(self, name: str, spent: Counter[str], divisor: float, unit: str) -> None:
        parts = ", ".join(f"{kind} {spent[kind] / divisor:.3g}" for kind in KINDS)
        print(f"{name}: {spent.total() / divisor:.3g} {unit} ({parts})", flush=True)

    def check(self) -> None:
        self._transport.close()
        print(f"calls that were put off and sent again: {self._put_off}")
        with Client(self._cluster.client_toml) as client:
            for tenant, numbers in self._written.items():
                [reach] = client.preview(tenant_name(tenant), Target(everything=True))
                assert (reach.records, reach.chunks) == (len(numbers), len(numbers) * CHUNKS_PER_RECORD)


def bulk_calls(workload: Workload) -> list[Call]:
    """Shuffled, so that all shards are written to at once."""
    calls = [call_of(workload, block) for tenant in range(workload.tenants) for block in workload.blocks(tenant)]
    return [calls[at] for at in np.random.default_rng(0).permutation(len(calls))]


async def measure(cluster: LocalCluster, workload: Workload, calls: int, seconds: float, at_once: int) -> None:
    writer = Writer(cluster)
    await writer.in_bulk(bulk_calls(workload), at_once)
    await writer.steadily([call_of(workload, workload.written(call)) for call in range(calls)], seconds)
    writer.check()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--profile", choices=PROFILES, default="reference")
    parser.add_argument("--dim", type=int)
    parser.add_argument("--words", type=int, help="in a chunk")
    parser.add_argument("--chunks", type=int, default=200_000)
    parser.add_argument("--tenants", type=int, default=50)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--write-rate", type=float, help="chunks a second, in the small calls")
    parser.add_argument("--at-once", type=int, default=2 * len(os.sched_getaffinity(0)))
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
    given = parser.parse_args()
    profile = PROFILES[given.profile]
    workload = profile.workload(given.chunks, given.tenants, given.dim or profile.workload().dim)
    workload = workload if given.words is None else replace(workload, words=given.words)
    chunks = given.seconds * (given.write_rate or profile.chunk_writes_per_s)
    settings: dict[str, Any] = {"snapshot_interval_s": 0} | split_settings(given.set)
    with tempfile.TemporaryDirectory() as folder, LocalCluster(Path(folder), **settings) as cluster:
        cluster.wait_healthy()
        with Client(cluster.client_toml) as client:
            for tenant in range(workload.tenants):
                client.put_tenant(tenant_name(tenant), dim=workload.dim)
        calls = int(chunks / CHUNKS_PER_RECORD / workload.records_per_call)
        asyncio.run(measure(cluster, workload, calls, given.seconds, given.at_once))


if __name__ == "__main__":
    main()
