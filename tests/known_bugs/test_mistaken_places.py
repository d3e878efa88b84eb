"""A place of the snapshots is not what it seems, or has no room for what would guard it."""

import contextlib
from unittest.mock import patch

from efface.api import schemas as s
from efface.bundle.stores.objects import ArchiveError, Full
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.archive_faults import move_to, unmounted
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within
from tests.snapshots.test_buckets import new_bucket, sizes_in
from tests.snapshots.world import World


@known_bug("copy_passes_for_abandoned_place")
@simulated(encrypt=False)
async def test_a_copy_at_the_path_of_an_abandoned_place_does_not_pass_for_it(shop):
    world, original = shop.world, shop.archive
    await shop.store(record("a", "secret", who="ada"))
    taken = await shop.snapshot()
    with unmounted(world, original.place) as [copy]:
        await shop.ask("delete_snapshot", id=taken)
        need(await within(60, lambda: world.etcd.state.snapshots.abandoned), "the place to be abandoned")
        copy.objects = dict(original.objects)
        await shop.snapshot()
        await within(60, lambda: not world.etcd.state.snapshots.abandoned)
        outcomes = await shop.outcomes(await shop.erase("ada"))
    need(any(b"secret" in data for data in original.objects.values()), "the original to keep her text")
    assert ("snapshots", "abandoned") in outcomes


@known_bug("repeated_abandon_meets_empty_mount_point")
@simulated()
async def test_an_abandonment_that_is_run_again_spares_a_new_place_that_is_briefly_unmounted(shop):
    await shop.store(record("a", "text"))
    await shop.snapshot()
    await move_to(shop.world, request := s.Places("/new", abandon=True))
    taken = await shop.snapshot()
    with unmounted(shop.world, "/new"):
        await move_to(shop.world, request)
    assert await within(60, lambda: shop.world.etcd.state.snapshots.is_ready(taken))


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
