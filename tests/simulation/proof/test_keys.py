"""No minority destroys a living key or holds up a destruction. The traces are those of models/keys.py."""

import asyncio
from functools import partial

import pytest

from efface.base.errors import Refused, Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import insist
from efface.cluster.control import commands as c
from efface.cluster.keys.data_key import GetDataKey
from tests.simulation import inspection
from tests.simulation.availability.test_zone_loss import add_node
from tests.simulation.faults import Faults
from tests.simulation.scenarios import NEVER_S, delay, is_a, leave_for_good, scenario, write
from tests.simulation.settling import unwhole


def opens(world, name, disks):
    """Whether the shares on these nodes' disks give the node's present key."""
    found = inspection.keys_from([world.machines[each].disk for each in disks], f"node/{name}")
    return world.machines[name].keys[-1] in found


def proposes(call, kind):
    return is_a(call, "Propose") and any(isinstance(command, kind) for command in call.commands)


async def restart(clients, name):
    async with Faults(clients).down(clients.world.machines[name]):
        await asyncio.sleep(0.5)


async def problems(clients, node):
    return " ".join((await insist(partial(clients.read, "cluster", node=node))).problems)


async def revoked(world, name):
    await world.until(lambda: not world.etcd.state.nodes[name].revoked_at or world.etcd.state.obsolete, 60)


@pytest.mark.parametrize("restarts", [True, False])
def test_one_dead_disk_after_a_revocation_destroys_nothing(restarts):
    @scenario(evict_after_s=10.0)
    async def run(clients):
        world, kept, erased = clients.world, await write(clients), await write(clients)
        async with Faults(clients).down(world.machines["n3"]):
            await revoked(world, "n3")
            await asyncio.sleep(3)
            leave_for_good(clients, world.machines["n2"])
        if restarts:
            await asyncio.sleep(3)
            await restart(clients, "n1")
        assert await asyncio.wait_for(insist(partial(clients.get_record, kept)), 5)
        await asyncio.wait_for(write(clients), 8)
        await asyncio.wait_for(insist(partial(clients.wait_complete, await clients.erase(erased))), 30)

    run()


@pytest.mark.parametrize("nodes", [3, 4, 6, 9, 12])
def test_any_half_of_all_nodes_has_the_keys_and_no_minority_does(nodes):
    @scenario(nodes=nodes)
    async def run(clients):
        world, names = clients.world, list(clients.world.machines)
        for turn in range(nodes):
            order = names[turn:] + names[:turn]
            assert opens(world, "n1", order[: (nodes + 1) // 2]) and not opens(world, "n1", order[: (nodes - 1) // 2])

    run()


@scenario()
async def test_an_older_dealing_stays_until_every_node_has_a_newer_one(clients):
    """Three nodes grow to five while two are away. Three of three in place of two of three would die with one disk."""
    world = clients.world
    delay(clients, NEVER_S, lambda _, to, call: to.node in ("n4", "n5") and is_a(call, "KeepShare"))
    await add_node(clients), await add_node(clients)
    await asyncio.sleep(15)
    assert world.etcd.state.size == 5 and opens(world, "n1", ["n2", "n3"])
    assert "dealt to n4, n5" in await problems(clients, "n1")
    world.wires.taps.clear()
    await world.until(lambda: unwhole(world), 60)
    assert opens(world, "n1", ["n3", "n4", "n5"]) and not opens(world, "n1", ["n2", "n3"])


@scenario(nodes=5)
async def test_a_first_dealing_to_those_present_is_unhealthy_until_the_rest_are_back(clients):
    world, faults = clients.world, Faults(clients)
    async with faults.down(world.machines["n4"]):
        async with faults.down(world.machines["n5"]):
            await insist(partial(clients.read, "create_snapshot"))
            await world.until(lambda: not world.etcd.state.living("archive/0"), 30)
            [first] = world.etcd.state.living("archive/0")
            assert (first.threshold, first.keepers) == (3, ("n1", "n2", "n3"))
            assert "dealt to n4, n5" in await problems(clients, "n1")
        await world.until(lambda: "n5" not in world.etcd.state.dealings["archive/0"].keepers, 10)
        assert first in world.etcd.state.living("archive/0") and "dealt to n4" in await problems(clients, "n1")
    await world.until(lambda: len(world.etcd.state.living("archive/0")) > 1, 10)


@scenario(nodes=5)
async def test_a_removed_node_keeps_its_shares_while_a_minority_is_away(clients):
    world = clients.world
    async with Faults(clients).down(world.machines["n1"]):
        await insist(partial(clients.read, "remove_node", id="n5", node="n2"))
        await asyncio.sleep(20)
        assert opens(world, "n2", ["n3", "n4", "n5"])
    await world.until(lambda: inspection.shares_on(world.machines["n5"].disk), 30)
    await revoked(world, "n5")
    world.machines["n5"].gone = True
    assert opens(world, "n2", ["n3", "n4"])


@scenario(nodes=5, evict_after_s=5.0)
async def test_destruction_covers_a_dealing_that_was_never_confirmed(clients):
    world = clients.world
    delay(clients, NEVER_S, lambda _, __, call: proposes(call, c.ConfirmDealing))
    world.machines["n2"].disk.remove_tree("keys")
    secret = world.etcd.state.nodes["n5"].secret
    await world.until(lambda: secret not in world.etcd.state.open_dealings, 10)
    await asyncio.sleep(0.5)
    async with Faults(clients).down(world.machines["n5"]):
        await revoked(world, "n5")
        assert not opens(world, "n5", world.machines)


@scenario(evict_after_s=5.0)
async def test_a_share_that_comes_after_the_sweep_is_refused(clients):
    world, late = clients.world, []
    delay(clients, 15, lambda _, to, call: to.node == "n1" and is_a(call, "KeepShare") and not late.append(call.share))
    world.machines["n2"].disk.remove_tree("keys")
    await world.until(lambda: all(share.secret != "node/n3/1" for share in late), 10)
    async with Faults(clients).down(world.machines["n3"]):
        await revoked(world, "n3")
        await asyncio.sleep(15)
        assert all(share.secret != "node/n3/1" for share in inspection.shares_on(world.machines["n1"].disk))


@scenario(nodes=5)
async def test_a_keeper_that_cannot_write_keeps_no_node_from_a_new_key(clients):
    world = clients.world
    delay(clients, NEVER_S, lambda _, to, call: to.node == "n1" and is_a(call, "KeepShare"))
    name = await add_node(clients)
    await world.until(lambda: not world.etcd.state.living(f"node/{name}/1"), 10)


def is_in_memory(clients, machine, record):
    words = [word for word, origins in clients.history.origins.items() if record in origins]
    return any(word in words for word in inspection.arena_words(machine))


@pytest.mark.parametrize("cut", ["node", "coordinator", "node with a stuck coordinator"])
def test_a_node_that_is_out_of_touch_drops_its_index_before_it_is_revoked_and_comes_back(cut):
    @scenario(evict_after_s=10.0)
    async def run(clients):
        world, record = clients.world, await write(clients)
        machine = world.machines["n3"]
        await world.until(lambda: not is_in_memory(clients, machine, record), 5)

        def is_cut(sender, to):
            return any(end.node == "n3" and cut.split()[0] in ("node", end.role) for end in (sender, to))

        machine.ends[Address("n3", "coordinator")].process.pauses += "stuck" in cut
        with Faults(clients).cut(is_cut):
            while not world.etcd.state.nodes["n3"].revoked_at:
                await asyncio.sleep(0.01)
            assert not is_in_memory(clients, machine, record)
            with pytest.raises(Unavailable):
                await machine.ends[Address("n3", "store")].call(Address("n3", "coordinator"), GetDataKey(), 1.0)

    run()


@scenario(evict_after_s=10.0)
async def test_nodes_that_all_lost_touch_get_their_keys_back(clients):
    world, record = clients.world, await write(clients)
    with Faults(clients).cut(lambda sender, to: sender.node != to.node):
        await asyncio.sleep(20)
        assert not any(is_in_memory(clients, machine, record) for machine in world.machines.values())
    assert await asyncio.wait_for(insist(partial(clients.get_record, record)), 10)
    assert all(node.incarnation == 1 for node in world.etcd.state.nodes.values())


@scenario(evict_after_s=10.0)
async def test_after_all_lost_touch_the_first_two_to_meet_do_not_revoke_the_third_at_once(clients):
    world, faults = clients.world, Faults(clients)
    await write(clients)
    with faults.cut(lambda sender, to: "n3" in (sender.node, to.node)):
        with faults.cut(lambda sender, to: sender.node != to.node):
            await asyncio.sleep(30)
        while sum(node.boot == world.machines[name]._boot for name, node in world.etcd.state.nodes.items()) < 2:
            await asyncio.sleep(0.01)
        await asyncio.sleep(1.2)
    await asyncio.sleep(10)
    assert all(node.incarnation == 1 for node in world.etcd.state.nodes.values())


@pytest.mark.parametrize(("nodes", "copies"), [(3, 2), (4, 3), (5, 3)])
def test_a_rotation_destroys_the_old_key_and_keeps_as_many_copies_as_the_others_can_hold(nodes, copies):
    @scenario(nodes=nodes, shards=3)
    async def run(clients):
        world = clients.world
        for shard in range(3):
            await write(clients, shard)
        machine, state = world.machines["n2"], world.etcd.state
        old = machine.keys[-1]
        await clients.read("rotate_data_key", id="n2")
        assert await clients.read("rotate_data_key", id="n3") is None, "a second one at the same time is refused"
        while world.etcd.state.nodes["n2"].incarnation == 1 or unwhole(world):
            assert all(len(shard.trusted) >= copies for shard in state.shards)
            await asyncio.sleep(0.05)
        assert machine.keys[-1] != old and opens(world, "n2", world.machines)
        assert old not in inspection.keys_from([each.disk for each in world.machines.values()], "node/n2")

    run()


@scenario(nodes=5, evict_after_s=5.0)
async def test_a_rotation_ends_when_its_node_is_revoked_and_never_comes_back(clients):
    world = clients.world
    leave_for_good(clients, world.machines["n5"])
    await insist(lambda: world.ask("rotate_data_key", id="n5"))
    await world.until(lambda: unwhole(world), 60)
    with pytest.raises(Refused, match="has been revoked"):
        await world.ask("rotate_data_key", id="n5")
    await world.ask("rotate_data_key", id="n4")
    await world.until(lambda: world.etcd.state.nodes["n4"].incarnation == 1, 60)
