"""A real S3 server on loopback: SeaweedFS from PATH, or else fetched once from conda-forge."""

import asyncio
import json
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from efface.bundle.stores.objects import ArchiveError
from efface.bundle.stores.s3 import BucketStore
from efface.cluster.etcd.binary import plain_environment
from efface.cluster.etcd.fetch import fetch
from efface.node.ports import reserve_block


def find_weed():
    cached = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "efface" / "weed"
    if not shutil.which("weed") and not cached.exists():
        cached.parent.mkdir(parents=True, exist_ok=True)
        asyncio.run(fetch(cached, "seaweedfs >=4", "weed"))
    return shutil.which("weed") or cached


@pytest.fixture(scope="session")
def s3_environment(tmp_path_factory):
    """The variables that reach the bucket `efface`."""
    folder, (port, reservation) = tmp_path_factory.mktemp("s3"), reserve_block()
    user = {"name": "test", "credentials": [{"accessKey": "key", "secretKey": "secret"}], "actions": ["Admin"]}
    (folder / "users.json").write_text(json.dumps({"identities": [user]}))
    services = [f"{service}.port{kind}" for service in ("s3", "master", "volume", "filer") for kind in ("", ".grpc")]
    command = [find_weed(), f"-logdir={folder}", "server", "-s3", "-s3.config=users.json", "-dir=.", "-ip=127.0.0.1"]
    command += ["-master.telemetry=false", "-s3.port.iceberg=0", "-master.volumeSizeLimitMB=64", "-volume.max=100"]
    command += ["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock", "-master.peers=none"]
    command += [f"-{service}={port + offset}" for offset, service in enumerate(services)]
    environment = {
        "AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}",
        "AWS_ACCESS_KEY_ID": "key",
        "AWS_SECRET_ACCESS_KEY": "secret",
    }
    with reservation, open(folder / "output", "wb") as output:
        server = subprocess.Popen(command, cwd=folder, env=plain_environment(), stdout=output, stderr=output)
        try:
            asyncio.run(first_write(environment, server))
            yield environment
        finally:
            server.kill()
            server.wait()
    shutil.rmtree(folder)
    for offset in range(len(services)):  # the server has no flag that moves these
        for socket in Path("/tmp").glob(f"seaweedfs-*-grpc-{port + offset}.sock"):
            socket.unlink()


async def first_write(environment, server):
    """It also creates the bucket."""
    deadline_s = time.monotonic() + 120
    while True:
        try:
            return await BucketStore("s3://efface", environment).put(f"ready/{time.monotonic_ns()}", bytes(5000))
        except ArchiveError:
            if server.poll() is not None or time.monotonic() > deadline_s:
                raise
            await asyncio.sleep(0.2)
