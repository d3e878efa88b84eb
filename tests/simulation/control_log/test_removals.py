"""Nodes that are removed."""

import asyncio
import math

import pytest

from efface.api import schemas as s
from efface.base.errors import Refused
from efface.base.net.rpc import Address
from efface.base.tasks import attempt
from efface.cluster.control import commands as c
from efface.cluster.control.calls import Beyond, Follow, Forward
from efface.cluster.control.key_withdrawal import GRACE_S
from efface.cluster.etcd.calls import Bar
from efface.cluster.keys.keeper import FOLDER, GetShare
from tests.set_up import need
from tests.simulation.archive import SlowStore
from tests.simulation.bundling import bundle_away
from tests.simulation.plain import record
from tests.simulation.restores.test_lost_shards import bare
from tests.simulation.scripted import reach, simulated, within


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


@simulated(nodes=6)
async def test_a_node_that_has_missed_a_removal_gives_the_removed_node_nothing(shop):
    world = shop.world
    await shop.ask("remove_node", id="n6")
    await reach("n6 to be removed", lambda: world.etcd.state.nodes["n6"].state == "removed", 0.1)
    world.machines["n5"].kill()
    await reach("n6 to be withdrawn", lambda: "n6" in world.etcd.state.admissions.withdrawn)
    removed = world.machines["n6"].ends[Address("n6", "supervisor")]
    shop.lose("n1", "n2", "n3", "n4")
    world.machines["n5"].start()
    assert not await within(30, lambda: attempt(removed.call(Address("n5", "log"), Follow(0, 0), 1.0)))


@simulated()
async def test_a_member_is_given_no_share_of_another_nodes_key(shop):
    [dealing] = [each for name, each in shop.world.etcd.state.dealings.items() if "n1" in name]
    wanted = GetShare(dealing.share_hashes[dealing.keepers.index("n3")])
    other = shop.world.machines["n2"].ends[Address("n2", "coordinator")]
    assert not await attempt(other.call(Address("n3", "coordinator"), wanted, 1.0))


async def is_given_anything(shop, removed, lagging):
    end, shares = shop.world.machines[removed].ends[Address(removed, "supervisor")], shop.world.machines[lagging].disk
    calls = [("log", Follow(0, 0)), ("log", Beyond(0, b"", 0))]
    calls += [("coordinator", GetShare(bytes.fromhex(name))) for name in shares.listdir(FOLDER)]
    return [call for role, call in calls if await attempt(end.call(Address(lagging, role), call, 3.0))]


async def remove_n6_behind_n5(shop):
    """The two run on, and reach only each other."""
    world = shop.world
    await shop.settle()
    need({type(call) for call in await is_given_anything(shop, "n6", "n5")} == {Follow, Beyond, GetShare}, "replies")
    world.wires.cuts.append(lambda one, other: (one.node in ("n5", "n6")) != (other.node in ("n5", "n6")))
    await shop.through("n1").ask("remove_node", id="n6")
    await reach("n6 to be withdrawn", lambda: "n6" in world.etcd.state.admissions.withdrawn)


@simulated(nodes=6, evict_after_s=600)
async def test_a_node_that_is_cut_off_gives_a_node_that_was_removed_meanwhile_nothing(shop):
    await remove_n6_behind_n5(shop)
    assert not await within(30, lambda: is_given_anything(shop, "n6", "n5"))


@simulated(nodes=6, evict_after_s=600)
async def test_what_a_removed_node_left_with_a_lagging_one_is_not_appended(shop):
    await remove_n6_behind_n5(shop)
    removed = shop.world.machines["n6"].ends[Address("n6", "supervisor")]
    forward = Forward([c.AddToken("tok-removed", b"hash", "admin", None, "admin")], 0, 1, math.inf)
    reply = removed.call(Address("n5", "log"), forward, 10.0)
    await asyncio.sleep(0.1)
    need(not reply.done(), "the proposal to wait")
    shop.world.wires.cuts.clear()
    await asyncio.wait([reply], timeout=30)  # a node that has stopped gets neither a reply nor its time-out
    assert not await attempt(reply) if reply.done() else removed.process.dead
    assert b"hash" not in shop.world.etcd.state.tokens


@pytest.mark.parametrize("witness", ["n1", "bundle"])
@simulated(nodes=4, evict_after_s=60)
async def test_a_removed_node_and_one_that_missed_its_removal_are_no_majority_of_three(shop, witness):
    world = shop.world
    await shop.settle()
    world.machines["n2"].kill()
    await shop.through("n1").ask("remove_node", id="n3")
    await reach(
        "n3 to lose its vote", lambda: "n3" not in (*world.etcd.state.control, *world.etcd.state.former_control)
    )
    world.machines["n3"].kill()
    await reach("n3 to be revoked", lambda: world.etcd.state.nodes["n3"].revoked_at)
    world.machines["n3"].start()
    await reach("n3 to be withdrawn", lambda: "n3" in world.etcd.state.admissions.withdrawn)
    await asyncio.sleep(GRACE_S)
    near = {"n2", "n3", witness}
    world.wires.cuts.append(lambda one, other: "n2" in (both := {one.node, other.node}) and not both <= near)
    world.wires.taps.append(
        lambda one, to, call: 1e6 * (one.node == "n2" != to.node and isinstance(call, Follow | Beyond))
    )
    with bundle_away(world, "n2" if witness == "n1" else "n3"):
        world.machines["n2"].start()
        assert not await within(30, lambda: is_given_anything(shop, "n3", "n2"))


@simulated(nodes=4, evict_after_s=60)
async def test_a_node_that_missed_a_removal_and_reaches_only_the_removed_node_gives_it_no_share(shop):
    world, machines, etcd = shop.world, shop.world.machines, shop.world.etcd

    async def gets_a_share():
        return any(isinstance(call, GetShare) for call in await is_given_anything(shop, "n3", "n2"))

    await shop.settle()
    near = {"n2"}
    world.wires.cuts.append(lambda one, other: "n2" in (both := {one.node, other.node}) and not both <= near)
    world.wires.taps.append(
        lambda one, to, call: 1e6 * (one.node == "n2" != to.node and isinstance(call, Follow | Beyond))
    )
    with bundle_away(world, "n2"):
        await shop.through("n1").ask("remove_node", id="n3")
        await reach("n3 to lose its vote", lambda: "n3" not in (*etcd.state.control, *etcd.state.former_control))
        machines["n3"].kill()
        await reach("n3 to be revoked", lambda: etcd.state.nodes["n3"].revoked_at)
        machines["n3"].start()
        await reach("n3 to be withdrawn", lambda: "n3" in etcd.state.admissions.withdrawn)
        await asyncio.sleep(GRACE_S)
        near.add("n3")
        assert not await within(30, gets_a_share)


@pytest.mark.parametrize("first_back", ["the bundle", "the third node"])
@simulated(evict_after_s=3600)
async def test_one_of_two_living_nodes_that_restarts_with_the_bundle_away_gets_its_key_later(shop, first_back):
    machines = shop.world.machines
    await shop.store(record("r", "text"))
    await shop.settle()
    machines["n3"].kill()
    with bundle_away(shop.world, "n1", "n2", "n3"):
        machines["n2"].kill()
        machines["n2"].start()
        await asyncio.sleep(20)
        if first_back == "the third node":
            machines["n3"].start()
            assert await within(60, lambda: machines["n2"].services[0][1].ready())
    assert await within(60, lambda: machines["n2"].services[0][1].ready())


@pytest.mark.parametrize("dead", ["n1", "n3"])
@simulated(evict_after_s=3600)
async def test_two_of_three_nodes_can_abandon_a_lost_bundle(shop, dead):
    world, living = shop.world, shop.through("n2")
    await shop.store(record("r", "text"))
    await shop.snapshot()
    world.machines[dead].kill()
    world.stores["/new"] = SlowStore("/new", world.random)
    with bundle_away(world, "n1", "n2", "n3"):
        await asyncio.sleep(20)
        await living.ask("move_snapshots", s.Places(None, "/new", abandon=True))
        assert await within(120, lambda: not world.etcd.state.snapshots.moving)
        assert await within(60, lambda: world.machines["n2"].services[0][1].ready())
