"""Problems and warnings that a process posts, as every node shows them."""

import asyncio

from efface.base.net.rpc import Address
from efface.cluster.control.calls import Stats
from tests.simulation.scenarios import scenario


@scenario(nodes=7, stores=2)
async def test_a_notice_of_any_process_shows_on_every_node_until_it_is_cleared(clients):
    world = clients.world
    machine = world.machines["n7"]
    stores = [machine.envs[Address("n7", "store", slot)].notices for slot in range(2)]

    async def shown():
        await asyncio.sleep(4.0)
        seen = [await world.ask("cluster", node=name) for name in world.machines]
        assert all(cluster.problems == seen[0].problems and cluster.warnings == seen[0].warnings for cluster in seen)
        return seen[0].healthy, seen[0].problems, seen[0].warnings

    for name in "n2", "n6":
        world.machines[name].envs[Address(name, "log")].notices.warning("damp", "the cellar is damp")
    assert await shown() == (True, [], ["n2, n6: the cellar is damp"])
    for notices in stores:
        notices.problem("flood", "the cellar is flooded")
    assert await shown() == (False, ["n7: the cellar is flooded"], ["n2, n6: the cellar is damp"])
    stats = await machine.ends[Address("n7", "coordinator")].handlers[Stats](Stats())
    assert stats['efface_problems{name="flood"}'] == 1
    for notices in stores:
        notices.clear("flood")
    world.machines["n2"].kill_process(Address("n2", "log"))
    await asyncio.sleep(5.0)
    assert await shown() == (True, [], ["n6: the cellar is damp"])


@scenario()
async def test_a_change_of_etcds_members_blames_no_node(clients):
    world = clients.world
    world.etcd.set_control = lambda *_: False
    await asyncio.sleep(4)
    assert (await world.ask("cluster")).problems == ["the members of etcd are changing"]
    del world.etcd.set_control


@scenario()
async def test_a_lost_majority_is_not_called_a_change_of_etcds_members(clients):
    world = clients.world
    world.etcd.set_control = lambda *_: False
    for name in "n2", "n3":
        world.machines[name].kill()
    await asyncio.sleep(6)
    problems = (await world.ask("cluster", node="n1")).problems
    assert "n1 is not in touch with a majority of the control nodes" in problems
    assert "the members of etcd are changing" not in problems
    del world.etcd.set_control
    for name in "n2", "n3":
        world.machines[name].start()
