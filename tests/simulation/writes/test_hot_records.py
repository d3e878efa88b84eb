"""One client keeps writing the same records of a spread tenant."""

import asyncio

from tests.simulation.outside import SimulatedClient
from tests.simulation.plain import record
from tests.simulation.scenarios import TENANT, delay, is_a, scenario


class CountingClient(SimulatedClient):
    requests = 0

    async def call(self, *arguments, **options):
        self.requests += 1
        return await super().call(*arguments, **options)

    async def keep_writing(self, name, count, gap_s):
        writes = []
        for number in range(count):
            writes.append(self._world.spawn(self.put_records(TENANT, [record(name, f"edition {number}")])))
            await asyncio.sleep(gap_s)
        assert {result.status for [result] in await asyncio.gather(*writes)} == {"stored"}


@scenario(shards=2)
async def test_a_slow_reply_from_one_shard_does_not_undo_what_another_has_told(clients):
    world, client = clients.world, CountingClient(clients.world)
    tenant = world.digests.tenant(TENANT)
    shard_of = world.etcd.state.tenants[tenant].shard_of
    names = {shard_of(world.digests.of(tenant, "record", name)): name for name in "abcdefghijkl"}
    (slow_shard, slow), (_, quick) = names.items()
    await client.put_records(TENANT, [record(slow, "first"), record(quick, "first")])
    delay(clients, 0.75, lambda _, __, call: is_a(call, "WriteRecords") and call.shard == slow_shard)
    await asyncio.gather(*(world.spawn(client.keep_writing(name, 10, 1.0)) for name in (slow, quick)))
    assert client.requests == 21
