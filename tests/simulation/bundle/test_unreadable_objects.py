"""Damage is found before it matters, one miss destroys nothing, and an erasure that waits shows in the status."""

import asyncio
from unittest.mock import patch

import pytest

from efface.bundle.recovery_records import items_key, manifest_of, recovery_segment_of
from efface.bundle.stores.objects import ArchiveError
from efface.shard.recovery.read_back import READ_BACK_S
from efface.shard.recovery.upkeep import TIDY_S
from efface.snapshots.archive import Archive
from efface.snapshots.bundle import HEAD
from tests.set_up import need
from tests.simulation.bundle.test_mirrors import problems
from tests.simulation.bundle.test_recovery_records import checkpoint
from tests.simulation.bundle.test_signed_recovery_manifests import fill_a_recovery_segment, manifest_in
from tests.simulation.bundle.test_write_backups import begin
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.writes.test_following import deletion


@pytest.mark.parametrize("age_s", [0, 3 * READ_BACK_S])
@pytest.mark.parametrize("what", ["items", "summaries", "recovery segments"])
@simulated(nodes=7, evict_after_s=5.0)
async def test_what_rots_in_the_bundle_is_made_again_before_a_lost_shard_needs_it(shop, what, age_s):
    await begin(shop)
    await shop.store(record("late", "text"), deletion("early"))
    await fill_a_recovery_segment(shop)
    await checkpoint(shop)
    await asyncio.sleep(age_s)
    backups, segments = (manifest := manifest_in(shop)).write_backups, manifest.recovery_segments
    keys = {"items": list(map(items_key, backups)), "summaries": backups, "recovery segments": segments}[what]
    need(keys, what)
    for name in (recovery_segment_of(0, key) for key in keys):
        shop.bundle.objects[name] = bytes(len(shop.bundle.objects[name]))
    await asyncio.sleep(2 * TIDY_S)
    shop.lose(*shop.shards[0].holders)
    assert await within(60, lambda: shop.once("get_record", id="late"))
    assert not await shop.text("early")


@simulated()
async def test_one_miss_of_the_head_gives_up_no_snapshot(shop):
    await shop.store(record("a", "text", who="ada"))
    taken, claim, claims = await shop.snapshot(), Archive.claim, []

    async def claim_on_an_empty_mount_point(*arguments, **options):
        if claims:
            return await claim(*arguments, **options)
        claims.append(head := shop.bundle.objects.pop(HEAD))
        archive = await claim(*arguments, **options)
        shop.bundle.objects[HEAD] = head
        return archive

    with patch.object(Archive, "claim", claim_on_an_empty_mount_point):
        for machine in shop.world.machines.values():
            machine.kill()
            machine.start()
        await reach("a new leader", lambda: claims)
        await asyncio.sleep(10)
    await shop.certificate(await shop.erase("ada"))
    snapshots = shop.world.etcd.state.snapshots
    assert claims and snapshots.is_ready(taken) and not snapshots.outdated_through


@simulated()
async def test_status_names_the_object_that_keeps_an_erasure_from_completing(shop):
    await shop.store(record("a", "text", who="ada"))
    get = shop.bundle.get

    async def get_but_the_manifest(name):
        if name == manifest_of(0):
            raise ArchiveError(f"{name} gives 500")
        return await get(name)

    async def is_named() -> bool:
        return f"{manifest_of(0)} gives 500" in await problems(shop)

    with patch.object(shop.bundle, "get", get_but_the_manifest):
        erasure = await shop.erase("ada")
        assert await within(60, is_named)
    await shop.certificate(erasure)
    await asyncio.sleep(5)
    assert not await problems(shop)
