"""What a restore from folders of different ages still gets wrong if the cluster has had a loss."""

import asyncio

from efface.api import schemas as s
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.bundling import Backup
from tests.simulation.folders import but, restore_folders
from tests.simulation.plain import record, summary
from tests.simulation.scripted import reach, simulated
from tests.simulation.test_after_give_ups import lose_and_give_up
from tests.simulation.test_folders_of_two_ages import APART, forget, restore_with_one_old_shard
from tests.simulation.test_following import note, on_last_shard
from tests.simulation.test_markers import KEEP_S


@known_bug("reused_id_after_an_earlier_restore")
@simulated(**APART)
async def test_an_id_that_was_used_again_keeps_its_summaries_though_the_cluster_was_restored_before(shop):
    await shop.ask("put_settings", s.Settings(refresh_after_s=4))
    name = await on_last_shard(shop, 2)
    await shop.restore(snapshot := await shop.snapshot())
    await shop.settle()
    await reach("the replicas to be filled", lambda: not shop.world.etcd.state.snapshots.rebuilding)
    await shop.ask("delete_snapshot", id=snapshot)  # which would keep the marker
    await shop.store(record(name, "secret", who="ann"))
    await shop.store(summary("of ann", [name], "secret"))
    old = Backup(shop.world)
    await forget(shop, name)
    await shop.store(record(name, "plain", who="bob"))
    await restore_with_one_old_shard(shop, old, 0)
    shop.start_worker()
    await shop.store(note("of bob", "made", name))
    await asyncio.sleep(10)
    need(await shop.text("of bob") == "made", "the new person's summary")
    await shop.certificate(await shop.erase("ann"))
    assert await shop.text("of bob") == "made"


@known_bug("forgotten_record_across_a_give_up")
@simulated(nodes=7, shards=2, evict_after_s=20.0, deleted_keep_s=KEEP_S)
async def test_a_folder_from_before_a_give_up_brings_back_no_record_whose_marker_was_forgotten(shop):
    await shop.store(record("deleted", "text"), record("kept", "text"))
    snapshot = await shop.snapshot()
    before, lost = Backup(shop.world), shop.shards[0].members
    await lose_and_give_up(shop)
    await shop.ask("delete_snapshot", id=snapshot)
    await reach("the lost nodes to be revoked", lambda: set(lost).isdisjoint(shop.shards[0].holders))
    await forget(shop, "deleted")
    await shop.snapshot()
    need(await shop.found("text") == ["kept"], "the record to be deleted")
    await restore_folders(shop, before, but(Backup(shop.world), *lost))
    assert await shop.found("text") == ["kept"]
