"""Any minority of seven or nine nodes fails at once, under load. All times are simulated."""

import asyncio
from functools import partial

import pytest

from efface.base.errors import Unavailable
from efface.base.tasks import attempt, insist, now_s
from tests.simulation.scenarios import leave_for_good, scenario
from tests.simulation.settling import unwhole

SEARCH_S, ERASE_S, WRITE_S = 1.0, 2.0, 5.0
SHARDS = 5


async def write(clients, tenant, node=""):
    record = clients.draft(clients.history.word("r", tenant), [clients.history.word("u", tenant)])

    async def store():
        if (await clients.write([record], node))[0].status != "stored":
            raise Unavailable("not stored")

    await insist(store)
    return record.id


async def seconds_for(work):
    began_s = now_s()
    await work
    return now_s() - began_s


def strike(clients, names, how):
    """Returns what ends the fault."""
    world = clients.world
    machines = [world.machines[name] for name in names]
    if how == "cut off":
        world.wires.cuts.append(lambda sender, to: (sender.node in names) != (to.node in names))
        return [world.wires.cuts.clear]
    for machine in machines:
        {"killed": machine.kill, "frozen": machine.freeze, "destroyed": partial(leave_for_good, clients, machine)}[
            how
        ]()
    if how == "killed":
        for machine in machines:
            machine.holds = 1
        return [*(partial(setattr, machine, "holds", 0) for machine in machines), *(each.start for each in machines)]
    return [machine.thaw for machine in machines if how == "frozen"]


@pytest.mark.parametrize("how", ["killed", "frozen", "cut off", "destroyed"])
@pytest.mark.parametrize(("nodes", "names"), [(7, ("n1", "n2", "n4")), (9, ("n1", "n2", "n4", "n7"))], ids=["7", "9"])
def test_a_tenant_with_a_replica_left_goes_on(nodes, names, how):
    @scenario(nodes=nodes, shards=SHARDS, evict_after_s=15.0)
    async def run(clients):
        world, state = clients.world, clients.world.etcd.state
        others = [name for name in world.machines if name not in names]
        left = {}
        for number in range(SHARDS):
            await clients.put_tenant(tenant := f"tenant{number}", 1)
            [shard] = world.etcd.state.tenants[world.digests.tenant(tenant)].shards
            left[tenant] = len(set(state.shards[shard].trusted).intersection(others))
        assert {1, 2} <= set(left.values()) and all(left.values())
        records = {tenant: [await write(clients, tenant) for _ in range(2)] for tenant in left}

        async def load():
            while True:
                tenant, node = world.random.choice(list(left)), world.random.choice(others)
                draft = clients.draft(clients.history.word("r", tenant), [clients.history.word("u", tenant)])
                world.spawn(attempt(clients.write([draft], node)))
                await asyncio.sleep(0.3)

        async def search(tenant, node):
            hits = await clients.search(tenant, node)
            if hits.partial:
                raise Unavailable("partial")
            assert records[tenant][0] in {hit.record for hit in hits.hits}

        async def go_on(tenant, node):
            searching, erasing, writing = await asyncio.gather(
                seconds_for(insist(partial(search, tenant, node))),
                seconds_for(insist(partial(clients.erase, records[tenant][1], node))),
                seconds_for(asyncio.wait_for(write(clients, tenant, node), 30)),
            )
            assert searching < SEARCH_S and erasing < ERASE_S, (tenant, searching, erasing)
            assert writing < WRITE_S or left[tenant] < 2, (tenant, writing)
            erasure = clients.history.erasures[records[tenant][1]]
            await asyncio.wait_for(insist(partial(clients.wait_complete, erasure, node)), 60)

        loading = world.spawn(load())
        await asyncio.sleep(1)
        endings = strike(clients, names, how)
        world.later(6, loading.cancel)
        await asyncio.gather(*(go_on(tenant, others[at % len(others)]) for at, tenant in enumerate(left)))
        for end in endings:
            end()

    run()


@scenario(nodes=9, voters=5)
async def test_a_cluster_with_five_voters_grows_to_nine(clients):
    world = clients.world
    await world.until(lambda: len(world.etcd.state.control) < 9 or unwhole(world), 30)
    await asyncio.sleep(2)  # etcd's members follow the log
    endings = strike(clients, ("n1", "n2", "n3", "n4"), "frozen")
    await asyncio.wait_for(insist(lambda: clients.erase(clients.history.word("u", "tenant"), "n9")), ERASE_S)
    for end in endings:
        end()


@scenario(nodes=13)
async def test_voters_that_fail_in_two_waves_have_been_replaced_in_between(clients):
    world = clients.world
    endings = strike(clients, first := world.etcd.state.control[:4], "frozen")
    await world.until(lambda: set(first).intersection(world.etcd.state.control) or world.etcd.state.former_control, 40)
    endings += strike(clients, world.etcd.state.control[:2], "frozen")
    node = world.etcd.state.control[-1]
    await asyncio.wait_for(insist(lambda: clients.erase(clients.history.word("u", "tenant"), node)), ERASE_S)
    for end in endings:
        end()
