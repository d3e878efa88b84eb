"""Nodes on several machines found or join a cluster only if they share its bundle, or the operator says otherwise."""

import asyncio
from functools import partial

import pytest

from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.base.tasks import insist
from efface.bundle import succession
from efface.bundle.tail import Bundle
from efface.cluster.control import commands as c
from tests.simulation.archive import SlowStore
from tests.simulation.bundling import bundle_away, bundle_store, bundled_log
from tests.simulation.restoring import take_snapshot
from tests.simulation.scenarios import TENANT, leave_for_good
from tests.simulation.scenarios import write as write_record
from tests.simulation.schedule import simulate
from tests.simulation.world import Shape

OPT_OUT = "require_bundle=false"


def play(script, **shape) -> None:
    outcome = simulate(0, script, Shape(**{"shards": 1, "apart": True, "shares_bundle": False} | shape), tell=True)
    assert not outcome.failure, "\n".join(line[:200] for line in [*outcome.story[-60:], outcome.failure])


async def problems(world) -> str:
    return " ".join((await insist(partial(world.ask, "cluster", node="n1"))).problems)


async def share_places(clients) -> None:
    world, places = clients.world, ("/shared/snapshots", "/shared/bundle")
    world.stores |= {place: SlowStore(place, world.random) for place in places}
    started = await insist(partial(world.ask, "move_snapshots", request=s.Places(*places), node="n1"))
    move = world.etcd.state.snapshots.moves[started.operation]
    await world.until(lambda: world.etcd.state.snapshots.moving, 60)
    assert not move.failure


async def do_without(clients) -> None:
    await insist(partial(clients.world.ask, "put_settings", request={"require_bundle": False}))


async def admit(world, replaces: str = "") -> None:
    member = world.member(len(world.machines) + 1)
    await insist(partial(world.ask, "add_node", request=world.new_node(member, replaces)))
    world.add_machine(member).start()


async def write(clients) -> str:
    await asyncio.wait_for(clients.put_tenant(TENANT, 1), 60)
    return await write_record(clients)


async def erase(clients, record: str) -> None:
    await asyncio.wait_for(insist(partial(clients.erase, record)), 60)


@pytest.mark.parametrize("nodes", [2, 3])
@pytest.mark.parametrize("cure", [share_places, do_without])
def test_founders_that_share_no_bundle_take_no_data_until_that_is_cured(nodes, cure):
    async def script(clients):
        world, records = clients.world, s.WriteRecords([s.Record("r", ["ada"], [s.Chunk("hello")])])
        await asyncio.sleep(30)
        with pytest.raises(Unavailable, match=OPT_OUT):
            await world.ask("write_records", "acme", records, node="n1")
        assert not world.etcd.state.tenants and OPT_OUT in await problems(world)
        await cure(clients)
        await erase(clients, await write(clients))
        assert world.etcd.state.bundle.shared is (cure is share_places)
        await asyncio.sleep(20)
        assert not await problems(world)

    play(script, nodes=nodes)


@pytest.mark.parametrize("cure", [share_places, do_without])
def test_the_only_node_is_replaced_by_another_machine_once_that_is_safe(cure):
    async def script(clients):
        world, record = clients.world, await write(clients)
        await admit(world, replaces="n1")
        await asyncio.sleep(30)
        assert world.etcd.state.members == ("n1",) and OPT_OUT in await problems(world)
        await erase(clients, await write(clients))
        await cure(clients)
        await world.until(lambda: world.etcd.state.nodes["n1"].state != "removed", 120)
        leave_for_good(clients, world.machines["n1"])
        await erase(clients, record)

    play(script, nodes=1)


@pytest.mark.parametrize("shape", [{"require_bundle": False}, {"apart": False}], ids=str)
def test_the_only_node_s_bundle_is_given_up_before_a_node_that_may_do_without_replaces_it(shape):
    async def script(clients):
        world, record = clients.world, await write(clients)
        await admit(world, replaces="n1")
        await world.until(lambda: world.etcd.state.nodes["n1"].state != "removed", 120)
        leave_for_good(clients, world.machines["n1"])
        await erase(clients, record)

    play(script, nodes=1, **shape)


@pytest.mark.parametrize("shape", [{}, {"require_bundle": False}, {"apart": False}], ids=str)
def test_a_cluster_whose_snapshots_are_on_one_machine_grows_only_once_they_are_moved(shape):
    async def script(clients):
        world, record = clients.world, await write(clients)
        await take_snapshot(clients)
        await admit(world)
        await admit(world)
        await asyncio.sleep(30)
        assert world.etcd.state.members == ("n1",) and "snapshot move" in await problems(world)
        await share_places(clients)
        await world.until(lambda: len(world.etcd.state.control) < 3, 120)
        await asyncio.sleep(30)
        leave_for_good(clients, world.machines["n1"])
        await erase(clients, record)

    play(script, nodes=1, **shape)


def test_a_node_that_sees_the_bundle_and_not_the_snapshots_joins_only_once_they_are_moved():
    async def script(clients):
        world, record = clients.world, await write(clients)
        await take_snapshot(clients)
        place = world.config.settings.snapshot_dir
        for name in "n2", "n3":
            await admit(world)
            world.machines[name].mounts[place] = SlowStore(place, world.random)
        await asyncio.sleep(30)
        assert world.etcd.state.members == ("n1",) and "until it sees the snapshots" in await problems(world)
        await share_places(clients)
        await world.until(lambda: len(world.etcd.state.control) < 3, 120)
        await asyncio.sleep(30)
        leave_for_good(clients, world.machines["n1"])
        await erase(clients, record)

    play(script, nodes=1, shares_bundle=True)


def test_no_first_snapshot_is_taken_to_a_place_that_one_node_of_two_cannot_see():
    """That node may be about to replace the other."""

    async def script(clients):
        world = clients.world
        await write(clients)
        await clients.read("create_snapshot")
        await world.until(lambda: world.etcd.state.snapshots.taking, 30)
        assert not world.etcd.state.snapshots.marker

    play(script, nodes=2, require_bundle=False)


def test_a_voter_whose_mount_is_empty_neither_joins_nor_ends_the_sharing():
    async def script(clients):
        world = clients.world
        await write(clients)
        await admit(world, replaces="n3")
        with bundle_away(world, "n4", unmounted=True):
            await asyncio.sleep(60)
            assert world.etcd.state.bundle.shared and world.etcd.state.members == ("n1", "n2", "n3")
        await world.until(lambda: "n4" not in world.etcd.state.control, 120)

    play(script, shares_bundle=True)


def test_a_second_founding_leaves_the_bundle_of_the_first_alone():
    """As by a machine that is rebuilt from an old folder while the bundle is away."""

    async def script(clients):
        world, log = clients.world, [c.encode(c.Entry(c.FORMAT, 1, b"", 0, 0, []))]

        async def pages():
            yield log

        await succession.begin(Bundle.of(world.config, bundle_store(world)), pages())
        for machine in world.machines.values():
            machine.mounts.clear()
        await asyncio.sleep(30)
        assert "founded before" in await problems(world) and await bundled_log(world) == log

    play(script)
