"""This release is rolled out over the one before it, and what its version adds begins only when that is finished.

One code runs under both numbers here. tests/upgrade/test_rolling.py runs the real earlier release.
"""

import asyncio
from dataclasses import replace
from functools import partial
from typing import Annotated
from unittest.mock import patch

import pytest

from efface.api import schemas as s
from efface.base.config import voters
from efface.base.errors import Refused, Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, insist
from efface.base.versions import SPOKEN, since
from efface.cluster.control import commands as c
from efface.cluster.control import versioning
from efface.cluster.control.calls import Propose
from efface.cluster.control.log import Log
from efface.cluster.control.proposals import Proposals
from efface.cluster.control.state import ClusterState
from tests.simulation.bundling import bundle_away
from tests.simulation.control_log.test_recovery import recover
from tests.simulation.faults import Faults
from tests.simulation.restoring import destroy, restore_and_wait, take_snapshot
from tests.simulation.scenarios import delay, is_a, leave_for_good, scenario, write
from tests.simulation.settling import unwhole
from tests.simulation.world import PREVIOUS

OLD, NEW = SPOKEN


async def install(clients, speaks, *names):
    """On these nodes in turn, or on all."""
    for name in names or list(clients.world.machines):
        machine = clients.world.machines[name]
        async with Faults(clients).down(machine, power=False):
            machine.speaks = speaks
            await write(clients)
        await clients.world.until(lambda: unwhole(clients.world), 60)


async def finish(world, node="", version=NEW):
    return await world.ask("finish_upgrade", request=s.NewVersion(version), node=node)


async def refusal(asking):
    with pytest.raises(Refused) as raised:
        await asking
    assert raised.value.status == 409
    return f"{raised.value.code}: {raised.value.message}"


async def propose(world, command):
    await world.machines["n1"].ends[Address("n1", "coordinator")].call(Address("n1", "log"), Propose([command]), 6)


def entries(world):
    return [c.decode(raw) for raw in world.etcd.entries.raw if raw]


def is_still_old(world):
    return world.etcd.state.version == OLD and {entry.format for entry in entries(world)} == {OLD}


def sets_version(_sender, _to, call):
    return is_a(call, "Propose") and any(isinstance(command, c.SetVersion) for command in call.commands)


def old_nodes_exit(world):
    """As the real earlier release does, at the first entry that it cannot read."""
    extend = Log.extend

    def unless_later(log, raws):
        raws = list(raws)
        if any(c.decode(raw).format > log._env.speaks.newest for raw in raws):
            (machine := world.machines[log._env.node]).holds = 1
            world.later(0, machine.kill)
            return False
        return extend(log, raws)

    return patch.object(Log, "extend", unless_later)


@scenario()
async def test_a_new_cluster_has_the_new_version_from_its_first_entry(clients):
    world = clients.world
    assert world.etcd.state.version == NEW and {entry.format for entry in entries(world)} == {NEW}
    status = await world.ask("cluster")
    assert status.version == NEW and not status.behind and not any("upgrade" in text for text in status.warnings)


def shards_of_first_node(state):
    return [number for number, shard in enumerate(state.shards) if "n1" in shard.wanted]


@scenario(nodes=6, shards=6)
async def test_a_new_cluster_numbers_a_nodes_shards_in_a_row(clients):
    assert shards_of_first_node(clients.world.etcd.state) == [0, 1, 2]


@scenario(nodes=6, shards=6, speaks=PREVIOUS)
async def test_a_cluster_of_the_previous_version_keeps_the_numbers_of_its_shards(clients):
    world = clients.world
    await install(clients, SPOKEN)
    await finish(world)
    founded = ClusterState()
    for command in entries(world)[0].commands:
        founded.apply(command)
    assert shards_of_first_node(founded) == shards_of_first_node(world.etcd.state) == [0, 3, 4]


@scenario(speaks=PREVIOUS)
async def test_nodes_go_forward_and_back_and_what_is_new_waits_for_the_finish(clients):
    world = clients.world
    steps = [("n1", SPOKEN, "n2, n3"), ("n2", SPOKEN, "n3"), ("n3", SPOKEN, ""), ("n2", PREVIOUS, "n2")]
    with patch.object(c.AvoidShards, "since", NEW):
        for name, speaks, behind in steps:
            await install(clients, speaks, name)
            assert (await refusal(propose(world, c.AvoidShards(())))).startswith("not_upgraded")
            status = await world.ask("cluster", node="n1")
            assert (status.version, ", ".join(status.behind), status.healthy) == (OLD, behind, True)
            assert any("finish-upgrade" in text for text in status.warnings)
            if behind:
                assert f"nodes_behind: version {NEW} waits for {behind}:" in await refusal(finish(world, "n1"))
            await finish(world, "n1", OLD)
            assert is_still_old(world)
        await install(clients, SPOKEN, "n2")
        await finish(world)
        for name in world.machines:
            status = await world.ask("cluster", node=name)
            assert status.version == NEW and not any("upgrade" in text for text in status.warnings)
        await propose(world, c.AvoidShards(()))
    await finish(world)
    assert (await refusal(finish(world, version=OLD))).startswith("version_passed")
    assert "waits for n1, n2, n3:" in await refusal(finish(world, version=NEW + 1))
    trail = await world.ask("audit", request=s.Period())
    assert [one.detail for one in trail.entries if one.action == "finish_upgrade"] == [f"to version {NEW}"]


@scenario(nodes=5, speaks=PREVIOUS)
async def test_a_node_that_is_away_holds_the_finish_up_until_it_is_removed(clients):
    world = clients.world
    await install(clients, SPOKEN)
    leave_for_good(clients, world.machines["n5"])  # its operator may be putting the earlier release back
    assert "waits for n5:" in await refusal(insist(partial(finish, world)))
    await insist(partial(clients.read, "remove_node", id="n5"))
    await world.until(lambda: world.etcd.state.nodes["n5"].state != "removed", 60)
    assert is_still_old(world)
    await insist(partial(finish, world))
    assert world.etcd.state.version == NEW


@pytest.mark.parametrize("held_s", [0, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 4])
def test_a_node_that_is_put_back_just_after_it_has_answered_stops_the_finish_or_exits(held_s):
    @scenario(speaks=PREVIOUS)
    async def run(clients):
        world, machine, proposed = clients.world, clients.world.machines["n3"], asyncio.Event()
        await install(clients, SPOKEN)
        delay(clients, held_s, lambda *sent: sets_version(*sent) and not proposed.set())
        with old_nodes_exit(world):
            finishing = world.spawn(attempt(finish(world, "n1")))
            await proposed.wait()
            async with Faults(clients).down(machine, power=False):
                machine.speaks = PREVIOUS
            await finishing
            await asyncio.sleep(10)
        starts = [one for entry in entries(world) for one in entry.commands if isinstance(one, c.Restarted)]
        has_started = [one.can_speak for one in starts if one.node == "n3"][-1] == OLD
        assert is_still_old(world) == has_started == (not machine.holds)
        assert has_started == {0: False, 4: True}.get(held_s, has_started), "both ends of the race are reached"
        machine.holds = 0
        world.wires.taps.clear()
        await install(clients, SPOKEN, "n3")
        await insist(partial(finish, world))

    run()


@scenario(speaks=PREVIOUS)
async def test_a_node_that_joins_takes_the_clusters_version_and_counts_from_its_first_start(clients):
    world = clients.world
    await install(clients, SPOKEN)
    for number, speaks in (4, SPOKEN), (5, PREVIOUS):
        await insist(partial(clients.read, "add_node", request=world.new_node(member := world.member(number))))
        (machine := world.add_machine(member)).speaks = speaks
        machine.start()
        await world.until(lambda number=number: unwhole(world) or world.etcd.state.size < number, 120)
    assert is_still_old(world) and "waits for n5:" in await refusal(finish(world, "n4"))
    await install(clients, SPOKEN, "n5")
    await insist(partial(finish, world))


@scenario()
async def test_no_start_of_the_earlier_release_is_logged_afterwards(clients):
    boot = clients.world.etcd.state.nodes["n2"].boot
    with pytest.raises(Unavailable, match="which the release of n2 lacks"):
        await propose(clients.world, c.Restarted("n2", boot + 1, False, speaks=OLD))
    assert clients.world.etcd.state.nodes["n2"].boot == boot


@scenario(speaks=PREVIOUS)
async def test_the_reply_waits_for_the_bundle_and_so_does_a_second_try(clients):
    world = clients.world
    await install(clients, SPOKEN)
    with bundle_away(world):
        for _ in range(2):
            with pytest.raises(Unavailable, match="a restore could undo it"):
                await finish(world)
    await insist(partial(finish, world))


@pytest.mark.parametrize("is_finished", [False, True])
def test_a_restore_keeps_the_version(is_finished):
    @scenario(speaks=PREVIOUS)
    async def run(clients):
        world = clients.world
        await install(clients, SPOKEN)
        snapshot = await take_snapshot(clients)
        if is_finished:
            await finish(world)
        destroy(world)
        world.shape = replace(world.shape, speaks=SPOKEN)
        await restore_and_wait(clients, snapshot)
        assert world.etcd.state.version == NEW if is_finished else is_still_old(world)

    run()


def test_a_recovery_keeps_the_version(monkeypatch):
    monkeypatch.setattr(voters, "MOST_VOTERS", 3)

    @scenario(nodes=5, voters=3, evict_after_s=30.0, speaks=PREVIOUS)
    async def run(clients):
        world = clients.world
        await install(clients, SPOKEN)
        async with Faults(clients).down(world.machines["n1"]), Faults(clients).down(world.machines["n2"]):
            await recover(clients, "n5")
            await world.until(lambda: set(world.etcd.state.awaited) != {"n1", "n2"}, 60)
            assert world.etcd.state.era.number and is_still_old(world)
            assert "waits for n1, n2:" in await refusal(insist(partial(finish, world)))
        await world.until(lambda: unwhole(world), 120)
        await insist(partial(finish, world))

    run()


@scenario(speaks=PREVIOUS)
async def test_a_log_that_wins_over_a_fork_takes_the_version_over(clients):
    world, store = clients.world, clients.world.etcd.entries
    await install(clients, SPOKEN)
    backup = store.tip
    await finish(world)
    await asyncio.sleep(3)
    del store.raw[backup.position :]
    store.tip = backup
    raw = c.encode(c.Entry(OLD, backup.position + 1, backup.link, 0, 0, [c.SettleControl(0)]))
    store.swap(backup, raw, c.link_of(raw))
    await insist(partial(clients.erase, await write(clients)))
    await asyncio.sleep(30)
    assert [(await world.ask("cluster", node=name)).version for name in world.machines] == [NEW] * 3


async def test_a_change_of_version_shares_no_entry():
    proposals = Proposals(lambda _: False, lambda _: False, partial(versioning.objection, ClusterState()))
    start = c.Restarted("n1", 1, False, speaks=OLD)
    for number, command in enumerate([start, start, c.SetVersion(NEW), start]):
        proposals.add(number, [command], 30, float("inf"), False, None)
    assert [[one.id for one in proposals.next_batch()] for _ in range(3)] == [[0, 1], [2], [3]]


def test_a_new_field_of_a_command_needs_its_version_once_it_is_used():
    class Grown(c.Base):
        hint: Annotated[int, since(NEW, is_hint=True)] = 0
        more: Annotated[list[int], since(NEW)] = []  # noqa: RUF012

    assert [c.format_of([one]) for one in (Grown(), Grown(hint=1), Grown(more=[1]))] == [OLD, OLD, NEW]
