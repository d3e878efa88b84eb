"""A batch of searches is made while its freshness round is under way, and leaves only once the round has ended.

The gate was asked by the state that the process had before the round. If the round finds nothing newer, that is the
state that it would have been asked by afterwards. Otherwise a reply leaves only if what the gate's verdict rested on is
still the same, and the rest are searched again. See journal/freshness.md.
"""

from collections.abc import Sequence
from typing import Any

from efface.api.service import Deliver
from efface.base.errors import Overloaded
from efface.base.read_index import ReadIndex
from efface.gate.gate import Basis, Gate
from efface.server.scanning import Scan

HELD_BYTES = 16 << 20  # of a process's drafts; more are dropped, and searched again after their rounds


class Drafts:
    """Of one process."""

    def __init__(self, gate: Gate) -> None:
        self.gate = gate
        self.latest: ReadIndex | None = None  # None while rounds fail, since all drafts would then be in vain
        self.holding: dict[Batch, None] = {}
        self.held_bytes = 0

    def drop(self) -> None:
        for batch in list(self.holding):
            batch.drop_drafts()


class Batch:
    __slots__ = ("_askers", "_at", "_bases", "_deliver", "_drafts", "_has_ended", "_position", "_replies", "_unmade")

    def __init__(self, drafts: Drafts, deliver: Deliver, position: int) -> None:
        """The gate is asked by a state of at least this position."""
        self._drafts, self._deliver, self._position = drafts, deliver, position
        self._at: ReadIndex | None = None
        self._has_ended = False
        self._askers: list[Any] = []
        self._bases: list[Basis] = []
        self._replies: list[bytes] = []
        self._unmade: list[Any] = []

    def round_ended(self, at: ReadIndex | None) -> None:
        self._has_ended = True
        self._at = self._drafts.latest = at
        if self._askers:
            self.answer(*self._take_drafts())
        if self._unmade:
            unmade, self._unmade = self._unmade, []
            self.hand_back(unmade)

    def answer(self, askers: list[Any], bases: Sequence[Basis], replies: list[bytes]) -> None:
        """An empty reply is handed back."""
        drafts, at = self._drafts, self._at
        if at:
            if at.position > self._position:
                standing = drafts.gate.standing(at, bases)
                replies = [reply if stands else b"" for reply, stands in zip(replies, standing, strict=True)]
            self._deliver(askers, replies, at)
        elif self._has_ended or drafts.held_bytes > HELD_BYTES:
            self.hand_back(askers)
        else:
            self._askers += askers
            self._bases += bases
            self._replies += replies
            drafts.holding[self] = None
            drafts.held_bytes += sum(map(len, replies))

    def hand_back(self, askers: list[Any]) -> None:
        """They are to be searched singly, after the round."""
        if self._has_ended:
            self._deliver(askers, [b""] * len(askers), self._at)
        else:
            self._unmade += askers

    def refuse(self, askers: list[Any]) -> None:
        self._deliver(askers, [None] * len(askers), self._at)

    def drop_drafts(self) -> None:
        self.hand_back(self._take_drafts()[0])

    def _take_drafts(self) -> tuple[list[Any], list[Basis], list[bytes]]:
        taken, self._askers, self._bases, self._replies = (self._askers, self._bases, self._replies), [], [], []
        del self._drafts.holding[self]
        self._drafts.held_bytes -= sum(map(len, taken[2]))
        return taken

    # As the sink of scans

    def take(self, scans: list[Scan], replies: list[bytes]) -> None:
        self.answer([scan.asker for scan in scans], [scan.view for scan in scans], replies)

    def fail(self, scans: list[Scan], failure: Exception) -> None:
        (self.refuse if isinstance(failure, Overloaded) else self.hand_back)([scan.asker for scan in scans])

    def wants(self, scan: Scan) -> bool:
        return not scan.asker.abandoned
