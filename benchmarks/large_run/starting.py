"""Starts and stops the bucket and the nodes."""

import contextlib
import socket
import statistics
import sys
import time
import timeit

import click
import msgspec
import psutil
import uvloop
from machine import EFFACE, Machine, until
from run_plan import BUCKET, BUCKET_SET
from samples import FACTS, Facts

from efface.base.errors import Unavailable
from efface.bundle import founding
from efface.bundle.stores.credentials import Keys
from efface.bundle.stores.objects import ArchiveError
from efface.bundle.stores.s3 import BucketStore
from efface.bundle.stores.versions import Bucket
from efface.client.access import find_nodes
from efface.client.transport import AsyncioTransport

WITHIN_S = 240
_BALLAST = "import signal, sys; held = b'1' * int(sys.argv[1]); signal.pause()"


def start(machine: Machine) -> None:
    began = time.monotonic()
    if machine.role == "bucket":
        _start_bucket(machine)
    until(lambda: uvloop.run(_has_bucket(machine)), WITHIN_S / 2, "the bucket")
    facts = _describe(machine)
    if machine.role == "server" or (machine.role == "spare" and machine.node.data.exists()):
        if machine.plan.memory_gb:
            excess = psutil.virtual_memory().available - round(machine.plan.memory_gb * 1e9)
            machine.spawn("ballast", [sys.executable, "-c", _BALLAST, str(excess)])
        if len(machine.plan.servers) == 1 and not machine.node.data.exists():
            founding.allow(machine.node)
        start_node(machine)
    if machine.role == "judge":
        until(lambda: is_healthy(machine), 2 * WITHIN_S, "a healthy cluster")
    (machine.results / "machine.txt").write_text(facts + "\n")
    click.echo(f"{machine.role} {machine.rank}: up after {time.monotonic() - began:.0f} s; {facts}")


def stop(machine: Machine) -> None:
    for name in "node", "ballast", "bucket", "sampler":
        machine.kill(name)


def start_node(machine: Machine, until_ready: bool = True) -> None:
    def is_ready() -> bool:
        if not machine.process("node"):
            raise click.ClickException(f"the node has exited: {(machine.work / 'node.log').read_text()[-300:]}")
        return uvloop.run(_is_ready(machine))

    machine.spawn("node", [*EFFACE, "node", machine.node.folder])
    if until_ready:
        until(is_ready, 2 * WITHIN_S, "the node to be ready")


def is_healthy(machine: Machine) -> bool:
    with contextlib.suppress(Unavailable), machine.client() as client:
        return client.cluster().healthy
    return False


async def _is_ready(machine: Machine) -> bool:
    node = find_nodes(machine.client_toml, None, None, None)[-1]
    with contextlib.suppress(OSError), contextlib.closing(AsyncioTransport()) as transport:
        return (await transport.exchange(node, node.request(b"GET", "/readyz"), 5)).status == 200
    return False


def _start_bucket(machine: Machine) -> None:
    host, port = machine.bucket.rsplit(":", 1)
    address = machine.bucket if host.startswith("127.") else f":{port}"
    machine.bucket_folder.mkdir(parents=True, exist_ok=True)
    drives = [f"http://{each}" for each in machine.plan.buckets]
    command = ["minio", "server", f"--address={address}", f"--certs-dir={machine.work}/certs"]
    command += drives if len(drives) > 1 else [str(machine.bucket_folder)]
    login = {"MINIO_ROOT_USER": BUCKET, "MINIO_ROOT_PASSWORD": machine.plan.bucket_secret}
    # By default it keeps deleted objects for five minutes, and those of a full load would fill its disk.
    options = {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_API_DELETE_CLEANUP_INTERVAL": "10s"}
    if len(drives) > 1:
        # With the default parity, an object takes twice its size. MINIO_CI_CD allows a folder on the root disk.
        options |= {"MINIO_ERASURE_SET_DRIVE_COUNT": str(BUCKET_SET), "MINIO_CI_CD": "on"}
    machine.spawn("bucket", command, None, **options, **login)


async def _has_bucket(machine: Machine) -> bool:
    plan = machine.plan
    if machine.role == "bucket" and machine.rank == 0:
        with contextlib.suppress(ArchiveError):
            await Bucket(f"http://{machine.bucket}", BUCKET, "us-east-1", Keys(BUCKET, plan.bucket_secret)).request(
                "PUT", {}
            )
    with contextlib.suppress(ArchiveError):
        await BucketStore(f"s3://{BUCKET}", plan.environment(machine.index)).get("anything")
        return True
    return False


def _describe(machine: Machine) -> str:
    """Machines of one kind differ, so every figure needs these beside it."""
    host, port = machine.bucket.rsplit(":", 1)
    trips_s = timeit.repeat(lambda: socket.create_connection((host, int(port))).close(), number=1, repeat=21)
    loop_s = min(timeit.repeat("sum(n * n for n in range(10**6))", timer=time.process_time, number=1, repeat=3))
    memory, disk = psutil.virtual_memory().available, psutil.disk_usage(str(machine.work)).free
    name = machine.node.me.name if machine.has_node else f"{machine.role} {machine.rank}"
    facts = Facts(name, machine.role, psutil.cpu_count(), loop_s * 1e3)
    (machine.results / FACTS).write_bytes(msgspec.json.encode(facts))
    return (
        f"{psutil.cpu_count()} cores, {memory / 1e9:.1f} GB of memory and {disk / 1e9:.1f} GB of disk free,"
        f" round trip {statistics.median(trips_s) * 1e3:.1f} ms, a million squares in {loop_s * 1e3:.0f} ms"
    )
