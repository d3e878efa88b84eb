"""A row of an outside store is shown or kept, though it should not be."""

from efface.api import schemas as s
from tests.known_bugs.marks import known_bug
from tests.simulation.plain import record
from tests.simulation.scripted import simulated
from tests.simulation.test_outside_stores import adopted, is_held, source, tasks_of


@known_bug("gained_person_passes_gate")
@simulated()
async def test_the_gate_hides_a_row_that_has_gained_an_erased_person(shop):
    await (app := await adopted(shop)).publish("row", source(who="bob"))
    app.rows["row"]["sources"][0]["subjects"] = ["bob", "ann"]
    await shop.erase("ann")
    assert not await app.shown()


@known_bug("deleted_revision_is_shown_again")
@simulated()
async def test_the_gate_hides_a_deleted_records_row_though_the_record_lives_again(shop):
    await (app := await adopted(shop)).publish("row", source())
    await shop.store(s.Record("r", deleted=True, revision=2))
    await shop.store(record("r", "new", who="ann", revision=3))
    assert not await app.shown()


@known_bug("deleted_revision_is_shown_again")
@simulated()
async def test_a_row_of_a_deletions_own_revision_goes_though_the_record_lives_again(shop):
    await (app := await adopted(shop)).publish("row", source(revision=2))
    await shop.store(s.Record("r", deleted=True, revision=2))
    await shop.store(record("r", "new", who="ann", revision=3))
    await app.purger.run_once(check=True)
    assert not app.rows


@known_bug("unkeyed_near_subject_is_attested")
@simulated()
async def test_a_row_with_no_keys_that_spells_the_person_otherwise_is_not_attested_unnoticed(shop):
    await (app := await adopted(shop)).publish("other", source("b", "bob"))
    app.write("row", [source(who="ann")], [])
    erasure = await shop.erase("Ann")
    [near] = await app.client.near(shop.name, "Ann")
    await tasks_of(app)
    await app.purger.run_once()
    assert near or "row" not in app.rows or await is_held(shop, erasure)


@known_bug("restored_record_loses_row")
@simulated()
async def test_a_published_row_stays_though_its_record_was_once_deleted_at_a_higher_revision(shop):
    app = await adopted(shop)
    await shop.store(record("r", "old", who="ann", revision=3))
    await shop.store(s.Record("r", deleted=True, revision=4))
    is_published = await app.client.publish(
        shop.name,
        [s.Record("r", ["ann"])],
        write=lambda keys: app.write("row", [source(revision=3)], keys),
        delete=app.rows.clear,
    )
    await app.purger.run_once(check=True)
    assert is_published == ("row" in app.rows)
