"""Nodes that are removed."""

import asyncio

from efface.api import schemas as s
from efface.base.errors import Refused
from efface.base.net.rpc import Address
from efface.base.tasks import attempt
from efface.cluster.control.doorkeeper import GRACE_S
from efface.cluster.etcd.calls import Bar
from efface.cluster.keys.keeper import FOLDER, GetShare
from tests.set_up import need
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.test_lost_shards import bare


@bare(nodes=4, shards=2)
async def test_of_two_removals_at_once_that_would_leave_too_few_nodes_one_is_refused(clients):
    world = clients.world
    asked = (world.ask("remove_node", id=name, node=via) for name, via in (("n3", "n1"), ("n4", "n2")))
    [refusal] = [each for each in await asyncio.gather(*asked, return_exceptions=True) if isinstance(each, Refused)]
    assert (refusal.code, world.etcd.state.size) == ("too_few_nodes", 3)
    assert [entry.action for entry in (await world.ask("audit", request=s.Period())).entries].count("remove_node") == 1


@bare(nodes=5, shards=2, encrypt=False)
async def test_a_cluster_without_encryption_is_healthy_after_a_removal(clients):
    world = clients.world
    await world.ask("remove_node", id="n2", node="n1")
    await world.until(lambda: "n2" not in world.etcd.state.admissions.withdrawn, 60)
    await asyncio.sleep(10)
    assert (await world.ask("cluster", node="n1")).problems == []


@bare(nodes=6, shards=2)
async def test_the_voters_start_etcd_again_in_turn_and_a_dead_one_holds_up_no_removal(clients):
    world, asked_s = clients.world, {}

    def note(sender, _, call):
        if isinstance(call, Bar):
            asked_s.setdefault(sender.node, world.loop.now_s)

    world.wires.taps.append(note)
    await world.ask("remove_node", id="n6", node="n1")
    await world.until(lambda: world.etcd.state.nodes["n6"].state != "removed", 60)
    await asyncio.sleep(GRACE_S / 2)
    world.machines["n2"].kill(power=True)
    async with asyncio.timeout(60):
        while "n6" in [node.name for node in (await world.ask("cluster", node="n1")).nodes]:
            await asyncio.sleep(0.1)
    assert list(asked_s) == ["n1", "n3", "n4", "n5"]
    assert world.etcd.state.admissions.lingering == {"n6": ("n2",)}
    world.machines["n2"].start()
    await world.until(lambda: world.etcd.state.admissions.lingering, 60)


@simulated(nodes=6)
async def test_a_node_that_has_missed_a_removal_gives_the_removed_node_no_key_share(shop):
    world, lagging = shop.world, shop.world.machines["n5"]
    await shop.settle()

    async def gets_a_share():
        removed = world.machines["n6"].ends[Address("n6", "supervisor")]
        calls = (GetShare(bytes.fromhex(name)) for name in lagging.disk.listdir(FOLDER))
        return any([await attempt(removed.call(Address("n5", "coordinator"), call, 1.0)) for call in calls])

    need(await gets_a_share(), "a member to get a share")
    await shop.ask("remove_node", id="n6")
    await reach("n6 to be removed", lambda: world.etcd.state.nodes["n6"].state == "removed", 0.1)
    lagging.kill()
    await reach("n6 to be withdrawn", lambda: "n6" in world.etcd.state.admissions.withdrawn)
    shop.lose("n1", "n2", "n3", "n4")
    lagging.start()
    assert not await within(30, gets_a_share)
