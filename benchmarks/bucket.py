"""Writes and erasures with the recovery bundle in buckets that are as slow as a cloud's. It needs `minio` on PATH.

    python benchmarks/bucket.py [--nodes 7] [--places 1] [--seconds 30] [--phase 40:0:50] [--phase 40:5:5:away] ...

A phase is its rates of new records, deletions and erasures a second, and optionally what befalls it: the bundle and the
snapshots are `away`, the mirror is (`mirror-away`), or the recorder's node is killed (`kill`) or frozen (`freeze`)
after a third of it. The load is open, each call is sent once, and latency counts from its scheduled time. With
--restore, the cluster is killed at the end of the last phase and restored, and no deletion or erasure may be undone.
"""

import argparse
import asyncio
import contextlib
import http.client
import itertools
import json
import os
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import psutil
import uvloop

from efface import Client
from efface.cli.cluster import split_settings
from efface.client.access import find_nodes
from efface.client.transport import AsyncioTransport
from efface.node import ports
from efface.node.local import LocalCluster, NodeGroup

KEY, SECRET = "efface-test", "efface-test-secret"
BUCKETS = "home", "mirror", "third"
TENANTS, DIM = 24, 64
WARM_UP_S = 1.5
PHASES = ["40:0:0", "0:0:50", "120:0:50", "120:0:50:kill", "120:0:50:freeze", "40:10:10:away"]


class Buckets:
    """One MinIO, with a relay in front of each of its buckets."""

    def __init__(self, folder: Path, count: int, delays: list[str], stack: contextlib.ExitStack) -> None:
        port, reservation = ports.reserve_block()
        stack.enter_context(reservation)
        self._ports = {name: port + 2 + at for at, name in enumerate(BUCKETS[:count])}
        own = {"MINIO_ROOT_USER": KEY, "MINIO_ROOT_PASSWORD": SECRET, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}
        for name in self._ports:
            (folder / "data" / name).mkdir(parents=True)
        addresses = f"--address=127.0.0.1:{port}", f"--console-address=127.0.0.1:{port + 1}"
        commands = [["minio", "server", "--quiet", "--certs-dir=certs", *addresses, "data"]]
        relay = [sys.executable, str(Path(__file__).absolute().with_name("slow_bucket.py"))]
        commands += [[*relay, str(its), str(port), *delays] for its in self._ports.values()]
        for command in commands:
            process = subprocess.Popen(command, cwd=folder, env=os.environ | own, stdout=subprocess.DEVNULL)
            stack.enter_context(process)
            stack.callback(process.kill)
        for its, path in (port, "/minio/health/cluster"), *((its, "/_counts") for its in self._ports.values()):
            while _get(its, path) is None:
                time.sleep(0.2)
        for name, its in self._ports.items():
            suffix = "" if name == "home" else f"__{name.upper()}"
            os.environ[f"AWS_ENDPOINT_URL{suffix}"] = f"http://127.0.0.1:{its}"
            os.environ[f"AWS_ACCESS_KEY_ID{suffix}"], os.environ[f"AWS_SECRET_ACCESS_KEY{suffix}"] = KEY, SECRET
        self.mirrors = [f"s3://{name}/log" for name in BUCKETS[1:count]]

    def tell(self, name: str, path: str = "/_counts") -> Counter[str]:
        return Counter(json.loads(_get(self._ports[name], path) or "{}"))

    def counts(self) -> dict[str, Counter[str]]:
        return {name: self.tell(name) for name in self._ports}


def _get(port: int, path: str) -> bytes | None:
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, 5)) as link, contextlib.suppress(OSError):
        link.request("GET", path)
        reply = link.getresponse()
        return reply.read() if reply.status == 200 else None
    return None


class Load:
    """Record N belongs to person N. Deletions and erasures take the records in the order in which they were stored."""

    def __init__(self, cluster: NodeGroup) -> None:
        self._nodes, self._transport = find_nodes(cluster.client_toml, None, None, None), AsyncioTransport()
        self._numbers, self._random = itertools.count(), np.random.default_rng(0)
        self._recent = defaultdict[int, bytes](lambda: secrets.token_hex(16).encode())
        self.living, self.gone, self.usable = list[int](), list[int](), self._nodes

    def _record(self, number: int) -> dict[str, object]:
        chunk = {"text": f"ticket {number} " + "words " * 16, "vector": self._random.normal(size=DIM).round(3).tolist()}
        return {"id": f"r{number}", "subjects": [f"p{number}"], "chunks": [chunk]}

    async def _send(self, number: int, what: str, body: object) -> bytes | None:
        node, data = self.usable[number // TENANTS % len(self.usable)], json.dumps(body).encode()
        path = f"/v1/tenants/t{number % TENANTS}/{what}".encode()
        turn = int(time.monotonic() / 20)  # as the clients do, so that no call waits for a look at the bundle
        headers = node.headers + b"Efface-Recent: %b, %b\r\n" % (self._recent[turn], self._recent[turn + 1])
        head = b"POST %b HTTP/1.1\r\n%bContent-Length: %d\r\n\r\n" % (path, headers, len(data))
        with contextlib.suppress(Exception):
            reply = await self._transport.exchange(node, head + data, 15)
            return reply.body if reply.status == 200 else None
        return None

    async def fill(self, count: int) -> None:
        numbers = list(itertools.islice(self._numbers, count))
        for tenant in range(TENANTS):
            for start in range(tenant, count, 500 * TENANTS):
                body = {
                    "records": list(map(self._record, numbers[start : start + 500 * TENANTS : TENANTS])),
                    "seen": "*",
                }
                while b'"unavailable"' in (await self._send(tenant, "records", body) or b'"unavailable"'):
                    await asyncio.sleep(0.2)
        self.living += numbers[::-1]

    async def write(self) -> bool:
        number = next(self._numbers)
        return b'"stored"' in (
            await self._send(number, "records", {"records": [self._record(number)], "seen": "*"}) or b""
        )

    async def delete(self) -> bool:
        body = {"records": [{"id": f"r{(number := self.living.pop())}", "deleted": True}], "seen": "*"}
        is_done = b'"stored"' in (await self._send(number, "records", body) or b"")
        self.gone += [number] * is_done
        return is_done

    async def erase(self) -> bool:
        number = self.living.pop()
        is_done = bool(await self._send(number, "erasures", {"targets": [{"subject": f"p{number}"}]}))
        self.gone += [number] * is_done
        return is_done

    async def run(self, rates: list[float], seconds: float) -> Iterator[str]:
        took_ms, failed, began_s = defaultdict[str, list[float]](list), Counter[str](), time.monotonic()

        async def timed(kind: str, due_s: float) -> None:
            if not await getattr(self, kind)():
                failed[kind] += 1
            elif due_s > began_s + WARM_UP_S:
                took_ms[kind].append(1000 * (time.monotonic() - due_s))

        kinds = zip(("write", "delete", "erase"), rates, strict=True)
        due = sorted((at, kind) for kind, rate in kinds for at in self._random.uniform(0, seconds, int(rate * seconds)))
        sent = []
        for at_s, kind in due:
            await asyncio.sleep(began_s + at_s - time.monotonic())
            sent.append(asyncio.create_task(timed(kind, min(began_s + at_s, time.monotonic()))))
        await asyncio.gather(*sent)
        spreads = {kind: np.percentile(took_ms[kind] or [0], [50, 90, 99, 100]) for kind in {*took_ms, *failed}}
        return (
            "{}: p50 {:.0f}, p90 {:.0f}, p99 {:.0f}, most {:.0f} ms, {} failed".format(kind, *each, failed[kind])
            for kind, each in sorted(spreads.items())
        )


def cpu_s(cluster: NodeGroup) -> Counter[str]:
    """By kind of process. The first node's log process is the recorder, and the rest are the load and the buckets."""
    used, rest = Counter[str](), {psutil.Process(), *psutil.Process().children()}
    for node in range(len(cluster.configs)):
        with contextlib.suppress(KeyError, psutil.Error):
            rest.discard(supervisor := psutil.Process(cluster.pid(node)))
            for process in supervisor.children(recursive=True):
                kind = process.name().removeprefix("efface-").rstrip("-0123456789")
                used["recorder" if (node, kind) == (0, "log") else kind] += sum(process.cpu_times()[:2])
    for process in rest:
        used["the rest"] += sum(process.cpu_times()[:2])
    return used


@contextlib.contextmanager
def metered(cluster: NodeGroup, buckets: Buckets) -> Iterator[None]:
    before, used_s, began_s = buckets.counts(), cpu_s(cluster), time.monotonic()
    yield
    seconds = time.monotonic() - began_s
    for name, counts in buckets.counts().items():
        print(f"    {name}, a second:", *(f"{kind} {n / seconds:.1f}" for kind, n in (counts - before[name]).items()))
    print("    cores:", *(f"{kind} {s / seconds:.2f}" for kind, s in (cpu_s(cluster) - used_s).items()), flush=True)


async def run_phase(cluster: LocalCluster, buckets: Buckets, load: Load, phase: str, seconds: float) -> None:
    *rates, fault = [*phase.split(":"), ""][:4]
    away = {"away": "home", "mirror-away": "mirror"}.get(fault)
    if away:
        buckets.tell(away, "/_away")
    if fault in ("kill", "freeze"):  # the first node records while it is well
        load.usable = load.usable[1:]
        harm = signal.SIGKILL if fault == "kill" else signal.SIGSTOP
        asyncio.get_running_loop().call_later(seconds / 3, cluster.signal, 0, harm)
    with metered(cluster, buckets):
        print(phase, *await load.run(list(map(float, rates)), seconds), sep="\n    ")


def mend(cluster: LocalCluster, buckets: Buckets, load: Load, phase: str) -> None:
    for name in buckets.counts():
        buckets.tell(name, "/_back")
    if phase.endswith(":kill"):
        cluster.kill(0)
        cluster.start(0)
    cluster.signal(0, signal.SIGCONT)
    cluster.wait_healthy()
    load.usable = find_nodes(cluster.client_toml, None, None, None)


def restore(cluster: LocalCluster, buckets: Buckets, load: Load) -> None:
    for node in range(len(cluster.configs)):
        cluster.kill(node)
    for name in buckets.counts():
        buckets.tell(name, "/_back")
    settings, folder = cluster.configs[0].settings, cluster.folder.with_name("restored")
    command = [sys.executable, "-m", "efface", "restore", str(folder), f"--key={cluster.folder / 'recovery.key'}"]
    command += [f"--snapshots={settings.snapshot_dir}", f"--bundle={settings.bundle_path}"]
    command += [f"--mirror={place}" for place in buckets.mirrors] + [f"--node={cluster.reserve()}" for _ in range(3)]
    began_s = time.monotonic()
    subprocess.run([*command, "--set=stores=1", "--set=workers=1"], check=True, stdout=subprocess.DEVNULL)
    restored = NodeGroup(folder)
    try:
        for node in range(3):
            restored.start(node)
        restored.wait_ready()
        with Client(restored.client_toml) as client:
            kept = [client.get_record(f"t{number % TENANTS}", f"r{number}") for number in load.living[:TENANTS]]
            undone = [number for number in load.gone if client.get_record(f"t{number % TENANTS}", f"r{number}")]
        print(f"restored and read in {time.monotonic() - began_s:.0f} s: {len(undone)} of {len(load.gone)} undone")
        assert all(kept) and not undone
    finally:
        restored.stop()


async def measure(cluster: LocalCluster, buckets: Buckets, given: argparse.Namespace) -> None:
    load, phases = Load(cluster), given.phase or PHASES
    taken = sum(float(rate) for phase in phases for rate in phase.split(":")[1:3]) * given.seconds
    await load.fill(int(taken) + 1000)
    command = [sys.executable, "-m", "efface", "snapshot", "create", "-c", str(cluster.client_toml)]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    for at, phase in enumerate(phases):
        mend(cluster, buckets, load, phases[at - 1] if at else "")
        await run_phase(cluster, buckets, load, phase, given.seconds)
    if given.restore:
        await asyncio.to_thread(restore, cluster, buckets, load)


@contextlib.contextmanager
def on_buckets(
    nodes: int, shards: int, places: int, delays: list[str], given: dict[str, str]
) -> Iterator[tuple[LocalCluster, Buckets]]:
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        buckets = Buckets(folder / "minio", places, delays, stack)
        settings: dict[str, object] = {"snapshot_interval_s": 0, "builtin_workers": False, "stores": 1, "workers": 1}
        settings |= {"bundle_path": "s3://home/bundle", "snapshot_dir": "s3://home/snapshots"}
        settings |= {"bundle_mirrors": ",".join(buckets.mirrors)} if buckets.mirrors else {}
        cluster = stack.enter_context(LocalCluster(folder / "cluster", nodes, shards, **settings | given))
        cluster.wait_healthy()
        yield cluster, buckets


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--shards", type=int, default=8)
    parser.add_argument("--places", type=int, choices=(1, 2, 3), default=2)
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--phase", action="append", metavar="WRITES:DELETIONS:ERASURES[:FAULT]")
    parser.add_argument("--delays", default="15,30", help="of a GET and a PUT, in ms")
    parser.add_argument("--restore", action="store_true")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
    given = parser.parse_args()
    settings = split_settings(given.set)
    with on_buckets(given.nodes, given.shards, given.places, given.delays.split(","), settings) as (cluster, buckets):
        with Client(cluster.client_toml) as client:
            for tenant in range(TENANTS):
                client.put_tenant(f"t{tenant}", dim=DIM)
        uvloop.run(measure(cluster, buckets, given))


if __name__ == "__main__":
    main()
