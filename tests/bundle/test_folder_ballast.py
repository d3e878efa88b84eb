"""A bundle in a folder on a server keeps room for erasures, since its quota may not show beforehand."""

import asyncio
import errno
import os
from unittest.mock import patch

import pytest

from efface.bundle.stores import folder
from efface.bundle.stores.folder import FolderStore
from efface.bundle.stores.objects import BALLAST, Full

KB = 1024


@pytest.fixture
def with_quota(tmp_path):
    """Of 100 KB, which a sync reports, as on NFS."""

    def sync(descriptor):
        if sum(path.stat().st_size for path in tmp_path.rglob("*") if path.is_file()) > 100 * KB:
            raise OSError(errno.EDQUOT, os.strerror(errno.EDQUOT))

    with patch("os.fsync", sync), patch("os.fdatasync", sync), patch.object(folder, "BALLAST_BYTES", 60 * KB):
        yield


@patch.object(folder, "is_on_own_disk", lambda _: False)
def test_a_write_that_meets_the_quota_frees_room_that_no_backup_gets(tmp_path, with_quota):
    async def script():
        store = FolderStore(tmp_path)
        await store.keep_reserve()
        await store.require_room(KB)
        with pytest.raises(Full):
            await store.swap("checkpoint", bytes(50 * KB), None)
        await store.swap("checkpoint", bytes(50 * KB), None)
        with pytest.raises(Full):
            await store.keep_reserve()
        with pytest.raises(Full, match="kept for erasures"):
            await store.require_room(KB)
        await store.delete(["checkpoint"])
        await store.keep_reserve()
        await store.require_room(KB)

    asyncio.run(script())


@patch.object(folder, "is_on_own_disk", lambda _: True)
def test_the_machines_own_disk_gets_no_ballast(tmp_path):
    asyncio.run(FolderStore(tmp_path).keep_reserve())
    assert not (tmp_path / BALLAST).exists()
