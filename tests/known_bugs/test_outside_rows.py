"""A row of an outside store is shown or kept, though it should not be."""

from tests.known_bugs.marks import known_bug
from tests.simulation.scripted import simulated
from tests.simulation.test_lives_of_rows import revive, swept_as_by_0_2_0
from tests.simulation.test_outside_stores import adopted, is_held, source, tasks_of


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


@known_bug("old_purger_relabels_revived_rows")
@simulated()
async def test_a_purger_of_0_2_0_relabels_no_row_of_a_custodian_that_has_a_fingerprint(shop):
    await (app := await adopted(shop)).publish("row", source(revision=None))
    await revive(shop)
    await swept_as_by_0_2_0(app, "row")
    assert not await app.shown()
