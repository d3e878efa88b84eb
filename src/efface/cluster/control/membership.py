"""The part of the cluster state that says which nodes there are, and which of them vote."""

from msgspec import Struct

from efface.base.era import Era
from efface.base.errors import Refused
from efface.cluster.control import commands as c
from efface.cluster.control.model import Node, majority

LAST_FULL_STOP = 6  # every node stopped for each upgrade up to this version


class Membership(Struct):
    position: int = 0
    nodes: dict[str, Node] = {}
    size: int = 0  # how many nodes have started and are not leaving
    control: tuple[str, ...] = ()
    former_control: tuple[str, ...] = ()  # until a majority of them has heard of the change
    control_changed_at: int = 0
    era: Era = Era()
    awaited: tuple[str, ...] = ()  # nodes that have not started since the era began
    version: int = 1  # what all nodes speak. It never falls.

    @property
    def members(self) -> tuple[str, ...]:
        """All nodes, in "a majority of all nodes". One that is away or revoked counts until it is removed."""
        return tuple(name for name, node in self.nodes.items() if node.started and not node.leaving)

    def has_left(self, name: str) -> bool:
        """Whether it is removed, and no vote of it can be needed any longer."""
        is_removed = name in self.nodes and self.nodes[name].state == "removed"
        return is_removed and name not in (*self.control, *self.former_control)

    @property
    def successors(self) -> dict[str, str]:
        """By each node that is to be replaced, the new one that has yet to start. Until then that can be called off."""
        waiting = {node.replaces: name for name, node in self.nodes.items() if not node.started and not node.leaving}
        return {old: new for old, new in waiting.items() if old in self.nodes and not self.nodes[old].leaving}

    @property
    def outnumbers_voters(self) -> bool:
        """Whether a majority of all nodes could make a new control store without any of a majority of the voters."""
        return self.size - majority(len(self.control)) >= majority(self.size)

    @property
    def min_disks(self) -> int:
        """How many disks must hold a write before it is acknowledged."""
        return 3 if self.size >= 5 else min(self.size, 2)

    @property
    def usable_voters(self) -> tuple[str, ...]:
        return tuple(name for name in self.control if not self.nodes[name].revoked_at)

    def usable(self, name: str) -> bool:
        return name in self.nodes and not self.nodes[name].revoked_at

    def may_hold_key(self, name: str) -> bool:
        return self.usable(name) or (name in self.nodes and self.nodes[name].has_lease)

    def require_version(self, version: int, feature: str) -> None:
        """Refuses a request for something that this version adds, such as "a legal hold", until the cluster has it."""
        if self.version < version:
            raise Refused(
                409,
                "not_upgraded",
                f"{feature} needs version {version} of the cluster, which has version {self.version}:"
                " upgrade every node, and then run `efface cluster finish-upgrade`",
            )

    def count_members(self) -> None:
        self.size = len(self.members)
        spoken = [node.speaks for node in self.nodes.values() if node.started and node.state != "removed"] or [1]
        self.version = max(self.version, min(max(spoken), LAST_FULL_STOP))  # the first to start spoke for all

    def rotate_key(self, command: c.RotateKey) -> None:
        """One node at a time, since each does without its replicas for a while."""
        if not any(self.nodes[name].is_rotating for name in self.members) and self.usable(command.node):
            self.nodes[command.node].worn_incarnation = command.incarnation

    def begin_era(self, command: c.Recovered) -> None:
        self.era, self.awaited = Era(command.era, self.position, self.era.number), tuple(self.nodes)
        self.control, self.former_control, self.control_changed_at = (command.founder,), (), self.position

    def change_control(self, command: c.ChangeControl) -> None:
        if self.control == command.before and not self.former_control and all(n in self.nodes for n in command.after):
            self.former_control, self.control, self.control_changed_at = self.control, command.after, self.position
