"""Whole shards move to a new cell, all three replicas at once, and nothing is lost."""

import asyncio

from efface.api import schemas as s
from efface.cluster.control import commands as c
from efface.cluster.control.cells import by_cell, cell_of
from tests.simulation.scenarios import is_a, scenario, summarise, write


@scenario(nodes=6, shards=4)
async def test_a_tenant_keeps_to_one_cell_and_a_shard_moves_whole(clients):
    world = clients.world
    await world.ask("put_tenant", "sized", s.TenantSettings(expected_chunks=1000))
    await world.ask("put_tenant", "sized", s.TenantSettings(shards=2))
    assert len(by_cell(world.etcd.state.shards, world.etcd.state.tenants[world.digests.tenant("sized")].shards)) == 1

    records = [await write(clients, shard) for shard in range(4) for _ in range(2)]
    summary = await summarise(clients, records)
    other = next(
        shard.wanted for shard in world.etcd.state.shards if cell_of(shard) != cell_of(world.etcd.state.shards[0])
    )
    process, service = world.machines["n1"].services[0]
    await world.loop.start(process, service.follower.propose(c.Want(0, other)))
    await world.until(lambda: set(world.etcd.state.shards[0].trusted) != set(other), 60)
    await world.until(lambda: len(by_cell(world.etcd.state.shards, range(4))[frozenset(other)]) != 2, 120)
    await world.until(lambda: any(set(shard.holders) != set(shard.wanted) for shard in world.etcd.state.shards), 120)
    assert sorted(map(len, by_cell(world.etcd.state.shards, range(4)).values())) == [2, 2]
    for node in world.machines:
        assert all([await clients.get_record(record, node) for record in records])
        assert await clients.get_artifact(summary, node)


@scenario(nodes=3)
async def test_tenants_that_are_created_together_share_their_messages(clients):
    world, calls = clients.world, []
    world.wires.taps.append(lambda sender, _, call: calls.append(call) if sender.role == "serve" else None)
    settings = s.TenantSettings(dim=4)
    made = await asyncio.gather(*(world.ask("put_tenant", f"t{n}", settings, node="n2") for n in range(200)))
    assert {(tenant.shards, tenant.dim) for tenant in made} == {(1, 4)}
    assert sum(is_a(call, "Propose") for call in calls) <= 20
    assert sum(is_a(call, "AwaitBundle") for call in calls) <= 20
    assert sum(is_a(call, "Witness") and call.log_id > 0 for call in calls) <= 3 * 20
