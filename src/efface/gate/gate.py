"""The one gate. Every search, read, job input and snapshot asks it first. What goes to a replica meets its door.

A tombstone becomes dead bits in each replica's index and rows (engine/slice.py), which every read tests. The gate
decides whether those bits are new enough to trust. It asks for a read index, so no caller can have skipped the round.
"""

from collections.abc import Sequence
from enum import Enum

from msgspec import Struct

from efface.base.read_index import ReadIndex
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.model import Shard, Tenant


class Verdict(Enum):
    OPEN = "open"
    LAGGING = "lagging"  # the replica has yet to apply one of the tenant's tombstones, or the reader the log
    CLOSED = "closed"  # this node has no replica that may answer


_OPEN = Verdict.OPEN  # looking a member up costs as much as the rest of a check


class Basis(Struct, gc=False):
    """What the gate's verdicts on one tenant rested on, at some moment, on any node that had as new a state."""

    tenant: Tenant
    position: int  # of the state
    footing: object


def carried(position: int) -> ReadIndex:
    """For the callee of a call whose sender had a read index, and has sent a position at least as new."""
    return ReadIndex(position)


class Gate:
    """It is open only if every erasure that was acknowledged before the read index was made is dead in the replica.

    - This process has applied the log through the read index, so it knows the tenant's latest tombstone.
    - The replica's store process has applied that tombstone too.
    - The replica is loaded, and the log calls it trusted, so it knows every subject of every record.
    - It reads no clock, and where it cannot tell it is not open.
    """

    def __init__(self, mirror: StateFollower) -> None:
        env = mirror.env
        self._state, self._board, self._node, self._stores = mirror.state, env.board, env.node, env.settings.stores
        self._footing, self._on_board = object(), (b"", 0)
        self._shards: list[Shard] = []

    def check(self, at: ReadIndex, tenant: Tenant, shard: int) -> Verdict:
        # A replica that has left the in-sync set may not know that a subject was added to a record. Leaving is in the
        # same log as erasures, so a state that holds the erasure also shows the leaving.
        if not self._board.serving(shard) & 1 or self._node not in self._state.shards[shard].trusted:
            return Verdict.CLOSED
        if self._board.applied(shard % self._stores) < tenant.erased_at or self._state.position < at.position:
            return Verdict.LAGGING
        return _OPEN

    def opened(self, at: ReadIndex, tenant: Tenant, shards: Sequence[int]) -> int:
        """0 unless it is open for all these shards; else a number that changes if one of them ever closes."""
        seen = 0
        for shard in shards:
            seen += self._board.serving(shard)
            if self.check(at, tenant, shard) is not _OPEN:
                return 0
        return seen

    def footing(self) -> object:
        """The same object until a shard's members change, or a replica here opens, closes or gives up records."""
        state = self._state
        _, flipped_at = on_board = self._board.of_shards(len(state.shards))
        if on_board != self._on_board or state.shards != self._shards or flipped_at > state.position:
            self._footing, self._shards = object(), state.shards.copy()
            self._on_board = on_board if flipped_at <= state.position else (b"", 0)
        return self._footing

    def standing(self, at: ReadIndex, bases: Sequence[Basis | None]) -> list[bool]:
        """For each, whether the verdicts that rested on it hold for this read index too."""
        footing = self.footing() if self._state.position >= at.position else object()
        return [
            basis is not None
            and basis.footing is footing
            and (tenant := basis.tenant).erased_at <= basis.position >= tenant.shaped_at
            and tenant.flipped_at <= basis.position
            for basis in bases
        ]

    def basis(self, tenant: Tenant) -> tuple[Tenant, int, object]:
        """The fields of a `Basis`. They must be taken before the verdicts."""
        return tenant, self._state.position, self.footing()

    def stayed(self, shards: Sequence[int], opened: int) -> bool:
        """Whether what was read from the index since `opened` gave this number may be shown, and is whole."""
        for shard in shards:
            if self._board.flipped(shard) > self._state.position:  # it gave up records to a shard that was not asked
                return False
            opened -= self._board.serving(shard)
        return not opened
