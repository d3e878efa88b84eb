"""A throw-away cluster whose nodes can be harmed, started only through `efface init` and `efface node`."""

import contextlib
import http.client
import os
import shutil
import signal
import ssl
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path
from typing import Any, Self

import psutil

from efface.base.config.settings import parse_settings
from efface.chaos import disks, sandbox, sicknesses
from efface.chaos.disks import Disk
from efface.chaos.sandbox import Sandbox
from efface.chaos.wire import Target
from efface.cluster.etcd.notes import memory_path
from efface.node import ports
from efface.node.local import LocalCluster

SETTINGS = {"workers": "2", "stores": "2", "purge_interval_s": "1", "evict_after_s": "12", "builtin_workers": "true"}
SETTINGS["bundle_lease_s"] = "30"  # longer than the bundle is ever away, and short enough to wait out after a restore
_PLACES = ("snapshot_dir", "bundle_path")
_INHERITED = ("encrypt", "builtin_workers", "purge_interval_s", "snapshot_keep")
# libfaketime 0.9.10 shifts the deadline of time.sleep() although it leaves the monotonic clock alone.
_SLEEP = "import select, time\n\ndef sleep(seconds):\n    select.select((), (), (), seconds)\n\ntime.sleep = sleep\n"


def fetch_etcd() -> None:
    """A node fetches etcd the first time that it needs it, and in a sandbox it could not."""
    if not shutil.which("etcd"):
        with tempfile.TemporaryDirectory() as folder, LocalCluster(Path(folder) / "c", 1, workers=1, stores=1):
            pass


class Lab:
    """`with` makes the cluster under `folder`, and starts it. `lacks` says what this machine cannot do, and why."""

    def __init__(self, folder: Path, nodes: int, settings: dict[str, str], efface: list[str]) -> None:
        self.folder, self.nodes = folder, list(range(nodes))
        self.client_toml = folder / "cluster" / "client.toml"
        self.lacks: dict[str, str] = {}
        self.sandbox: Sandbox | None = None
        self.disks: list[Disk] = []
        self._addresses: list[str] = []
        self._homes: list[Path] = []
        self._asked_settings, self._efface = SETTINGS | settings, efface
        self._processes: dict[int, subprocess.Popen[bytes]] = {}
        self._faketime = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
        self._undo = contextlib.ExitStack()

    def __enter__(self) -> Self:
        with contextlib.ExitStack() as self._undo:
            for name in ("logs", "tmp", "clocks"):
                (self.folder / name).mkdir()
            (self.folder / "clocks" / "sitecustomize.py").write_text(_SLEEP)
            if not self._faketime:
                self.lacks["clock"] = "needs libfaketime"
            self._wire()
            options = self._add_machines(self.client_toml.parent, self._asked_settings)
            sandbox.run(*self._efface, "init", self.client_toml.parent, *options)
            self.settings = self._node_toml(0)["settings"]
            self._snapshots, self.bundle = (self._place(name) for name in _PLACES)
            if "://" in self.settings["snapshot_dir"] + self.settings["bundle_path"]:
                self.lacks["folders"] = self.lacks["one folder"] = "needs the snapshots and the bundle in folders"
            self.mirrors = parse_settings({"bundle_mirrors": self.settings.get("bundle_mirrors", "")}).mirrors
            if self.mirrors:
                self.lacks.setdefault("one folder", "needs a cluster with no mirror")
            if not self.mirrors or "folders" in self.lacks or "://" in "".join(self.mirrors):
                self.lacks["mirror"] = "needs --set bundle_mirrors=FOLDER, and the other places in folders"
            self._start_first()
            self._undo = self._undo.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._undo.close()

    def _wire(self) -> None:
        if obstacle := sandbox.obstacle():
            self.lacks |= {"network": obstacle, "file system": obstacle, "shaper": obstacle, "throttle": obstacle}
            return
        self.lacks |= sicknesses.obstacles()
        if "etcd_bin" not in self._asked_settings:
            fetch_etcd()
        self._asked_settings.setdefault("tls", "false")
        self.sandbox = self._undo.enter_context(contextlib.closing(Sandbox(self.folder, 2 * len(self.nodes))))
        (self.folder / "images").mkdir()
        self._undo.callback(shutil.rmtree, self.folder / "images")

    def _add_machines(self, home: Path, settings: dict[str, str]) -> list[str]:
        """Enough for one cluster, whose folder is `home`. Returns the options that found it on them."""
        for node in range(len(self.disks), len(self.disks) + len(self.nodes)):
            self._homes.append(home)
            self.disks.append(disk := Disk(self.folder / "disks" / f"n{node + 1}"))
            if self.sandbox:
                self._addresses.append(f"{sandbox.host(node)}:{sandbox.PORT}")
            else:
                port, marker = ports.reserve_block()
                self._undo.callback(marker.close)
                self._addresses.append(f"127.0.0.1:{port}")
            try:
                if "file system" not in self.lacks:
                    disk.format(self.folder / "images" / str(node))
                    self._undo.callback(disk.close)
            except OSError as error:
                self.lacks["file system"] = self.lacks["throttle"] = f"needs loop devices and mkfs.ext4 ({error})"
        options = [f"--node={address}" for address in self._addresses[-len(self.nodes) :]]
        return options + [f"--set={key}={value}" for key, value in settings.items()]

    def _start_first(self) -> None:
        for node in self.nodes:
            self._undo.callback(self.forget_memory, node)
            self._undo.callback(self.kill, node)
            self.start(node)

    def restore(self, *flags: str) -> None:
        """Runs `efface restore` for as many new machines, once in a run. It blocks, and starts nothing."""
        given = {key: value for key, value in self._asked_settings.items() if key not in (*_INHERITED, *_PLACES)}
        home, key = self.folder / "restored", self.client_toml.with_name("recovery.key")
        source = f"--snapshots={self._snapshots}", f"--bundle={self.bundle}", f"--key={key}"
        mirrors = [f"--mirror={place}" for place in self.mirrors]
        sandbox.run(*self._efface, "restore", home, *source, *mirrors, *flags, *self._add_machines(home, given))

    def start_restored(self) -> None:
        self.nodes = [node + len(self.nodes) for node in self.nodes]
        self.client_toml = self._homes[-1] / "client.toml"
        self._start_first()

    def target(self) -> Target:
        return Target.load(self.client_toml, self.nodes[0])

    def _node_folder(self, node: int) -> Path:
        return self._homes[node] / f"n{node + 1}"

    def _node_toml(self, node: int) -> dict[str, Any]:
        return tomllib.loads((self._node_folder(node) / "node.toml").read_text())

    def _place(self, name: str) -> Path:
        return Path(self._node_folder(0), self.settings[name]).resolve()

    def log(self, node: int) -> Path:
        return self.folder / "logs" / f"n{node + 1}.log"

    def start(self, node: int) -> None:
        """Call it from the main thread: a node ends with the thread that started it."""
        environment = os.environ | {"TMPDIR": str(self.folder / "tmp")}
        if (clock := self.folder / "clocks" / str(node)).exists():
            environment |= {
                "LD_PRELOAD": str(self._faketime),
                "FAKETIME_TIMESTAMP_FILE": str(clock),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "FAKETIME_FORCE_MONOTONIC_FIX": "0",
                "NO_FAKE_STAT": "1",
                "PYTHONPATH": os.pathsep.join(filter(None, [str(clock.parent), os.environ.get("PYTHONPATH")])),
            }
        command = [*self._efface, "node", str(self._node_folder(node)), f"--data={self.disks[node].data}"]
        with self.log(node).open("ab") as log:
            self._processes[node] = subprocess.Popen(
                [*(self.sandbox.prefix(node) if self.sandbox else []), *command, f"--parent={os.getpid()}"],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=environment,
                process_group=0,
            )

    def set_clock(self, node: int, offset_s: int) -> bool:
        """Whether the node follows the change as it runs. If not, it does from its next start."""
        clock = self.folder / "clocks" / str(node)
        follows = clock.exists()
        clock.with_suffix(".new").write_text(f"{offset_s:+}\n")
        clock.with_suffix(".new").replace(clock)
        return follows

    def signal(self, node: int, number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._processes[node].pid, number)

    def processes(self, node: int) -> list[psutil.Process]:
        """The supervisor comes first."""
        try:
            supervisor = psutil.Process(self._processes[node].pid)
            return [supervisor, *supervisor.children(recursive=True)]
        except psutil.NoSuchProcess:
            return []

    def children(self, node: int) -> list[psutil.Process]:
        return self.processes(node)[1:]

    def patient(self, node: int) -> sicknesses.Patient:
        return sicknesses.Patient(node, self.processes(node), self.sandbox, self.disks[node].folder)

    def etcd_leader(self, nodes: list[int]) -> int | None:
        """Asks each node's etcd, with the certificate that `efface init` made for that node."""
        for node in nodes:
            folder, (host, _, port) = self._node_folder(node), self._addresses[node].rpartition(":")
            context = ssl.create_default_context(cafile=folder / "ca.pem")
            context.load_cert_chain(folder / "node.pem", folder / "node.key")
            connection = http.client.HTTPSConnection(host, int(port) + 1, timeout=1, context=context)
            with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
                connection.request("GET", "/metrics")
                if b"\netcd_server_is_leader 1" in connection.getresponse().read():
                    return node
        return None

    def exit_code(self, node: int) -> int | None:
        """Not None if a node that should be running has ended."""
        return self._processes[node].poll() if node in self._processes else None

    def kill(self, node: int) -> None:
        """Returns when every process of the node has let go of its ports and files."""
        if node not in self._processes:
            return
        self.signal(node, signal.SIGKILL)
        process = self._processes.pop(node)
        process.wait()
        while any(_is_alive_in(process.pid, pid) for pid in psutil.pids()):
            time.sleep(0.01)
        for leftover in (f"faketime_shm_{process.pid}", f"sem.faketime_sem_{process.pid}"):
            Path("/dev/shm", leftover).unlink(missing_ok=True)

    def forget_memory(self, node: int) -> None:
        """What a reboot does to the note that a node keeps in shared memory."""
        memory_path(self._node_toml(node)["cluster_id"], f"n{node + 1}").unlink(missing_ok=True)

    def scan(self, nodes: list[int]) -> dict[str, list[str]]:
        shared = [self.folder / name for name in ("logs", "tmp", "cluster", "restored")]
        return disks.scan(self.folder, [*shared, *(self.disks[node].data for node in nodes)])


def _is_alive_in(group: int, pid: int) -> bool:
    try:
        if os.getpgid(pid) != group:
            return False
        process = psutil.Process(pid)
        return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
    except (ProcessLookupError, psutil.NoSuchProcess):
        return False
