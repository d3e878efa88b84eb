"""A node that is far slower than the others is named, with the reason, and no other node ever is."""

import asyncio
import contextlib
from functools import partial

import pytest

from efface.base.net.rpc import Address
from efface.base.sensors import Totals
from efface.cluster.control.calls import Stats
from efface.placement.slowness.cores import Cores
from efface.placement.slowness.stalls import Stalls
from tests.simulation.loop import VirtualLoop
from tests.simulation.scenarios import scenario
from tests.simulation.sensors import SimulatedSensors
from tests.simulation.slowness import SICKNESSES, slow_disk, slow_link, stall, throttled
from tests.simulation.storage import Throttle

REASONS = {
    "few_iops": "slow_disk",
    "narrow_disk": "slow_disk",
    "lossy_link": "slow_network",
    "late_link": "slow_network",
    "narrow_link": "slow_network",
    "flapping_link": "slow_network",
    "starved_cpu": "slow_cpu",
    "throttled_cpu": "slow_cpu",
}
UNSCALED = {
    "narrow_disk": partial(slow_disk, sync_s=0.001, bytes_per_s=1 << 20),
    "narrow_link": partial(slow_link, bytes_per_s=10e6 / 8),
}
WORDS = {"slow_disk": "its disk", "slow_network": "its link", "slow_cpu": "a core"}


def thought_slow(world, but=""):
    """What each process believes."""
    return {env.notices.slow for m in world.machines.values() if m.name != but for env in m.envs.values()}


async def never_slow(world, seconds):
    for _ in range(round(4 * seconds)):
        await asyncio.sleep(0.25)
        assert thought_slow(world) == {()}


@pytest.mark.parametrize(
    ("name", "nodes"), [*((name, 3) for name in SICKNESSES), ("lossy_link", 6), ("flapping_link", 6)]
)
def test_a_slow_node_is_named_for_as_long_as_it_is_slow(name, nodes):
    async def script(clients):
        world, reason = clients.world, REASONS[name]
        await never_slow(world, 3)
        with (SICKNESSES | UNSCALED)[name](world.machines["n1"]), contextlib.ExitStack() as also:
            # An idle node fills neither, so these begin as the full disk or link that they would be under load.
            if name.startswith("narrow"):
                also.enter_context(SICKNESSES["few_iops" if "disk" in name else "late_link"](world.machines["n1"]))
            await asyncio.sleep(6.0 if name == "flapping_link" else 4.5)
            also.close()
            for _ in range(16):
                assert thought_slow(world, but="n1") == {("n1",)}
                cluster = await world.ask("cluster", node="n2")
                assert [node.name for node in cluster.nodes if node.state != "active"] == ["n1"]
                assert any(each.startswith("n1: it is slow") and WORDS[reason] in each for each in cluster.problems)
                assert [m.name for m in world.machines.values() if not m.services[0][1].ready()] == ["n1"]
                await asyncio.sleep(1.0)
            coordinator = world.machines["n3"].ends[Address("n3", "coordinator")]
            stats = await world.loop.start(coordinator.process, coordinator.handlers[Stats](Stats()))
            assert [series for series in stats if "node_slow" in series] == [
                f'efface_node_slow{{node="n1",reason="{reason}"}}'
            ]
        await world.until(lambda: thought_slow(world) != {()}, 20)

    scenario(nodes=nodes, shards=2)(script)()


@pytest.mark.parametrize(
    "name", ["few_iops", "late_link", "lossy_link", "flapping_link", "starved_cpu", "throttled_cpu"]
)
def test_what_slows_every_node_blames_none(name):
    async def script(clients):
        with contextlib.ExitStack() as everywhere:
            for machine in clients.world.machines.values():
                everywhere.enter_context(SICKNESSES[name](machine))
            await never_slow(clients.world, 15)
        await never_slow(clients.world, 6)

    scenario(nodes=5)(script)()


@pytest.mark.parametrize("name", ["few_iops", "late_link", "starved_cpu"])
def test_a_node_that_waits_for_its_own_heavy_load_is_not_slow(name):
    async def script(clients):
        (machine := clients.world.machines["n1"]).sensors.rates = Totals(2.0, 0.0, 100e6, 100e6)
        with SICKNESSES[name](machine):
            await never_slow(clients.world, 15)

    scenario()(script)()


@scenario()
async def test_a_slow_node_is_ready_again_when_the_cluster_cannot_do_without_it(clients):
    world = clients.world
    with slow_disk(world.machines["n1"]):
        await world.until(lambda: thought_slow(world) != {("n1",)}, 5)
        world.machines["n2"].kill()
        await world.until(lambda: not world.machines["n1"].services[0][1].ready(), 15)
    world.machines["n2"].start()


@pytest.mark.parametrize(("core_wait_s", "most_tests"), [(0.0, 0), (0.3, 2)])
def test_a_sound_node_takes_few_tests_though_its_processes_wait_for_each_other(core_wait_s, most_tests):
    async def script(clients):
        (machine := clients.world.machines["n1"]).sensors.rates = Totals(0.1, core_wait_s)
        await never_slow(clients.world, 45)
        metrics = machine.envs[Address("n1", "coordinator")].metrics
        assert sum(count for name, count in metrics.items() if "slowness_tests" in name) == most_tests

    scenario()(script)()


@pytest.mark.parametrize("stalled", [1, 2, 3])
def test_a_stall_blames_nobody_afterwards(stalled):
    async def script(clients):
        world = clients.world
        await asyncio.gather(stall(list(world.machines.values())[:stalled], 5.0), never_slow(world, 15))

    scenario()(script)()


@pytest.mark.parametrize("nodes", [3, 6])
def test_a_narrow_link_is_named_though_only_one_ping_was_late(nodes):
    async def script(clients):
        world = clients.world
        with UNSCALED["narrow_link"](world.machines["n1"]):
            with slow_link(world.machines["n1"], delay_s=0.2):
                await never_slow(world, 0.5)
            await world.until(lambda: thought_slow(world) != {("n1",)}, 5)
            for _ in range(20):
                await asyncio.sleep(1.0)
                assert thought_slow(world) == {("n1",)}

    scenario(nodes=nodes)(script)()


@scenario()
async def test_a_starved_node_stays_slow_when_it_has_nothing_left_to_wait_for(clients):
    world = clients.world
    world.machines["n1"].sensors.rivals = 4
    with SICKNESSES["starved_cpu"](world.machines["n1"]):
        await world.until(lambda: thought_slow(world) != {("n1",)}, 5)
    await asyncio.sleep(30.0)
    assert thought_slow(world) == {("n1",)}
    world.machines["n1"].sensors.rivals = 0


@scenario()
async def test_a_starved_node_stays_slow_beside_peers_that_have_taken_its_load(clients):
    patient, *peers = (world := clients.world).machines.values()
    patient.sensors.rivals, patient.sensors.rates = 3, Totals(0.4, 2.0)
    await world.until(lambda: thought_slow(world) != {("n1",)}, 5)
    for peer in peers:
        peer.sensors.rivals = 1
    for _ in range(30):
        await asyncio.sleep(1.0)
        assert thought_slow(world) == {("n1",)}
    patient.sensors.rivals = 0


@pytest.mark.parametrize(("cpu_s", "is_doubtful"), [(0.4, True), (0.9, False)])
def test_a_node_that_fills_its_own_cores_spends_none_on_tests(cpu_s, is_doubtful):
    async def look():
        (sensors := SimulatedSensors(loop, Throttle(loop))).rates = Totals(cpu_s, 3.0)
        probing = asyncio.ensure_future((cores := Cores(sensors, Stalls(), 1.0)).run())
        await asyncio.sleep(2)
        probing.cancel()
        return cores.is_doubtful()

    loop = VirtualLoop()
    assert loop.run(look(), 1000) == is_doubtful


@scenario()
async def test_a_hiccup_is_no_sickness(clients):
    world = clients.world
    for hiccup in slow_disk(world.machines["n1"], sync_s=0.3), slow_link(world.machines["n1"], delay_s=0.2):
        with hiccup:
            await never_slow(world, 0.5)
        await never_slow(world, 6)


@scenario()
async def test_a_node_whose_peers_have_the_same_narrow_disks_is_cleared(clients):
    world = clients.world
    with contextlib.ExitStack() as everywhere:
        for machine in world.machines.values():
            everywhere.enter_context(slow_disk(machine, sync_s=0.001, bytes_per_s=5e6))
        with slow_disk(world.machines["n1"], sync_s=0.3):
            await world.until(lambda: thought_slow(world) != {("n1",)}, 5)
        await world.until(lambda: thought_slow(world) != {()}, 20)


@pytest.mark.parametrize(("peers_rivals", "is_named"), [(1.5, True), (2.5, False)])
def test_a_starved_node_is_named_beside_busy_peers_that_pass_their_tests(peers_rivals, is_named):
    async def script(clients):
        patient, *peers = (world := clients.world).machines.values()
        for peer in peers:
            peer.sensors.rivals = peers_rivals
        patient.sensors.rivals, patient.sensors.rates = 5, Totals(0.4, 2.0)
        await (world.until(lambda: thought_slow(world) != {("n1",)}, 5) if is_named else never_slow(world, 15))
        patient.sensors.rivals = 0

    scenario()(script)()


@pytest.mark.parametrize("stopped_s", [0.03, 0.05, 0.08])
@pytest.mark.parametrize("lossy", [0, 1, 3])
def test_only_a_lone_lossy_node_is_named_while_all_nodes_keep_stalling(lossy, stopped_s):
    async def script(clients):
        machines = list((world := clients.world).machines.values())
        with contextlib.ExitStack() as everywhere:
            for machine in machines:
                everywhere.enter_context(throttled(machine, stopped_s, 0.25))
            for machine in machines[:lossy]:
                everywhere.enter_context(SICKNESSES["lossy_link"](machine))
            if lossy == 1:
                await world.until(lambda: thought_slow(world, but="n1") != {("n1",)}, 15)
            else:
                await never_slow(world, 30)

    scenario()(script)()
