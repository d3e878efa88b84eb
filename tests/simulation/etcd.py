"""Stands in for the etcd members: who votes, and who can reach a quorum of them."""

from functools import partial
from typing import TYPE_CHECKING

from efface.base.net.rpc import Address
from efface.cluster.control import commands
from efface.cluster.control.model import majority
from efface.cluster.control.state import ClusterState
from efface.cluster.control.store import Tip
from efface.cluster.etcd.calls import SetControl
from tests.fakes.control_store import Entries, MemoryControlStore
from tests.simulation.capacity import FiniteControlStore

if TYPE_CHECKING:
    from tests.simulation.world import World

OUTSIDE = Address("etcd", "supervisor")  # for cuts


class Etcd:
    def __init__(self, world: "World", voters: list[str]) -> None:
        self.world, self._voters, self._voters_position = world, voters, 0
        self.entries = Entries()
        self.trouble = 0.0
        self._state = ClusterState()
        self._revocations: dict[tuple[str, int, str], None] = {}

    def client(self, node: str) -> MemoryControlStore:
        world = self.world
        kind = partial(FiniteControlStore, world.etcd_capacity) if world.shape.etcd_writes_per_s else MemoryControlStore
        return kind(
            self.entries,
            world.random,
            lambda: self._has_quorum(node),
            lambda: self.trouble,
            world.later,
            lambda: world.wires.held_s(Address(node, "log"), OUTSIDE, 0) / 2,
        )

    def set_control(self, node: str, call: SetControl) -> bool:
        wanted = [member.name for member in call.members]
        if call.position > self._voters_position and self._has_quorum(node):
            self._voters, self._voters_position = wanted, call.position
        return self._voters == wanted

    def succeeded_by(self, founder: str, before: list[bytes]) -> "Etcd":
        """An empty store, for an era that begins after these entries."""
        new = Etcd(self.world, [founder])
        new.entries.raw, new.entries.on_append = before, self.entries.on_append
        return new

    def restore(self, position: int) -> None:
        """As an operator might, from a backup of etcd."""
        entries = self.entries
        del entries.raw[position:]
        entries.tip, entries.trimmed = Tip(position, commands.link_of(entries.raw[-1])), min(entries.trimmed, position)
        self._state = ClusterState()

    def expect(self, log: list[bytes]) -> None:
        """Restored nodes have this log already, and will begin the store with its last entry."""
        self.entries.raw = list(log)
        self._replay()
        self.entries.raw.pop()

    @property
    def state(self) -> ClusterState:
        """As of the end of the log, which no node may have seen yet."""
        self._replay()
        return self._state

    def revocations_of(self, node: str) -> list[tuple[int, str]]:
        """When each took effect, and the name of the key that it destroys."""
        self._replay()
        return [(at_ms, secret) for name, at_ms, secret in self._revocations if name == node]

    def _replay(self) -> None:
        for raw in self.entries.raw[self._state.position :]:
            self._state.position += 1
            for command in (entry := commands.decode(raw)).commands:
                self._state.apply(command)
                if isinstance(command, commands.Revoke | commands.RevokeReplicas):
                    node = self._state.nodes.get(command.node)
                    if node and entry.position in (node.revoked_at, node.shed_at):
                        self._revocations[command.node, entry.at_ms, f"node/{command.node}/{command.incarnation}"] = (
                            None
                        )

    def _has_quorum(self, node: str) -> bool:
        wires, needed = self.world.wires, majority(len(self._voters))
        if self.world.shape.etcd_endpoints:
            return not wires.is_cut(Address(node, "log"), OUTSIDE)
        machines = [self.world.machines[name] for name in self._voters]
        up = [Address(m.name, "supervisor") for m in machines if not m.frozen and not m.holds and m.etcd is self]
        if not wires.cuts:
            return len(up) >= needed

        def linked(one: Address, other: Address) -> bool:
            return not wires.is_cut(one, other) and not wires.is_cut(other, one)

        asker = Address(node, "log")
        return any(linked(asker, member) and sum(linked(member, peer) for peer in up) >= needed for member in up)
