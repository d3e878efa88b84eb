"""A disk with no free inode is as full as one with no free byte."""

import os
from types import SimpleNamespace

import pytest

from efface.base.disk import RealDisk
from efface.base.room import room_on


@pytest.mark.parametrize(
    ("free_files", "files", "takes_writes", "is_exhausted"),
    [
        (20_000, 1_000_000, True, False),
        (10_000, 1_000_000, False, False),
        (0, 1_000_000, False, True),
        (200, 2_000, False, False),
        (0, 0, True, False),  # the file system has no limit
    ],
)
def test_inodes_have_a_reserve_as_bytes_do(tmp_path, monkeypatch, free_files, files, takes_writes, is_exhausted):
    seen = SimpleNamespace(f_frsize=4096, f_bavail=9 << 20, f_blocks=10 << 20, f_favail=free_files, f_files=files)
    monkeypatch.setattr(os, "statvfs", lambda _: seen)
    room = room_on(RealDisk(tmp_path))
    assert (room.spare_bytes > 0, room.is_exhausted) == (takes_writes, is_exhausted)
    assert room.spare_bytes > 30 << 30 or not takes_writes
