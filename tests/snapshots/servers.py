"""Real S3 servers on loopback, from PATH or else fetched once from conda-forge. Without them, their tests skip."""

import asyncio
import contextlib
import fcntl
import json
import os
import secrets
import shutil
import subprocess
import time
from pathlib import Path

import pytest
import rattler

from efface.bundle.stores.credentials import Keys
from efface.bundle.stores.objects import ArchiveError
from efface.bundle.stores.s3 import BucketStore
from efface.bundle.stores.versions import Bucket
from efface.cluster.etcd.binary import plain_environment
from efface.node.ports import reserve_block

KEY, SECRET = "access", "secret-for-tests"


def find(command, package):
    if found := shutil.which(command):
        return found
    prefix = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "efface" / f"{command}-server"
    prefix.mkdir(parents=True, exist_ok=True)

    async def install():
        packages = await rattler.solve(["conda-forge"], [package], virtual_packages=rattler.VirtualPackage.detect())
        await rattler.install(packages, prefix, show_progress=False)

    with open(prefix / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (prefix / "installed").exists():
            try:
                asyncio.run(asyncio.wait_for(install(), 120))
            except Exception as error:  # the solver's errors share no base class
                pytest.skip(f"{command} is not on PATH, and could not be fetched: {error}")
            (prefix / "installed").touch()
    return prefix / "bin" / command


def _seaweedfs(folder, port):
    user = {"name": "test", "credentials": [{"accessKey": KEY, "secretKey": SECRET}], "actions": ["Admin"]}
    (folder / "users.json").write_text(json.dumps({"identities": [user]}))
    services = [f"{service}.port{kind}" for service in ("s3", "master", "volume", "filer") for kind in ("", ".grpc")]
    command = [find("weed", "seaweedfs >=4"), f"-logdir={folder}", "server", "-s3", "-s3.config=users.json", "-dir=."]
    command += ["-master.telemetry=false", "-s3.port.iceberg=0", "-master.volumeSizeLimitMB=64", "-volume.max=100"]
    command += ["-ip=127.0.0.1", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock", "-master.peers=none"]
    return command + [f"-{service}={port + offset}" for offset, service in enumerate(services)]


def _minio(_, port):
    addresses = [f"--address=127.0.0.1:{port}", f"--console-address=127.0.0.1:{port + 1}"]
    return [find("minio", "minio-server >=2025"), "server", "--certs-dir=certs", *addresses, "data"]


SERVERS = {"seaweedfs": _seaweedfs, "minio": _minio}


@contextlib.contextmanager
def running(kind, folder, **settings):
    """Gives the variables that reach the bucket `efface`."""
    port, reservation = reserve_block()
    environment = {
        "AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}",
        "AWS_ACCESS_KEY_ID": KEY,
        "AWS_SECRET_ACCESS_KEY": SECRET,
    }
    own = {"MINIO_ROOT_USER": KEY, "MINIO_ROOT_PASSWORD": SECRET, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}
    with reservation, open(folder / "output", "wb") as output:
        command = SERVERS[kind](folder, port)
        variables = plain_environment() | own | settings
        server = subprocess.Popen(command, cwd=folder, env=variables, stdout=output, stderr=output)
        try:
            asyncio.run(_first_write(environment, server))
            yield environment
        finally:
            server.kill()
            server.wait()
    shutil.rmtree(folder)
    for offset in range(8):  # SeaweedFS has no flag that moves these
        for socket in Path("/tmp").glob(f"seaweedfs-*-grpc-{port + offset}.sock"):
            socket.unlink()


def bucket_of(environment, name):
    return Bucket(environment["AWS_ENDPOINT_URL"], name, "us-east-1", Keys(KEY, SECRET))


async def set_versioning(bucket, status):
    body = f"<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>"
    await bucket.request("PUT", {"versioning": ""}, body.encode())


async def _first_write(environment, server):
    deadline_s = time.monotonic() + 120
    while True:
        with contextlib.suppress(ArchiveError):
            await bucket_of(environment, "efface").request("PUT", {})
        try:
            return await BucketStore("s3://efface", environment).put(f"ready/{secrets.token_hex(4)}", bytes(5000))
        except ArchiveError:
            if server.poll() is not None or time.monotonic() > deadline_s:
                raise
            await asyncio.sleep(0.2)
