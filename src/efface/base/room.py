"""How much of a node's disk may still go to writes. The rest is kept for etcd, the log, erasures and purges."""

import os

from msgspec import Struct

from efface.base.disk import Disk

RESERVE_SHARE = 0.02
LEAST_RESERVE_BYTES = 256 << 20  # etcd takes its log files 64 MB at a time
MOST_RESERVE_BYTES = 2 << 30
RESERVE_FILES = 16_384


class Room(Struct, array_like=True, frozen=True):
    spare_bytes: int  # above the reserve; negative within it
    is_exhausted: bool  # most of the reserve has gone too, or the node has given up waiting for room. It is failing
    is_short_of_memory: bool = False


def room_on(disk: Disk, is_unfit: bool = False, is_short_of_memory: bool = False) -> Room:
    free, total = disk.space()
    reserve = _reserve_of(total)
    return Room(free - reserve, free < reserve // 8 or (is_unfit and free <= reserve), is_short_of_memory)


def may_compact(disk: Disk) -> bool:
    """A compaction makes room, so it may borrow from the reserve. It stops well before the disk is exhausted."""
    free, total = disk.space()
    return free > _reserve_of(total) // 4


def fits_a_backup(size: int, seen: os.statvfs_result) -> bool:
    """A backup stops short of the reserve, so that a node on the same disk still takes writes.

    A file system that sets no limit on blocks or files gives a total of 0.
    """
    free, total = seen.f_bavail * seen.f_frsize, seen.f_blocks * seen.f_frsize
    has_bytes = not total or free - size >= _reserve_of(total) * 5 // 4
    return has_bytes and seen.f_favail >= min(RESERVE_FILES, seen.f_files // 8)


def _reserve_of(total_bytes: int) -> int:
    return min(max(int(total_bytes * RESERVE_SHARE), LEAST_RESERVE_BYTES), MOST_RESERVE_BYTES, total_bytes // 3)


def too_many_short(short: int, members: int) -> bool:
    """Of a shard's members, and of memory. The shard can go on without fewer than half, should they end."""
    return short > 0 and 2 * short >= members
