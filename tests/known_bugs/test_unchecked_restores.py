"""A restore goes ahead on what it cannot check. To refuse is a right answer."""

import asyncio

from efface.base.config.settings import ConfigError
from efface.bundle.stores.objects import ArchiveError
from tests.known_bugs.marks import known_bug
from tests.simulation import restoring
from tests.simulation.archive import SlowStore
from tests.simulation.bundling import Backup
from tests.simulation.folders import restore_folders
from tests.simulation.plain import record
from tests.simulation.scripted import Tenant, simulated, within
from tests.simulation.test_abandoned_places import abandon_both_and_erase


def use_other_places(shop, *, are_copies):
    for place, original in ("/other-snapshots", shop.archive), ("/other-bundle", shop.bundle):
        store = shop.world.stores[place] = SlowStore(place, shop.world.random)
        store.objects = dict(original.objects) if are_copies else {}
    shop.configure(snapshot_dir="/other-snapshots", bundle_path="/other-bundle")


@known_bug("restore_from_copies_leaves_old_serving")
@simulated(nodes=1, bundle_lease_s=10.0)
async def test_a_restore_from_copies_leaves_no_old_cluster_that_serves_erased_people(shop):
    await shop.store(record("a", "canary", who="ada"), record("b", "text"))
    taken = await shop.snapshot()
    (machine := shop.world.machines["n1"]).freeze()
    use_other_places(shop, are_copies=True)
    try:
        old = Tenant(await restoring.restore(shop.clients, (taken, 0)))
    except (ArchiveError, ConfigError):
        return
    machine.thaw()
    await shop.certificate(await shop.erase("ada"))
    await asyncio.sleep(20)  # past its lease
    assert not await within(15, lambda: old.once("get_record", id="a"))


@known_bug("restore_from_old_places_forgets_erasure")
@simulated()
async def test_a_restore_from_two_abandoned_places_serves_nobody_erased_since(shop):
    if await shop.try_to_restore(await abandon_both_and_erase(shop)):
        await shop.settle()
        assert not await shop.found("secret")


@known_bug("restore_from_old_places_forgets_erasure")
@simulated()
async def test_a_restore_from_old_folders_without_the_bundle_serves_nobody_erased_since(shop):
    await shop.store(record("a", "canary", who="ada"), record("b", "text"))
    backup = Backup(shop.world)
    await shop.certificate(await shop.erase("ada"))
    use_other_places(shop, are_copies=False)
    try:
        await restore_folders(shop, backup, without=["bundle", "snapshots"])
    except ConfigError:
        return
    assert not await shop.found("canary")
