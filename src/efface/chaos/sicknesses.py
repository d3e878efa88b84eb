"""The ways in which a node of a sandbox can be made slow. Each lasts as long as its `with` block."""

import contextlib
import os
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import psutil

from efface.chaos.sandbox import Sandbox
from efface.chaos.shaper import Shape

BUSY_LOOPS = 3
RUNNING_S, STOPPED_S = 0.05, 0.2
_CGROUPS = Path("/sys/fs/cgroup")
_SPIN = "import os\nparent = os.getppid()\nwhile os.getppid() == parent: pass"


@dataclass(frozen=True)
class Patient:
    node: int
    processes: list[psutil.Process]
    sandbox: Sandbox | None
    disk: Path  # on a device of its own, since a throttled process can hold up all others on its file system


def obstacles() -> dict[str, str]:
    """What this machine lacks, beyond a sandbox."""
    found = {}
    if not os.access("/dev/net/tun", os.W_OK):
        found["shaper"] = "needs /dev/net/tun"
    if (root := _io_cgroups()) is None or not os.access(root, os.W_OK):
        found["throttle"] = "needs root, and the blkio or io controller of cgroups"
    return found


def _io_cgroups() -> Path | None:
    if (_CGROUPS / "blkio" / "blkio.throttle.write_iops_device").exists():
        return _CGROUPS / "blkio"
    controllers = _CGROUPS / "cgroup.subtree_control"
    return _CGROUPS if controllers.exists() and "io" in controllers.read_text().split() else None


@contextlib.contextmanager
def _slow_disk(patient: Patient, unit: str, limit: int) -> Iterator[None]:
    """`unit` is `iops` or `bps`."""
    if (root := _io_cgroups()) is None:
        raise OSError(obstacles()["throttle"])
    number, home = patient.disk.stat().st_dev, _cgroup_of(root)
    device, group = f"{os.major(number)}:{os.minor(number)}", root / f"efface-{os.getpid()}-{patient.node}"
    group.mkdir()
    try:
        for way in ("read", "write"):
            if root == _CGROUPS:
                (group / "io.max").write_text(f"{device} {way[0]}{unit}={limit}")
            else:
                (group / f"blkio.throttle.{way}_{unit}_device").write_text(f"{device} {limit}")
        _move([process.pid for process in patient.processes], group)
        yield
    finally:
        while members := (group / "cgroup.procs").read_text().split():
            _move(list(map(int, members)), home)
        group.rmdir()


def _cgroup_of(root: Path) -> Path:
    lines = [line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines()]
    return root / next(path for _, name, path in lines if name == ("" if root == _CGROUPS else "blkio")).lstrip("/")


def _move(pids: list[int], group: Path) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            (group / "cgroup.procs").write_text(str(pid))


@contextlib.contextmanager
def _slow_link(patient: Patient, shape: Shape, both_ways: bool = False) -> Iterator[None]:
    """For clients as for the other nodes."""
    if (sandbox := patient.sandbox) is None:
        raise OSError("a link can be slowed only in a sandbox")
    with contextlib.ExitStack() as shapers:
        shapers.enter_context(sandbox.shaped_from(patient.node, shape))
        if both_ways:
            shapers.enter_context(sandbox.shaped_to([patient.node], shape))
        yield


@contextlib.contextmanager
def _starved(patient: Patient) -> Iterator[None]:
    """It shares one core with busy loops."""
    cores = sorted(os.sched_getaffinity(patient.processes[0].pid))

    def confine(to: list[int]) -> None:
        for process in patient.processes:
            with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
                for thread in process.threads():
                    os.sched_setaffinity(thread.id, to)

    with contextlib.ExitStack() as undo:
        for _ in range(BUSY_LOOPS):
            loop = undo.enter_context(subprocess.Popen([sys.executable, "-c", _SPIN]))
            undo.callback(loop.kill)
            os.sched_setaffinity(loop.pid, [core := cores[patient.node % len(cores)]])
        undo.callback(confine, cores)
        confine([core])
        yield


@contextlib.contextmanager
def _throttled(patient: Patient) -> Iterator[None]:
    """It runs for a fifth of the time, as a machine does that has used up its share of a host."""
    over = threading.Event()

    def throttle() -> None:
        while not over.is_set():
            for change, lasts_s in (psutil.Process.suspend, STOPPED_S), (psutil.Process.resume, RUNNING_S):
                for process in patient.processes:
                    with contextlib.suppress(psutil.NoSuchProcess):
                        change(process)
                over.wait(lasts_s)

    (thread := threading.Thread(target=throttle)).start()
    try:
        yield
    finally:
        over.set()
        thread.join()


@dataclass(frozen=True)
class Sickness:
    begin: Callable[[Patient], contextlib.AbstractContextManager[None]]
    needs: str = ""


SICKNESSES = {
    "few_iops": Sickness(partial(_slow_disk, unit="iops", limit=100), "throttle"),
    "narrow_disk": Sickness(partial(_slow_disk, unit="bps", limit=1 << 20), "throttle"),
    "lossy_link": Sickness(partial(_slow_link, shape=Shape(loss=0.2)), "shaper"),
    "late_link": Sickness(partial(_slow_link, shape=Shape(delay_s=0.2)), "shaper"),
    "narrow_link": Sickness(partial(_slow_link, shape=Shape(bytes_per_s=10e6 / 8), both_ways=True), "shaper"),
    "flapping_link": Sickness(partial(_slow_link, shape=Shape(flap_s=3.0), both_ways=True), "shaper"),
    "starved_cpu": Sickness(_starved),
    "throttled_cpu": Sickness(_throttled),
}
