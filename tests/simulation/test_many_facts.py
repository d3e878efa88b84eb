"""A shard with many sheets: they are sorted, and an index lists them. Sheets are made tiny for that."""

import asyncio
from unittest.mock import patch

import pytest

from efface.api import schemas as s
from efface.base.config.settings import ConfigError
from efface.bundle.facts import binder_of, sheet_of
from efface.shard.facts import sorting
from efface.shard.facts.upkeep import TIDY_S
from tests.set_up import need
from tests.simulation import restoring
from tests.simulation.plain import record
from tests.simulation.scripted import simulated
from tests.simulation.test_facts import binders_of, facts_of, is_named, restored
from tests.simulation.test_following import deletion, told

PEOPLE, EACH = 250, 8


@pytest.fixture(autouse=True)
def tiny_sheets():
    with patch.multiple(sorting, SHEET_FACTS=8, FACTS_A_STEP=256, LEAST_UNSORTED=16):
        yield


def binder_in(shop):
    return dict(binders_of(shop))[0]


async def fill(shop) -> str:
    """Returns a snapshot from before the deletion of `a`, and from before all those records."""
    await shop.store(record("a", "secret"))
    taken = await shop.snapshot()
    await shop.store(deletion("a"))
    for round_ in range(EACH):
        await shop.store(*(s.Record(f"r{round_} {number}", [f"p{number}"]) for number in range(PEOPLE)))
    await asyncio.sleep(2 * TIDY_S + 5)
    need(binder_in(shop).index, "an index")
    return taken


@pytest.mark.parametrize("fails_over", [False, True])
@simulated()
async def test_an_erasure_rewrites_about_one_sheet_under_a_binder_that_stays_small(shop, fails_over):
    taken = await fill(shop)
    if fails_over:
        await shop.fail_over(0)
    before, count = binder_in(shop), len(facts_of(shop))
    await shop.certificate(await shop.erase("p7"))
    assert not is_named(shop, "p7") and is_named(shop, "p8") and len(facts_of(shop)) >= count > PEOPLE * EACH
    assert len(before.sheets.keys() - binder_in(shop).sheets.keys()) <= 3 and before.index != binder_in(shop).index
    assert len(shop.bundle.objects[binder_of(0)]) < 8192
    await restored(shop, taken)
    await shop.erase("p8")
    assert await told(shop, record("r3 8", "text", who="bob")) == ["erased"]
    assert not await shop.found("secret")


@simulated()
async def test_a_restore_needs_the_operators_word_if_the_index_is_lost(shop):
    taken = await fill(shop)
    restoring.destroy(shop.world)
    del shop.bundle.objects[sheet_of(0, binder_in(shop).index)]
    with pytest.raises(ConfigError, match="has lost facts"):
        await shop.restore(taken)


@pytest.mark.parametrize("fails_over", [False, True])
@simulated()
async def test_the_nodes_make_up_for_an_index_that_is_lost(shop, fails_over):
    taken = await fill(shop)
    del shop.bundle.objects[sheet_of(0, binder_in(shop).index)]
    if fails_over:
        await shop.fail_over(0)
    await asyncio.sleep(TIDY_S + 5)
    await restored(shop, taken)
    await shop.erase("p8")
    assert await told(shop, record("r3 8", "text", who="bob")) == ["erased"]
    assert not await shop.found("secret")
