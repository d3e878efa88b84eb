"""The bundle is away for several terms while a mirror serves. What piles up is bounded, and is folded in parts."""

import asyncio
from unittest.mock import patch

import pytest

from efface.api import schemas as s
from efface.base.errors import Overloaded
from efface.bundle.recovery_log import segments
from efface.cluster.recording.collector import COLLECT_S
from tests.set_up import need
from tests.simulation.bundle.test_recovery_records import manifests_of, recovery_records_of, restored
from tests.simulation.mirror_faults import place_away, unsettled
from tests.simulation.plain import record
from tests.simulation.scripted import PATIENCE_S, reach, simulated, within
from tests.simulation.writes.test_following import deletion

TERMS, CALLS = 3, 20
PEOPLE = [f"p{number}" for number in range(100)]


async def with_mirror(shop):
    await shop.store(record("a", "secret"))
    await shop.world.until(lambda: unsettled(shop.world), PATIENCE_S)
    return await shop.snapshot()


async def write_in_terms(shop):
    """About 35 KB of entries in each."""
    for term in range(TERMS):
        for call in range(CALLS):
            await shop.store(s.Record(f"r{term}-{call}", PEOPLE))
        await shop.fail_over(0)
        await reach("the replica to be back", lambda: len(shop.shards[0].trusted) == 3)


@pytest.mark.parametrize("nodes", [3, 7])
@patch("efface.shard.recovery.checkpoints.FOLD_BYTES", 10_000, create=True)
def test_earlier_terms_are_folded_though_no_primary_lasts_for_all_of_them(nodes):
    @simulated(nodes=nodes, bundle_mirrors="/mirror")
    async def run(shop):
        taken, world, stamps = await with_mirror(shop), shop.world, set()
        with place_away(world, shop.bundle.place):
            await shop.store(deletion("a"))
            await write_in_terms(shop)
        for _ in range(3):
            before = dict(manifests_of(shop))[0].folded
            assert await within(30, lambda before=before: dict(manifests_of(shop))[0].folded > before, 0.002)
            stamps.add(dict(manifests_of(shop))[0].folded)
            await shop.fail_over(0)
        assert min(stamps)[1] < TERMS and len(stamps) == 3
        await shop.certificate(await shop.erase("nobody"))
        assert not dict(manifests_of(shop))[0].has_gap and len(recovery_records_of(shop)) >= TERMS * CALLS
        await restored(shop, taken)
        await shop.erase("p7")
        for name in "r0-0", f"r1-{CALLS // 2}", f"r{TERMS - 1}-{CALLS - 1}":
            [result] = (await shop.put(record(name, "text", who="bob"))).results
            assert result.status == "erased"
        assert not await shop.found("secret")

    run()


@patch("efface.cluster.recording.needs.UNCOVERED_BYTES", 80_000, create=True)
@simulated(bundle_mirrors="/mirror")
async def test_writes_wait_once_a_shard_has_too_much_in_the_recovery_log_and_erasures_do_not(shop):
    await with_mirror(shop)
    with place_away(shop.world, shop.bundle.place):
        await write_in_terms(shop)
        await asyncio.sleep(2 * COLLECT_S)
        with pytest.raises(Overloaded):
            await shop.once("write_records", s.WriteRecords([record("later", "text")]))
        assert await shop.try_to_erase("p7")
    assert await within(10, lambda: shop.is_stored(record("later", "text")))


@simulated(bundle_mirrors="/mirror,/second")
async def test_the_bundles_log_shrinks_while_the_snapshots_are_away(shop):
    await with_mirror(shop)
    with place_away(shop.world, shop.archive.place):
        await shop.erase("nobody")
        before = set(need(segments.own(shop.bundle.objects, segments.CONTROL), "a segment"))
        assert await within(100, lambda: before.isdisjoint(shop.bundle.objects))
