"""A record that was lost is written again for somebody else, and what was made from the lost one is erased."""

import pytest

from efface.api import schemas as s
from tests.set_up import need
from tests.simulation.earlier import without_recovery_records
from tests.simulation.proof.test_counts import no_purge, restart_all
from tests.simulation.restores.test_after_give_ups import lose_and_give_up
from tests.simulation.scripted import PATIENCE_S, losing_writes, simulated, within
from tests.simulation.spreading.test_given_up_moves import NAMES, SHAPE

VECTOR = [1.0] * 8


def summary(name, text, *records, recipe=None):
    return s.Artifact(name, "summary", [s.Parent(each) for each in records], recipe, text, VECTOR)


def ticket(name, person):
    return s.Record(name, [person], [s.Chunk("ticket", VECTOR)])


@losing_writes()
@pytest.mark.parametrize("recipe", [None, "summary"])
@pytest.mark.parametrize("restarts", [False, True])
@without_recovery_records
@simulated(**SHAPE)
async def test_a_summary_stays_erased_when_its_sources_id_is_used_again(shop, restarts, recipe):
    await shop.store(ticket("kept", "cy"))
    await shop.spread(2)
    await shop.snapshot()
    await shop.store(*(ticket(name, "ann") for name in NAMES))
    await shop.store(*(summary(f"of {name}", "secret", name, recipe=recipe) for name in NAMES))
    await shop.store(*(summary(f"with {name}", "secret", name, "kept", recipe=recipe) for name in NAMES))
    await lose_and_give_up(shop, 1)
    lost = need([name for name in NAMES if not await shop.ask("get_record", id=name)], "a record to be lost")
    await shop.store(*(ticket(name, "bob") for name in lost))
    with no_purge():
        erasure = await shop.erase("ann")
        await shop.store(summary("new", "reply", *lost))
        if restarts:
            restart_all(shop)
        assert await shop.found("secret") == []
    await shop.certificate(erasure)
    shop.start_worker()
    await shop.settle()
    assert (await shop.found("secret"), await shop.found("reply")) == ([], ["new"])
    assert not [name for name in NAMES if await shop.ask("get_artifact", id=f"of {name}")]
    if recipe:
        assert await within(PATIENCE_S, lambda: shop.ask("get_artifact", id=f"with {lost[0]}"))
        assert (await shop.ask("list_jobs", s.JobsQuery(shop.name))).inputs == []
    await shop.certificate(await shop.erase("bob"))
    assert await shop.found("reply") == []
