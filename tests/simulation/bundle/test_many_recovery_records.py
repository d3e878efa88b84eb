"""A shard with many recovery segments: they are sorted, and an index lists them. Segments are made tiny for that."""

import asyncio
from unittest.mock import patch

import pytest

from efface.api import schemas as s
from efface.base.config.settings import ConfigError
from efface.bundle.recovery_records import manifest_of, recovery_segment_of
from efface.shard.recovery import sorting
from efface.shard.recovery.upkeep import TIDY_S
from tests.set_up import need
from tests.simulation import restoring
from tests.simulation.bundle.test_recovery_records import is_named, manifests_of, recovery_records_of, restored
from tests.simulation.plain import record
from tests.simulation.scripted import simulated
from tests.simulation.writes.test_following import deletion, told

PEOPLE, EACH = 250, 8


@pytest.fixture(autouse=True)
def tiny_recovery_segments():
    with patch.multiple(sorting, SEGMENT_RECORDS=8, RECOVERY_RECORDS_A_STEP=256, LEAST_UNSORTED=16):
        yield


def manifest_in(shop):
    return dict(manifests_of(shop))[0]


async def fill(shop) -> str:
    """Returns a snapshot from before the deletion of `a`, and from before all those records."""
    await shop.store(record("a", "secret"))
    taken = await shop.snapshot()
    await shop.store(deletion("a"))
    for round_ in range(EACH):
        await shop.store(*(s.Record(f"r{round_} {number}", [f"p{number}"]) for number in range(PEOPLE)))
    await asyncio.sleep(2 * TIDY_S + 5)
    need(manifest_in(shop).index, "an index")
    return taken


@pytest.mark.parametrize("fails_over", [False, True])
@simulated()
async def test_an_erasure_rewrites_about_one_recovery_segment_under_a_recovery_manifest_that_stays_small(
    shop, fails_over
):
    taken = await fill(shop)
    if fails_over:
        await shop.fail_over(0)
    before, count = manifest_in(shop), len(recovery_records_of(shop))
    await shop.certificate(await shop.erase("p7"))
    assert not is_named(shop, "p7") and is_named(shop, "p8") and len(recovery_records_of(shop)) >= count > PEOPLE * EACH
    assert (
        len(before.recovery_segments.keys() - manifest_in(shop).recovery_segments.keys()) <= 3
        and before.index != manifest_in(shop).index
    )
    assert len(shop.bundle.objects[manifest_of(0)]) < 8192
    await restored(shop, taken)
    await shop.erase("p8")
    assert await told(shop, record("r3 8", "text", who="bob")) == ["erased"]
    assert not await shop.found("secret")


@simulated()
async def test_a_restore_needs_the_operators_word_if_the_index_is_lost(shop):
    taken = await fill(shop)
    restoring.destroy(shop.world)
    del shop.bundle.objects[recovery_segment_of(0, manifest_in(shop).index)]
    with pytest.raises(ConfigError, match="has lost facts"):
        await shop.restore(taken)


@pytest.mark.parametrize("fails_over", [False, True])
@simulated()
async def test_the_nodes_make_up_for_an_index_that_is_lost(shop, fails_over):
    taken = await fill(shop)
    del shop.bundle.objects[recovery_segment_of(0, manifest_in(shop).index)]
    if fails_over:
        await shop.fail_over(0)
    await asyncio.sleep(TIDY_S + 5)
    await restored(shop, taken)
    await shop.erase("p8")
    assert await told(shop, record("r3 8", "text", who="bob")) == ["erased"]
    assert not await shop.found("secret")
