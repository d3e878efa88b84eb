"""What an old copy can still do to the snapshots."""

from msgspec.structs import replace

from tests.known_bugs.marks import known_bug
from tests.simulation.archive_faults import move
from tests.simulation.plain import record, summary
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.test_backups_and_keys import trust_folders_from_before_the_first_snapshot
from tests.simulation.test_older_heads import OF_ADA, words_after_going_back


@known_bug("old_bundle_holds_erased_keys")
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


@known_bug("trust_disk_before_first_snapshot")
@simulated()
async def test_a_cluster_that_has_lost_the_snapshots_key_takes_snapshots_again_once_they_are_abandoned(shop):
    await trust_folders_from_before_the_first_snapshot(shop)
    await move(shop.world, abandon=True)
    await reach("the move to end", lambda: not shop.world.etcd.state.snapshots.moving)
    taken = await shop.ask("create_snapshot")
    assert await within(120, lambda: shop.world.etcd.state.snapshots.is_ready(taken.id))
