"""What the cluster state knows of the leases that the bundle gives (cluster/bundling/leasing.py).

Its *terms* are how long a lease may last, and on which host it may be held. A node takes a lease only on terms that
the bundle has, so whoever claims the bundle reads there what it must wait for.
"""

from collections.abc import Mapping

from msgspec import Struct, field

from efface.base.config.shared import Value, bounded
from efface.cluster.control import commands as c
from efface.cluster.control.model import Node

SETTING = "bundle_lease_s"
_NO_TRACE = b""  # of a start that was logged before there were traces. No host has it


class Predecessor(Struct):
    """The clusters whose bundle this one has claimed, while their nodes may still serve."""

    since: int  # the position of the first such claim. No erasure after it is acknowledged
    claimed_at: int  # the position of the last
    generation: int  # that it has ended
    host: bytes  # on which all their leases are held, if there is one
    # Of their nodes' last starts, which tell that host from its clones.
    traces: list[bytes] = field(default_factory=lambda: [_NO_TRACE])


class Leases(Struct):
    longest_s: float = 0  # ever logged. A claim itself waits out the short leases of earlier releases
    hosts: dict[str, bytes] = {}  # by node: where it last started
    traces: dict[str, bytes] = {}  # by node: of its last start, while they all have one host
    host: bytes = b""  # that all nodes have in common, if any
    changed_at: int = 0  # the position at which the terms last changed
    doubted_at: int = 0  # leases from before this position may last, and not keep to today's terms
    predecessor: Predecessor | None = None

    def __post_init__(self) -> None:
        self.traces = dict.fromkeys(self.hosts, _NO_TRACE) | self.traces

    def holds_up(self, position: int) -> bool:
        """Whether a replaced cluster may still serve what was erased at this position."""
        return self.predecessor is not None and position > self.predecessor.since

    def knows(self, node: str, trace: bytes) -> bool:
        """Whether the terms say all that they must of this start of the node."""
        return bool(self.hosts) and (not self.host or self.traces.get(node) == trace)

    def settings_change(self, values: Mapping[str, Value], position: int) -> None:
        if (lease_s := float(bounded(values).get(SETTING, 0))) > self.longest_s:
            self.longest_s, self.changed_at = lease_s, position

    def runs_on(self, command: c.RunsOn, nodes: Mapping[str, Node], position: int) -> None:
        is_first = not self.hosts
        self.hosts = {name: host for name, host in self.hosts.items() if nodes[name].state != "removed"}
        self.hosts[command.node] = command.host
        self.traces = {name: command.trace if name == command.node else self.traces[name] for name in self.hosts}
        host = command.host if len(set(self.hosts.values())) == 1 else b""
        if host and not is_first and (host != self.host or command.has_moved):
            self.doubted_at = position
        if is_first or host or self.host:
            self.host, self.changed_at = host, position

    def claim(self, generation: int, position: int, is_drill: bool) -> None:
        """`generation` is the one that has ended. A drill replaces nobody."""
        if is_drill:
            self.predecessor, self.doubted_at = None, 0
        elif self.longest_s:
            earlier = self.predecessor
            is_confined = earlier.host == self.host if earlier else True
            is_confined &= self.doubted_at == (earlier.claimed_at if earlier else 0)
            host = self.host if is_confined else b""
            traces = [*self.traces.values(), *(earlier.traces if earlier else ())]
            self.predecessor = Predecessor(earlier.since if earlier else position, position, generation, host, traces)
            self.doubted_at = position
        self.hosts, self.traces, self.host, self.changed_at = {}, {}, b"", position

    def lapse(self, command: c.LeasesLapsed) -> None:
        if self.predecessor and command.position >= self.predecessor.claimed_at:
            self.predecessor = None
        if command.position >= self.doubted_at:
            self.doubted_at = 0
