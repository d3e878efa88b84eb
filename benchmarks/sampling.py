"""Samples what the processes of a local cluster do: /proc's counters, where threads sleep, and `perf`'s stacks."""

import contextlib
import os
import re
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import psutil

LOOK_S = 0.05
PERF_HZ = 49
TICK_S = 1 / os.sysconf("SC_CLK_TCK")
KINDS = {"serve": "serve", "store": "store", "log": "log", "coordina": "coordinator", "etcd-3.": "etcd", "etcd": "etcd"}
IDLE = re.compile("poll|nanosleep|sigtimedwait")
# The first that matches a frame of the kernel's stack names the sample. A send includes its delivery on loopback.
KERNEL_WORK = {
    "network": re.compile(r"sock_|tcp_|unix_stream|__sys_(send|recv)"),
    "files": re.compile(r"ext4_|xfs_|btrfs_|filemap_|vfs_fsync|generic_perform_write|do_sys_open|filename_lookup"),
    "page faults": re.compile(r"page_fault"),
}
USES = ("Python", "own C", "libraries", *KERNEL_WORK, "other kernel")


class Process(NamedTuple):
    node: int
    name: str

    @property
    def kind(self) -> str:
        return KINDS.get(self.name.rstrip("0123456789"), "other")


MACHINE = Process(-1, "machine")
Second = defaultdict[tuple[Process, str], float]  # seconds, by process and measure


def processes(roots: list[int]) -> dict[int, Process]:
    return {
        process.pid: Process(node, process.name().removeprefix("efface-"))
        for node, root in enumerate(map(psutil.Process, roots))
        for process in (root, *root.children(recursive=True))
    }


def _counters(watched: dict[int, Process]) -> Second:
    read = Second(float)
    for pid, process in watched.items():
        with contextlib.suppress(OSError):
            stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            read[process, "cpu"] += (int(stat[11]) + int(stat[12])) * TICK_S
            ran_ns, waited_ns, _ = map(int, Path(f"/proc/{pid}/schedstat").read_text().split())
            read[process, "running"] += ran_ns / 1e9
            read[process, "core"] += waited_ns / 1e9
    times, disk = psutil.cpu_times(), psutil.disk_io_counters()
    read[MACHINE, "stolen"], read[MACHINE, "idle"] = times.steal, times.idle + times.iowait
    read[MACHINE, "disk busy"] = disk.busy_time / 1000
    read[MACHINE, "MB written"], read[MACHINE, "MB read"] = disk.write_bytes / 1e6, disk.read_bytes / 1e6
    return read


def _threads_on_disk(pid: int) -> int:
    count = 0
    for stat in Path(f"/proc/{pid}/task").glob("*/stat"):
        with contextlib.suppress(OSError):
            count += stat.read_text().rpartition(")")[2].split()[0] == "D"
    return count


def watch(watched: dict[int, Process], start_at: float, goes_on: Callable[[], bool]) -> Iterator[Second]:
    """One sample of the counters a second, with many looks at where each main thread sleeps."""
    loops = [(process, os.open(f"/proc/{pid}/wchan", os.O_RDONLY)) for pid, process in watched.items()]
    before, ends_at = _counters(watched), start_at + 1
    while goes_on():
        second = Second(float)
        while (left_s := ends_at - time.time()) > 0:
            time.sleep(min(left_s, LOOK_S))
            for process, fd in loops:
                with contextlib.suppress(OSError):
                    if (place := os.pread(fd, 64, 0).decode()) != "0" and not IDLE.search(place):
                        second[process, "lock" if "futex" in place else "kernel"] += min(left_s, LOOK_S)
        now = _counters(watched)
        second.update({key: value - before[key] for key, value in now.items()})
        for pid, process in watched.items():
            second[process, "on disk"] += _threads_on_disk(pid)
        yield second
        before, ends_at = now, ends_at + 1


@contextlib.contextmanager
def recording(path: Path) -> Iterator[None]:
    """Of all cores, since a counter for each thread on each core needs more descriptors than a process may have."""
    command = [
        "perf",
        "record",
        "--quiet",
        "-e",
        "cpu-clock",
        "-F",
        str(PERF_HZ),
        "-g",
        "-k",
        "monotonic",
        "-o",
        str(path),
    ]
    with subprocess.Popen([*command, "--all-cpus"]) as perf:
        try:
            yield
        finally:
            perf.terminate()


def recorded(watched: dict[int, Process], path: Path) -> Iterator[tuple[float, Process, str]]:
    """Each sample's Unix time, its process, and one of `USES`."""
    script = ["perf", "script", "-i", str(path), "-F", "pid,time,ip,sym,dso"]
    booted_at = time.time() - time.monotonic()
    for sample in subprocess.run(script, capture_output=True, text=True, check=True).stdout.split("\n\n"):
        head, _, stack = sample.strip().partition("\n")
        if stack and (process := watched.get(int(head.split()[0]))):
            yield booted_at + float(head.split()[1].rstrip(":")), process, _use(stack)


def _use(stack: str) -> str:
    leaf = stack.partition("\n")[0].rpartition("(")[2]
    if "kernel.kallsyms" in leaf:
        return next((use for use, frames in KERNEL_WORK.items() if frames.search(stack)), "other kernel")
    if "/engine/native/" in leaf:
        return "own C"
    return "Python" if re.search(r"libpython|bin/python", leaf) else "libraries"
