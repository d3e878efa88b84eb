"""A node is revoked only once its key has left its memory, and soon after that."""

import asyncio
import itertools
from contextlib import nullcontext
from unittest import mock

import pytest

from efface.base.config.settings import parse_member
from efface.base.errors import Unavailable
from efface.base.net import wire
from efface.base.net.rpc import Address
from efface.cluster.control.absences import KEY_LEASE_S, Absences
from efface.cluster.control.commands import Lapsed
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.model import Node
from efface.cluster.keys.vault import Vault
from efface.erasure.custodian import LEAST_OVERDUE_S, NodeCustodian
from efface.placement.checkup import Checkups
from tests.simulation import network
from tests.simulation.plain import record
from tests.simulation.scripted import Tenant, reach, simulated

ADAS = [record(f"r{n}", "text", who="ada") for n in range(40)]


def store_of(shop: Tenant, node: str):
    return shop.world.machines[node].ends[Address(node, "store", 0)].process


def cut_off(shop: Tenant, node: str) -> None:
    shop.world.wires.cuts.append(lambda sender, to: node in (sender.node, to.node) and sender.node != to.node)


async def restart(shop: Tenant, node: str) -> None:
    (machine := shop.world.machines[node]).kill()
    machine.start()
    await reach("a restart", lambda: any(each.ready() for _, each in machine.services.values()))


async def revoked_after_s(shop: Tenant, node: str) -> float:
    """From now. Its store process must have ended first."""
    store, began_s = store_of(shop, node), shop.world.loop.now_s
    await reach("a revocation", lambda: shop.world.etcd.state.nodes[node].revoked_at, 0.05)
    assert store.dead
    return shop.world.loop.now_s - began_s


@simulated()
async def test_no_process_of_a_revoked_node_keeps_its_key_after_evict_after_s_is_lowered(shop):
    await shop.store(*ADAS)
    store, shop = store_of(shop, "n3"), shop.through("n1")
    shop.world.wires.cuts.append(lambda sender, to: "n3" in (sender.node, to.node))
    await asyncio.sleep(5)
    await shop.ask("put_settings", {"evict_after_s": 15, "purge_interval_s": 1})
    status = await shop.status_after(150, await shop.erase("ada"))
    await asyncio.sleep(10)
    assert status.state != "complete" or store.dead


@simulated(evict_after_s=60.0)
async def test_a_node_that_has_not_heard_of_a_lower_setting_is_revoked_after_the_earlier_one(shop):
    await shop.store(*ADAS)
    cut_off(shop := shop.through("n1"), "n3")
    await shop.ask("put_settings", {"evict_after_s": 10})
    await restart(shop, "n2")
    assert await revoked_after_s(shop, "n3") < 80


@pytest.mark.parametrize("encrypt", [True, False])
def test_a_lower_setting_holds_once_the_node_has_heard_of_it(encrypt):
    @simulated(nodes=4, encrypt=encrypt)
    async def script(shop):
        await shop.store(*ADAS)
        await shop.ask("put_settings", {"evict_after_s": 10})
        await asyncio.sleep(2)
        cut_off(shop, node := shop.shards[0].members[-1])
        if encrypt:
            assert await revoked_after_s(shop, node) < 20
        await reach("its replica to move", lambda: node not in shop.shards[0].wanted)

    script()


@simulated(evict_after_s=60.0, purge_interval_s=1.0)
async def test_a_node_that_is_cut_off_while_it_owes_a_receipt_is_revoked_only_after_its_lease(shop):
    await shop.store(*ADAS)
    due = NodeCustodian._due
    with mock.patch.object(NodeCustodian, "_due", lambda self: self._env.node != "n3" and due(self)):
        await shop.erase("ada")
        await asyncio.sleep(LEAST_OVERDUE_S - 10)
        cut_off(shop, "n3")
        assert await revoked_after_s(shop, "n3") < 80


@pytest.mark.parametrize("nodes", [3, 5])
def test_rolling_restarts_do_not_put_off_the_eviction_of_a_dead_node(nodes):
    @simulated(nodes=nodes, shards=5, evict_after_s=30.0)
    async def script(shop):
        await shop.spread(5)
        await shop.store(*ADAS)
        *living, dead = shop.world.machines
        shop.lose(dead)
        erasure = await shop.erase("ada")
        for name in 8 * living:
            if (status := await shop.status_after(4 if nodes == 5 else 12, erasure)).state == "complete":
                break
            await restart(shop, name)
        assert status.state == "complete", status.waiting_on

    script()


@simulated(evict_after_s=30.0)
async def test_absences_do_not_add_up_if_the_node_is_back_between_them(shop):
    await shop.store(*ADAS)
    store = store_of(shop, "n3")
    for _ in range(3):
        cut_off(shop, "n3")
        await asyncio.sleep(20)
        shop.world.wires.cuts.clear()
        await asyncio.sleep(8)
    assert not store.dead and shop.world.etcd.state.nodes["n3"].state == "active"


@simulated(shards=4, evict_after_s=12.0)
async def test_a_node_that_was_never_away_or_sick_is_not_revoked(shop):
    await shop.spread(4)
    await shop.store(*ADAS)
    shop.cut(("n1", "n2"))
    await asyncio.sleep(6)
    shop, states = shop.through("n3"), {}
    erasure = await shop.erase("ada")
    for _ in range(200):
        for node in (await shop.ask("cluster")).nodes:
            states.setdefault(node.name, set()).add(node.state)
        if (await shop.status_after(1, erasure)).state == "complete":
            break
    revoked = [name for name, outcome in await shop.outcomes(erasure) if outcome == "revoked"]
    assert all(states[name] & {"away", "sick"} for name in revoked), (revoked, states)


@pytest.mark.parametrize("after_s", [1 + n / 4 for n in range(8)])
@simulated(evict_after_s=12.0)
async def test_a_node_that_returns_is_not_revoked_again_for_the_same_absence(shop, after_s):
    await shop.store(*ADAS)
    (machine := shop.world.machines["n3"]).kill(power=True)
    await reach("a revocation", lambda: shop.world.etcd.state.nodes["n3"].revoked_at, 0.05)
    await asyncio.sleep(after_s)
    machine.start()
    await asyncio.sleep(10)
    await shop.settle()
    assert shop.world.etcd.state.nodes["n3"].incarnation == 2


@simulated(nodes=5, shards=5, encrypt=False, evict_after_s=30.0)
async def test_rolling_restarts_do_not_put_off_the_abandonment_of_a_dead_node_that_is_removed(shop):
    await shop.spread(5)
    await shop.store(*ADAS)
    *living, dead = shop.world.machines
    shop.lose(dead)
    await shop.ask("remove_node", id=dead)
    erasure = await shop.erase("ada")
    for name in 8 * living:
        if (status := await shop.status_after(4, erasure)).state == "complete":
            break
        await restart(shop, name)
    assert status.state == "complete", status.waiting_on


@pytest.mark.parametrize("how", ["removed", "replaced"])
@simulated(nodes=4, evict_after_s=90.0)
async def test_no_erasure_completes_while_a_node_that_left_while_cut_off_has_its_key(shop, how):
    await shop.store(*ADAS)
    node = shop.shards[0].members[-1]
    store, shop = store_of(shop, node), shop.through(shop.shards[0].primary)
    cut_off(shop, node)
    if how == "removed":
        await shop.ask("remove_node", id=node)
    else:
        (await shop.admit(replaces=node)).start()
    erasure = await shop.erase("ada")
    await reach("its folder to open nothing", lambda: node in shop.world.etcd.state.admissions.withdrawn)
    status = await shop.status_after(20, erasure)
    assert not store.dead and ["in memory" in each.reason for each in status.waiting_on] == [True]
    assert (await shop.ask("cluster")).changes == []
    for name in shop.shards[0].members:
        await restart(shop, name)
    assert (node, "revoked") in await shop.outcomes(erasure)
    assert (await shop.ask("get_erasure", id=erasure)).revoked == [node]
    assert store.dead


def reject_connections(wires, node):
    """To the node and from it, as a firewall does. The simulated etcd goes by the links to supervisors."""
    deliver = wires.deliver

    def reject(era, sender, to, kind, body, answer):
        if sender.node != to.node and node in (sender.node, to.node):
            answer(wire.UNAVAILABLE, network._NOT_LISTENING)
        else:
            deliver(era, sender, to, kind, body, answer)

    wires.deliver = reject
    wires.cuts.append(lambda *ends: any(end.node == node for end in ends) and "supervisor" in {e.role for e in ends})


@simulated(nodes=4)
async def test_no_erasure_completes_while_a_removed_node_behind_a_firewall_has_its_key(shop):
    await shop.store(record("a", "canary", who="ada"))
    node = shop.shards[0].members[-1]
    store, shop = store_of(shop, node), shop.through(shop.shards[0].primary)
    reject_connections(shop.world.wires, node)
    await shop.ask("remove_node", id=node)
    erasure = await shop.erase("ada")
    await reach("its key to be destroyed", lambda: shop.world.etcd.state.nodes[node].revoked_at)
    status = await shop.status_after(60, erasure)
    assert status.state != "complete" or store.dead


@simulated(nodes=4)
async def test_erasures_say_how_long_they_wait_for_a_stopped_node_that_is_removed(shop):
    await shop.store(*ADAS)
    shop.world.machines[node := shop.shards[0].members[-1]].kill()
    await shop.ask("remove_node", id=node)
    erasure = await shop.erase("ada")
    for wait_s, left in (30, "about 2 min more"), (70, "about 1 min more"):
        [waiting] = (await shop.status_after(wait_s, erasure)).waiting_on
        assert waiting.name == node and left in waiting.reason
    assert (await shop.status_after(30, erasure)).state == "complete"
    assert (node, "revoked") in await shop.outcomes(erasure)


@pytest.mark.parametrize("fault", ["dead", "cut off", "behind a firewall", "dead, with no key"])
@pytest.mark.parametrize("away_s", [0, KEY_LEASE_S + 10])
def test_a_replaced_node_holds_up_erasures_only_until_it_has_dropped_its_key(fault, away_s):
    @simulated(nodes=4, encrypt=fault != "dead, with no key")
    async def script(shop):
        await shop.store(*ADAS)
        node, world = shop.shards[0].members[-1], shop.world
        store, shop = store_of(shop, node), shop.through(shop.shards[0].primary)
        if fault == "behind a firewall":
            reject_connections(world.wires, node)
        elif fault == "cut off":
            cut_off(shop, node)
        else:
            shop.lose(node)
        await asyncio.sleep(away_s)
        (await shop.admit(replaces=node)).start()
        status = await shop.status_after(max(KEY_LEASE_S - away_s, 0) + 30, erasure := await shop.erase("ada"))
        assert status.state == "complete" and store.dead, status.waiting_on
        assert (node, "revoked" if world.shape.encrypt else "abandoned") in await shop.outcomes(erasure)

    script()


@simulated()
async def test_a_cluster_whose_network_was_down_for_longer_than_the_keys_lease_serves_again(shop):
    await shop.store(*ADAS)
    stores = [store_of(shop, node) for node in shop.world.machines]
    for node in shop.world.machines:
        cut_off(shop, node)
    await asyncio.sleep(2 * KEY_LEASE_S)
    assert all(store.dead for store in stores)
    shop.world.wires.cuts.clear()
    await shop.settle()
    assert len(await shop.found("text")) == len(ADAS)
    assert {node.incarnation for node in shop.world.etcd.state.nodes.values()} == {1}


def test_a_node_that_last_ran_an_earlier_release_may_keep_its_key_for_evict_after_s():
    member = parse_member("n1", "127.0.0.1:7700")
    assert [Absences().lease_s(Node(member, speaks=speaks), 3600.0) for speaks in (5, 6)] == [3600.0, KEY_LEASE_S]


def sick(node: str):
    diagnose = Checkups._diagnose
    return mock.patch.object(Checkups, "_diagnose", lambda self: "ill" if self._env.node == node else diagnose(self))


def owing(node: str):
    due = NodeCustodian._due
    return mock.patch.object(NodeCustodian, "_due", lambda self: self._env.node != node and due(self))


@pytest.mark.parametrize("is_sick", [False, True])
@simulated(nodes=5, shards=5, evict_after_s=LEAST_OVERDUE_S, purge_interval_s=1.0)
async def test_rolling_restarts_do_not_put_off_the_eviction_of_a_running_node(shop, is_sick):
    await shop.spread(5)
    await shop.store(*ADAS)
    *living, last = shop.world.machines
    with owing(last), sick(last) if is_sick else nullcontext():
        erasure = await shop.erase("ada")
        for name in 8 * living:
            if (status := await shop.status_after(10, erasure)).state == "complete":
                break
            await restart(shop, name)
    assert status.state == "complete", status.waiting_on
    assert not is_sick or (last, "revoked") in await shop.outcomes(erasure)


@simulated(evict_after_s=60.0)
async def test_sicknesses_do_not_add_up_if_the_node_is_well_between_them(shop):
    await shop.store(*ADAS)
    for _ in range(3):
        with sick("n3"):
            await asyncio.sleep(35)
        await asyncio.sleep(35)
    assert shop.world.etcd.state.nodes["n3"].incarnation == 1


@pytest.mark.parametrize("failures", [0, 2])
@simulated(nodes=4)
async def test_a_node_that_hears_of_its_early_revocation_says_that_its_key_is_gone(shop, failures):
    async def propose(follower, *commands, **term):
        if commands == (Lapsed(node),) and next(tries) < failures:
            raise Unavailable("the control log cannot be written now")
        return await really_propose(follower, *commands, **term)

    really_propose, tries = StateFollower.propose, itertools.count()
    await shop.store(*ADAS)
    node, world = shop.shards[0].members[-1], shop.world
    store, shop = store_of(shop, node), shop.through(shop.shards[0].primary)
    cut_off(shop, node)
    await shop.ask("remove_node", id=node)
    await reach("an early revocation", lambda: world.etcd.state.nodes[node].has_lease, 0.05)
    with mock.patch.object(StateFollower, "propose", propose):
        world.wires.cuts.clear()
        assert (await shop.status_after(30, await shop.erase("ada"))).state == "complete" and store.dead


@simulated(nodes=4)
async def test_a_node_that_is_revoked_while_it_fetches_its_key_drops_it_before_an_erasure_completes(shop):
    async def open_slowly(vault, name):
        key, own = await really_open(vault, name), vault._state.nodes[node]
        if vault._env.node == node and name == own.secret:
            holders.append(machine.ends[vault._env.me].process)
            await vault._follower.wait_until(lambda: own.revoked_at)
        return key

    really_open, holders = Vault.open, []
    await shop.store(*ADAS)
    node, world = shop.shards[0].members[-1], shop.world
    machine, shop = world.machines[node], shop.through(shop.shards[0].primary)
    with mock.patch.object(Vault, "open", open_slowly):
        machine.kill()
        machine.start()
        await reach("the key to be gathered", lambda: holders, 0.05)
        cut_off(shop, node)
        await shop.ask("remove_node", id=node)
        await reach("an early revocation", lambda: world.etcd.state.nodes[node].has_lease, 0.05)
        world.wires.cuts.clear()
        await reach("the lease to end", lambda: not world.etcd.state.nodes[node].has_lease, 0.01)
        assert all(process.dead for process in holders)
    assert (await shop.status_after(30, await shop.erase("ada"))).state == "complete"
