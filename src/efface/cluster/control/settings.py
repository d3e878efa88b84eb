"""What the cluster state knows of the settings that all nodes share."""

from collections.abc import Iterable, Mapping

from msgspec import Struct

from efface.base.config.shared import CHANGEABLE, Value
from efface.cluster.control import commands as c


class SharedSettings(Struct):
    values: dict[str, Value] = {}
    changed_at: int = 0  # a position
    unheard: list[str] = []  # nodes that ran before the log held settings, and whose files may therefore differ

    def wants_seed(self, node: str, offered: Mapping[str, Value]) -> bool:
        return node in self.unheard or not offered.keys() <= self.values.keys()

    def seed(self, command: c.SeedSettings, position: int, have_run: Iterable[str]) -> None:
        """The first file to give a setting decides it. Where upgraded files differ, the safer value does."""
        if not self.wants_seed(command.node, command.values):
            return
        if not self.values:
            self.unheard = list(have_run)
        values = command.values | self.values
        if command.node in self.unheard:
            self.unheard.remove(command.node)
            values["builtin_workers"] = values["builtin_workers"] and command.values["builtin_workers"]
            values["snapshot_keep"] = max(values["snapshot_keep"], command.values["snapshot_keep"])
        self.values, self.changed_at = values, position

    def change(self, values: Mapping[str, Value], position: int) -> None:
        self.values, self.changed_at, self.unheard = {**self.values, **values}, position, []

    def restore(self, position: int) -> None:
        """A restored cluster has machines and places of its own, which its nodes' files seed."""
        self.values = {name: value for name, value in self.values.items() if name in CHANGEABLE}
        self.change({}, position)
