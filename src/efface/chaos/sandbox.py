"""A private network and private mounts for a run, so that its faults touch nothing else on the machine.

The calling process becomes a router in a network namespace of its own, with one more namespace for each node. The
kernel removes them, with their links and mounts, when the run's last process ends.
"""

import contextlib
import ctypes
import itertools
import os
import subprocess
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec

from efface.chaos import shaper

PORT = 29000
ETCD_PORTS = f"{PORT + 1}-{PORT + 2}"
PEER_PORTS = f"{PORT + 3}-{PORT + 49}"
_NEW_MOUNTS, _NEW_NETWORK = 0x00020000, 0x40000000
ROUTER = "192.0.2.254"  # and the clients
_AFTER_CUTS = 30_000  # the priority of a routing rule


def run(*command: object, stdin: str = "") -> None:
    done = subprocess.run(list(map(str, command)), input=stdin, capture_output=True, text=True, check=False)
    if done.returncode:
        raise OSError(f"{command[0]} failed: {done.stderr.strip()}")


def obstacle() -> str | None:
    """Why no sandbox can be made here."""
    try:
        run("unshare", "--net", "--mount", "nsenter", "--version")
        run("unshare", "--net", "ip", "-batch", "-", stdin="link add one type veth peer name two\nrule add blackhole\n")
    except OSError as error:
        return f"needs root, iproute2 and util-linux ({error})"
    return None


def host(node: int) -> str:
    return f"192.0.2.{node + 1}"


class Sandbox:
    """Making one moves the calling thread, and all that it starts from then on, into it for good."""

    def __init__(self, folder: Path, nodes: int) -> None:
        if ctypes.CDLL(None, use_errno=True).unshare(_NEW_MOUNTS | _NEW_NETWORK):
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
        run("mount", "--make-rprivate", "/")
        self._priorities = itertools.cycle(range(1, _AFTER_CUTS))
        self._nodes, self._tables = nodes, itertools.count(1000)
        self._folder = folder / "networks"
        self._folder.mkdir()
        run("mount", "-t", "tmpfs", "tmpfs", self._folder)
        # A reverse-path filter would turn every one-way cut into a two-way one.
        for setting, value in ("ip_forward", 1), ("conf/all/rp_filter", 0), ("conf/default/rp_filter", 0):
            Path("/proc/sys/net/ipv4", setting).write_text(str(value))
        _ip([], "link set lo up", f"address add {ROUTER}/32 dev lo")
        for node in range(nodes):
            handle, link = self._folder / str(node), f"node{node}"
            handle.touch()
            run("unshare", f"--net={handle}", "true")
            _ip(
                [],
                f"link add {link} type veth peer name eth0 netns {handle}",
                f"address add {ROUTER} peer {host(node)} dev {link}",
                f"link set {link} up",
            )
            _ip(
                self.prefix(node),
                "link set lo up",
                f"address add {host(node)} peer {ROUTER} dev eth0",
                "link set eth0 up",
                f"route add default via {ROUTER}",
            )

    def prefix(self, node: int) -> list[str]:
        """Put before a command, this runs it in a node's network."""
        return ["nsenter", f"--net={self._folder / str(node)}"]

    def cut(self, links: Iterable[tuple[int, int]], ports: str | None = None) -> list[str]:
        """Silently drops what the first of each pair sends to the second. Clients still reach every node."""
        kinds = [f"ipproto tcp {side} {ports}" for side in ("sport", "dport")] if ports else [""]
        # Without a priority of its own, deleting a rule could take a narrower one of another cut.
        priority = next(self._priorities)
        rules = [
            f"priority {priority} from {host(a)} to {host(b)} {kind} blackhole" for a, b in links for kind in kinds
        ]
        _ip([], *(f"rule add {rule}" for rule in rules))
        return rules

    def mend(self, rules: list[str]) -> None:
        _ip([], *(f"rule del {rule}" for rule in rules))

    def shaped_from(
        self, node: int, shape: shaper.Shape, hosts: list[str] | None = None
    ) -> contextlib.AbstractContextManager[None]:
        """For what the node sends to these hosts, or to all."""
        hosts = hosts or [ROUTER, *(host(other) for other in range(self._nodes) if other != node)]
        return self._shaped(self.prefix(node), shape, dict.fromkeys(hosts, "eth0"), "")

    def shaped_to(
        self, nodes: list[int], shape: shaper.Shape, only_clients: bool = False
    ) -> contextlib.AbstractContextManager[None]:
        return self._shaped([], shape, {host(node): f"node{node}" for node in nodes}, "iif lo" * only_clients)

    @contextlib.contextmanager
    def _shaped(self, prefix: list[str], shape: shaper.Shape, devices: dict[str, str], only: str) -> Iterator[None]:
        table = next(self._tables)
        order = msgspec.json.encode((tun := f"slow{table}", shape, devices)).decode()
        command = [*prefix, sys.executable, "-P", shaper.__file__, order]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            if not (process.stdout and process.stdout.readline()):
                raise OSError("the shaper did not start")
            rules = [f"priority {_AFTER_CUTS} {only} to {address} lookup {table}" for address in devices]
            setup = f"link set {tun} txqueuelen 10000 up", f"route add default dev {tun} table {table}"
            _ip(prefix, *setup, *(f"rule add {rule}" for rule in rules))
            try:
                yield
            finally:
                _ip(prefix, *(f"rule del {rule}" for rule in rules))

    def close(self) -> None:
        run("umount", "--lazy", self._folder)


def _ip(prefix: list[str], *commands: str) -> None:
    run(*prefix, "ip", "-batch", "-", stdin="\n".join(commands) + "\n")
