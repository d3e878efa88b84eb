"""The part of a file system that is kept for etcd, the control log, erasures and purges, in bytes and in inodes."""

import os

RESERVE_SHARE = 0.02
LEAST_RESERVE_BYTES = 256 << 20  # etcd takes its log files 64 MB at a time
MOST_RESERVE_BYTES = 2 << 30
RESERVE_FILES = 16_384


def reserve_of(total_bytes: int) -> int:
    return min(max(int(total_bytes * RESERVE_SHARE), LEAST_RESERVE_BYTES), MOST_RESERVE_BYTES, total_bytes // 3)


def space_in(seen: os.statvfs_result) -> tuple[int, int]:
    """The free and the total bytes. A disk that is into its reserve of inodes counts as that far into its bytes'."""
    free, total = seen.f_bavail * seen.f_frsize, seen.f_blocks * seen.f_frsize
    if seen.f_favail < (files := _reserved_files(seen)):
        free = min(free, reserve_of(total) * seen.f_favail // files)
    return free, total


def fits_a_backup(size: int, seen: os.statvfs_result) -> bool:
    """A backup stops short of the reserve, so that a node on the same disk still takes writes.

    A file system that sets no limit on blocks or files gives a total of 0.
    """
    free, total = space_in(seen)
    has_bytes = not total or free - size >= reserve_of(total) * 5 // 4
    return has_bytes and seen.f_favail >= _reserved_files(seen) * 5 // 4


def _reserved_files(seen: os.statvfs_result) -> int:
    return min(RESERVE_FILES, seen.f_files // 8)
