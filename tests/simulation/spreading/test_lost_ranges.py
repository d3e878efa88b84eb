"""What the log knows of a lost record still holds once its range has moved to a shard that lost nothing."""

import pytest

from efface.api import schemas as s
from tests.set_up import need
from tests.simulation.plain import record, summary
from tests.simulation.restores.test_after_give_ups import lose_and_give_up, store_and_save
from tests.simulation.scripted import simulated
from tests.simulation.spreading.test_given_up_moves import NAMES, SHAPE, held_by


@pytest.mark.parametrize("erases_first", [False, True])
@simulated(**SHAPE)
async def test_a_lost_record_of_an_erased_person_is_refused_after_a_spread(shop, erases_first):
    await store_and_save(shop, "kept")
    await shop.store(*(record(name, "secret", who="ann") for name in NAMES))
    await shop.store(*(replies := [record(name, "secret", "reply", who="pia") for name in NAMES]))
    await lose_and_give_up(shop)
    if erases_first:
        await shop.certificate(await shop.erase("ann"))
    await shop.spread(2)
    await shop.certificate(await shop.erase("ann"))
    results = (await shop.ask("write_records", s.WriteRecords(replies))).results
    assert {result.status for result in results} == {"erased"}
    assert await shop.found("secret") == []
    await shop.store(record("new", "reply", who="pia"))


@simulated(**SHAPE)
async def test_a_summary_that_outlived_its_record_is_reached_through_a_new_subject_after_a_spread(shop):
    await shop.store(record("kept", "canary"))
    await shop.spread(2)
    await shop.snapshot()
    await shop.store(*(record(name, "ticket", who="ann") for name in NAMES))
    await shop.store(*(summary(f"of {name}", [name], "secret") for name in NAMES))
    lost = held_by(shop, 1)
    await lose_and_give_up(shop, 1)
    await shop.spread(3)
    need(set(lost) & set(held_by(shop, 2)), "a lost record's range to move")
    await shop.store(*(record(name, "ticket", who="bob") for name in lost))
    await shop.certificate(await shop.erase("bob"))
    assert await shop.found("secret") == sorted(f"of {name}" for name in NAMES if name not in lost)
