"""The stage `load`. Loaders write, and each server watches whether its own share will fit and come in time."""

import subprocess
import time
from pathlib import Path

import click
import psutil
import reporting
from forecast import Use, forecast, objection
from jobs import Job
from machine import Machine

from efface.bench import meters

READING_S = 10
OBJECTIONS = 3  # in a row, since a training takes memory for a while
LEAST_BUCKET_BYTES = 2e9
CHECKED_SHARE = 0.5  # after that, going on is cheaper than beginning again


def load(job: Job, within_s: float, check_from_s: float) -> None:
    match job.machine.role:
        case "server":
            _watch(job, within_s, check_from_s)
        case "bucket":
            _watch_bucket(job)
        case "loader":
            _write(job)
        case "judge":
            timeline = reporting.Timeline(job, "load", time.time())
            while not job.has_all_results:
                job.sleep(READING_S)
                timeline.note()
            reporting.conclude(job, {"stage": job.name})


def _write(job: Job) -> None:
    machine, output = job.machine, job.machine.work / f"{job.name}.json"
    if machine.rank == 0:
        job.call(machine.bench("--stage=tenants", f"--output={output}"))
        job.post("tenants", output.read_bytes())
        output.unlink()
    job.gather("tenants", 1)
    process = subprocess.Popen(machine.bench("--stage=load", f"--progress={machine.work}", f"--output={output}"))
    reporting.hand_in(job, process, output)


def _watch(job: Job, within_s: float, check_from_s: float) -> None:
    machine, shares, uses, objections = job.machine, [], [], 0
    host = machine.plan.servers[machine.rank].partition(":")[0]
    sharers = sum(server.startswith(f"{host}:") for server in machine.plan.servers)
    job.gather("tenants", 1)
    began = time.monotonic()
    while not job.has_all_results:
        job.sleep(READING_S)
        own = machine.meters()
        if not own or meters.total(own, "efface_processes_silent"):
            if not machine.process("node"):
                raise click.ClickException("the node has exited")
            continue
        chunks, cpu_s = meters.total(own, "efface_chunks"), meters.total(own, meters.CPU_S)
        shares.append(chunks / machine.plan.server_chunks)
        uses.append(use := Use(time.monotonic() - began, _memory_bytes(machine), _disk_bytes(machine.node.data)))
        memory, disk = psutil.virtual_memory().available, psutil.disk_usage(str(machine.work)).free
        limit = Use(within_s, use.memory_bytes + memory / sharers, use.disk_bytes + disk / sharers)
        expected = forecast(shares, uses)
        print(f"{chunks / 1e6:.1f} million chunks, {cpu_s:.0f} CPU-s, {_words(use)}; in the end {_words(expected)}")
        is_checked = use.seconds >= check_from_s and shares[-1] < CHECKED_SHARE
        objections = objections + 1 if is_checked and objection(expected, limit) else 0
        if objections >= OBJECTIONS:
            raise click.ClickException(objection(expected, limit))


def _watch_bucket(job: Job) -> None:
    """From seven servers up it gets all the data. A full bucket would stop the erasures too."""
    folder = str(job.machine.bucket_folder)
    at_first = psutil.disk_usage(folder).free
    while not job.has_all_results:
        job.sleep(READING_S)
        free = psutil.disk_usage(folder).free
        print(f"{(at_first - free) / 1e9:.2f} GB of disk taken, {free / 1e9:.1f} free")
        if free < LEAST_BUCKET_BYTES:
            raise click.ClickException("the bucket is nearly full")


def _words(use: Use) -> str:
    return f"{use.seconds:.0f} s, {use.memory_bytes / 1e9:.2f} GB of memory, {use.disk_bytes / 1e9:.2f} GB of disk"


def _memory_bytes(machine: Machine) -> int:
    """The node's own figures can be minutes old. The index is counted in the stores, which write it."""
    total, node = 0, machine.process("node")
    for process in node.children(recursive=True) if node else ():
        try:
            status = Path(f"/proc/{process.pid}/status").read_text()
        except OSError:
            continue
        counted = ("RssAnon", "RssShmem") if "store" in status.partition("\n")[0] else ("RssAnon",)
        total += sum(int(line.split()[1]) << 10 for line in status.splitlines() if line.startswith(counted))
    return total


def _disk_bytes(folder: Path) -> int:
    return int(subprocess.run(["du", "-sB1", folder], capture_output=True).stdout.split()[0])
