"""A lost node is revoked shard by shard, so no certificate waits for the copy of another shard."""

import asyncio

import pytest

from efface.placement import repair
from tests.simulation.scenarios import NEVER_S, delay, is_a
from tests.simulation.test_lost_shards import a_tenant_on_each_shard, bare, erase, found, openable, outcomes, switch_off


@pytest.mark.parametrize("comes_back", [False, True])
def test_each_copy_that_ends_frees_its_own_erasures(comes_back, monkeypatch):
    monkeypatch.setattr(repair, "SMALL_CHUNKS", 0)

    @bare(nodes=6, shards=6)
    async def run(clients):
        world = clients.world
        tenants = await a_tenant_on_each_shard(world)
        await asyncio.sleep(15)  # until the shards have been weighed
        held = [number for number, shard in enumerate(world.etcd.state.shards) if "n6" in shard.holders]
        stuck = set(held)
        delay(clients, NEVER_S, lambda _, __, call: is_a(call, "Fingerprints") and call.shard in stuck)
        switch_off(world, ["n6"])
        erasures = {shard: await erase(world, tenants[shard], "ann") for shard in held}
        for done, shard in enumerate(held[:2], 1):
            stuck.remove(shard)
            assert (await outcomes(world, erasures[shard]))["n6"] == "revoked"
            await asyncio.sleep(5)
            assert openable(world, "n6", held) == held[done:]
        assert (await world.ask("get_erasure", id=erasures[held[2]])).state != "complete"
        if comes_back:
            world.machines["n6"].holds = 0
            world.machines["n6"].start()
        stuck.clear()
        assert (await outcomes(world, erasures[held[2]]))["n6"] in ("revoked", "verified")[: 1 + comes_back]
        assert [await found(world, tenant) for tenant in map(tenants.get, held)] == [["bob's"]] * 3

    run()
