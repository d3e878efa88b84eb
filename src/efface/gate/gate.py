"""The one gate. Every search, read, job input and snapshot asks it first. What goes to a replica meets its door.

A tombstone becomes dead bits in each replica's index and rows (engine/slice.py), which every read tests. The gate
decides whether those bits are new enough to trust. It asks for a read index, so no caller can have skipped the round.
"""

from collections.abc import Sequence
from enum import Enum

from efface.base.read_index import ReadIndex
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.model import Tenant


class Verdict(Enum):
    OPEN = "open"
    LAGGING = "lagging"  # the replica has yet to apply one of the tenant's tombstones, or the reader the log
    CLOSED = "closed"  # this node has no replica that may answer


_OPEN = Verdict.OPEN  # looking a member up costs as much as the rest of a check

# Of a shard here: the shared counter of its openings or 0 if it is closed, the position through which it has applied
# tombstones or -1 if the reader lags, and whether it is still hiding for some tenant.
Standing = tuple[int, int, bool]
Standings = dict[int, Standing]


def carried(position: int) -> ReadIndex:
    """For the callee of a call whose sender had a read index, and has sent a position at least as new."""
    return ReadIndex(position)


class Gate:
    """It is open only if every erasure that was acknowledged before the read index was made is dead in the replica.

    - This process has applied the log through the read index, so it knows the tenant's latest tombstone.
    - The replica's store process has applied that tombstone too, and hidden all that it covers. It has also applied
      the tenant's last change of model.
    - The replica is loaded, and the log calls it trusted, so it knows every subject of every record.
    - It reads no clock, and where it cannot tell it is not open.
    """

    def __init__(self, follower: StateFollower) -> None:
        env = follower.env
        self._state, self._counters, self._node, self._stores = (
            follower.state,
            env.counters,
            env.node,
            env.settings.stores,
        )

    def check(self, at: ReadIndex, tenant: Tenant, shard: int) -> Verdict:
        return self._verdict(self._standing(at, shard), tenant, shard)

    def _standing(self, at: ReadIndex, shard: int) -> Standing:
        counters, state = self._counters, self._state
        # A replica that has left the in-sync set may not know that a subject was added to a record. Leaving is in the
        # same log as erasures, so a state that holds the erasure also shows the leaving.
        if not (serving := counters.serving(shard)) & 1 or self._node not in state.shards[shard].trusted:
            return 0, -1, False
        if shard in state.snapshots.reloads:  # it may lack records that had moved to it
            return 0, -1, False
        applied = counters.applied(shard % self._stores) if state.position >= at.position else -1
        return serving, applied, counters.is_hiding_any(shard)

    def _verdict(self, standing: Standing, tenant: Tenant, shard: int) -> Verdict:
        serving, applied, is_hiding_any = standing
        if not serving or tenant.handing_over:
            return Verdict.CLOSED
        if applied < tenant.erased_at or applied < tenant.model_at or applied < tenant.next_model_at:
            return Verdict.LAGGING
        if (changed := tenant.language_at) and (applied < changed or self._counters.may_have_old_words(shard, changed)):
            return Verdict.LAGGING
        return Verdict.LAGGING if is_hiding_any and self._counters.is_hiding(shard, tenant.sealed_name) else _OPEN

    def opened(self, at: ReadIndex, tenant: Tenant, shards: Sequence[int], batch: Standings | None = None) -> int:
        """0 unless it is open for all these shards; else a number that changes if one of them ever closes.

        Reads with one read index, between which the process follows no log, may share a `batch` that begins empty.
        """
        seen, batch = 0, {} if batch is None else batch
        for shard in shards:
            standing = batch.get(shard) or batch.setdefault(shard, self._standing(at, shard))
            if self._verdict(standing, tenant, shard) is not _OPEN:
                return 0
            seen += standing[0]
        return seen

    @property
    def position(self) -> int:
        return self._state.position

    def stayed(self, shards: Sequence[int], opened: int, since: int = 0) -> bool:
        """Whether what was read from the index since `opened` gave this number may be shown, and is whole.

        A reader that has let its process follow the log meanwhile gives the position that it began at.
        """
        for shard in shards:
            if self._counters.flipped(shard) > (since or self._state.position):  # records have left, or come as guests
                return False
            opened -= self._counters.serving(shard)
        return not opened
