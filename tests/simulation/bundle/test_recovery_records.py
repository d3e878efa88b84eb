"""Deletions and first subjects outlast a restore and a give-up, and erasures reach them in the bundle."""

import asyncio
from unittest import mock

import pytest

from efface.api import schemas as s
from efface.bundle.recovery_records import RecoveryManifest, RecoveryRecord, recovery_segment_of
from efface.bundle.recovery_segments import open_recovery_segment, recovery_records_in
from efface.bundle.stores.objects import Stored
from efface.bundle.tail import Bundle
from efface.shard.recovery.recovery_segments import RECENT_BYTES
from efface.shard.recovery.upkeep import TIDY_S
from tests.set_up import need
from tests.simulation.archive import changes_in, entries_in, whole_manifest
from tests.simulation.archive_faults import move_to
from tests.simulation.bundling import Backup, bundle_away
from tests.simulation.erasure.test_markers import KEEP_S, forgotten
from tests.simulation.folders import restore_folders
from tests.simulation.plain import record, summary
from tests.simulation.restores.test_after_give_ups import lose_and_give_up
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.writes.test_following import deletion, get, note, patch, told

NAMES = [f"r{number}" for number in range(12)]


def recovery_segments_of(shop) -> dict[str, bytes]:
    """In any place, in force or not."""
    objects = (each for store in shop.world.stores.values() for each in store.objects.items())
    return {name: data for name, data in objects if name.startswith("facts/") and "gate" not in name}


def is_manifest(name: str) -> bool:
    return name.startswith("facts/") and name.endswith("/binder")


def manifests_of(shop) -> list[tuple[int, RecoveryManifest]]:
    """With their shards."""
    bundle, stores = Bundle.of(shop.world.config, shop.bundle), shop.world.stores.values()
    found = ((store, int(name.split("/")[1])) for store in stores for name in store.objects if is_manifest(name))
    return [(shard, manifest) for store, shard in found if (manifest := whole_manifest(bundle, store, shard))]


def recovery_records_of(shop) -> list[RecoveryRecord]:
    """All that any recovery manifest has, or has the key to."""
    objects, manifests = recovery_segments_of(shop), manifests_of(shop)
    keys = {recovery_segment_of(shard, key): key for shard, manifest in manifests for key in manifest.recovery_segments}
    opened = (open_recovery_segment(key, Stored(objects[name], "")) for name, key in keys.items() if name in objects)
    recovery_segments = [recovery_records_in(rows) for rows in opened if rows is not None]
    recovery_segments += [
        each.recovery_records for shard, manifest in manifests for each in changes_in(shop.world, shard, manifest)
    ]
    tenant = shop.world.digests.tenant(shop.name)
    return [
        recovery_record
        for recovery_records in (*recovery_segments, *(manifest.recent for _, manifest in manifests))
        for recovery_record in recovery_records.get(tenant, ())
    ]


async def checkpoint(shop) -> None:
    """Waits until the recovery manifests have all entries, and the recovery log has let them go."""
    need(await within(3 * TIDY_S, lambda: not entries_in(shop.world), 1), "a checkpoint")


async def fill_a_recovery_segment(shop) -> None:
    """The recovery records so far go into it."""
    before = len(recovery_segments_of(shop))
    with mock.patch("efface.shard.recovery.saving.CHECKPOINT_BYTES", RECENT_BYTES):
        await shop.store(*(s.Record(f"filler {before} {n}", ["nobody"]) for n in range(RECENT_BYTES // 48 + 1)))
    await reach("a new sheet", lambda: len(recovery_segments_of(shop)) > before, 0.01)
    await asyncio.sleep(1)


def is_named(shop, person: str) -> bool:
    digest = shop.world.digests.of(shop.world.digests.tenant(shop.name), "subject", person)
    return any(digest in (recovery_record.subjects or b"") for recovery_record in recovery_records_of(shop))


async def restored(shop, snapshot: str) -> None:
    await shop.restore(snapshot)
    await shop.settle()


@pytest.mark.parametrize("loss", ["restore", "folders", "give-up"])
@simulated(nodes=7)
async def test_nothing_deleted_comes_back_and_late_events_stay_late(shop, loss):
    await shop.store(record("kept", "canary"), late := record("old", "canary", revision=1), record("expired", "canary"))
    await shop.store(note("note", "canary", "kept"), summary("summary", ["old"], "made"))
    taken, backup = await shop.snapshot(), Backup(shop.world)
    await shop.store(newer := record("new", "canary", revision=1))
    expiry = deletion("expired", if_version=(await get(shop, "expired")).version)
    await shop.store(deletion("old", revision=2), deletion("new", revision=2), expiry)
    await shop.store(s.Artifact("note", deleted=True))
    if loss == "give-up":
        await lose_and_give_up(shop)
    else:
        await (shop.restore(taken) if loss == "restore" else restore_folders(shop, backup))
    assert await shop.found("canary") == ["kept"]
    assert await told(shop, late, newer) == ["stale", "stale"]

    async def is_summary_gone() -> bool:
        return not await shop.found("made")

    assert await within(60, is_summary_gone)
    await shop.store(record("new", "again", revision=3))
    assert (await get(shop, "new")).id == "new"


@pytest.mark.parametrize("in_one_call", [False, True])
@simulated()
async def test_the_text_from_before_a_deletion_stays_away_though_its_successor_is_lost(shop, in_one_call):
    await shop.store(record("a", "canary", revision=1))
    older = await shop.snapshot()
    gone, again = deletion("a", revision=2), record("a", "again", revision=3)
    for events in [[gone, again]] if in_one_call else [[gone], [again]]:
        await shop.store(*events)
    for _ in range(3):
        newest = await shop.snapshot()
        await asyncio.sleep(TIDY_S + 1)
    await restored(shop, newest)
    assert await shop.text("a") == "again"
    await restored(shop, older)
    assert await shop.text("a") is None
    assert await told(shop, again) == ["stored"]


@pytest.mark.parametrize("erased", ["before the loss", "before the write", "after the write"])
@simulated(deleted_keep_s=1.0)
async def test_a_restore_does_not_part_a_new_record_from_its_person(shop, erased):
    await shop.store(record("b", "text"))
    taken = await shop.snapshot()
    await shop.store(record("a", "canary", who="ada"))
    if erased == "before the loss":
        await shop.erase("ada")
    await restored(shop, taken)
    await shop.snapshot()
    await shop.ask("delete_snapshot", id=taken)
    await asyncio.sleep(10)
    await shop.fail_over(0)
    if erased == "after the write":
        assert await told(shop, patch("a", meta={"a": 1})) == ["unknown"]
        await shop.store(record("a", "canary", who="bob", if_version=0))
    await shop.certificate(await shop.erase("ada"))
    assert await told(shop, record("a", "canary", who="bob")) == ["erased"]
    assert not await shop.found("canary") and not is_named(shop, "ada")


@simulated(nodes=7, shards=2)
async def test_a_give_up_does_not_free_the_id_of_an_erased_record(shop):
    for each in (shops := [shop, shop.other("other")]):
        await each.store(record("b", "text"))
    shop = min(shops, key=lambda each: len({*each.shards[0].members} & {*each.world.etcd.state.control}))
    await shop.snapshot()
    await shop.store(record("a", "canary", who="ada"))
    holders = [shop.world.machines[name] for name in shop.shards[0].members]
    for machine in holders:
        machine.kill()
    erasure = await shop.erase("ada")
    await shop.give_up_first_shard()
    for machine in holders:
        machine.start()
    await shop.certificate(erasure)
    await shop.settle()
    await shop.put(record("a", "canary", who="agent"))
    assert not await shop.found("canary")


@simulated(shards=3)
async def test_recovery_records_follow_their_records_through_spreads_before_and_after_a_restore(shop):
    await shop.ask("put_tenant", s.TenantSettings(1))
    await shop.store(*(record(name, "canary") for name in NAMES))
    taken = await shop.snapshot()
    await shop.spread(2)
    await shop.store(*map(deletion, NAMES), *(record(f"new {name}", "canary", who="ada") for name in NAMES))
    await restored(shop, taken)
    await shop.spread(3)
    assert not await shop.found("canary")
    await shop.store(*(record(f"new {name}", "canary", who="bob") for name in NAMES))
    await shop.store(*(note(f"of {name}", "canary", f"new {name}") for name in NAMES))
    await shop.certificate(await shop.erase("ada"))
    assert not await shop.found("canary")


@pytest.mark.parametrize(
    "new", [record("b", "canary", who="ada"), s.Record("b", ["ada"], register=True)], ids=["write", "registration"]
)
@simulated()
async def test_a_write_that_is_sent_again_to_the_next_primary_saves_what_the_first_could_not(shop, new):
    await shop.store(record("a", "canary"))
    taken, writes = await shop.snapshot(), [deletion("a"), new]
    with bundle_away(shop.world):
        assert not await within(1, lambda: shop.is_stored(*writes))
        shop.world.machines[shop.shards[0].primary].kill()
    await shop.store(*writes)
    await restored(shop, taken)
    await shop.erase("ada")
    assert await told(shop, record("b", "canary", who="bob")) == ["erased"]
    assert not await shop.found("canary")


@pytest.mark.parametrize("unmounted", [False, True])
@simulated()
async def test_a_primary_that_cannot_reach_the_bundle_saves_through_another_member(shop, unmounted):
    await shop.store(record("a", "text"))
    with bundle_away(shop.world, shop.shards[0].primary, unmounted=unmounted):
        await shop.store(record("b", "text", who="ada"))
        assert is_named(shop, "ada")
        await shop.certificate(await shop.erase("ada"))
        assert not is_named(shop, "ada")


@simulated(deleted_keep_s=KEEP_S)
async def test_the_id_of_a_forgotten_record_is_still_free_after_a_restore(shop):
    await shop.store(record("kept", "text"))
    backup = Backup(shop.world)
    await shop.store(record("a", "text", who="ada", revision=4), deletion("a", revision=5))
    need(await forgotten(shop, "a"), "the marker to go")
    await asyncio.sleep(1)
    await restore_folders(shop, backup)
    await shop.store(record("a", "his", who="bob", revision=1))
    await shop.certificate(await shop.erase("ada"))
    assert await shop.text("a") == "his"


@simulated()
async def test_small_writes_share_recovery_segments_which_go_once_every_snapshot_has_their_recovery_records(shop):
    for number in range(200):
        await shop.store(*(record(f"r{number}{letter}", "text") for letter in "abcd"))
    await checkpoint(shop)
    assert len(recovery_segments_of(shop)) == 2
    first = await shop.snapshot()
    await asyncio.sleep(TIDY_S + 1)
    assert len(recovery_records_of(shop)) == 800
    await shop.snapshot()
    await shop.ask("delete_snapshot", id=first)
    assert await within(2 * TIDY_S, lambda: not recovery_records_of(shop), 5)


@simulated()
async def test_a_recovery_segment_that_comes_back_is_purged_again_and_an_erased_tenant_leaves_none(shop):
    await shop.store(record("a", "text", who="ada"), record("b", "text", who="bob"))
    await checkpoint(shop)
    old = recovery_segments_of(shop)
    await shop.certificate(await shop.erase("ada"))
    shop.bundle.objects.update(old)
    assert await within(2 * TIDY_S, lambda: not is_named(shop, "ada"), 5)
    assert is_named(shop, "bob")
    await shop.certificate(await shop.erase(everything=True))
    assert not recovery_records_of(shop)


@simulated()
async def test_a_move_of_the_bundle_takes_along_the_recovery_records_of_writes_that_go_on(shop):
    await shop.store(*(record(f"r{number}", "canary", who="ada") for number in range(200)))
    taken, deleted = await shop.snapshot(), list[str]()
    moving = asyncio.ensure_future(move_to(shop.world, s.Places(None, "/new")))
    while len(deleted) < 200 and not moving.done():
        deleted.append(f"r{len(deleted)}")
        await shop.store(deletion(deleted[-1]))
    need((await moving).state == "done", "the move")
    shop.configure(bundle_path="/new")
    await restored(shop, taken)
    assert [name for name in deleted if await shop.text(name)] == []
    await shop.certificate(await shop.erase("ada"))
    assert not is_named(shop, "ada")


@pytest.mark.parametrize("lands", ["as the old sheets go", "after the move"])
@pytest.mark.parametrize("has_snapshot", [False, True])
@simulated()
async def test_a_recovery_segment_that_lands_late_does_not_stay_in_the_bucket_that_a_move_has_left(
    shop, has_snapshot, lands
):
    await shop.store(record("a", "text"))
    if has_snapshot:
        await shop.snapshot()
    need((await move_to(shop.world, s.Places(None, "s3://old"))).state == "done", "the first move")
    old, is_held, may_land = shop.world.stores["s3://old"], asyncio.Event(), []
    swap, delete = old.swap, old.delete

    async def swap_late(name, *arguments):
        if name.startswith("facts/0/"):
            is_held.set()
            await within(60, lambda: may_land, 0.001)
        return await swap(name, *arguments)

    async def delete_slowly(names):
        await delete(names)
        if lands == "as the old sheets go" and any(name.startswith("facts/") for name in names):
            may_land.append(True)
            await asyncio.sleep(1)

    old.swap, old.delete = swap_late, delete_slowly
    writing = asyncio.ensure_future(shop.store(record("b", "text", who="ada")))
    await is_held.wait()
    need((await move_to(shop.world, s.Places(None, "s3://new"))).state == "done", "the second move")
    may_land.append(True)
    await writing
    await shop.certificate(await shop.erase("ada"))
    assert not is_named(shop, "ada")


@pytest.mark.parametrize("harm", ["lost", "damaged"])
@simulated()
async def test_the_primary_saves_again_what_the_bundle_has_lost(shop, harm):
    await shop.store(record("a", "canary"), record("kept", "text"))
    await shop.store(note("note", "canary", "kept"))
    taken = await shop.snapshot()
    await shop.store(deletion("a"), record("b", "canary", who="ada"))
    await shop.store(s.Artifact("note", deleted=True))
    for name in recovery_segments_of(shop):
        shop.bundle.objects.pop(name) if harm == "lost" else shop.bundle.objects.update({name: b"rubbish"})
    if harm == "damaged":
        await shop.fail_over(0)
    await asyncio.sleep(TIDY_S + 5)
    await restored(shop, taken)
    await shop.erase("ada")
    assert await told(shop, record("b", "canary", who="bob")) == ["erased"]
    assert not await shop.found("canary")


@simulated(nodes=5, evict_after_s=20.0)
async def test_no_node_is_blamed_for_a_purge_that_waits_for_the_bundle(shop):
    await shop.store(record("a", "canary", who="ada"))
    erasure = await shop.erase("ada")
    with bundle_away(shop.world):
        await asyncio.sleep(150)
        status = await shop.ask("get_erasure", id=erasure)
    assert "recovery bundle" in status.waiting_on[0].reason
    assert {outcome for _, outcome in await shop.outcomes(erasure)} == {"verified"}
    assert all(node.incarnation == 1 and not node.revoked_at for node in shop.world.etcd.state.nodes.values())


@simulated()
async def test_no_late_post_brings_back_a_deleted_artifact_that_the_snapshot_lacked(shop):
    seen = (await shop.put(record("a", "text"), seen="")).seen
    taken = await shop.snapshot()
    await shop.put(post := note("note", "canary", "a"), seen=seen)
    await shop.store(s.Artifact("note", deleted=True))
    await restored(shop, taken)
    await shop.put(post, seen=seen)
    assert not await shop.found("canary")
