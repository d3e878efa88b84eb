"""A throw-away PostgreSQL with pgvector, fetched once from conda-forge and tuned for reads from memory."""

import asyncio
import contextlib
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import psutil
import psycopg
import rattler

SETTINGS = {
    "listen_addresses": "127.0.0.1",
    "unix_socket_directories": "",
    "max_connections": 200,
    "shared_buffers": "12GB",
    "maintenance_work_mem": "2GB",
    "work_mem": "256MB",
    "wal_level": "minimal",
    "max_wal_senders": 0,
    "max_wal_size": "4GB",
    "max_locks_per_transaction": 4096,
    "max_files_per_process": 8192,
    "max_parallel_workers_per_gather": 0,
    "max_parallel_maintenance_workers": 3,
    "plan_cache_mode": "force_generic_plan",
    "jit": "off",
    "autovacuum": "off",
    "track_activities": "off",
    "track_counts": "off",
}


@dataclass(frozen=True)
class Postgres:
    port: int
    pid: int

    def connect(self) -> psycopg.Connection:
        return psycopg.connect(host="127.0.0.1", port=self.port, user="peer", dbname="postgres", autocommit=True)

    def cpu_s(self) -> float:
        """CPU time of the server and of its backends, running or ended."""
        server = psutil.Process(self.pid)
        return sum(sum(process.cpu_times()[:4]) for process in (server, *server.children()))


def fetch(prefix: Path) -> None:
    async def install() -> None:
        packages = await rattler.solve(
            ["conda-forge"], ["postgresql", "pgvector"], virtual_packages=rattler.VirtualPackage.detect()
        )
        await rattler.install(packages, prefix, show_progress=False)

    if not (prefix / "bin" / "postgres").exists():
        asyncio.run(install())


@contextlib.contextmanager
def running(prefix: Path, data: Path, port: int, cores: list[int]) -> Iterator[Postgres]:
    fetch(prefix)
    user = "nobody" if os.getuid() == 0 else None  # PostgreSQL refuses to run as root.
    if not (data / "PG_VERSION").exists():
        data.mkdir(exist_ok=True)
        if user:
            shutil.chown(data, user)
        initdb: list[str | Path] = [prefix / "bin" / "initdb", "-U", "peer", "--no-locale", "-A", "trust", data]
        subprocess.run(initdb, check=True, user=user, cwd=data, stdout=subprocess.DEVNULL)
    flags = [f"--{name}={value}" for name, value in (SETTINGS | {"port": port}).items()]
    server = subprocess.Popen(
        [prefix / "bin" / "postgres", "-D", data, "--log_min_messages=panic", *flags],
        user=user,
        cwd=data,
        preexec_fn=lambda: os.sched_setaffinity(0, cores),
    )
    try:
        while subprocess.run([prefix / "bin" / "pg_isready", "-q", "-h", "127.0.0.1", "-p", str(port)]).returncode:
            if server.poll() is not None:
                raise RuntimeError(f"PostgreSQL did not start; is port {port} free?")
            time.sleep(0.2)
        yield Postgres(port, server.pid)
    finally:
        server.send_signal(signal.SIGQUIT)
        server.wait()
