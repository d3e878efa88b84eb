"""The part of the cluster state that says which nodes there are, and which of them vote."""

from msgspec import Struct

from efface.cluster.control import commands as c
from efface.cluster.control.model import Node


class Membership(Struct):
    position: int = 0
    nodes: dict[str, Node] = {}
    size: int = 0  # how many nodes have started and are not leaving
    control: tuple[str, ...] = ()
    former_control: tuple[str, ...] = ()  # until a majority of them has heard of the change
    control_changed_at: int = 0

    @property
    def min_disks(self) -> int:
        """How many disks must hold a write before it is acknowledged."""
        return 3 if self.size >= 5 else min(self.size, 2)

    @property
    def keepers(self) -> tuple[str, ...]:
        return tuple(name for name in self.control if not self.nodes[name].revoked_at)

    def usable(self, name: str) -> bool:
        return name in self.nodes and not self.nodes[name].revoked_at

    def change_control(self, command: c.ChangeControl) -> None:
        if self.control == command.before and not self.former_control and all(n in self.nodes for n in command.after):
            self.former_control, self.control, self.control_changed_at = self.control, command.after, self.position
