"""A marker tells the storage that it was left in from a copy at the same path."""

import subprocess

from efface.bundle.stores.folder import FolderStore
from efface.snapshots.sites import is_home_of
from tests.snapshots.world import World


async def test_a_folder_that_comes_back_is_the_original_and_a_copy_that_keeps_its_times_is_not(tmp_path):
    place, away = tmp_path / "snapshots", tmp_path / "away"
    site = (await World(True, content=FolderStore(place)).open()).archive.site
    await site.leave_marker(marker := site.new_marker())
    subprocess.run(["cp", "-a", place.rename(away), place], check=True)
    assert await site.has_marker(marker) and not await is_home_of(site.content, marker)
    place.rename(tmp_path / "copy")
    away.rename(place)
    assert await is_home_of(site.content, marker)
