"""Nodes on several machines found or join a cluster only if they share its bundle."""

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
from tests.simulation.bundling import Backup, bundle_away, bundle_store, bundled_log, do_without, running_on
from tests.simulation.plain import record as plain_record
from tests.simulation.restoring import take_snapshot
from tests.simulation.scenarios import TENANT, leave_for_good
from tests.simulation.scenarios import write as write_record
from tests.simulation.schedule import simulate
from tests.simulation.scripted import simulated, within
from tests.simulation.world import Shape

CURE = "`efface snapshot move`"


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
@pytest.mark.parametrize("apart", [True, False])
def test_founders_that_share_no_bundle_take_no_data_until_that_is_cured(nodes, apart):
    async def script(clients):
        world, records = clients.world, s.WriteRecords([s.Record("r", ["ada"], [s.Chunk("hello")])])
        await asyncio.sleep(30)
        with pytest.raises(Unavailable, match=CURE):
            await world.ask("write_records", "acme", records, node="n1")
        assert not world.etcd.state.tenants and CURE in await problems(world)
        await share_places(clients)
        await erase(clients, await write(clients))
        assert world.etcd.state.bundle.shared
        await asyncio.sleep(20)
        assert not await problems(world)

    play(script, nodes=nodes, apart=apart)


@pytest.mark.parametrize("apart", [True, False])
def test_the_only_node_is_replaced_by_another_machine_once_that_is_safe(apart):
    async def script(clients):
        world, record = clients.world, await write(clients)
        await admit(world, replaces="n1")
        await asyncio.sleep(30)
        assert world.etcd.state.members == ("n1",) and CURE in await problems(world)
        await erase(clients, await insist(partial(write, clients)))  # a try may go to the node that is kept out
        await share_places(clients)
        await world.until(lambda: world.etcd.state.nodes["n1"].state != "removed", 120)
        leave_for_good(clients, world.machines["n1"])
        await erase(clients, record)

    play(script, nodes=1, apart=apart)


@pytest.mark.parametrize("shape", [{}, {"apart": False}], ids=str)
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
        place = world.config.settings.snapshot_dir
        world.machines["n2"].mounts[place] = SlowStore(place, world.random)
        await clients.read("create_snapshot")
        await world.until(lambda: world.etcd.state.snapshots.taking, 30)
        assert not world.etcd.state.snapshots.marker

    play(script, nodes=2, shares_bundle=True)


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


@simulated(apart=True)
async def test_a_cluster_that_did_without_a_bundle_serves_tenants_once_it_has_one(shop):
    await shop.store(plain_record("a", "canary", who="ada"), plain_record("b", "text", who="ben"))
    earlier = await shop.erase("eve")
    await shop.certificate(earlier)
    await do_without(shop.world)
    await asyncio.sleep(15)
    with pytest.raises(Unavailable, match="the nodes share none"):
        await shop.once("get_record", id="b")
    assert not await shop.is_stored(plain_record("c", "text"))
    assert not await within(10, lambda: shop.try_to_erase("ada"))
    assert "serves no tenant" in await problems(shop.world) and CURE in await problems(shop.world)
    await share_places(shop.clients)
    assert await within(10, lambda: shop.has_text("b", "text"))
    assert not await shop.ask("get_record", id="a")
    assert await shop.certificate(earlier) and await shop.certificate(await shop.erase("ada"))


@simulated(apart=True)
async def test_old_copies_of_all_folders_from_a_time_without_a_bundle_bring_nobody_back(shop):
    await shop.store(plain_record("a", "canary", who="ada"))
    await do_without(shop.world)
    await asyncio.sleep(5)
    backup = Backup(shop.world)
    await share_places(shop.clients)
    await shop.certificate(await shop.erase("ada"))
    await asyncio.sleep(1)  # or a simulated call that is still on its way would tell the old folders of the present
    with running_on(shop.world, backup):
        assert not await within(30, lambda: shop.once("get_record", id="a"))
