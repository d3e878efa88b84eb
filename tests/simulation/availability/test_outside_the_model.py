"""Losses past the failure model cost time, and only to those whom they touch."""

import asyncio
from functools import partial

import pytest

from efface.base.errors import Unavailable
from efface.base.tasks import insist
from tests.simulation.scenarios import TENANT, scenario, write
from tests.simulation.scripted import waiting_for_operator


async def tenant_apart_from(clients, nodes):
    """A new tenant whose shard has no replica on these nodes."""
    world = clients.world
    for number in range(20):
        await clients.put_tenant(tenant := f"apart{number}", 1)
        state = world.etcd.state
        [shard] = state.tenants[world.digests.tenant(tenant)].shards
        if nodes.isdisjoint(state.shards[shard].holders):
            return tenant
    pytest.fail("every new tenant was put on those nodes")


@waiting_for_operator()
@scenario(nodes=9, shards=3, evict_after_s=5.0)
async def test_a_shard_with_no_replica_up_holds_up_only_its_own_tenants(clients):
    world, state = clients.world, clients.world.etcd.state
    shard = min(range(3), key=lambda number: len(set(state.shards[number].holders).intersection(state.control)))
    lost = set(state.shards[shard].holders)
    tenant, node = await tenant_apart_from(clients, lost), min(world.machines.keys() - lost)
    hidden, kept = await write(clients, shard), await write(clients, shard)
    for name in lost:
        world.machines[name].freeze()
    stuck = await insist(partial(clients.erase, hidden, node))
    await asyncio.sleep(30)

    record = clients.draft(clients.history.word("r", tenant), [clients.history.word("u", tenant)])
    assert [result.status for result in await clients.write([record], node)] == ["stored"]
    assert not (await clients.search(tenant, node)).partial
    await asyncio.wait_for(clients.wait_complete(await clients.erase(record.id, node), node), 30)
    assert lost.intersection(waiting.name for waiting in (await clients.follow(stuck, node)).waiting_on)
    assert (await clients.search(TENANT, node)).partial
    with pytest.raises(Unavailable):
        await clients.get_record(kept, node)

    for name in lost:
        world.machines[name].thaw()
    await insist(partial(clients.wait_complete, stuck))
    assert await insist(partial(clients.get_record, kept))


@scenario()
async def test_without_a_majority_a_node_answers_nothing_even_from_its_cache(clients):
    record = await write(clients)
    erasure = await clients.erase(await write(clients))
    await clients.wait_complete(erasure)
    while not (await clients.search(TENANT, "n1")).cached:
        await asyncio.sleep(0.01)
    others = [clients.world.machines[name] for name in ("n2", "n3")]
    for machine in others:
        machine.freeze()
    for call in (
        partial(clients.search, TENANT),
        partial(clients.get_record, record),
        partial(clients.follow, erasure),
        partial(clients.write, [clients.draft(record, [clients.history.word("u", TENANT)])]),
    ):
        with pytest.raises(Unavailable):
            await call(node="n1")
    for machine in others:
        machine.thaw()
