"""Giving a shard up loses more than the snapshot lacks."""

from tests.known_bugs.marks import known_bug
from tests.known_bugs.simulated import reach, simulated, within
from tests.simulation.plain import record

NAMES = sorted(f"r{n}" for n in range(20))


@known_bug("give_up_loses_moved_records")
@simulated(nodes=9, shards=3, evict_after_s=10.0)
async def test_a_give_up_keeps_the_records_that_moved_to_the_shard_after_the_snapshot(shop):
    await shop.store(*(record(name, "canary") for name in NAMES))
    await shop.snapshot()
    await shop.spread(2)
    state = shop.world.etcd.state
    target = state.tenants[shop.world.digests.tenant(shop.name)].shards[1]
    shop.lose(*shop.shards[1].members)

    async def is_lost():
        return any(problem.startswith("lost: ") for problem in (await shop.ask("cluster")).problems)

    async def has_all():
        return sorted(await shop.found("canary")) == NAMES

    await reach("the shard to be lost", is_lost)
    await shop.ask("give_up_shard", id=str(target))
    assert await within(60, has_all)
