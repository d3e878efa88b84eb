"""Trouble with the snapshots' places has no end, or no cure."""

import asyncio

from efface.api import schemas as s
from efface.bundle.stores.objects import ArchiveError
from tests.known_bugs.marks import known_bug, need
from tests.known_bugs.simulated import simulated, within
from tests.simulation.archive import SlowStore
from tests.simulation.plain import record

RECORDS = [record("a", "text", who="ada"), record("b", "text")]


async def begin_move(shop, place, kind, **options):
    shop.world.stores.setdefault(place, SlowStore(place, shop.world.random))
    return (await shop.ask("move_snapshots", s.Places(**{kind: place}, **options))).operation


async def outcome(shop, operation):
    await within(120, lambda: not shop.world.etcd.state.snapshots.moving)
    return await shop.ask("get_operation", id=operation)


@known_bug("bundle_from_before_restore")
@simulated()
async def test_erasures_complete_after_the_bundle_goes_back_to_before_a_restore(shop):
    await shop.store(*RECORDS)
    taken, copy = await shop.snapshot(), shop.bundle.copy()
    await shop.restore(taken)
    await shop.certificate(await shop.erase("nobody"))
    shop.bundle.objects = copy.objects
    status = await shop.status_after(120, await shop.erase("ada"))
    assert status.state == "complete", status.waiting_on


@known_bug("versioned_bucket_move")
@simulated()
async def test_a_bundle_can_be_moved_out_of_a_bucket_that_keeps_versions(shop):
    async def keeps_versions(_):
        raise ArchiveError("the bucket keeps versions")

    await shop.store(*RECORDS)
    await shop.snapshot()
    shop.bundle.require_no_history = keeps_versions
    erasure = await shop.erase("ada")
    await asyncio.sleep(15)
    moved = await outcome(shop, await begin_move(shop, "/second", "bundle_path"))
    assert (await shop.status_after(60, erasure)).state == "complete", moved


@known_bug("snapshot_never_fails")
@simulated(nodes=9)
async def test_a_snapshot_fails_if_none_of_nine_voters_can_use_its_place(shop):
    shop.archive.trouble = 1.0
    taken = await shop.ask("create_snapshot")
    await within(120, lambda: not shop.world.etcd.state.snapshots.taking)
    assert (await shop.ask("get_snapshot", id=taken.id)).state == "failed"


@known_bug("own_old_place_refused")
@simulated(nodes=1)
async def test_the_snapshots_can_be_moved_back_to_a_place_that_was_emptied(shop):
    await shop.store(*RECORDS)
    need((await outcome(shop, await begin_move(shop, "/first", "snapshot_dir"))).state == "done", "a move")
    await shop.ask("delete_snapshot", id=await shop.snapshot())
    await asyncio.sleep(5)
    need((await outcome(shop, await begin_move(shop, "/second", "snapshot_dir"))).state == "done", "a move")
    back = await outcome(shop, await begin_move(shop, "/first", "snapshot_dir"))
    assert back.state == "done", back.detail


@known_bug("first_snapshots_skipped")
@simulated(nodes=1)
async def test_snapshots_that_were_deleted_do_not_use_up_the_first_automatic_ones(shop):
    await shop.ask("put_settings", {"snapshot_interval_s": 86400})
    await shop.store(*RECORDS)
    for _ in range(2):
        await shop.ask("delete_snapshot", id=await shop.snapshot())
    await asyncio.sleep(120)
    assert (await shop.ask("list_snapshots")).snapshots
