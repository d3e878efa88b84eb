"""A throw-away cluster for measurements, in which a node can be made sick. Each has its own network and disk."""

import contextlib
import os
import signal
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psutil

from efface.base.config import layout
from efface.chaos import sandbox, sicknesses
from efface.chaos.disks import Disk
from efface.chaos.lab import fetch_etcd
from efface.cluster.etcd.notes import memory_path
from efface.node.local import NodeGroup

ZONES = 3
LEAST_CORES = 2  # for each node, or else they share all
DISK_BYTES = 256 << 30  # sparse


def obstacle(sickness: str) -> str | None:
    return sandbox.obstacle() or sicknesses.obstacles().get(sicknesses.SICKNESSES[sickness].needs)


def _cores_of(node: int, nodes: int) -> list[int]:
    """Each node has a host of its own, and so takes all the cores that it may use to be its own."""
    cores = sorted(os.sched_getaffinity(0))
    return cores[node::nodes] if len(cores) >= LEAST_CORES * nodes else cores


class Ward(NodeGroup):
    def __init__(self, folder: Path, box: sandbox.Sandbox, disks: list[Disk]) -> None:
        super().__init__(folder)
        self.sandbox, self._disks = box, disks

    def prefix(self, node: int) -> list[str]:
        return [*self.sandbox.prefix(node), "taskset", "-c", ",".join(map(str, _cores_of(node, len(self._disks))))]

    def kill(self, node: int) -> None:
        """It does not wait for the node's ports, which can never be bound from outside the node's own network."""
        if node in self._processes:
            self.signal(node, signal.SIGKILL)
            self._processes.pop(node).wait()

    def sick(self, node: int, name: str) -> contextlib.AbstractContextManager[None]:
        supervisor = psutil.Process(self.pid(node))
        processes = [supervisor, *supervisor.children(recursive=True)]
        patient = sicknesses.Patient(node, processes, self.sandbox, self._disks[node].folder)
        return sicknesses.SICKNESSES[name].begin(patient)


@contextlib.contextmanager
def open_ward(folder: Path, nodes: int, shards: int | None, settings: dict[str, Any]) -> Iterator[Ward]:
    """The calling thread stays in the sandbox for good. Node `n` is in zone `n % ZONES`."""
    if "etcd_bin" not in settings:
        fetch_etcd()
    with contextlib.ExitStack() as undo:
        box = undo.enter_context(contextlib.closing(sandbox.Sandbox(folder, nodes)))
        disks = [Disk(folder / "disks" / str(node)) for node in range(nodes)]
        for node, disk in enumerate(disks):
            disk.format(folder / "disks" / f"{node}.image", DISK_BYTES)
            undo.callback(sandbox.run, "umount", "--lazy", disk.folder)
        addresses = [f"{sandbox.host(node)}:{sandbox.PORT}@zone{node % ZONES}" for node in range(nodes)]
        usual: dict[str, Any] = {"tls": False, "builtin_workers": True, "nightly_at": ""}
        usual |= layout.processes_for(len(os.sched_getaffinity(0)) / nodes, shards or layout.DEFAULT_SHARDS)
        layout.init_cluster(folder / "cluster", addresses, shards, usual | settings)
        ward = Ward(folder / "cluster", box, disks)
        for node, config in enumerate(ward.configs):
            undo.callback(memory_path(config.cluster_id, config.me.name).unlink, missing_ok=True)
            undo.callback(ward.kill, node)
            ward.start(node, f"--data={disks[node].data}")
        ward.wait_healthy()
        yield ward
