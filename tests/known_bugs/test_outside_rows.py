"""A row of an outside store is shown or kept, though it should not be."""

from tests.known_bugs.marks import known_bug
from tests.simulation.scripted import simulated
from tests.simulation.test_lives_of_rows import revive
from tests.simulation.test_outside_stores import adopted, go_back, is_held, source, sweep, tasks_of


@known_bug("gained_person_passes_gate")
@simulated()
async def test_the_gate_hides_a_row_that_has_gained_an_erased_person(shop):
    await (app := await adopted(shop)).publish("row", source(who="bob"))
    app.rows["row"]["sources"][0]["subjects"] = ["bob", "ann"]
    await shop.erase("ann")
    assert not await app.shown()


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


@known_bug("deleted_revision_is_shown_again")
@simulated()
async def test_the_gate_hides_a_revived_records_old_row_though_a_custodian_has_no_fingerprint(shop):
    await (app := await adopted(shop, swept=False)).publish("row", source())
    await revive(shop, 2, 3)
    assert not await app.shown()


@known_bug("restore_reuses_a_life")
@simulated()
async def test_a_row_is_shown_again_once_its_lost_events_are_repeated_without_revisions(shop):
    app, snapshot = await adopted(shop), await shop.snapshot()
    app.write("row", [source(revision=None)], [await revive(shop)])
    await go_back(shop, snapshot)
    await revive(shop)
    await sweep(app)
    assert await app.shown()
