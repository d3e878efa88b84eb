"""Limits that the manual admits, and that break a promise all the same."""

import asyncio

from efface.base.tasks import attempt
from tests.known_bugs.marks import known_bug
from tests.simulation import restoring
from tests.simulation.bundling import Backup, bundle_away, running_on
from tests.simulation.plain import record
from tests.simulation.scripted import Tenant, simulated, within
from tests.simulation.test_replaced_clusters import snapshots_away

RECORDS = [record("a", "canary", who="ada"), record("b", "text")]


@known_bug("old_folders_without_bundle")
@simulated(shares_bundle=False)
async def test_old_copies_of_all_folders_bring_nobody_back_without_a_shared_bundle(shop):
    await shop.store(*RECORDS)
    await asyncio.sleep(5)
    backup = Backup(shop.world)
    await shop.certificate(await shop.erase("ada"))
    await asyncio.sleep(1)  # or a simulated call that is still on its way would tell the old folders of the present
    with running_on(shop.world, backup):
        assert not await within(30, lambda: shop.once("get_record", id="a"))


@known_bug("old_cluster_beside_copy")
@simulated()
async def test_a_cluster_that_is_replaced_from_a_copy_of_its_snapshots_serves_nobody_erased(shop):
    await shop.store(*RECORDS)
    taken, own = await shop.snapshot(), shop.archive
    for machine in shop.world.machines.values():
        machine.mounts[own.place] = own
    shop.world.stores[own.place] = own.copy()
    with bundle_away(shop.world):
        old = await restoring.restore(shop.clients, (taken, 0))
        await shop.certificate(await shop.erase("ada"))
        assert not await attempt(Tenant(old).once("get_record", id="a"))


@known_bug("restore_forgets_first_subjects")
@simulated()
async def test_a_restore_does_not_part_a_new_record_from_its_person(shop):
    await shop.store(record("b", "text"))
    taken = await shop.snapshot()
    await shop.store(record("a", "canary", who="ada"))
    await shop.restore(taken)
    await shop.certificate(await shop.erase("ada"))
    await shop.settle()
    assert not await within(10, lambda: shop.is_stored(record("a", "canary", who="bob")))


@known_bug("old_bundle_while_snapshots_away")
@simulated()
async def test_a_restore_refuses_an_old_bundle_though_the_snapshots_were_away(shop):
    await shop.store(*RECORDS)
    taken = await shop.snapshot()
    with snapshots_away(shop):
        await asyncio.sleep(5)
        older = shop.bundle.copy()
        await shop.erase("ada")
        restoring.destroy(shop.world)
    shop.bundle.objects = older.objects
    assert not await shop.try_to_restore(taken) or not await shop.ask("get_record", id="a")
