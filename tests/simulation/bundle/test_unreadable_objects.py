"""Damage is found before it matters, one miss destroys nothing, and an erasure that waits shows in the status."""

import asyncio
from unittest.mock import patch

from efface.bundle.recovery_records import manifest_of
from efface.bundle.stores.objects import ArchiveError
from efface.snapshots.archive import Archive
from efface.snapshots.bundle import HEAD
from tests.simulation.bundle.test_mirrors import problems
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within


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
