"""A node that has found damage screens records more strictly than its peers, and must still agree with them."""

import pytest

from efface.api import schemas as s
from tests.simulation import inspection
from tests.simulation.plain import record
from tests.simulation.scripted import simulated


@pytest.mark.parametrize("node", ["n1", "n3"])
@simulated(shards=3)
async def test_a_repaired_replica_agrees_on_records_that_moved_on_and_were_then_erased(shop, node):
    world, tenant = shop.world, shop.world.digests.tenant(shop.name)
    await shop.store(*(record(f"r{number}", "words", who="ada") for number in range(40)))
    for shards in 2, 3:
        await shop.ask("put_tenant", s.TenantSettings(shards=shards))
        await world.until(lambda: world.etcd.state.spreading, 120)
    await shop.certificate(await shop.erase("ada"))
    (damaged := world.machines[node]).kill()
    for path in [path for path in damaged.disk.paths() if tenant.hex() in path]:
        damaged.disk.shred_file(path)
    damaged.start()
    await shop.settle()
    for shard in range(3):
        held = [inspection.items_on(machine, shard, tenant) for machine in world.machines.values()]
        first, *others = [{key: item.head.purged for key, item in items.items()} for items in held]
        assert others == [first, first]
