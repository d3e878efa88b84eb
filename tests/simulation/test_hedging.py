"""A node that must ask another for a read chooses a quick one, asks a second in time, and never stalls all three."""

import asyncio
from collections import Counter

from efface.api import schemas as s
from efface.base.net.rpc import Address
from tests.simulation.scenarios import TENANT, delay, is_a, scenario, write


def outsider(world):
    return next(name for name in world.machines if name not in world.etcd.state.shards[0].members)


def count(clients, name):
    asked = Counter()
    delay(clients, 0, lambda _, to, call: is_a(call, name) and asked.update([to.node]))
    return asked


@scenario(nodes=5)
async def test_a_late_store_costs_few_reads_a_little(clients):
    world, record = clients.world, await write(clients)
    late, asker, took_s = world.etcd.state.shards[0].in_sync[1], outsider(world), []
    asked = count(clients, "GetRecord")
    delay(clients, 0.1, lambda _, to, call: is_a(call, "GetRecord") and to.node == late)
    for _ in range(300):
        began_s = world.loop.now_s
        assert await clients.get_record(record, asker)
        took_s.append(world.loop.now_s - began_s)
    assert max(took_s) < 0.05 and asked[late] <= 5 and asked.total() <= 305
    world.wires.taps.pop()
    for _ in range(1000):
        await clients.get_record(record, asker)
    assert asked[late] > 50


@scenario(nodes=5)
async def test_when_every_store_is_late_few_reads_are_sent_twice(clients):
    record = await write(clients)
    delay(clients, 0.1, lambda _, __, call: is_a(call, "GetRecord"))
    for _ in range(100):
        await clients.get_record(record, outsider(clients.world))
    asked = count(clients, "GetRecord")
    for _ in range(200):
        await clients.get_record(record, outsider(clients.world))
    assert asked.total() <= 220


@scenario(nodes=5)
async def test_a_heavy_read_goes_to_a_second_replica_only_if_the_first_node_is_silent(clients):
    world, record = clients.world, await write(clients)
    query, asker, asked = s.LineageQuery(record=record), outsider(world), count(clients, "ListReached")
    stores = [world.machines[name].ends[Address(name, "store")] for name in world.etcd.state.shards[0].in_sync]
    for store in stores:
        world.loop.block(store.process, 1.5)
    assert (await world.ask("lineage", TENANT, query, node=asker)).records == [record]
    assert asked.total() == 1
    silent = world.machines[stores[1].me.node]
    silent.freeze()
    for _ in range(6):
        async with asyncio.timeout(1.5):
            await world.ask("lineage", TENANT, query, node=asker)
    silent.thaw()
