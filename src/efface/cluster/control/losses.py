"""What the cluster state knows of times at which replicas may have lost acknowledged writes.

While none has, a record's own head is the whole truth about its subjects and its erasure. The log repeats both
(`LogSubjects`, `LogReached`), and the door heeds what it said before a loss (models/subjects.py).
"""

from collections.abc import Iterable
from typing import Annotated

from msgspec import Struct, field

from efface.base.versions import since


class TrustedStart(Struct, array_like=True):
    whole_since: int  # the position of the loss before it
    position: int
    proven_through: int  # all erasures up to this position were proven by then


class Fallback(Struct, array_like=True):
    """A shard that was given up has lost more than the operator was told, since its snapshot was damaged."""

    found_ms: int
    whole_at_ms: int  # the time of the older snapshot that it got too, or 0


class Unproven(Struct):
    """A shard that the cluster has given up by itself, until it has been found to hold every acknowledged write."""

    snapshot: int  # the number of the whole one that it is loaded from, or 0
    whole: tuple[str, ...]  # the nodes whose replicas were trusted when it was lost, and have lost nothing since


class Losses(Struct):
    latest_at: int = 0  # a position
    trusted_at: int = 0  # the same, of the last start on the operator's word, or `rescue` since
    trusted_starts: list[TrustedStart] = []
    reloaded_at: dict[int, int] = {}  # by shard: the position at which it last began again from a snapshot
    write_sets: dict[int, list[tuple[str, ...]]] = {}  # by shard: each write is on all of one set (merge_partial.py)
    # A checkpoint of an earlier release lacks these three. That only has more logged (`LogForgotten`).
    restored_term: int = 0  # the first after the last restore
    restored_through: int = 0  # the position of the last loss that was only a part of that restore
    reloading: dict[int, None] = {}  # the shards that have had no trusted replica since they began again
    # The same, since a `MergePartial`.
    merging_partial: dict[int, None] = field(name="regrouping", default_factory=dict)
    depleted: dict[int, None] = {}  # those with too few trusted replicas ever since a holder was revoked
    subjects_logged_at: int = 0  # the position of the last `LogSubjects`, from version 4 on
    fallbacks: dict[int, Fallback] = {}  # the last of each shard
    unproven: dict[int, Unproven] = {}  # by shard
    # By shard: the last term that began with no trusted replica, and so may lack acknowledged writes of earlier ones.
    salvaged_in: Annotated[dict[int, int], since(8)] = {}
    doubted_at: Annotated[int, since(8)] = 0  # the position of the last start of a node whose disk may be old

    def record(self, position: int) -> None:
        """Every loss comes here, and after_losses.py has what follows from it."""
        self.latest_at = position

    def went_back_at(self, shard: int) -> int:
        """The last position at which all of the shard's replicas may have gone back to older records, or 0."""
        return max(self.reloaded_at.get(shard, 0), self.trusted_at)

    @property
    def any_since_restore(self) -> bool:
        """Whether a data folder that a restore would accept may hold acknowledged writes which the cluster lacks."""
        return max(self.latest_at, self.trusted_at) > self.restored_through

    def is_before_restore(self, term: int) -> bool:
        return term < self.restored_term

    def note_subjects(self, position: int) -> None:
        self.subjects_logged_at = position

    def salvage(self, shard: int, position: int) -> None:
        if shard in self.reloading and not self.any_since_restore:
            self.restored_through = position
        self.record(position)

    def trust(self, position: int, proven_through: int) -> None:
        self.trusted_starts.append(TrustedStart(max(self.latest_at, self.trusted_at), position, proven_through))
        self.trusted_at = position

    def rescue(self, position: int) -> None:
        """What a fork had logged comes in only here. Trusted folders may lack those writes, so it counts as earlier."""
        if self.trusted_at:
            self.trusted_at = position
            self.record(position)

    def reload(self, shards: Iterable[int], position: int) -> None:
        self.record(position)
        for shard in shards:
            self.reloaded_at[shard], self.reloading[shard] = position, None
            for each in self.write_sets, self.merging_partial, self.depleted:
                each.pop(shard, None)
