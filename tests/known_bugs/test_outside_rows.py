"""A row of an outside store is shown or kept, though it should not be."""

from tests.known_bugs.marks import known_bug
from tests.simulation.scripted import simulated
from tests.simulation.test_outside_stores import adopted, is_held, source, tasks_of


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
