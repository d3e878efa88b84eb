"""What the cluster state knows of how long each node has been away, and of how long it may keep its key meanwhile.

A node that is marked as away does not renew its lease (keys/lease.py) before it has taken the mark off. So all the time
since a mark has run against that lease, whoever counted it and however often they have restarted.
"""

from collections.abc import Iterable

from msgspec import Struct

from efface.base.config.shared import Value, bounded
from efface.cluster.control import commands as c
from efface.cluster.control.model import Node

SETTING = "evict_after_s"
KEY_LEASE_S = 120.0  # of silence, by which a node has dropped its key from memory, whatever that setting is
KEY_LEASE_SINCE = 6  # the version. A node of an earlier one goes by the setting alone


class Mark(Struct, array_like=True, frozen=True):
    position: int = 0  # of its last change
    away_s: float = 0


class Absences(Struct):
    marks: dict[str, Mark] = {}
    unlowered_s: dict[str, float] = {}  # by node: a higher `evict_after_s` of earlier, which it may still go by
    lowered_at: int = 0  # a position
    waits: dict[str, dict[str, c.Waited]] = {}  # the latest, by what and by node. They do not run against a lease

    def mark(self, node: str) -> Mark:
        return self.marks.get(node, Mark())

    def limit_s(self, node: str, evict_after_s: float) -> float:
        return max(evict_after_s, self.unlowered_s.get(node, 0))

    def lease_s(self, node: Node, evict_after_s: float) -> float:
        """For how long it may keep its key while it is silent."""
        limit_s = self.limit_s(node.member.name, evict_after_s)
        return min(limit_s, KEY_LEASE_S) if node.speaks >= KEY_LEASE_SINCE else limit_s

    def awaited_s(self, node: Node, evict_after_s: float) -> float:
        """For how long erasures wait for it. Nobody waits for the return of one that is being removed."""
        return self.lease_s(node, evict_after_s) if node.leaving else self.limit_s(node.member.name, evict_after_s)

    def awaits(self, node: str, seen: int) -> bool:
        """Whether `Present` would change anything."""
        return node in self.marks or (node in self.unlowered_s and seen >= self.lowered_at)

    def away(self, command: c.Away, position: int) -> None:
        if (mark := self.mark(command.node)).position == command.follows:
            self.marks[command.node] = Mark(position, mark.away_s + command.more_s)

    def waited_s(self, node: str, what: str, case: tuple[int, ...]) -> float:
        wait = self.waits.get(what, {}).get(node)
        return wait.waited_s if wait and wait.case == case else 0

    def wait(self, command: c.Waited) -> None:
        self.waits.setdefault(command.what, {})[command.node] = command

    def present(self, node: str, seen: int) -> None:
        self.marks.pop(node, None)
        if seen >= self.lowered_at:
            self.unlowered_s.pop(node, None)

    def settings_change(
        self, before: dict[str, Value], change: dict[str, Value], nodes: Iterable[str], position: int
    ) -> None:
        if SETTING in before and SETTING in change:
            old_s, new_s = (float(bounded(values)[SETTING]) for values in (before, change))
            if new_s < old_s:
                self.unlowered_s |= {node: self.limit_s(node, old_s) for node in nodes}
                self.lowered_at = position
