"""A restore from folders of different ages keeps each record's lives apart, and its summaries in step with it."""

import asyncio

import pytest

from efface.api import schemas as s
from tests.set_up import need
from tests.simulation.bundling import Backup
from tests.simulation.erasure.test_markers import KEEP_S, forgotten
from tests.simulation.folders import but, only, remains_on_disks, restore_folders
from tests.simulation.plain import record, summary
from tests.simulation.restores.test_after_give_ups import lose_and_give_up
from tests.simulation.scripted import reach, simulated, within, without_interim_snapshots
from tests.simulation.writes.test_following import deletion, get, note, on_last_shard

APART = {"nodes": 6, "shards": 2, "deleted_keep_s": KEEP_S}


async def forget(shop, name: str) -> None:
    await shop.store(deletion(name))
    need(await forgotten(shop, name), "the marker to be forgotten")
    await shop.certificate(await shop.erase("somebody"))  # whose purge takes it off the disks


async def restore_with_one_old_shard(shop, old: Backup, shard: int) -> None:
    nodes = shop.shards[shard].members
    need(set(nodes).isdisjoint(shop.shards[1 - shard].members), "the shards to share no node")
    await restore_folders(shop, only(old, *nodes), but(Backup(shop.world), *nodes))


@simulated(**APART)
async def test_a_summary_of_an_edit_that_no_folder_has_is_rebuilt_from_the_record(shop):
    await shop.ask("put_settings", s.Settings(refresh_after_s=4))
    name = await on_last_shard(shop, 2)
    await shop.store(record(name, "before"))
    await shop.store(summary("s", [name], "before"))
    old, worker = Backup(shop.world), shop.start_worker()
    await shop.store(record(name, "after"))
    await reach("the summary to follow", lambda: shop.has_text("s", "after"))
    worker.cancel()
    await restore_with_one_old_shard(shop, old, 1)
    shop.start_worker()
    assert await shop.text(name) == "before"
    assert await within(60, lambda: shop.has_text("s", "before"))


@pytest.mark.parametrize("erases_first", [False, True])
@pytest.mark.parametrize("old_shard", [0, 1])
@simulated(**APART)
async def test_an_id_that_was_used_again_is_not_tied_to_its_former_person(shop, old_shard, erases_first):
    await shop.ask("put_settings", s.Settings(refresh_after_s=4))
    name = await on_last_shard(shop, 2)
    await shop.store(record(name, "secret", who="ann"))
    await shop.store(summary("of ann", [name], "secret"))
    old = Backup(shop.world)
    await forget(shop, name)
    await shop.store(record(name, "plain", who="bob"))
    await shop.store(note("of bob", "made", name))
    if erases_first:
        await shop.certificate(await shop.erase("ann"))
    await restore_with_one_old_shard(shop, old, old_shard)
    shop.start_worker()
    if old_shard == 0:
        await shop.store(note("of bob", "made", name))
    await asyncio.sleep(10)
    assert not await shop.found("secret") and not await shop.text("of ann")
    await shop.certificate(await shop.erase("ann"))
    assert await shop.text("of bob") == "made" and not remains_on_disks(shop, "secret")
    await shop.certificate(await shop.erase("bob"))
    assert not await shop.found("made plain")


@pytest.mark.parametrize("spreads", ["never", "before", "after"])
@pytest.mark.parametrize("newer", ["snapshot", "folder"])
@simulated(shards=2, deleted_keep_s=KEEP_S)
async def test_an_old_folder_brings_back_no_record_whose_marker_was_forgotten(shop, newer, spreads):
    deleted, kept = [f"deleted{n}" for n in range(6)], [f"kept{n}" for n in range(6)]
    await shop.store(*(record(name, "text") for name in deleted + kept[:3]))
    old = Backup(shop.world)
    await shop.spread(2 if spreads == "before" else 1)
    await shop.store(*map(deletion, deleted))
    need(all([await forgotten(shop, name) for name in deleted]), "the markers to be forgotten")
    await shop.certificate(await shop.erase("somebody"))  # whose purge takes them off the disks
    between = [only(Backup(shop.world), shop.shards[0].primary)] if newer == "folder" else []
    if newer == "snapshot":
        await shop.snapshot()
    await shop.spread(1 if spreads == "never" else 2)
    await shop.erase("nobody")
    await restore_folders(shop, old, *between)
    assert await shop.found("text") == kept[:3]


@pytest.mark.parametrize("shards", [1, 2])
@simulated(shards=2, deleted_keep_s=KEEP_S)
async def test_a_copy_that_has_forgotten_markers_takes_no_record_that_came_later(shop, shards):
    [first] = (await shop.put(record("r0", "first"))).results
    await forget(shop, "r0")
    await shop.snapshot()
    old, names = Backup(shop.world), [f"r{n}" for n in range(8)]
    await shop.spread(shards)
    await shop.store(*(record(name, "text") for name in names))
    assert all([(await get(shop, name)).version > first.version + 1 for name in names])
    await restore_folders(shop, old, Backup(shop.world))
    assert await shop.found("text") == names


@without_interim_snapshots()
@simulated(nodes=7, shards=2, evict_after_s=20.0, deleted_keep_s=KEEP_S)
async def test_a_record_that_a_give_up_lost_is_not_taken_for_forgotten(shop):
    await shop.store(record("first", "other"))
    emptied = await shop.snapshot()
    await shop.store(record("lost", "text"))
    before, lost = Backup(shop.world), shop.shards[0].members
    await lose_and_give_up(shop)
    await shop.ask("delete_snapshot", id=emptied)
    await reach("the lost nodes to be revoked", lambda: set(lost).isdisjoint(shop.shards[0].holders))
    await forget(shop, "first")
    await shop.snapshot()
    await restore_folders(shop, before, but(Backup(shop.world), *lost))
    assert await get(shop, "lost")
