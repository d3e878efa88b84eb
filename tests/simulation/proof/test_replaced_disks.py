"""A disk that was taken out of a node stays a custodian until its key is destroyed. The clients' checks open it."""

import asyncio

import pytest

from efface.base.tasks import insist
from efface.cluster.control import commands as c
from tests.simulation.faults import Faults
from tests.simulation.scenarios import NEVER_S, delay, is_a, scenario, write
from tests.simulation.settling import unwhole


async def swap(clients, name, old=False):
    """Returns a record that is on the disk which is taken out."""
    machine = clients.world.machines[name]
    image = (machine.disk.image(), machine.databases.after_kill()) if old else None
    record = await write(clients)
    clients.damaged[name] = None
    async with Faults(clients).down(machine):
        machine.swap_disk(image)
    return record


async def outcomes(clients, erasure, name):
    await insist(lambda: clients.wait_complete(erasure))
    return {custodian.outcome for custodian in erasure.proved[3] if custodian.name == name}


@pytest.mark.parametrize("old", [False, True])
@pytest.mark.parametrize("nodes", [3, 5, 7])
def test_the_key_of_a_replaced_disk_is_destroyed_and_the_node_keeps_its_places(nodes, old):
    @scenario(nodes=nodes)
    async def run(clients):
        world, kept = clients.world, await write(clients)
        await asyncio.sleep(10)
        name, state = world.etcd.state.shards[0].holders[-1], world.etcd.state
        places = state.control, set(state.shards[0].wanted)
        record = await swap(clients, name, old)
        erasure = await insist(lambda: clients.erase(record))
        assert "revoked" in await outcomes(clients, erasure, name)
        await world.until(lambda: unwhole(world), 60)
        assert state.nodes[name].incarnation == 2 and places == (state.control, set(state.shards[0].wanted))
        assert await outcomes(clients, await clients.erase(kept), name) == {"verified"}

    run()


@scenario()
async def test_a_node_that_cannot_be_spared_serves_under_its_old_key_and_signs_nothing(clients):
    world = clients.world
    await write(clients)
    delay(clients, NEVER_S, lambda _, to, call: to.node == "n3" and is_a(call, "Fingerprints"))
    async with Faults(clients).down(world.machines["n3"]):
        await write(clients)
    record = await swap(clients, "n2")
    await world.until(lambda: not world.etcd.state.nodes["n2"].stray_key, 10)
    await world.until(lambda: "n2" not in world.etcd.state.shards[0].trusted, 60)
    await write(clients)
    erasure = await clients.erase(record)
    await asyncio.sleep(10)
    reasons = {waiting.name: waiting.reason for waiting in (await clients.follow(erasure)).waiting_on}
    assert "replaced disk" in reasons["n2"] and world.etcd.state.nodes["n2"].incarnation == 1
    assert any("earlier disk" in problem for problem in (await clients.read("cluster")).problems)
    world.wires.taps.clear()
    assert "revoked" in await outcomes(clients, erasure, "n2")


@scenario()
async def test_the_share_on_a_replaced_disk_and_one_more_keep_an_erasure_open(clients):
    def says_swept(call):
        return is_a(call, "Propose") and any(isinstance(command, c.Swept) for command in call.commands)

    await write(clients)
    delay(clients, NEVER_S, lambda sender, _, call: sender.node == "n3" and says_swept(call))
    record = await swap(clients, "n2")
    erasure = await insist(lambda: clients.erase(record))
    await asyncio.sleep(10)
    assert [waiting.name for waiting in (await clients.follow(erasure)).waiting_on] == ["n2"]


@scenario(nodes=2)
async def test_the_second_of_two_nodes_gets_a_new_key(clients):
    record = await swap(clients, "n2")
    assert "revoked" in await outcomes(clients, await insist(lambda: clients.erase(record)), "n2")
