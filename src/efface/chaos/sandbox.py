"""A private network and private mounts for a run, so that its faults touch nothing else on the machine.

The calling process becomes a router in a network namespace of its own, with one more namespace for each node. The
kernel removes them, with their links and mounts, when the run's last process ends.
"""

import ctypes
import itertools
import os
import subprocess
from collections.abc import Iterable
from pathlib import Path

PORT = 29000
ETCD_PORTS = f"{PORT + 1}-{PORT + 2}"
PEER_PORTS = f"{PORT + 3}-{PORT + 49}"
_NEW_MOUNTS, _NEW_NETWORK = 0x00020000, 0x40000000
_ROUTER = "192.0.2.254"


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
        self._priorities = itertools.cycle(range(1, 30_000))
        self._folder = folder / "networks"
        self._folder.mkdir()
        run("mount", "-t", "tmpfs", "tmpfs", self._folder)
        # A reverse-path filter would turn every one-way cut into a two-way one.
        for setting, value in ("ip_forward", 1), ("conf/all/rp_filter", 0), ("conf/default/rp_filter", 0):
            Path("/proc/sys/net/ipv4", setting).write_text(str(value))
        _ip([], "link set lo up", f"address add {_ROUTER}/32 dev lo")
        for node in range(nodes):
            handle, link = self._folder / str(node), f"node{node}"
            handle.touch()
            run("unshare", f"--net={handle}", "true")
            _ip(
                [],
                f"link add {link} type veth peer name eth0 netns {handle}",
                f"address add {_ROUTER} peer {host(node)} dev {link}",
                f"link set {link} up",
            )
            _ip(
                self.prefix(node),
                "link set lo up",
                f"address add {host(node)} peer {_ROUTER} dev eth0",
                "link set eth0 up",
                f"route add default via {_ROUTER}",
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

    def close(self) -> None:
        run("umount", "--lazy", self._folder)


def _ip(prefix: list[str], *commands: str) -> None:
    run(*prefix, "ip", "-batch", "-", stdin="\n".join(commands) + "\n")
