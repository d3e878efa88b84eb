"""A place of the snapshots is not what it seems, or has no room for what would guard it."""

import contextlib
from unittest.mock import patch

from efface.bundle.stores.objects import ArchiveError, Full
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.snapshots.test_buckets import new_bucket, sizes_in
from tests.snapshots.world import World


@known_bug("late_put_in_full_bucket")
async def test_no_late_write_brings_back_a_plain_file_that_a_full_bucket_has_deleted(minio):
    _, store = await new_bucket(minio)
    world = await World(True, content=store).open()
    world.record("first", "u1", text="secret")
    with patch.object(store, "_write", wraps=store._write) as writes:
        await world.take(1)
    with patch.object(store, "_leave_tombstones", side_effect=Full("no room")):
        await world.erase("u1")
        await world.retain()
    late = need([call.args for call in writes.call_args_list if b"secret" in call.args[1]], "a write of her text")[0]
    need(not await sizes_in(store, folder := late[0].partition("/")[0]), "the file to be deleted")
    with contextlib.suppress(ArchiveError):
        await store._write(*late)
    assert not any(await sizes_in(store, folder))
