"""How much of a node's disk may still go to writes. The rest is kept for etcd, the log, erasures and purges."""

from msgspec import Struct

from efface.base.disk import Disk
from efface.base.reserve import reserve_of


class Room(Struct, array_like=True, frozen=True):
    spare_bytes: int  # above the reserve; negative within it
    is_exhausted: bool  # most of the reserve has gone too, or the node has given up waiting for room. It is failing
    is_short_of_memory: bool = False
    reserve_bytes: int = 0

    def fits(self, nbytes: int, of_reserve: float = 0.0) -> bool:
        """Above the reserve, or with this share of it."""
        return self.spare_bytes + of_reserve * self.reserve_bytes > nbytes


def room_on(disk: Disk, is_unfit: bool = False, is_short_of_memory: bool = False) -> Room:
    free, total = disk.space()
    reserve = reserve_of(total)
    return Room(free - reserve, free < reserve // 8 or (is_unfit and free <= reserve), is_short_of_memory, reserve)


def may_compact(disk: Disk) -> bool:
    """A compaction makes room, so it may borrow from the reserve. It stops well before the disk is exhausted."""
    free, total = disk.space()
    return free > reserve_of(total) // 4


def too_many_short(short: int, members: int) -> bool:
    """Of a shard's members, and of memory. The shard can go on without fewer than half, should they end."""
    return short > 0 and 2 * short >= members
