"""Runs the nodes of a cluster on this machine, each as its own process group. None outlives the calling process."""

import contextlib
import http.client
import json
import math
import os
import signal
import socket
import ssl
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any, Self

from efface.base.config import layout
from efface.base.errors import Unavailable
from efface.base.signals import stop_signals
from efface.bundle import founding
from efface.client.access import find_nodes
from efface.client.dialling import dial
from efface.cluster.etcd.notes import memory_path
from efface.node import ports

PATIENCE_S = 120.0
SLOW_START_S = 20.0
STOP_PATIENCE_S = 30.0


class NodeGroup:
    """The nodes that have a folder under `folder`, counted from 0. Their logs go to `folder`/logs."""

    def __init__(self, folder: Path) -> None:
        self.folder = Path(folder)
        self.client_toml = self.folder / layout.CLIENT_FILE
        self.token: str = tomllib.loads(self.client_toml.read_text())["token"]
        self.configs = layout.load_nodes(self.folder)
        self._processes: dict[int, subprocess.Popen[bytes]] = {}
        self._frozen: set[int] = set()

    @property
    def urls(self) -> list[str]:
        return [config.me.url(config.settings.tls) for config in self.configs]

    def data(self, node: int) -> Path:
        return self.configs[node].data

    def pid(self, node: int) -> int:
        """The node's first process, which is also the id of its process group."""
        return self._processes[node].pid

    def log_path(self, node: int) -> Path:
        return self.folder / "logs" / f"{self.configs[node].me.name}.log"

    def prefix(self, node: int) -> list[str]:
        """What to put before the command that runs a node."""
        return []

    def start(self, node: int, *options: str) -> None:
        if node in self._processes:
            raise ValueError(f"node {node} has been started already")
        self.log_path(node).parent.mkdir(exist_ok=True)
        self.log_path(node).parent.chmod(0o700)
        arguments = ["node", str(self.configs[node].folder), "--parent", str(os.getpid()), *options]
        with self.log_path(node).open("ab") as log:
            self._processes[node] = subprocess.Popen(
                [*self.prefix(node), sys.executable, "-P", "-m", "efface", *arguments],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                process_group=0,
            )

    def signal(self, node: int, number: int) -> None:
        """Signals every process of a node. The waits pass over a node from SIGSTOP until SIGCONT."""
        if number == signal.SIGSTOP:
            self._frozen.add(node)
        elif number in (signal.SIGCONT, signal.SIGKILL):
            self._frozen.discard(node)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.pid(node), number)

    def kill(self, node: int) -> None:
        """Ends a node as a crash would."""
        if node in self._processes:
            self.signal(node, signal.SIGKILL)
            process = self._processes.pop(node)
            if process.wait() != -signal.SIGKILL:
                return
            # The other processes of the group die a moment after the first, and hold their ports until then.
            me, deadline = self.configs[node].me, time.monotonic() + STOP_PATIENCE_S
            while ports.obstacle(me.host, me.port) and time.monotonic() < deadline:
                time.sleep(0.01)

    def stop(self, *nodes: int) -> None:
        """Shuts nodes down cleanly, together; all of them if none is named."""
        stopping = nodes or tuple(self._processes)
        for node in stopping:
            self._processes[node].terminate()
            self.signal(node, signal.SIGCONT)
        for node in stopping:
            with contextlib.suppress(subprocess.TimeoutExpired):
                self._processes[node].wait(STOP_PATIENCE_S)
            self.kill(node)

    def exited(self) -> list[int]:
        """The nodes that were started and have ended by themselves."""
        return [node for node, process in self._processes.items() if process.poll() is not None]

    def wait_ready(self, timeout_s: float = PATIENCE_S) -> None:
        self._wait("ready", lambda node: self._get(node, "/readyz") is not None, timeout_s)

    def wait_healthy(self, timeout_s: float = PATIENCE_S) -> None:
        """Asks twice, a second apart, because a node may not yet know of a fault that has just happened."""
        self.wait_ready(timeout_s)
        for pause_s in (1, 0):
            self._wait("healthy", self._is_healthy, timeout_s)
            time.sleep(pause_s)

    def _is_healthy(self, node: int) -> bool:
        return bool(json.loads(self._get(node, "/v1/cluster") or "{}").get("healthy"))

    def _wait(self, state: str, holds: Callable[[int], object], timeout_s: float) -> None:
        deadline = time.monotonic() + timeout_s
        for node in sorted(self._processes.keys() - self._frozen):
            while not holds(node):
                if exited := self.exited():
                    raise Unavailable(self._complaint(exited[0], "has exited"))
                if time.monotonic() > deadline:
                    raise Unavailable(self._complaint(node, f"is not {state} after {timeout_s:g} s"))
                time.sleep(0.05)

    def _complaint(self, node: int, what: str) -> str:
        ending = "\n".join(self.log_path(node).read_text(errors="replace").splitlines()[-5:])
        return f"{self.configs[node].me.name} {what}. {self.log_path(node)} ends:\n{ending}"

    def _get(self, node: int, path: str) -> bytes | None:
        """The body of a 200 reply, or else None."""
        config, token = self.configs[node], "" if path == "/readyz" else self.token
        connection = http.client.HTTPConnection(config.me.host, config.me.port, timeout=5)
        if config.settings.tls:
            context = ssl.create_default_context(cafile=config.folder / "ca.pem")
            connection = http.client.HTTPSConnection(config.me.host, config.me.port, timeout=5, context=context)
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            if token:
                (target,) = find_nodes(None, [config.me.url(config.settings.tls)], token, config.folder / "ca.pem")
                connection.sock = dial(target, 5)
                connection.sock.settimeout(5)
            connection.request("GET", path, headers={"Authorization": f"Bearer {token}"} if token else {})
            reply = connection.getresponse()
            return reply.read() if reply.status == 200 else None
        return None


class LocalCluster(NodeGroup):
    """A throw-away cluster on free loopback ports. `with` starts it, waits until it is ready, and ends it.

    It is for demos, benchmarks and tests, so the simulated workers are on unless the settings say otherwise. The
    nightly job is off, or what it answers would depend on the time of day.
    """

    def __init__(self, folder: Path, nodes: int = 3, shards: int | None = None, **settings: Any) -> None:
        self._markers: list[socket.socket] = []
        settings = {"builtin_workers": True, "nightly_at": ""} | settings
        try:
            configs = layout.init_cluster(Path(folder), [self.reserve() for _ in range(nodes)], shards, settings)
            founding.allow(configs[0])
        except BaseException:
            self._release()
            raise
        super().__init__(folder)

    def __enter__(self) -> Self:
        try:
            for node in range(len(self.configs)):
                self.start(node)
            self.wait_ready()
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def add(self) -> int:
        """Writes the folder of one more node and returns its number. It is not started, and not yet a member."""
        self.configs.append(layout.add_node(self.folder, self.reserve()))
        return len(self.configs) - 1

    def close(self) -> None:
        for node in self._processes:
            self.signal(node, signal.SIGKILL)
        for node, config in enumerate(self.configs):
            self.kill(node)
            memory_path(config.cluster_id, config.me.name).unlink(missing_ok=True)
        self._release()

    def reserve(self) -> str:
        port, marker = ports.reserve_block()
        self._markers.append(marker)
        return f"127.0.0.1:{port}"

    def _release(self) -> None:
        for marker in self._markers:
            marker.close()


def run_all(folder: Path, say: Callable[[str], None]) -> None:
    """Runs every node under `folder` until a signal says to stop."""
    group, numbers = NodeGroup(folder), stop_signals()
    for number in numbers:
        signal.signal(number, signal.default_int_handler)
    try:
        for node in range(len(group.configs)):
            group.start(node)
        say(f"Starting, with logs in {group.log_path(0).parent}")
        try:
            group.wait_ready(SLOW_START_S)
        except Unavailable:
            if not group.exited():
                say(f"Not ready yet. `efface status -c {group.client_toml}` says what the nodes wait for")
            group.wait_ready(math.inf)
        say(f"Ready at {', '.join(group.urls)}\nClients connect with {group.client_toml}. Ctrl-C stops the cluster.")
        running = len(group.configs)
        while running:
            time.sleep(0.2)
            for node in group.exited():
                config = group.configs[node]
                say(f"{config.me.name} has exited; start it again with: efface node {config.folder}")
                group.kill(node)
                running -= 1
        raise Unavailable("every node has exited")
    except KeyboardInterrupt:
        say("Stopping")
    finally:
        for number in numbers:
            signal.signal(number, signal.SIG_IGN)
        group.stop()
