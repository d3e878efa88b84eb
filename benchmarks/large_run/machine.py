"""One machine of a run: its role, its folders, and the programs that a stage leaves running on it."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from functools import cached_property
from pathlib import Path
from typing import Any, TypeVar

import click
import psutil
import uvloop
from run_plan import FOLDER, RunPlan

from efface.base.config import layout, settings
from efface.bench import meters
from efface.client import Client

T = TypeVar("T")

EFFACE = sys.executable, "-P", "-m", "efface"
POLL_S = 0.5


class Machine:
    def __init__(self, kit: Path, index: int, work: Path, results: Path) -> None:
        self.plan, self.index, self.work, self.results = RunPlan.read(kit), index, work, results
        self.role = self.plan.roles[index]
        self.rank = index - self.plan.roles.index(self.role)  # among the machines of its role
        self.bucket = self.plan.bucket_for(index)
        self.cluster = work / FOLDER
        self.client_toml = self.cluster / layout.CLIENT_FILE
        results.mkdir(parents=True, exist_ok=True)
        if not self.cluster.exists():
            shutil.copytree(kit / FOLDER, self.cluster)
            if self.has_node:  # which is all that it asks
                layout.set_urls(self.cluster, [self.node.me.url(self.node.settings.tls)])
        if RunPlan.read(work) != self.plan:
            raise click.UsageError(f"{work} holds the data of another plan; give an empty folder")
        os.environ.update(self.plan.environment(index))

    @property
    def has_node(self) -> bool:
        return self.role in ("server", "spare")

    @property
    def bucket_folder(self) -> Path:
        _, slash, folder = self.plan.buckets[self.rank].partition("/")
        return Path(slash + folder) if folder else self.work / "bucket"

    @cached_property
    def node(self) -> settings.NodeConfig:
        return settings.load(self.cluster / f"n{1 + self.rank + len(self.plan.servers) * (self.role == 'spare')}")

    def client(self, retry_s: float = 5) -> Client:
        return Client(self.client_toml, retry_s=retry_s)

    def meters(self) -> dict[str, dict[str, float]]:
        return uvloop.run(meters.read(self.client_toml))

    def bench(self, *options: str) -> list[str]:
        """The command for this loader's part."""
        share = f"--cluster={self.client_toml}", f"--part={self.rank}/{self.plan.loaders}"
        return [*EFFACE, "bench", *share, *self.plan.bench_options, *options]

    def spawn(self, name: str, command: Sequence[str | Path], log: Path | None = None, **environment: str) -> None:
        """Starts a program that outlives this one, in a process group of its own, unless it is running."""
        if self.process(name):
            return
        with (log or self.work / f"{name}.log").open("ab") as output:
            streams: dict[str, Any] = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": output}
            child = psutil.Popen(command, env=os.environ | environment, start_new_session=True, **streams)
        (self.work / f"{name}.pid").write_text(f"{child.pid} {_age_mark(child.pid)}")

    def process(self, name: str) -> psutil.Process | None:
        """What `spawn` has started under this name, if it still runs."""
        with contextlib.suppress(FileNotFoundError, ProcessLookupError, psutil.NoSuchProcess):
            pid, mark = (self.work / f"{name}.pid").read_text().split()
            if _age_mark(int(pid)) == mark and (process := psutil.Process(int(pid))).status() != psutil.STATUS_ZOMBIE:
                return process
        return None

    def signal(self, name: str, number: int) -> None:
        if process := self.process(name):
            os.killpg(process.pid, number)

    def kill(self, name: str) -> None:
        if process := self.process(name):
            family = [process, *process.children(recursive=True)]
            self.signal(name, signal.SIGKILL)
            until(lambda: not any(map(_is_alive, family)), 60, f"{name} to end")


def until(look: Callable[[], T | None], within_s: float, what: str) -> T:
    deadline = time.monotonic() + within_s
    while not (found := look()):
        if time.monotonic() > deadline:
            raise click.ClickException(f"waited {within_s:g} s in vain for {what}")
        time.sleep(POLL_S)
    return found


def _age_mark(pid: int) -> str:
    """The tick at which a process began, which tells it from a later one with the same id whatever the clock does."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19]


def _is_alive(process: psutil.Process) -> bool:
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and (process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1)
    return False
