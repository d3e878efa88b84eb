"""A folder on a small file system."""

import os
import subprocess

import pytest

from efface.base.reserve import fits_a_backup
from efface.bundle.stores.folder import FolderStore
from efface.bundle.stores.objects import Full, TakenOver
from efface.snapshots.move.copying import copy
from tests.cluster.test_full_disks import small_disk
from tests.fakes.objects import MemoryStore

MB = 1 << 20


def space(free_mb, total_mb, free_files=0, files=0):
    return os.statvfs_result((MB, MB, total_mb, free_mb, free_mb, files, free_files, free_files, 0, 255))


def test_a_backup_leaves_more_than_a_node_on_the_same_disk_keeps_back():
    assert fits_a_backup(16 * MB, space(400, 10_000))
    assert not fits_a_backup(16 * MB, space(300, 10_000))
    assert not fits_a_backup(0, space(5000, 10_000, free_files=100, files=1_000_000))
    assert fits_a_backup(16 * MB, space(0, 0))


async def test_a_copy_stops_before_the_disk_is_full(tmp_path):
    with small_disk(tmp_path, 3):
        await (target := FolderStore(tmp_path)).claim()
        source = MemoryStore({f"keys/{number}": os.urandom(20_000) for number in range(200)})
        with pytest.raises(Full):
            await copy(source, target, source.objects)
        await target.swap("head", bytes(500_000), None)


async def test_a_writer_takes_over_and_discards_where_no_folder_can_be_made(tmp_path):
    with small_disk(tmp_path, 3):
        await (earlier := FolderStore(tmp_path)).claim()
        subprocess.run(["mount", "-o", "remount,nr_inodes=20", tmp_path], check=True)
        with pytest.raises(Full):
            for number in range(20):
                await earlier.put(f"keys/{number}", b"key")
        await (later := FolderStore(tmp_path)).claim()
        await later.discard(await later.names("keys"))
        await later.put("keys/0", b"the later one's")
        with pytest.raises(TakenOver):
            await earlier.discard(["keys/0"])
        assert await later.names("keys") == ["keys/0"]
