"""Folders from both sides of a give-up leave a record as if the cluster had had the events of both."""

from functools import partial

import pytest

from efface.api import schemas as s
from tests.set_up import need
from tests.simulation.bundling import Backup
from tests.simulation.folders import but, remains_on_disks, restore_folders
from tests.simulation.plain import record
from tests.simulation.restores.test_after_give_ups import lose_and_give_up
from tests.simulation.scripted import losing_writes, reach, simulated
from tests.simulation.writes.test_following import deletion, note, told


@pytest.fixture(autouse=True)
def _without_write_backups():
    """They would bring the lost writes back before the folders could."""
    with losing_writes():
        yield


async def lose(shop, *writes):
    """Returns what restores the cluster from the folders that have them and from the later ones."""
    await shop.store(record("kept", "other"))
    await shop.snapshot()
    for write in writes:
        await shop.store(await write() if callable(write) else write)
    before, lost = Backup(shop.world), shop.shards[0].members
    await lose_and_give_up(shop)
    return lambda: restore_folders(shop, before, but(Backup(shop.world), *lost))


async def month(shop) -> s.Artifact:
    week = await shop.ask("get_artifact", id="week")
    return s.Artifact("month", "note", [s.Parent(artifact="week", version=week.version)], text="made")


@pytest.mark.parametrize("revision", [None, 5])
@simulated(nodes=7)
async def test_a_registration_hides_neither_a_lost_record_nor_what_was_made_of_it(shop, revision):
    lost = record("r", "secret", who="ann", revision=revision)
    restore = await lose(shop, lost, note("week", "made", "r"), partial(month, shop))
    await shop.store(s.Record("r", ["bob"], revision=revision, register=True))
    await shop.store(note("later", "made", "r"))
    await restore()
    assert await shop.found("secret made") == ["later", "month", "r", "week"]
    assert sorted((await shop.ask("get_record", id="r")).subjects) == ["ann", "bob"]
    await shop.certificate(await shop.erase("ann"))
    assert not await shop.found("secret made") and not remains_on_disks(shop, "secret")


@simulated(nodes=7)
async def test_a_lost_write_outranks_later_events_only_if_they_have_lower_revisions(shop):
    names = ["late", "newer", "unordered", "deleted", "patched"]
    await shop.store(*(record(name, "first", revision=1) for name in names))
    gone = s.Record("gone", deleted=True, revision=5)
    restore = await lose(shop, *(record(name, "lost", revision=5) for name in names), gone)
    assert await told(shop, record("gone", "second", revision=3)) == ["stale"]
    await shop.store(
        record("late", "second", revision=3),
        record("newer", "second", revision=7),
        record("unordered", "second"),
        deletion("deleted"),
        s.Record("patched", patch=True, meta={"state": "closed"}, revision=7),
    )
    await restore()
    assert (await shop.found("lost"), await shop.found("first second")) == (["late", "patched"], ["newer", "unordered"])
    patched = await shop.ask("get_record", id="patched")
    assert (patched.meta, patched.revision) == ({"state": "closed"}, 7)


@simulated(nodes=7)
async def test_a_rebuild_from_an_earlier_snapshot_keeps_an_artifact_that_came_back(shop):
    restore = await lose(shop, record("r", "text"), note("week", "some", "r"), partial(month, shop))
    await shop.store(note("week", "some", "kept"))
    snapshot = await shop.snapshot()
    await restore()
    need(await shop.text("month"), "the artifact to come back")
    await shop.ask("rebuild", id=snapshot)
    await reach("the rebuild to end", lambda: not shop.world.etcd.state.snapshots.rebuilding)
    assert await shop.text("month") == "made"


@simulated(nodes=7)
async def test_a_lost_write_adds_its_subjects_though_a_later_one_replaces_all_of_it(shop):
    restore = await lose(shop, record("r", "first", who="ada", revision=5))
    await shop.store(record("r", "secret", who="bob", revision=6))
    await shop.store(note("later", "made", "r"))
    await restore()
    assert await shop.found("secret made") == ["later", "r"]
    assert sorted((await shop.ask("get_record", id="r")).subjects) == ["ada", "bob"]
    await shop.certificate(await shop.erase("ada"))
    assert not await shop.found("secret made") and not remains_on_disks(shop, "secret")


@simulated(nodes=7)
async def test_a_lost_patch_that_changed_no_value_still_outranks_a_late_event(shop):
    def patch(revision, **meta):
        return s.Record("r", patch=True, meta=meta, revision=revision)

    await shop.store(record("r", "text", revision=1), patch(2, state="open"))
    restore = await lose(shop, patch(5, state="open"))
    await shop.store(patch(6, team="sales"))
    await restore()
    await shop.is_stored(patch(4, state="closed"))
    assert (await shop.ask("get_record", id="r")).meta == {"state": "open", "team": "sales"}


@simulated(nodes=7, shards=2)
async def test_lost_artifacts_come_back_though_their_records_have_since_moved_as_markers(shop):
    names = [f"r{number}" for number in range(8)]
    await shop.store(*(s.Record(name, deleted=True, revision=1) for name in names))
    records = (record(name, "secret", who="ada", revision=5) for name in names)
    restore = await lose(shop, *records, *(note(f"of-{name}", "made", name) for name in names))
    await shop.spread(2)
    await restore()
    assert await shop.found("made") == [f"of-{name}" for name in names]
    await shop.certificate(await shop.erase("ada"))
    assert not await shop.found("secret made") and not remains_on_disks(shop, "secret")


@simulated(nodes=7)
async def test_folders_bring_back_an_artifact_that_was_posted_again_after_its_deletion(shop):
    await shop.store(record("a", "text"))
    await shop.store(note("note", "first", "a"))
    restore = await lose(shop, s.Artifact("note", deleted=True), note("note", "again", "a"))
    await restore()
    assert await shop.text("note") == "again"


@pytest.mark.parametrize("added", [[], ["bob"]])
@simulated(nodes=7)
async def test_a_patch_after_a_give_up_hides_no_lost_edit_that_had_no_revision(shop, added):
    await shop.store(record("r", "first"))
    restore = await lose(shop, record("r", "edited"))
    await shop.store(s.Record("r", added, patch=True, meta={"state": "closed"}))
    await restore()
    assert await shop.text("r") == "edited"
    assert (await shop.ask("get_record", id="r")).meta == {"state": "closed"}


@pytest.mark.parametrize("overflows", [False, True])
@simulated(nodes=7)
async def test_nor_does_a_patch_of_very_many_keys(shop, overflows):
    await shop.store(record("r", "first", meta={"state": "open"}))
    restore = await lose(shop, record("r", "edited", meta={"state": "closed"}))
    need(await shop.text("r") == "first", "the give-up to lose the edit")
    for turn in range(10 if overflows else 0):
        await shop.store(s.Record("r", patch=True, meta={f"{turn} {number:0100}": None for number in range(200)}))
    await shop.store(s.Record("r", patch=True, meta=(wide := {f"key {number}": 1 for number in range(300)})))
    await restore()
    assert await shop.text("r") == "edited"
    meta = (await shop.ask("get_record", id="r")).meta
    assert meta.items() >= wide.items() and (overflows or meta["state"] == "closed")


@simulated(nodes=7)
async def test_a_folder_from_before_the_snapshot_takes_back_no_edit_of_a_record_that_is_patched_after_a_give_up(shop):
    await shop.store(record("r", "first"))
    oldest, members = Backup(shop.world), shop.shards[0].members
    await shop.store(record("r", "edited"))
    await lose(shop)
    await shop.store(s.Record("r", patch=True, meta={"state": "closed"}))
    await restore_folders(shop, oldest, but(Backup(shop.world), *members))
    assert await shop.text("r") == "edited"


@simulated(nodes=7)
async def test_a_repeat_with_no_revision_after_a_give_up_outranks_a_lost_edit(shop):
    await shop.store(record("r", "first"))
    restore = await lose(shop, record("r", "edited"))
    await shop.store(record("r", "first"))
    await restore()
    assert await shop.text("r") == "first"


@simulated(nodes=7)
async def test_a_late_write_that_changed_no_value_still_outranks_a_lost_one(shop):
    await shop.store(record("r", "first", revision=1), s.Record("r", patch=True, meta={"state": "closed"}, revision=7))
    restore = await lose(shop, record("r", "edited", revision=2))
    await shop.store(record("r", "first", revision=3))
    await restore()
    assert await shop.text("r") == "first"


@simulated(nodes=7, shards=2)
async def test_lost_artifacts_come_back_though_later_ones_cite_the_same_remote_records(shop):
    names = [f"r{number}" for number in range(8)]
    await shop.store(record("first", "text"))
    await shop.spread(2)
    await shop.store(*(record(name, "text") for name in names))
    restore = await lose(shop, *(note(f"of-{name}", "made", name) for name in names))
    await shop.store(*(note(f"later-{name}", "again", name) for name in names))
    await restore()
    assert await shop.found("made") == [f"of-{name}" for name in names]
    assert await shop.found("again") == [f"later-{name}" for name in names]
    for name in names:
        await shop.erase(f"of {name}")
    assert not await shop.found("made again")


async def bring_back_lost_nodes(shop) -> None:
    for machine in [machine for machine in shop.world.machines.values() if machine.gone]:
        machine.gone, machine.holds = False, 0
        machine.start()
    await shop.settle()


@simulated(nodes=7)
async def test_a_repeat_after_one_give_up_hides_no_edit_that_the_next_one_loses(shop):
    await shop.store(record("r", "first"))
    await lose(shop)
    await bring_back_lost_nodes(shop)
    await shop.store(record("r", "first"))
    restore = await lose(shop, record("r", "edited"))
    await shop.store(s.Record("r", ["bob"], patch=True))
    await restore()
    assert await shop.text("r") == "edited"


@pytest.mark.parametrize("between", ["a snapshot", "another give-up"])
@pytest.mark.parametrize("state", ["open", "closed"])
@simulated(nodes=7)
async def test_two_patches_hide_no_lost_edit(shop, state, between):
    await shop.store(record("r", "first", meta={"state": "open"}), record("kept", "other"))
    await shop.snapshot()
    await shop.store(record("r", "edited", meta={"state": "open"}))
    backups = [Backup(shop.world)]
    await lose_and_give_up(shop)
    await shop.store(patch := s.Record("r", patch=True, meta={"state": state}))
    await shop.snapshot()
    if between == "another give-up":
        await bring_back_lost_nodes(shop)
        backups.append(Backup(shop.world))
        await lose_and_give_up(shop)
    await shop.store(patch)
    await restore_folders(shop, *backups, Backup(shop.world))
    assert (await shop.text("r"), (await shop.ask("get_record", id="r")).meta) == ("edited", {"state": state})


@simulated(nodes=7)
async def test_a_record_lists_a_subject_whom_only_a_lost_stale_write_had_added(shop):
    async def after_a_stale_write():
        need(await told(shop, record("r", "old", who="bob", revision=1)) == ["stale"], "a stale write")
        need("bob" in (await shop.ask("get_record", id="r")).subjects, "it to add its subject")
        return record("later", "text")

    await shop.store(record("r", "text", who="ada", revision=2))
    restore = await lose(shop, after_a_stale_write)
    await shop.store(record("r", "newer", who="ada", revision=3))
    await restore()
    assert sorted((await shop.ask("get_record", id="r")).subjects) == ["ada", "bob"]
