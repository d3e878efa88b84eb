"""An older bundle that is put in place has the keys of people who were erased since."""

import asyncio
from unittest.mock import patch

from msgspec.structs import replace

from efface.cluster.control import commands as c
from efface.cluster.control.snapshots import CUSTODIAN
from efface.snapshots.erase import custody
from efface.snapshots.take.taking import Taking
from tests.set_up import need
from tests.simulation.archive import words_in_snapshots
from tests.simulation.outside_stores.test_outside_stores import adopted, confirm, is_held, tasks_of
from tests.simulation.plain import record, summary
from tests.simulation.scripted import reach, simulated, within

ADA, BOB, OF_ADA, OF_BOB = "qzr00001x", "qzr00002x", "qzr00003x", "qzr00004x"


async def for_an_hour(*_):
    await asyncio.sleep(3600)


async def words_after_going_back(shop, older):
    """While the next snapshot takes long."""
    with patch.object(Taking, "step", for_an_hour):
        shop.bundle.objects = older.objects
        await asyncio.sleep(300)
        return await words_in_snapshots(shop.world)


@simulated()
async def test_an_older_bundle_loses_erased_keys_though_the_next_snapshot_takes_long(shop):
    await shop.store(record("a", ADA, who="ada"), record("b", BOB))
    await shop.snapshot()
    older = shop.bundle.copy()
    await shop.certificate(await shop.erase("ada"))
    assert await words_after_going_back(shop, older) == {BOB}


@patch.object(custody, "ERASURES_AGAIN", 2)
@simulated(shards=2)
async def test_an_older_bundle_loses_the_keys_of_every_kind_of_erasure(shop):
    await shop.store(*(record(f"a{n}", ADA, who="ada") for n in range(8)), record("b", BOB), record("c", "qzr00005x"))
    await shop.store(summary("s", ["a0", "b"], OF_ADA), summary("t", ["b"], OF_BOB))
    await shop.spread(2)
    await (leaving := shop.other("leaving")).store(record("r", "qzr00006x"))
    await shop.snapshot()
    older = shop.bundle.copy()
    erasures = [await shop.erase("ada"), await shop.erase(record="c"), await leaving.erase(everything=True)]
    for erasure in [*erasures, *[await shop.erase(f"nobody {n}") for n in range(5)]]:
        await shop.certificate(erasure)
    assert await words_after_going_back(shop, older) == {BOB, OF_BOB}


@simulated()
async def test_an_older_bundle_that_lacks_a_file_loses_erased_keys_and_keeps_those_of_living_records(shop):
    await shop.store(record("b", BOB), record("early", "text", who="ada"))
    await shop.snapshot()
    of_bob = {name: data for name, data in shop.archive.objects.items() if name.startswith("content-")}
    await shop.store(record("a", ADA, who="ada"), record("c", "text"))
    await shop.store(summary("s", ["a"], OF_ADA), summary("u", ["early"], OF_ADA))
    await shop.store(replace(summary("t", ["b"], OF_BOB), recipe=None))
    await shop.store(replace(summary("v", ["early"], OF_ADA), recipe=None))
    await shop.snapshot()
    older = shop.bundle.copy()
    await shop.certificate(await shop.erase("ada"))
    for name in of_bob:
        del shop.archive.objects[name]
    with patch.object(Taking, "step", lambda *_: asyncio.sleep(1)):
        shop.bundle.objects = older.objects
        await asyncio.sleep(300)
        shop.archive.objects |= of_bob
        assert await words_in_snapshots(shop.world) == {BOB}, "an artifact with no source is not known to be alive"
    await shop.snapshot()
    assert await words_in_snapshots(shop.world) == {BOB, OF_BOB}


@simulated()
async def test_an_older_bundle_that_lacks_a_file_loses_an_erased_artifact_whose_id_was_posted_again(shop):
    await shop.store(record("a", "text", who="ada"))
    await shop.snapshot()
    of_ada = [name for name in shop.archive.objects if name.startswith("content-")]
    await shop.store(record("b", "text"))
    await shop.store(replace(summary("s", ["a"], OF_ADA), recipe=None))
    await shop.snapshot()
    older = shop.bundle.copy()
    await shop.certificate(await shop.erase("ada"))
    await shop.store(replace(summary("s", ["b"], "text"), recipe=None))
    for name in of_ada:
        del shop.archive.objects[name]
    assert OF_ADA not in await words_after_going_back(shop, older)


@simulated()
async def test_an_open_erasure_does_not_complete_on_a_receipt_for_a_head_that_has_gone_back(shop):
    async def is_signed():
        return all(CUSTODIAN not in str(each) for each in (await shop.ask("get_erasure", id=erasure)).waiting_on)

    await shop.store(record("a", ADA, who="ada"), record("b", BOB))
    await shop.snapshot()
    older, absent = shop.bundle.copy(), shop.world.machines["n3"]
    absent.kill()
    erasure = await shop.erase("ada")
    await asyncio.sleep(30)
    await reach("the snapshots to sign", is_signed)
    need(ADA not in await words_in_snapshots(shop.world), "the snapshots to be purged")
    with patch.object(Taking, "step", lambda *_: asyncio.sleep(1)):
        shop.bundle.objects = older.objects
        await reach("the old head to be noticed", lambda: shop.world.etcd.state.snapshots.has_outdated)
        absent.start()
        await shop.certificate(erasure)
        assert await words_in_snapshots(shop.world) == {BOB}


async def last_receipt_over_older_bundle(shop):
    """Returns the erasure, and a way to ask whether it is complete."""

    async def is_complete():
        return (await shop.once("get_erasure", id=erasure)).state == "complete"

    application = await adopted(shop)
    await shop.store(record("a", ADA, who="ada"), record("b", BOB))
    await shop.snapshot()
    older, erasure = shop.bundle.copy(), await shop.erase("ada")
    need(await is_held(shop, erasure), "an erasure that waits only for the outside store")
    [task] = await tasks_of(application)
    shop.bundle.objects = older.objects
    await confirm(application, task.token)
    return erasure, is_complete


@simulated()
async def test_no_erasure_completes_just_after_an_older_bundle_is_put_in_place(shop):
    _, is_complete = await last_receipt_over_older_bundle(shop)
    await reach("the erasure to complete", is_complete, 0.01)
    assert ADA not in await words_in_snapshots(shop.world)


@simulated()
async def test_the_purge_of_an_older_bundle_is_verified(shop):
    _, is_complete = await last_receipt_over_older_bundle(shop)
    with patch.object(custody.ArchiveCustodian, "_purge", lambda *_: asyncio.sleep(0)):
        with patch.object(Taking, "step", lambda *_: asyncio.sleep(1)):
            assert not await within(60, is_complete)
        await reach("a new snapshot to end the doubt", is_complete, 0.01)
    assert await words_in_snapshots(shop.world) == {BOB}


@simulated()
async def test_an_older_bundle_that_is_abandoned_before_its_purge_is_listed(shop):
    erasure, _ = await last_receipt_over_older_bundle(shop)
    with patch.object(custody.ArchiveCustodian, "_purge", for_an_hour):
        await reach("the old head to be noticed", lambda: shop.world.etcd.state.snapshots.unpurged)
        _, service = shop.world.machines["n1"].services[0]
        snapshots = shop.world.etcd.state.snapshots
        deletions = [c.DeleteSnapshot(name, "admin") for name in snapshots.by_id]
        await service.follower.propose(*deletions, c.AbandonArchive(snapshots.marker, snapshots.taken, 1))
        assert (CUSTODIAN, "abandoned") in await shop.outcomes(erasure)
