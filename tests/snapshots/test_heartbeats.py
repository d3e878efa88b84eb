"""A heartbeat vouches for the storage that has it, so none may land on an empty mount point."""

from unittest import mock

import pytest

from efface.bundle.stores.folder import FolderStore
from efface.bundle.stores.objects import ArchiveError
from efface.snapshots import heartbeats
from tests.snapshots.world import World

MARKER = "markers/own"


@pytest.mark.parametrize("reads", [1, 2])
@pytest.mark.parametrize("gone", ["content", "bundle"])
async def test_no_heartbeat_is_left_where_a_place_has_gone_between_its_reads_and_its_write(tmp_path, gone, reads):
    async def get_and_unmount(name):
        found = await get(name)
        if watched.call_count == reads:
            (tmp_path / gone).rename(tmp_path / "unmounted")
        return found

    stores = {name: FolderStore(tmp_path / name) for name in ("content", "bundle")}
    site, get = World(**stores).site, stores[gone].get
    for store in site.stores:
        await store.swap(MARKER, b"", None)
    await heartbeats.write(site, MARKER, first := heartbeats.LeaderHeartbeat(1, 1, 0, 0), is_first=True)
    with mock.patch.object(stores[gone], "get", side_effect=get_and_unmount) as watched, pytest.raises(ArchiveError):
        await heartbeats.write(site, MARKER, heartbeats.LeaderHeartbeat(1, 2, 0, 0), is_first=False)
    assert not (tmp_path / gone).exists() and not await heartbeats.is_in(site, first)
