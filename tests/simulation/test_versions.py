"""A made-up later version is rolled out node by node, and what it adds starts only when all have it."""

from functools import partial

import pytest

from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import insist
from efface.base.versions import SPOKEN, Versions
from efface.cluster.control import commands as c
from efface.cluster.control.calls import Propose
from tests.simulation.faults import Faults
from tests.simulation.scenarios import scenario, write
from tests.simulation.settling import unwhole

LATER = Versions(SPOKEN.oldest, SPOKEN.newest + 1)


@pytest.fixture(autouse=True)
def a_command_that_the_later_version_adds(monkeypatch):
    monkeypatch.setattr(c, "FORMAT", LATER.newest)
    monkeypatch.setattr(c.AvoidShards, "since", LATER.newest)


async def install(clients, name, speaks):
    machine = clients.world.machines[name]
    async with Faults(clients).down(machine, power=False):
        machine.speaks = speaks
        await write(clients)
    await clients.world.until(lambda: unwhole(clients.world), 30)


async def use_the_feature(world):
    await (
        world.machines["n1"]
        .ends[Address("n1", "coordinator")]
        .call(Address("n1", "log"), Propose([c.AvoidShards(())]), 5)
    )


def formats(world):
    return {c.decode(raw).format for raw in world.etcd.entries.raw}


@scenario()
async def test_a_feature_waits_for_the_last_node_and_the_others_can_go_back_until_then(clients):
    world = clients.world
    for name, speaks in ("n1", LATER), ("n2", LATER), ("n2", SPOKEN), ("n3", LATER):
        await install(clients, name, speaks)
        with pytest.raises(Unavailable, match="yet to be upgraded"):
            await use_the_feature(world)
        assert formats(world) == {SPOKEN.newest}
    await install(clients, "n2", LATER)
    await insist(partial(use_the_feature, world))
    assert world.etcd.state.version == LATER.newest and LATER.newest in formats(world)


@scenario(nodes=5)
async def test_a_node_that_is_away_holds_the_version_back_until_it_is_removed(clients):
    world = clients.world
    for name in "n1", "n2", "n3", "n4":
        await install(clients, name, LATER)
    world.machines["n5"].gone, world.machines["n5"].holds = True, 1
    world.machines["n5"].kill()
    await write(clients)
    assert world.etcd.state.version == SPOKEN.newest
    await insist(partial(clients.read, "remove_node", id="n5"))
    await world.until(lambda: world.etcd.state.version != LATER.newest, 30)
