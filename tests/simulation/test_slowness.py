"""The simulated sicknesses really slow the machine that has them, and no longer than they last."""

import asyncio

import pytest

from efface.base.net.rpc import Address
from efface.base.notices import Knock
from efface.base.tasks import attempt
from tests.simulation.scenarios import scenario
from tests.simulation.slowness import SICKNESSES, slow_disk


@pytest.mark.parametrize("name", SICKNESSES)
def test_a_sickness_slows_its_machine_while_it_lasts(name):
    async def script(clients):
        world = clients.world
        machine, address = world.machines["n1"], Address("n1", "coordinator")

        async def work():
            env, began_s = machine.envs[address], world.loop.now_s
            for _ in range(60):
                await env.disk.run(lambda: env.disk.write_file("scratch", bytes(1000)))
                await asyncio.gather(*(attempt(env.net.call(Address("n2", "log"), Knock(), 5.0)) for _ in range(8)))
            return world.loop.now_s - began_s

        with SICKNESSES[name](machine):
            assert await world.loop.start(machine.ends[address].process, work()) > 1.0
        await asyncio.sleep(10.0)
        assert await world.loop.start(machine.ends[address].process, work()) < 0.9

    scenario()(script)()


@scenario()
async def test_a_sync_on_an_event_loop_holds_up_its_process(clients):
    world = clients.world
    machine = world.machines["n1"]

    async def sync_then_turn():
        began_s = world.loop.now_s
        machine.disk.write_file("scratch", b"x")
        await asyncio.sleep(0)
        return world.loop.now_s - began_s

    with slow_disk(machine, sync_s=0.5):
        assert await world.loop.start(machine.ends[Address("n1", "log")].process, sync_then_turn()) >= 0.5
