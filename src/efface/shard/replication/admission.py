"""Whether a shard has room for a client's write: in the commit pipeline, on its members and in the recovery bundle."""

from collections.abc import Callable

from efface.base.errors import Overloaded, Refused
from efface.base.room import Room, too_many_short
from efface.cluster.control.placement import REPLICAS
from efface.shard.replica import Replica
from efface.shard.replication.commit import Commits
from efface.shard.replication.members import Members

WINDOW_BYTES = 8 << 20  # no client's write begins while more than this waits for the replicas
UNCOMMITTED_BYTES = 128 << 20
LENT_SHARE = 1 / 2  # of its reserve, from which a shard's only nearly full member goes on taking writes


class Admission:
    def __init__(
        self, replica: Replica, commits: Commits, members: Members, is_bundle_full: Callable[[], bool]
    ) -> None:
        self._shard, self._state = replica.number, replica.state
        self._commits, self._members, self._is_bundle_full = commits, members, is_bundle_full

    @property
    def is_window_open(self) -> bool:
        return self._commits.uncommitted_bytes < WINDOW_BYTES

    def require_short_queue(self) -> None:
        if self._commits.uncommitted_bytes > UNCOMMITTED_BYTES:
            raise Overloaded(f"too many writes wait for the replicas of shard {self._shard}")

    def may_grow(self) -> bool:
        return not self._nearly_full(rooms := self._members.rooms()) and not _short_of_memory(rooms)

    def has_room_to_spare(self) -> bool:
        """For what can wait, and so gets nothing of a reserve."""
        return self.may_grow() and all(room.fits(0) for room in self._members.rooms().values())

    def is_full(self) -> bool:
        """Whether a member's reserve has gone too."""
        return any(room.is_exhausted for room in self._members.rooms().values())

    def require_room(self) -> None:
        """Before a client's write adds anything. Deletions, purges and catching up do not ask."""
        if full := self._nearly_full(rooms := self._members.rooms()):
            raise self._refusal("disk", ", ".join(full))
        if self._commits.unconfirmed_bytes > UNCOMMITTED_BYTES:
            raise Overloaded(f"too many writes to shard {self._shard} wait for the recovery bundle")
        if self._is_bundle_full():
            raise self._refusal("disk", "the recovery bundle")
        if short := _short_of_memory(rooms):
            raise self._refusal("memory", ", ".join(short))

    def _nearly_full(self, rooms: dict[str, Room]) -> list[str]:
        """The members on whose disks a write would come out of the reserve.

        Where a write needs every replica, one such member cannot simply leave: its replica may fit nowhere else.
        """
        nbytes = self._commits.uncommitted_bytes
        full = sorted([node for node, room in rooms.items() if not room.fits(nbytes)])
        may_lend = len(full) == 1 and self._state.min_disks == REPLICAS
        # Another spare takes its place.
        may_lend = may_lend and full[0] not in self._state.shards[self._shard].out_of_space
        return [] if may_lend and rooms[full[0]].fits(nbytes, LENT_SHARE) else full

    def _refusal(self, what: str, whose: str) -> Refused:
        problem = f"the {what} of {whose} is nearly full, so shard {self._shard} takes no writes"
        return Refused(503, f"{what}_full", f"{problem} until there is room; searches and erasures go on")


def _short_of_memory(rooms: dict[str, Room]) -> list[str]:
    """The members that are, if they are too many."""
    short = sorted([node for node, room in rooms.items() if room.is_short_of_memory])
    return short if too_many_short(len(short), len(rooms)) else []
