"""What a restore from both sides of a give-up cannot put in order."""

from efface.api import schemas as s
from tests.known_bugs.marks import known_bug
from tests.simulation.plain import record
from tests.simulation.scripted import simulated
from tests.simulation.test_folder_forks import lose
from tests.simulation.test_following import note


@known_bug("patch_shadows_unordered_write")
@simulated(nodes=7)
async def test_a_patch_after_a_give_up_hides_no_lost_edit_that_had_no_revision(shop):
    await shop.store(record("r", "first"))
    restore = await lose(shop, record("r", "edited"))
    await shop.store(s.Record("r", patch=True, meta={"state": "closed"}))
    await restore()
    assert await shop.text("r") == "edited"


@known_bug("old_registration_shadows_lost_write")
@simulated(nodes=7)
async def test_a_registration_by_an_earlier_release_hides_no_lost_record(shop):
    restore = await lose(shop, record("r", "lost", who="ann"))
    await shop.store(s.Record("r", ["ann"]))  # release 0.2.0 stored a registration as this empty write
    await restore()
    assert await shop.text("r") == "lost"


@known_bug("restore_ignores_idle_event")
@simulated(nodes=7)
async def test_a_late_write_that_changed_no_value_still_outranks_a_lost_one(shop):
    await shop.store(record("r", "first", revision=1), s.Record("r", patch=True, meta={"state": "closed"}, revision=7))
    restore = await lose(shop, record("r", "edited", revision=2))
    await shop.store(record("r", "first", revision=3))
    await restore()
    assert await shop.text("r") == "first"


@known_bug("cited_again_loses_lost_artifacts")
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
