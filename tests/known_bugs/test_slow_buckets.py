"""The snapshots and the bundle are in a bucket that needs a second for each request."""

from tests.known_bugs.marks import known_bug
from tests.simulation.scripted import simulated
from tests.simulation.test_slow_buckets import check_a_snapshot_ends


@known_bug("slow_bucket_takes_no_snapshot")
@simulated()
async def test_a_snapshot_ends_in_a_very_slow_bucket(shop):
    await check_a_snapshot_ends(shop, is_first=False, delay_s=1.0)
