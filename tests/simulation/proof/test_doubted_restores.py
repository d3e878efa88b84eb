"""Certificates say so if a restore could not check its bundle, and an ordinary restore needs no word for that."""

import asyncio
from unittest.mock import AsyncMock, patch

import pytest

from efface.bundle.stores.objects import Identity
from efface.bundle.tail import LATEST, TAIL, Bundle
from efface.proof.documents import RESTORE
from efface.upgrade import replicas
from tests.set_up import need
from tests.simulation import restoring
from tests.simulation.earlier import founded_by, start_this_release
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated
from tests.simulation.upgrades.test_upgrade_pass import gain_after_a_snapshot


async def erase_after_a_backup(shop):
    """Then the cluster is lost, and the snapshots are put back. Returns the snapshot and the bundle's backup."""
    await shop.store(record("a", "secret", who="ada"), record("b", "text"))
    taken = await shop.snapshot()
    await asyncio.sleep(5)  # until the bundle has the whole log
    archive, bundle = shop.archive.copy(), shop.bundle.copy()
    await shop.erase("ada")
    restoring.destroy(shop.world)
    shop.archive.objects = archive.objects
    return taken, bundle


async def has_doubt(shop, erasure):
    return any(each["kind"] == RESTORE for each in (await shop.certificate(erasure))["custodians"])


async def serves_her_with_no_doubt(shop, taken):
    shop.world.trusts_backups = True  # a restore that needs this word says so in each certificate
    if not await shop.try_to_restore(taken):
        return False
    await shop.settle()
    return not await has_doubt(shop, await shop.erase("of b")) and bool(await shop.found("secret"))


@simulated()
async def test_a_tail_that_is_put_back_alone_does_not_pass_for_the_latest(shop):
    taken, backup = await erase_after_a_backup(shop)
    shop.bundle.objects[TAIL] = backup.objects[TAIL]
    assert not await serves_her_with_no_doubt(shop, taken)


@simulated()
async def test_a_copy_of_an_earlier_releases_bundle_does_not_pass_for_the_original(shop):
    taken, backup = await erase_after_a_backup(shop)
    with patch.object(backup, "identity", AsyncMock(return_value=None)):  # their tails did not say where they lay
        await (bundle := Bundle.of(shop.world.config, backup)).swap(await bundle.require())
    shop.bundle.objects = backup.objects
    shop.bundle.identity = AsyncMock(return_value=Identity(shop.bundle.place, anchored_ns=2))  # a copy has new times
    assert not await serves_her_with_no_doubt(shop, taken)


@founded_by(1)
async def test_after_a_loss_within_the_pass_an_erasure_is_whole_or_its_certificate_has_a_doubt(shop):
    async def take_long(*_):  # as in a large shard
        await asyncio.sleep(60)

    taken = await gain_after_a_snapshot(shop)
    with patch.object(replicas, "_log_slice", take_long):
        start_this_release(shop)
        await reach("the pass to begin", lambda: shop.world.etcd.state.upgrade.began_at)
        await asyncio.sleep(10)  # until the bundle has that entry
    need(shop.world.etcd.state.upgrade.is_running, "a loss within the pass")
    await shop.restore(taken)
    await shop.settle()
    assert await has_doubt(shop, await shop.erase("lin")) or not await shop.found("secret")


@pytest.mark.parametrize("tries", [1, 2])
@simulated()
async def test_an_earlier_releases_original_needs_no_word_and_a_second_try_keeps_the_doubt(shop, tries):
    await shop.store(record("a", "text"))
    taken, world = await shop.snapshot(), shop.world
    restoring.destroy(world)
    with patch.object(shop.bundle, "identity", AsyncMock(return_value=None)):
        await (bundle := Bundle.of(world.config, shop.bundle)).swap(await bundle.require())
    for _ in range(tries - 1):
        await restoring.run_command(world, world.successor([world.member(101)]), taken)
    await shop.restore(taken)
    await shop.settle()
    assert await has_doubt(shop, await shop.erase("of a"))
    await shop.restore(taken)  # this release has written the bundle by now
    await shop.settle()
    listed = (await shop.certificate(await shop.erase("ben")))["custodians"]
    assert [each["kind"] for each in listed].count(RESTORE) == 1


@pytest.mark.parametrize("note", ["sound", "damaged"])
@simulated()
async def test_a_restore_from_the_original_leaves_no_doubt(shop, note):
    taken, _ = await erase_after_a_backup(shop)
    if note == "damaged":
        shop.bundle.objects[LATEST] = bytes(len(shop.bundle.objects[LATEST]))
    await shop.restore(taken)
    await shop.settle()
    assert not await has_doubt(shop, await shop.erase("of b")) and not await shop.found("secret")
