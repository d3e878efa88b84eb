"""Restores from places that are half cleared, keep old versions, or have been done without."""

import asyncio
from unittest.mock import patch

import pytest

from efface.api import schemas as s
from efface.base.config.settings import ConfigError
from efface.base.tasks import attempt
from efface.bundle.stores.objects import ArchiveError
from efface.snapshots.sites import CONTENT
from tests.simulation import restoring
from tests.simulation.archive_faults import adopt_places, move, move_to
from tests.simulation.bundling import Backup, bundle_away
from tests.simulation.folders import restore_folders
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within


@simulated()
async def test_a_cluster_that_was_restored_without_its_snapshots_ignores_the_claim_of_its_own_restore(shop):
    await shop.store(record("a", "text"))
    await shop.snapshot()
    shop.archive.objects.clear()
    await restore_folders(shop, Backup(shop.world), without=["snapshots"])
    with bundle_away(shop.world):
        await asyncio.sleep(20)
        assert await attempt(shop.once("get_record", id="a"))
    moved = await move_to(shop.world, s.Places(None, "/second"))
    assert moved.state == "done", moved.detail
    for taken in list(shop.world.etcd.state.snapshots.by_id):
        await shop.ask("delete_snapshot", id=taken)
    await reach("the archive to close", lambda: not shop.world.etcd.state.snapshots.marker)
    started = await shop.ask("create_snapshot")
    assert await within(30, lambda: shop.world.etcd.state.snapshots.is_ready(started.id))


@simulated()
async def test_a_place_that_a_move_has_begun_to_clear_is_refused_for_the_new_one(shop):
    async def lose_the_cluster_midway(names):
        if names and names[0].startswith(CONTENT):
            deleted.append(old.objects.pop(names[0]))
            await asyncio.Event().wait()
        await discard(names)

    world, old, discard, deleted = shop.world, shop.archive, shop.archive.discard, []
    for tenant in shop, shop.other("other"):
        await tenant.store(record("a", "text"))
    taken = await shop.snapshot()
    with patch.object(old, "discard", lose_the_cluster_midway):
        await move(world, bundle=False)
        await reach("a deletion", lambda: deleted)
        restoring.destroy(world)
    with pytest.raises(ConfigError, match="last kept its snapshots in /snapshots-"):
        await restoring.run_command(world, world.config, None)
    adopt_places(world)
    await shop.restore(taken)
    for tenant in shop, shop.other("other"):
        await reach("the restored record", lambda tenant=tenant: tenant.has_text("a", "text"))


@pytest.mark.parametrize("from_folders", [False, True])
@simulated()
async def test_a_bundle_that_keeps_versions_is_restored_and_holds_erasures_up(shop, from_folders):
    async def keeps_versions(_):
        raise ArchiveError("the bucket keeps versions")

    await shop.store(record("a", "text", who="ada"))
    taken = await shop.snapshot()
    with patch.object(shop.bundle, "require_no_history", keeps_versions):
        await (restore_folders(shop, Backup(shop.world)) if from_folders else shop.restore(taken))
        assert await within(60, lambda: shop.once("get_record", id="a"))
        erasure = await shop.erase("ada")
        await asyncio.sleep(30)
        assert (await shop.ask("get_erasure", id=erasure)).state != "complete"
    assert ("snapshots", "verified") in await shop.outcomes(erasure)
