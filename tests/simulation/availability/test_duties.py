"""A background duty that fails is reported and begun again, and its process goes on."""

import asyncio

import pytest

from efface.base.environment import Reboot
from efface.erasure.custodian import NodeCustodian
from efface.erasure.custody import ReplicaCustodian
from efface.placement.controller import Controller
from efface.server.probe import Probe
from efface.shard.jobs.leases import Jobs
from tests.simulation.scenarios import scenario, write


def processes(world):
    return [end.process for machine in world.machines.values() for end in machine.ends.values()]


@scenario()
async def test_a_full_disk_that_refuses_the_probe_its_canary_ends_no_process(clients):
    world = clients.world
    disks = [world.machines[name].disk for name in ("n2", "n3")]  # the shard would go on without one
    for disk in disks:
        disk.write_file("ballast", bytes(2 << 20))
        disk.fill(disk.used_bytes // 4)
    before = processes(world)
    await asyncio.sleep(130)
    cluster = await world.ask("cluster")
    assert processes(world) == before
    assert (cluster.problems, cluster.warnings) == (["n2, n3: its disk is nearly full, which stops writes"], [])
    for disk in disks:
        disk.remove("ballast")


@pytest.mark.parametrize(
    ("owner", "method", "duty"),
    [
        (Probe, "ask", "probing"),
        (NodeCustodian, "_sign", "signing"),
        (ReplicaCustodian, "_audit", "auditing"),
        (Controller, "_moves", "balancing"),
        (Jobs, "forget_expired", "expiring"),
    ],
)
def test_a_bug_in_a_duty_is_shown_and_the_duty_goes_on_once_it_can(owner, method, duty):
    async def script(clients):
        world, sound = clients.world, getattr(owner, method)
        first, second = await write(clients), await write(clients)
        world.expects_bugs, before = True, processes(world)
        setattr(owner, method, lambda *_: {}["ada"])
        await clients.erase(first)
        await asyncio.sleep(50)
        [problem] = (await world.ask("cluster")).problems
        assert f"`{duty}` failed with KeyError" in problem and "ada" not in problem
        assert await clients.get_record(second)
        setattr(owner, method, sound)
        await asyncio.sleep(65)
        cluster = await world.ask("cluster")
        assert (cluster.problems, cluster.warnings, processes(world)) == ([], [], before)
        assert (await clients.follow(clients.history.erasures[first])).state == "complete"

    scenario(audit_pause_s=3.0)(script)()


@scenario()
async def test_a_duty_can_still_have_its_node_start_again(clients):
    world, sound, before = clients.world, Probe.ask, processes(clients.world)

    def reboot(_):
        Probe.ask = sound
        raise Reboot("it must")

    Probe.ask = reboot
    await world.until(lambda: processes(world) == before, 30)
