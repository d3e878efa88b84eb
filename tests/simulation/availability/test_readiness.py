"""A node that says that it is ready lets an operator stop the next one."""

import asyncio

import pytest

from efface.shard.replica import Replica
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated


@pytest.mark.parametrize("restarted", [["n1"], ["n2"], ["n1", "n2", "n3"]])
@simulated(shards=2)
async def test_a_node_is_not_ready_while_it_loads_though_its_primaries_have_dropped_it(shop, restarted):
    world, slow, load, may_load = shop.world, restarted[-1], Replica.load, asyncio.Event()
    await shop.store(record("a", "text"))

    async def load_slowly(replica):
        if replica.env.node == slow:
            await may_load.wait()
        await load(replica)

    def is_ready():
        return any(service.ready() for _, service in world.machines[slow].services.values())

    Replica.load = load_slowly
    for name in restarted:
        world.machines[name].kill()
        world.machines[name].start()
    for _ in range(300):
        await asyncio.sleep(0.1)
        assert not is_ready()
    need(not any(slow in shard.trusted for shard in world.etcd.state.shards), "the node to be dropped")
    may_load.set()
    await reach("the node to be ready", is_ready, 0.01)
    assert all(slow in shard.trusted for shard in world.etcd.state.shards)
