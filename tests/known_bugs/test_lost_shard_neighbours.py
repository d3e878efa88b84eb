"""A lost shard holds up a tenant that has nothing on it."""

import asyncio

from efface.api import schemas as s
from efface.base.tasks import insist
from tests.known_bugs.marks import known_bug, need
from tests.known_bugs.simulated import simulated
from tests.simulation import test_lost_shards as lost


@known_bug("lost_shard_holds_neighbour")
@simulated(nodes=9, shards=3, evict_after_s=5.0)
async def test_a_lost_shard_holds_up_no_other_tenant_though_a_snapshot_is_older_than_a_move_to_it(shop):
    world = shop.world
    others = await lost.a_tenant_on_each_shard(world)
    for number in range(40):
        await lost.put(world, "big", f"r{number}", f"p{number}")
    await lost.snapshot(world)
    await world.ask("put_tenant", "big", s.TenantSettings(2))
    await world.until(lambda: world.etcd.state.spreading, 60)
    first, second = world.etcd.state.tenants[world.digests.tenant("big")].shards
    need(not set(world.etcd.state.shards[first].holders) & set(world.etcd.state.shards[second].holders), "shards apart")
    lost.switch_off(world, world.etcd.state.shards[second].holders)
    await lost.erase(world, "big", "p0")
    erasure = await lost.erase(world, others[first], "ann")
    await asyncio.sleep(90)
    status = await insist(lambda: world.ask("get_erasure", id=erasure))
    assert status.state == "complete", status.waiting_on
