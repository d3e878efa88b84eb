"""Which mirrors of the recovery log count, and how many places a write or a read needs (cluster/recording/mirrors.py).

Every reader reads the home, and so many mirrors that it meets every set of places that can have taken a write.
"""

from msgspec import Struct

from efface.cluster.control import commands as c


class Mirrors(Struct):
    """Both tables give each one's place, by the mark that its gate has."""

    written: dict[str, str] = {}
    read: dict[str, str] = {}  # those too. The tail has a mirror here before anything is written to it
    is_settled: bool = True  # checkpoints cover all that was written before `written` last changed
    checkpointed: int = 0  # the tail holds the log through this position
    changed_at: int = 0

    @property
    def writes_needed(self) -> int:
        """Of the home and the mirrors: one of one, one of two, or two of three."""
        return len(self.written) // 2 + 1

    @property
    def reads_needed(self) -> int:
        """Of the mirrors."""
        return len(self.read) - (self.writes_needed - 1 if self.is_settled else 0)

    def has_joined_again(self, mark: str, as_mark: str) -> bool:
        """Whether its place is now written under a later mark. A mark begins with the change that it follows."""
        before, now = mark.partition("-")[0], as_mark.partition("-")[0]
        return self.written.get(as_mark) == self.read[mark] and int(before) < int(now)

    def apply(self, command: c.SetMirrors, position: int) -> None:
        if command.changed_at == self.changed_at:
            self.written, self.read, self.is_settled = command.written, command.read, command.is_settled
            self.checkpointed, self.changed_at = command.checkpointed, position
