"""Real PostgreSQL, Valkey and OpenSearch servers on loopback.

They come from the conda prefix that EFFACE_TEST_STORES names, and then no test may skip. Otherwise they are fetched
once from conda-forge, and their tests skip if that fails. PostgreSQL and OpenSearch refuse to run as root.
"""

import asyncio
import contextlib
import fcntl
import os
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple, Self

import psycopg
import pytest
import rattler
import valkey

from efface.node.ports import reserve_block

PACKAGES = {"postgres": ["postgresql >=14", "pgvector"], "valkey": ["valkey-server"], "opensearch": ["opensearch"]}
START_S = 300
NOBODY = 65534
AS_USER = {"user": NOBODY, "group": NOBODY, "extra_groups": []} if os.geteuid() == 0 else {}


class Process:
    def __init__(
        self,
        command: list,
        folder: Path,
        answers: Callable[[], object],
        stop: int = signal.SIGKILL,
        **variables: object,
    ) -> None:
        self._command, self._folder, self._answers, self._stop = command, folder, answers, stop
        self._environment = {"PATH": os.defpath, "HOME": str(folder)} | {
            name: str(value) for name, value in variables.items()
        }

    def start(self) -> Self:
        with open(log := self._folder / "output", "ab") as output:
            self.running = subprocess.Popen(
                self._command,
                cwd=self._folder,
                env=self._environment,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                **AS_USER,
            )
        with contextlib.ExitStack() as unless_started:
            unless_started.callback(self.kill)
            deadline_s = time.monotonic() + START_S
            while self.running.poll() is None and time.monotonic() < deadline_s:
                with contextlib.suppress(OSError, psycopg.Error, valkey.ValkeyError):
                    self._answers()
                    unless_started.pop_all()
                    return self
                time.sleep(0.1)
        raise RuntimeError(f"{self._command[0]} did not start:\n{log.read_text()}")

    def kill(self, *_: object) -> None:
        self.running.send_signal(self._stop)
        self.running.wait()

    __enter__, __exit__ = start, kill


class Server(NamedTuple):
    url: str
    folder: Path
    prefix: Path
    process: Process

    @property
    def pid(self) -> int:
        return self.process.running.pid


def prefix_of(kind: str) -> Path:
    if given := os.environ.get("EFFACE_TEST_STORES"):
        return Path(given)
    # Nobody else may enter root's home.
    cache = "/var/cache" if AS_USER else os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache"
    (prefix := Path(cache) / "efface" / f"{kind}-server").mkdir(parents=True, exist_ok=True)

    async def install() -> None:
        found = await rattler.solve(["conda-forge"], PACKAGES[kind], virtual_packages=rattler.VirtualPackage.detect())
        await rattler.install(found, prefix, show_progress=False)

    with open(prefix / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (prefix / "installed").exists():
            try:
                asyncio.run(asyncio.wait_for(install(), START_S))
            except Exception as error:  # the solver's errors share no base class
                pytest.skip(f"{kind} could not be fetched from conda-forge: {error}")
            (prefix / "installed").touch()
    return prefix


@contextlib.contextmanager
def _place() -> Iterator[tuple[Path, int]]:
    """pytest's own folders are closed to other users."""
    port, reservation = reserve_block()
    parent = "/tmp" if AS_USER else None
    with reservation, tempfile.TemporaryDirectory(prefix="efface-", dir=parent, ignore_cleanup_errors=True) as folder:
        if AS_USER:
            os.chown(folder, NOBODY, NOBODY)
        yield Path(folder), port


@contextlib.contextmanager
def postgres(*settings: str) -> Iterator[Server]:
    prefix = prefix_of("postgres")
    with _place() as (folder, port):
        create = [prefix / "bin/initdb", "--username=app", "--no-locale", "-EUTF8", "--auth=trust", "--no-sync", "data"]
        subprocess.run(create, check=True, cwd=folder, env={}, stdout=subprocess.DEVNULL, **AS_USER)
        command = [prefix / "bin/postgres", "-Ddata", f"--port={port}", "--listen_addresses=127.0.0.1"]
        command += ["--unix_socket_directories=", "--dynamic_shared_memory_type=mmap", *(settings or ["--fsync=off"])]
        url = f"postgresql://app@127.0.0.1:{port}/postgres"
        with Process(command, folder, lambda: psycopg.connect(url).close(), signal.SIGQUIT) as process:
            yield Server(url, folder / "data", prefix, process)


@contextlib.contextmanager
def valkey_server(*settings: str) -> Iterator[Server]:
    prefix = prefix_of("valkey")
    with _place() as (folder, port):
        command = [prefix / "bin/valkey-server", "--port", str(port), "--bind", "127.0.0.1", "--save", "", *settings]
        url = f"valkey://127.0.0.1:{port}"
        with valkey.Valkey.from_url(url) as client, Process(command, folder, client.ping) as process:
            yield Server(url, folder, prefix, process)


@contextlib.contextmanager
def opensearch(*, is_alone: bool = True, joins: Server | None = None) -> Iterator[Server]:
    """It writes logs under its home, so it gets a home of its own that links to the installed one."""
    prefix = prefix_of("opensearch")
    with _place() as (folder, port):
        installed = (prefix / "bin/opensearch").resolve().parents[1]
        for name in "bin", "config":
            shutil.copytree(installed / name, folder / name)
        for name in "lib", "modules", "agent":
            (folder / name).symlink_to(installed / name)
        for name in "logs", "plugins", "tmp":
            (folder / name).mkdir()
        for path in folder.rglob("*") if AS_USER else ():
            os.chown(path, NOBODY, NOBODY, follow_symlinks=False)
        settings = {
            "network.host": "127.0.0.1",
            "http.port": port,
            "transport.port": port + 1,
            "node.name": f"test{port}",
            "path.repo": folder / "tmp",
            "cluster.routing.allocation.disk.threshold_enabled": "false",  # or a nearly full disk would refuse writes
            "indices.breaker.total.use_real_memory": "false",
        }
        if joins:
            settings["discovery.seed_hosts"] = f"127.0.0.1:{int(joins.url.rpartition(':')[2]) + 1}"
        elif is_alone:
            settings["discovery.type"] = "single-node"
        else:
            settings["discovery.seed_hosts"] = f"127.0.0.1:{port + 1}"
            settings["cluster.initial_cluster_manager_nodes"] = settings["node.name"]
        command, url = (
            [folder / "bin/opensearch", *(f"-E{k}={v}" for k, v in settings.items())],
            f"http://127.0.0.1:{port}",
        )
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with Process(
            command,
            folder,
            lambda: direct.open(f"{url}/_cluster/health?wait_for_status=yellow", timeout=60).close(),
            OPENSEARCH_JAVA_HOME=prefix / "lib/jvm",
            OPENSEARCH_JAVA_OPTS="-Xms768m -Xmx768m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2",
            OPENSEARCH_TMPDIR=folder / "tmp",
        ) as process:
            yield Server(url, folder, prefix, process)


@contextlib.contextmanager
def closed_port() -> Iterator[int]:
    """It is this test's own, and nothing listens on it."""
    port, reservation = reserve_block()
    with reservation:
        yield port
