"""The shard with a tenant's artifacts learns of another shard's deletion only at that shard's next report."""

from tests.known_bugs.marks import known_bug
from tests.simulation.plain import record, summary
from tests.simulation.scripted import simulated
from tests.simulation.test_deleted_parents import foretold_counted_and_rebuilt
from tests.simulation.test_following import deletion, on_last_shard


@known_bug("certificate_overcounts_summaries")
@simulated(nodes=1, shards=3)
async def test_a_parent_that_another_shard_has_just_deleted_is_none_to_rebuild_from(shop):
    gone = await on_last_shard(shop, 3)
    await shop.store(record("hers", "secret", who="ada"), record(gone, "gone"))
    await shop.store(summary("both", ["hers", gone], "text"))
    await shop.store(deletion(gone))
    assert await foretold_counted_and_rebuilt(shop, "both") == (0, 0, [])
