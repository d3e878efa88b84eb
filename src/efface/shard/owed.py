"""The writes that a store process owes, for base/stalls.py."""

from collections.abc import Hashable, Mapping

from efface.base.tasks import now_s
from efface.shard.replication.primary import Primary
from efface.shard.writes import pending

TURN_S = 40.0  # in which the lead comes back, if it goes round among replicas that all fail


class OwedWrites:
    """A new term is no progress while each ends with work undone, even if some small writes get through between."""

    def __init__(self, primaries: Mapping[int, Primary]) -> None:
        self._primaries = primaries
        self._failed_s: dict[int, float] = {}  # by shard: when such a term last ended, or the next still had no success
        self._unfinished: set[tuple[int, int, int]] = set()  # at the last look

    def note_end(self, primary: Primary) -> None:
        if primary.unfinished is not None:
            self._failed_s[primary.replica.number] = now_s()

    def __call__(self) -> dict[Hashable, str]:
        owed: dict[Hashable, str] = {}
        before, self._unfinished = self._unfinished, set()
        for shard, primary in self._primaries.items():
            if (ticket := primary.unfinished) is not None:
                self._unfinished.add((shard, primary.term, ticket))
            if not primary.is_writable:
                owed[shard, primary.term] = f"opening shard {shard} for writes"
                continue
            if ticket:
                owed[shard, primary.term, ticket] = f"committing writes to shard {shard}"
            halves = (key for keys in pending.leftovers(primary).values() for key in keys)
            owed |= {(shard, key): f"finishing a write to shard {shard}" for key in halves}
        stuck = {shard for shard, _, _ in before & self._unfinished}
        self._failed_s = {n: now_s() if n in stuck else at for n, at in self._failed_s.items() if now_s() < at + TURN_S}
        return owed | {shard: f"finding a primary that can commit writes to shard {shard}" for shard in self._failed_s}
