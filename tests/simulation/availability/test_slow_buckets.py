"""The snapshots and the bundle are in a bucket that answers every request, but late."""

import asyncio
from unittest.mock import patch

import pytest

from tests.simulation.archive import SlowStore
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within


async def check_a_snapshot_ends(shop, is_first, delay_s):
    await shop.store(record("a", "text"))
    if not is_first:
        await shop.snapshot()
    with patch.object(SlowStore, "_travel", lambda _: asyncio.sleep(delay_s)):
        taken = await shop.ask("create_snapshot")
        assert await within(200, lambda: shop.world.etcd.state.snapshots.is_ready(taken.id))


@pytest.mark.parametrize(("is_first", "delay_s"), [(True, 0.4), (False, 0.6), (False, 1.0)])
@simulated()
async def test_a_snapshot_ends_in_a_slow_bucket(shop, is_first, delay_s):
    await check_a_snapshot_ends(shop, is_first, delay_s)
