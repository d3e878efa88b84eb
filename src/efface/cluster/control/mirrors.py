"""Which mirrors of the recovery log count, and how many places a write or a read needs (cluster/recording/mirrors.py).

Every reader reads the home, and so many mirrors that it meets every set of places that can have taken a write.
"""

from collections.abc import Iterable
from typing import Annotated

from msgspec import Struct

from efface.base.versions import since
from efface.cluster.control import commands as c


class Mirrors(Struct):
    """Both tables give each one's place, by the mark that its gate has."""

    written: dict[str, str] = {}
    read: dict[str, str] = {}  # those too. The tail has a mirror here before anything is written to it
    is_settled: bool = True  # checkpoints cover all that was written before `written` last changed
    checkpointed: int = 0  # the tail holds the log through this position
    changed_at: int = 0
    # While a change is unsettled: the marks of each `written` since it began, and of each that may come next.
    write_sets: Annotated[list[list[str]], since(8)] = []

    @property
    def writes_needed(self) -> int:
        """Of the home and the mirrors: one of one, one of two, or two of three."""
        return len(self.written) // 2 + 1

    @property
    def sets_to_meet(self) -> list[list[str]]:
        """A change that began in version 7 has not named its sets, so any mirror may have been the only one."""
        if self.is_settled:
            return [sorted(self.written)] if self.written else []
        return self.write_sets or [[mark] for mark in self.read]

    def suffice(self, marks: Iterable[str]) -> bool:
        """Whether the home and these mirrors have every write. One mirror of a set does, be it of one or of two."""
        return all(map(set(marks).intersection, self.sets_to_meet))

    def suffice_for_control_log(self, marks: Iterable[str]) -> bool:
        """For a reader that has the log as far as this state, and so all that a mirror took before it was emptied."""
        found = set(marks)
        earlier = {old for old in self.read for mark in found if self.has_joined_again(old, mark)}
        return self.suffice(found | earlier)

    def may_write_to(self, marks: Iterable[str]) -> bool:
        """Whether every reader is already bound to find what the home and these mirrors acknowledge."""
        wanted = set(marks)
        is_met = not wanted or any(map(wanted.issuperset, self.sets_to_meet))
        return not self.is_settled and wanted <= self.read.keys() and is_met

    def has_joined_again(self, mark: str, as_mark: str) -> bool:
        """Whether its place is now written under a later mark. A mark begins with the change that it follows."""
        before, now = mark.partition("-")[0], as_mark.partition("-")[0]
        return self.written.get(as_mark) == self.read[mark] and int(before) < int(now)

    def apply(self, command: c.SetMirrors, position: int) -> None:
        if command.changed_at == self.changed_at:
            self.written, self.read, self.is_settled = command.written, command.read, command.is_settled
            self.checkpointed, self.changed_at = command.checkpointed, position
            self.write_sets = command.write_sets
