"""Nodes that half work: they lose their roles, status names them and nobody else, and nothing sound is moved."""

import asyncio
import contextlib
import re
from itertools import pairwise

import pytest

from efface.api import schemas as s
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, insist
from efface.cluster.control import commands as c
from efface.shard.replication import recruiting
from tests.simulation.scenarios import NEVER_S, TENANT, delay, is_a, scenario, write
from tests.simulation.settling import unwhole


def logged(world, kind, after=0):
    entries = map(c.decode, world.etcd.entries.raw[after:])
    return [command for entry in entries for command in entry.commands if isinstance(command, kind)]


async def write_through(clients, node):
    """A record in every shard, at the first try."""
    world, tenant = clients.world, clients.world.digests.tenant(TENANT)
    left, subject = set(range(world.shape.shards)), clients.history.word("u", TENANT)
    while left:
        name = clients.history.word("r", TENANT)
        left.discard(world.etcd.state.tenants[tenant].shard_of(world.digests.of(tenant, "record", name)))
        async with asyncio.timeout(1.0):
            await clients.write([clients.draft(name, [subject])], node)
        assert clients.history.records[name].acknowledged
    return subject


async def erase_through(clients, node):
    erase = s.Erase([s.Target(subject=f"nobody at {clients.world.loop.now_s}")])
    return (await clients.world.ask("erase", TENANT, erase, node=node)).erasures[0].id


async def completes(world, erasure, node, within_s):
    async with asyncio.timeout(within_s):
        while (await insist(lambda: world.ask("get_erasure", id=erasure, node=node))).state != "complete":
            await asyncio.sleep(0.5)


@contextlib.contextmanager
def ailment(clients, kind):
    world = clients.world
    if kind.startswith("undiallable"):
        roles = kind.split()[1:] or ("supervisor", "log", "coordinator", "store", "serve")
        delay(clients, NEVER_S, lambda sender, to, _: sender.node != to.node == "n1" and to.role in roles)
        yield
        world.wires.taps.clear()
    elif kind == "no log":
        world.wires.cuts.append(lambda one, to: one.node == "n1" and {one.role, to.role} <= {"log", "supervisor"})
        yield
        world.wires.cuts.clear()
    else:
        process = world.machines["n1"].ends[Address("n1", kind)].process
        process.pauses += 1
        yield
        world.loop.resume(process)


@pytest.mark.parametrize("nodes", [3, 5])
@pytest.mark.parametrize(
    ("kind", "reason"),
    [
        ("undiallable", "other nodes cannot dial it"),
        ("undiallable store", r"other nodes cannot dial it \(its ports for store\)"),
        ("log", "its log process is stuck"),
        ("coordinator", "its coordinator process is stuck"),
        ("store", "its store process is stuck"),
        ("serve", "its serve process is stuck"),
        ("supervisor", "its etcd manager process is stuck"),
        ("no log", "it gets no more of the control log"),
    ],
)
def test_a_half_working_node_loses_its_roles_and_is_named(nodes, kind, reason):
    async def script(clients):
        world = clients.world
        await write_through(clients, "n2")
        assert world.etcd.state.shards[0].primary == "n1"
        began, before = world.etcd.state.position, list(world.etcd.state.shards)
        with ailment(clients, kind):
            erasure = await insist(lambda: erase_through(clients, "n2"))
            await asyncio.sleep(14.0)
            for _ in range(5):
                cluster = await world.ask("cluster", node="n3")
                assert not cluster.healthy and re.match(f"n1: .*({reason})", " ".join(cluster.problems)), cluster
                assert not re.search("n[2-5]", " ".join(cluster.problems)), cluster.problems
                assert [node.name for node in cluster.nodes if node.state != "active"] == ["n1"]
                assert all(shard.primary != "n1" for shard in world.etcd.state.shards)
                forwarded = []
                delay(clients, 0, lambda _, to, call, seen=forwarded: is_a(call, "Forward") and seen.append(to.node))
                await write_through(clients, "n3")
                await erase_through(clients, "n3")
                assert set(forwarded) == {"n2"}
                await asyncio.sleep(2.0)
            await completes(world, erasure, "n3", 45.0)
            assert {revoke.node for revoke in logged(world, c.Revoke, began)} <= {"n1"}
            assert all(set(before[w.shard].wanted) - {"n1"} <= set(w.nodes) for w in logged(world, c.Want, began))
        await world.until(lambda: unwhole(world), 60)

    scenario(nodes=nodes, shards=3, evict_after_s=30.0)(script)()


@scenario(nodes=5)
async def test_a_backup_that_cannot_be_dialled_does_not_depose_its_primary(clients):
    world = clients.world
    before = world.etcd.state.shards[0]
    delay(clients, NEVER_S, lambda sender, to, _: sender.node != to.node == before.in_sync[1])
    await asyncio.sleep(20.0)
    after = world.etcd.state.shards[0]
    assert (after.term, after.primary) == (before.term, before.primary) and before.in_sync[1] not in after.members


@scenario(evict_after_s=5.0)
async def test_one_link_that_cannot_be_dialled_holds_up_no_erasure(clients):
    world = clients.world
    await write(clients)
    began = world.etcd.state.position
    delay(clients, NEVER_S, lambda sender, to, _: (sender.node, to.node) == ("n3", "n1"))
    await completes(world, await erase_through(clients, "n2"), "n2", 30.0)
    assert not logged(world, c.Configure | c.Revoke | c.Want, began)


@pytest.mark.parametrize("nodes", [3, 5])
def test_a_node_that_keeps_dropping_out_stays_out_until_it_is_steady(nodes):
    async def script(clients):
        world = clients.world
        flapping, is_in = world.etcd.state.shards[0].primary, []
        for _ in range(15):
            world.wires.cuts.append(lambda sender, to: flapping in (sender.node, to.node))
            for tick in range(60):
                if tick == 30:
                    world.wires.cuts.clear()
                await asyncio.sleep(0.1)
                is_in.append(flapping in world.etcd.state.shards[0].members)
        assert sum(now and not then for then, now in pairwise(is_in)) == 1  # after its first lapse
        await world.until(lambda: unwhole(world), 15)

    scenario(nodes=nodes)(script)()


@scenario(nodes=5, shards=3, evict_after_s=5.0)
async def test_overload_of_every_node_moves_nothing(clients):
    """First every process is slow, and then so slow that each node finds itself sick."""
    world, began = clients.world, clients.world.etcd.state.position
    delay(clients, 0.6, lambda *_: True)
    delay(clients, 2.4, lambda _, __, call: is_a(call, "Knock") or is_a(call, "Checkup"))
    await asyncio.sleep(30.0)
    assert not logged(world, c.Configure | c.Revoke | c.Want, began)
    delay(clients, 6.0, lambda _, __, call: is_a(call, "Knock") or is_a(call, "Checkup"))
    await asyncio.sleep(30.0)
    assert not logged(world, c.Configure | c.Revoke | c.Want, began)


@scenario(nodes=5, shards=3)
async def test_the_cluster_is_not_healthy_while_a_shard_loads_after_a_power_cut(clients):
    world = clients.world
    await write_through(clients, "n1")
    for machine in world.machines.values():
        machine.kill(power=True)
        machine.disk.max_delay_s = 4.0 if machine.name in world.etcd.state.shards[0].in_sync else 0.002
        machine.start()
    search, reasons = s.Search(text="anything"), set()
    while True:
        for node in world.machines:
            if cluster := await attempt(world.ask("cluster", node=node)):
                reasons.update(cluster.problems)
                if cluster.healthy:
                    assert not (await world.ask("search", TENANT, search, node=node)).partial
                    assert any("it is loading (shards 0" in reason for reason in reasons)
                    for machine in world.machines.values():
                        machine.disk.max_delay_s = 0.002
                    return
        await asyncio.sleep(0.1)


@scenario()
async def test_the_cluster_is_not_healthy_while_no_round_succeeds(clients):
    delay(clients, NEVER_S, lambda sender, _, call: sender.node == "n2" and is_a(call, "Witness"))
    await asyncio.sleep(6.0)
    (problem,) = (await clients.world.ask("cluster", node="n1")).problems
    assert problem.startswith("n2: ") and "freshness round" in problem


@scenario()
async def test_the_cluster_is_not_healthy_while_the_control_log_cannot_be_written(clients):
    world = clients.world
    world.wires.cuts.append(lambda one, to: to.role == "supervisor" and one.role != "coordinator")
    assert await attempt(erase_through(clients, "n2")) is None
    await asyncio.sleep(2.0)
    assert "cannot write to the control log" in " ".join((await world.ask("cluster", node="n3")).problems)
    world.wires.cuts.clear()
    await asyncio.sleep(6.0)
    assert (await world.ask("cluster", node="n3")).healthy


@scenario(nodes=5)
async def test_a_spare_is_described_as_one(clients):
    world = clients.world
    await write(clients)
    away = world.machines[world.etcd.state.shards[0].in_sync[2]]
    delay(clients, 5.0, lambda _, __, call: is_a(call, "Fingerprints"))
    away.freeze()
    await asyncio.sleep(5.0)
    (spare,) = world.etcd.state.shards[0].joining
    assert f"the spare {spare} is not whole yet (shards 0)" in (await world.ask("cluster", node="n1")).changes
    await asyncio.sleep(recruiting.RESTART_S + 5.0)
    assert f"{spare} stands in for {away.name} (shards 0)" in (await world.ask("cluster", node="n1")).changes
    away.thaw()
