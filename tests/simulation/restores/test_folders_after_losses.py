"""A restore from folders of different ages tells deleted records from lost ones, also after a loss or a restore."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.cluster.control import commands as c
from tests.set_up import need
from tests.simulation.bundling import Backup, bundled
from tests.simulation.erasure.test_markers import KEEP_S, forgotten
from tests.simulation.folders import but, restore_folders
from tests.simulation.plain import record, summary
from tests.simulation.restores.test_after_give_ups import lose_and_give_up
from tests.simulation.restores.test_folders_of_two_ages import APART, forget, restore_with_one_old_shard
from tests.simulation.scripted import losing_writes, reach, simulated, without_interim_snapshots
from tests.simulation.writes.test_following import deletion, note, on_last_shard

SPARES = {"nodes": 7, "shards": 2, "evict_after_s": 20.0, "deleted_keep_s": KEEP_S}


async def restore_as_it_is(shop) -> None:
    await shop.restore(snapshot := await shop.snapshot())
    await shop.settle()
    await reach("the replicas to be filled", lambda: not shop.world.etcd.state.snapshots.rebuilding)
    await shop.ask("delete_snapshot", id=snapshot)  # which would keep the markers


async def go_back_to(shop, snapshot: str) -> tuple[str, ...]:
    """Gives the first shard up, and returns the nodes that it had."""
    lost = shop.shards[0].members
    await lose_and_give_up(shop)
    await shop.ask("delete_snapshot", id=snapshot)
    await reach("the lost nodes to be revoked", lambda: set(lost).isdisjoint(shop.shards[0].holders))
    return lost


@pytest.mark.parametrize("is_older_than_the_restore", [False, True])
@simulated(**APART)
async def test_an_id_that_was_used_again_keeps_its_summaries_though_the_cluster_was_restored_before(
    shop, is_older_than_the_restore
):
    await shop.ask("put_settings", s.Settings(refresh_after_s=4))
    name = await on_last_shard(shop, 2)
    if not is_older_than_the_restore:
        await restore_as_it_is(shop)
    await shop.store(record(name, "secret", who="ann"))
    await shop.store(summary("of ann", [name], "secret"))
    if is_older_than_the_restore:
        await restore_as_it_is(shop)
    old = Backup(shop.world)
    await forget(shop, name)
    assert len(await bundled(shop.world, c.LogForgotten)) == is_older_than_the_restore
    await shop.store(record(name, "plain", who="bob"))
    await restore_with_one_old_shard(shop, old, 0)
    shop.start_worker()
    await shop.store(note("of bob", "made", name))
    await asyncio.sleep(10)
    need(await shop.text("of bob") == "made", "the new person's summary")
    await shop.certificate(await shop.erase("ann"))
    assert await shop.text("of bob") == "made"


@without_interim_snapshots()
@losing_writes()
@pytest.mark.parametrize("was_lost", [False, True])
@simulated(**SPARES)
async def test_a_folder_from_before_a_give_up_brings_back_no_record_whose_marker_was_forgotten(shop, was_lost):
    await shop.store(record("kept", "text"), *[record("deleted", "text")] * (not was_lost))
    snapshot = await shop.snapshot()
    await shop.store(record("lost", "text"), *[record("deleted", "text")] * was_lost)
    before = Backup(shop.world)
    lost = await go_back_to(shop, snapshot)
    if was_lost:
        await shop.store(record("deleted", "text"))
    await forget(shop, "deleted")
    await shop.snapshot()
    need(await shop.found("text") == ["kept"], "the record to be deleted")
    await restore_folders(shop, before, but(Backup(shop.world), *lost))
    assert await shop.found("text") == ["kept", "lost"]


@without_interim_snapshots()
@pytest.mark.parametrize("spreads", ["never", "before", "after"])
@simulated(**SPARES)
async def test_a_give_up_does_not_hide_that_markers_were_forgotten_before_it(shop, spreads):
    deleted, later = [f"deleted{n}" for n in range(4)], [f"later{n}" for n in range(4)]
    await shop.store(*(record(name, "text") for name in ["kept", *deleted]))
    oldest = Backup(shop.world)
    await shop.spread(2 if spreads == "before" else 1)
    for name in deleted:
        await forget(shop, name)
    assert not await bundled(shop.world, c.LogForgotten)
    await shop.spread(1 if spreads == "never" else 2)
    snapshot = await shop.snapshot()
    lost = await go_back_to(shop, snapshot)
    await shop.store(*(record(name, "text") for name in later))
    await restore_folders(shop, oldest, but(Backup(shop.world), *lost))
    assert await shop.found("text") == ["kept", *later]


@without_interim_snapshots()
@simulated(**SPARES)
async def test_a_record_that_was_lost_comes_back_though_markers_were_forgotten_before_and_after(shop):
    await shop.store(record("again", "other"), record("second", "other"))
    await forget(shop, "again")
    snapshot = await shop.snapshot()
    await shop.store(record("again", "text"), record("lost", "text"))
    before = Backup(shop.world)
    lost = await go_back_to(shop, snapshot)
    await forget(shop, "second")
    await restore_folders(shop, before, but(Backup(shop.world), *lost))
    assert await shop.found("text") == ["again", "lost"]


@without_interim_snapshots()
@losing_writes()
@simulated(**SPARES)
async def test_a_lost_write_that_undid_a_deletion_comes_back_though_the_marker_was_forgotten(shop):
    for number in range(5):
        await shop.store(record("busy", f"other {number}"))
    await shop.store(record("revived", "other"))
    await forget(shop, "busy")
    await shop.store(deletion("revived"))
    snapshot = await shop.snapshot()
    await shop.store(record("revived", "text"))
    before = Backup(shop.world)
    lost = await go_back_to(shop, snapshot)
    need(await forgotten(shop, "revived"), "the marker to be forgotten")
    await shop.snapshot()
    await restore_folders(shop, before, but(Backup(shop.world), *lost))
    assert await shop.found("text") == ["revived"]
