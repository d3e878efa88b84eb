"""A roll-up's parents were replaced, and a loss has left only the deletions that went with that."""

import pytest

from efface.api import schemas as s
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.plain import record, summary
from tests.simulation.scripted import simulated
from tests.simulation.test_facts import restored
from tests.simulation.test_following import deletion

REFRESH_S = 4


@known_bug("restore_deletes_roll_up_of_replaced_artifacts")
@pytest.mark.parametrize("deleted", ["the parents", "their former records"])
@simulated()
async def test_a_roll_up_awaits_parent_artifacts_that_were_replaced(shop, deleted):
    await shop.ask("put_settings", s.Settings(refresh_after_s=REFRESH_S))
    await shop.store(record("a", "first"), record("b", "second"), record("c", "third"))
    await shop.store(*(days := [summary("monday", ["a"], "one"), summary("tuesday", ["b"], "two")]))
    parents = [s.Parent(artifact=day.id, version=(await shop.ask("get_artifact", id=day.id)).version) for day in days]
    await shop.store(summary("week", [], "both", *parents))
    taken = await shop.snapshot()
    days = [summary(day.id, ["c"], "again") for day in days]
    for day in days:
        if deleted == "the parents":
            await shop.store(s.Artifact(day.id, deleted=True))
        await shop.store(day)
    if deleted == "their former records":
        await shop.store(deletion("a"), deletion("b"))
    await shop.work(2 * REFRESH_S)
    need(await shop.text("week"), "a roll-up that lives until the loss")
    await restored(shop, taken)
    await shop.work(2 * REFRESH_S)
    await shop.store(*days)
    await shop.work(2 * REFRESH_S)
    assert await shop.text("week")
