"""A restore takes the original bundle for a copy, and asks for the operator's word."""

import os
from unittest.mock import patch

from efface.bundle import originals
from efface.bundle.stores import folder
from efface.bundle.stores.folder import FolderStore
from efface.bundle.tail import TAIL
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.snapshots.test_originals import bundle_in, let_its_clock_pass, write


async def is_original(path):
    return await originals.is_original(bundle_in(FolderStore(path)), "", 0)


@known_bug("remounted_original_behind_a_link")
async def test_a_remounted_bundle_that_the_nodes_reached_by_a_link_is_the_original_at_its_real_path(tmp_path):
    async def on_another_device():
        found = await FolderStore(link).identity()
        return found._replace(device=found.device + 1)

    (real := tmp_path / "bundle").mkdir()
    (link := tmp_path / "link").symlink_to(real)
    with patch.object(store := FolderStore(link), "identity", on_another_device):
        await write(store)
    need(await is_original(link), "the original at the nodes' path")
    assert await is_original(real)


@known_bug("backup_read_doubts_original")
async def test_with_no_birth_times_a_read_that_keeps_the_access_time_leaves_the_original(tmp_path, monkeypatch):
    monkeypatch.setattr(folder, "birth_ns", lambda _: 0)
    await write(store := FolderStore(tmp_path))
    written = (tmp_path / TAIL).stat()
    monkeypatch.setattr(folder, "PUBLISHED_WITHIN_NS", written.st_ctime_ns - written.st_mtime_ns)
    await let_its_clock_pass(store, written.st_ctime_ns)
    need(await is_original(tmp_path), "the original before the read")
    os.utime(tmp_path / TAIL, ns=(written.st_atime_ns, written.st_mtime_ns))
    assert await is_original(tmp_path)
