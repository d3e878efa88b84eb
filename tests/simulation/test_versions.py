"""This release is rolled out over the one before it, and what its version adds begins only when that is finished.

One code runs under both numbers here. tests/upgrade/test_rolling.py runs the real earlier release.
"""

import pytest

from efface.base.errors import Refused
from efface.base.net.rpc import Address
from efface.base.versions import SPOKEN
from efface.cluster.control import commands as c
from efface.cluster.control.calls import Propose
from tests.simulation.faults import Faults
from tests.simulation.scenarios import scenario, write
from tests.simulation.settling import unwhole
from tests.simulation.world import PREVIOUS

OLD, NEW = SPOKEN


async def install(clients, name, speaks):
    machine = clients.world.machines[name]
    async with Faults(clients).down(machine, power=False):
        machine.speaks = speaks
        await write(clients)
    await clients.world.until(lambda: unwhole(clients.world), 30)


async def propose(world, command):
    await world.machines["n1"].ends[Address("n1", "coordinator")].call(Address("n1", "log"), Propose([command]), 5)


def formats(world):
    return {c.decode(raw).format for raw in world.etcd.entries.raw}


@scenario()
async def test_a_new_cluster_has_the_new_version_from_its_first_entry(clients):
    assert clients.world.etcd.state.version == NEW and formats(clients.world) == {NEW}


@scenario(speaks=PREVIOUS)
async def test_a_command_of_the_new_version_is_refused_and_any_node_can_go_back(clients):
    world = clients.world
    for name, speaks in ("n1", SPOKEN), ("n2", SPOKEN), ("n3", SPOKEN), ("n2", PREVIOUS):
        await install(clients, name, speaks)
        with pytest.MonkeyPatch.context() as patch, pytest.raises(Refused, match="finish-upgrade") as refusal:
            patch.setattr(c.AvoidShards, "since", NEW)
            await propose(world, c.AvoidShards(()))
        assert (refusal.value.status, refusal.value.code) == (409, "not_upgraded")
        assert world.etcd.state.version == OLD and formats(world) == {OLD}
