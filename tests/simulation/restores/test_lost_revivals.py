"""A record was deleted and written again, and a loss has left only the deletion."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.shard.recovery.upkeep import TIDY_S
from tests.simulation.bundle.test_recovery_records import recovery_segments_of, restored
from tests.simulation.bundling import Backup
from tests.simulation.folders import restore_folders
from tests.simulation.plain import record, summary
from tests.simulation.restores.test_after_give_ups import lose_and_give_up
from tests.simulation.restores.test_folder_forks import lose
from tests.simulation.scripted import losing_writes, simulated
from tests.simulation.writes.test_following import deletion, told

REFRESH_S = 4


@losing_writes()
@pytest.mark.parametrize("snapshot_has", [0, 1, 2], ids=["nothing", "the record", "the marker"])
@simulated(nodes=9, shards=2)
async def test_a_give_up_leaves_another_shards_artifact_to_await_the_record(shop, snapshot_has):
    await shop.ask("put_tenant", s.TenantSettings(2))
    await shop.ask("put_settings", s.Settings(refresh_after_s=REFRESH_S))
    name = shop.named_in(shop.world.etcd.state.tenants[shop.world.digests.tenant(shop.name)].shards[1])
    events = [record(name, "first", revision=1), deletion(name, revision=2), record(name, "again", revision=3)]
    await shop.store(record("kept", "text"), *events[:snapshot_has])
    await shop.snapshot()
    for event in events[snapshot_has:]:
        await shop.store(event)
    await shop.store(summary("made", [name], "posted"))
    await lose_and_give_up(shop, 1)
    for event in events:
        await shop.work(2 * REFRESH_S)
        assert await shop.text("made") == "posted"
        await shop.put(event)
    await shop.work(2 * REFRESH_S)
    assert await shop.text("made") == "again"


@pytest.mark.parametrize("last", [deletion("a"), deletion("a", revision=4), record("a", "again")], ids=range(3))
@pytest.mark.parametrize("shards", [1, 3])
@simulated(shards=3)
async def test_an_artifact_awaits_it_through_restores_until_it_is_deleted_or_written_anew(shop, shards, last):
    await shop.ask("put_tenant", s.TenantSettings(shards))
    await shop.ask("put_settings", s.Settings(refresh_after_s=REFRESH_S))
    await shop.store(record("a", "first", revision=1), record("b", "other"))
    await shop.store(summary("made", ["a", "b"], "posted"))
    taken = await shop.snapshot()
    for event in deletion("a", revision=2), record("a", "again", revision=3), deletion("b"):
        await shop.store(event)
    await restored(shop, taken)
    assert await told(shop, record("a", "first", who="agent", revision=1)) == ["stale"]
    for name in recovery_segments_of(shop):
        del shop.bundle.objects[name]
    await asyncio.sleep(TIDY_S + 5)
    await restored(shop, taken)
    await shop.work(2 * REFRESH_S)
    assert await shop.text("made") and not await shop.text("a")
    await shop.store(last)
    await shop.work(2 * REFRESH_S)
    assert await shop.text("made") == (None if last.deleted else "again")


@pytest.mark.parametrize("sides", ["both", "the lost one"])
@simulated(nodes=7)
async def test_a_stale_event_does_not_put_the_deletion_after_the_write_that_folders_bring_back(shop, sides):
    async def back_up():
        backups.append(Backup(shop.world))
        return record("kept", "other")

    events, backups = [record("a", "first", revision=1), deletion("a"), record("a", "again", revision=3)], []
    restore = await lose(shop, *events, summary("made", ["a"], "posted"), back_up)
    assert await told(shop, record("a", "first", who="agent", revision=1)) == ["stale"]
    await (restore() if sides == "both" else restore_folders(shop, *backups))
    assert await shop.found("again posted") == ["a", "made"]
    await shop.erase("agent")
    assert not await shop.found("again posted")


@simulated(nodes=7)
async def test_a_new_deletion_outranks_the_write_that_folders_bring_back(shop):
    await shop.store(record("a", "first"))
    restore = await lose(shop, deletion("a"), record("a", "again"))
    await shop.store(deletion("a"))
    await restore()
    assert await shop.text("a") is None


@pytest.mark.parametrize("shards", [1, 2])
@simulated(shards=2, deleted_keep_s=2.0)
async def test_an_artifact_that_was_rebuilt_without_it_gets_it_back_however_late(shop, shards):
    await shop.ask("put_tenant", s.TenantSettings(shards))
    await shop.ask("put_settings", s.Settings(refresh_after_s=REFRESH_S))
    name = shop.named_in(shop.world.etcd.state.tenants[shop.world.digests.tenant(shop.name)].shards[-1])
    await shop.store(record(name, "first", revision=1), record("b", "other"))
    await shop.store(summary("made", [name, "b"], "posted"))
    taken = await shop.snapshot()
    await shop.store(deletion(name, revision=2), again := record(name, "again", revision=3))
    await restored(shop, taken)
    await shop.work(2 * REFRESH_S)
    await shop.snapshot()
    await shop.ask("delete_snapshot", id=taken)
    await shop.work(2 * REFRESH_S)
    assert await shop.text("made") == "other"
    await shop.store(again)
    await shop.work(2 * REFRESH_S)
    assert await shop.text("made") == "again + other"
