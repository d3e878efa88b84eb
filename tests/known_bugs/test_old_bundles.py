"""An old copy of the bundle, or of one of its objects, passes for the present one."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, patch

from efface.bundle.stores.objects import Conflict, Identity
from efface.bundle.tail import TAIL, Bundle
from efface.proof.documents import RESTORE
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation import restoring
from tests.simulation.plain import record
from tests.simulation.scripted import simulated
from tests.simulation.test_facts import is_named, sheets_of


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


@known_bug("old_bundle_passes_for_original")
@simulated()
async def test_a_tail_that_is_put_back_alone_does_not_pass_for_the_latest(shop):
    taken, backup = await erase_after_a_backup(shop)
    shop.bundle.objects[TAIL] = backup.objects[TAIL]
    assert not await serves_her_with_no_doubt(shop, taken)


@known_bug("old_bundle_passes_for_original")
@simulated()
async def test_a_copy_of_an_earlier_releases_bundle_does_not_pass_for_the_original(shop):
    taken, backup = await erase_after_a_backup(shop)
    with patch.object(backup, "identity", AsyncMock(return_value=None)):  # their tails did not say where they lay
        await (bundle := Bundle.of(shop.world.config, backup)).swap(await bundle.require())
    shop.bundle.objects = backup.objects
    shop.bundle.identity = AsyncMock(return_value=Identity(shop.bundle.place, anchored_ns=2))  # a copy has new times
    assert not await serves_her_with_no_doubt(shop, taken)


@known_bug("late_put_brings_sheet_back")
@simulated()
async def test_no_late_write_brings_an_erased_persons_digest_back_to_the_bundle(shop):
    await shop.store(record("a", "text", who="ada"), record("b", "text"))
    need(is_named(shop, "ada"), "her digest in the bundle")
    late = sheets_of(shop)
    await shop.certificate(await shop.erase("ada"))
    need(not is_named(shop, "ada"), "her digest to be purged")
    for name, data in late.items():
        with contextlib.suppress(Conflict):
            await shop.bundle.swap(name, data, None)
    assert not is_named(shop, "ada")
