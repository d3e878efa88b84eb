"""What an old copy and an absent node can still do to the snapshots."""

import asyncio
from unittest.mock import patch

from efface.base.tasks import attempt
from efface.snapshots.taking import Taking
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.archive import words_in_snapshots
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within


@known_bug("old_bundle_holds_erased_keys")
@simulated()
async def test_an_older_bundle_loses_erased_keys_though_the_next_snapshot_takes_long(shop):
    async def for_an_hour(*_):
        await asyncio.sleep(3600)

    await shop.store(record("a", word := "qzr00001x", who="ada"), record("b", "text"))
    await shop.snapshot()
    older = shop.bundle.copy()
    await shop.certificate(await shop.erase("ada"))
    with patch.object(Taking, "step", for_an_hour):
        shop.bundle.objects = older.objects
        await asyncio.sleep(300)
        assert word not in await words_in_snapshots(shop.world)


@known_bug("snapshot_waits_for_second_of_two")
@simulated(nodes=2)
async def test_of_two_nodes_a_snapshot_is_taken_without_the_second_though_a_write_has_failed(shop):
    first = shop.through("n1")
    await shop.store(record("a", "text"))
    shop.world.machines["n2"].kill()
    need(not await attempt(first.is_stored(record("b", "text"))), "the write to fail")
    taken = await first.ask("create_snapshot")
    assert await within(120, lambda: shop.world.etcd.state.snapshots.is_ready(taken.id))
