"""Each machine notes every few seconds what its cores, disks and links have done, and how far its node has come."""

import contextlib
import time
from collections import defaultdict
from typing import NoReturn

import msgspec
import psutil
from machine import Machine
from samples import METRICS, SAMPLES, Sample

EVERY_S = 3.0
_STATES = "user", "nice", "system", "irq", "softirq", "iowait", "idle", "steal"


def sample_forever(machine: Machine) -> NoReturn:
    with (machine.work / SAMPLES).open("ab", buffering=0) as output:
        while True:
            output.write(msgspec.json.encode(_sample(machine)) + b"\n")
            time.sleep(EVERY_S - time.time() % EVERY_S)


def _sample(machine: Machine) -> Sample:
    node = machine.process("node")
    own = next(iter(machine.meters().values()), {}) if node else {}
    totals = defaultdict[str, float](float)  # of each series, and of each family of them
    for series, value in () if own.get("efface_processes_silent") else own.items():
        for name in {series, series.partition("{")[0]}:
            totals[name] += value
    cpu, disk, links = psutil.cpu_times(), psutil.disk_io_counters(), psutil.net_io_counters(pernic=True)
    return Sample(
        at=round(time.time(), 2),
        cpu_s={name: getattr(cpu, name) for name in _STATES},
        processes=_processes(machine),
        sent_bytes=max(link.bytes_sent for link in links.values()),  # a sum would count a tunnel's bytes twice
        read_bytes=disk.read_bytes,
        written_bytes=disk.write_bytes,
        free_memory_bytes=psutil.virtual_memory().available,
        free_disk_bytes=psutil.disk_usage(str(machine.work)).free,
        node_pid=node.pid if node else 0,
        metrics={name: totals[series] for name, series in METRICS.items() if totals},
    )


def _processes(machine: Machine) -> dict[str, float]:
    found = {}
    for program in filter(None, map(machine.process, ("node", "bucket", "job", "sampler"))):
        with contextlib.suppress(psutil.NoSuchProcess):
            for process in program, *program.children(recursive=True):
                with contextlib.suppress(psutil.NoSuchProcess):
                    found[f"{process.name()} {process.pid}"] = round(sum(process.cpu_times()[:2]), 2)
    return found
