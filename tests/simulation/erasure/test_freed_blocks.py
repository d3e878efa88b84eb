"""No erasure completes while its text is in a file's unsynced past, or in blocks that a file has given up."""

import errno
from unittest.mock import patch

import pytest

from efface.engine.storage.files import SegmentFiles
from efface.engine.storage.segment import Segment
from efface.engine.storage.shredding import Shredder
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.sabotage import KEPT, SECRET, sabotage
from tests.simulation.scripted import simulated
from tests.simulation.storage import Drive


@simulated(encrypt=False)
async def test_verification_syncs_what_a_purge_has_not(shop):
    await shop.store(record("a", SECRET, who="ada"), record("b", KEPT * 1000))
    sabotage(Shredder, "sync", lambda *_: None, "n2")
    status = await shop.status_after(20, await shop.erase("ada"))
    durable = shop.world.machines["n2"].disk.synced()
    unsynced = [path for path in durable.paths() if SECRET.encode() in durable.read_file(path)]
    assert status.state == "complete" and not unsynced


@simulated(encrypt=False)
async def test_a_file_that_a_purge_has_not_overwritten_is_not_deleted_as_it_is(shop):
    remove, zero, unwiped = Drive.remove, Segment.zero, []

    def note_and_remove(disk, path):
        if SECRET.encode() in (disk.read_file(path) or b""):
            unwiped.append(path)
        remove(disk, path)

    await shop.store(record("a", SECRET, who="ada"))
    sabotage(Segment, "zero", lambda segment, *given: segment.live_bytes and zero(segment, *given), "n2")
    sabotage(Drive, "remove", note_and_remove, "n2")
    with patch.object(SegmentFiles, "active", property(lambda _: None, lambda *_: None), create=True):
        await shop.store(record("a", "edited", who="ada"))  # in a new file, which empties the first
    status = await shop.status_after(20, await shop.erase("ada"))
    assert status.state == "complete" and not unwiped


@pytest.mark.parametrize("frees", ["truncate", "remove"])
@simulated(nodes=1, encrypt=False)
async def test_a_failed_append_leaves_no_erased_text_in_the_blocks_that_it_frees(shop, frees):
    write, free, freed, failed = Drive.write, getattr(Drive, frees), [], []

    def write_and_fail(disk, path, at, data):
        write(disk, path, at, data)
        if b"secret" in bytes(data):
            failed.append(path)
            disk.sync(path)  # as the kernel may at any time
            disk.sync_folder(path.rpartition("/")[0])
            raise OSError(errno.ENOSPC, "No space left on device")

    def note_and_free(disk, path, *length):
        if path in failed:
            freed.extend(image.read_file(path) or b"" for image in (disk, disk.synced()))
        free(disk, path, *length)

    if frees == "truncate":
        await shop.store(record("b", "text"))
    sabotage(Drive, frees, note_and_free, "n1")
    mend = sabotage(Drive, "write", write_and_fail, "n1")
    await shop.is_stored(record("a", "secret", who="ada"))
    need(freed, "an append to fail")
    mend()
    await shop.certificate(await shop.erase("ada"))
    assert not any(b"secret" in blocks for blocks in freed)
