"""After any one stall or fault, the rates of calls return to normal under unchanged load. fleet.py has the sizes."""

import asyncio

import pytest

from efface.cluster.recording.collector import COLLECT_S
from tests.simulation.fleet import Fleet, give_each_node_a_core, in_fleet

MEASURED_S = COLLECT_S  # so it has a round of the collector, and one of purges


async def cut_power(world, names, for_s, but=()):
    for machine in map(world.machines.get, names):
        machine.holds += 1  # which stops its member of etcd
        machine.kill(power=True)
    await asyncio.sleep(for_s)
    for machine in (world.machines[name] for name in names if name not in but):
        machine.holds -= 1
        machine.start()


def zone(world):
    return [name for name, its in world.machines.items() if its.config.me.zone == "zone1"]


async def etcd_stalls(world):
    world.etcd_capacity.stall(1)


async def etcd_stalls_for_long(world):
    world.etcd_capacity.stall(8)
    await asyncio.sleep(8)


async def the_appender_loses_power(world):
    await cut_power(world, world.etcd.state.usable_voters[:1], 5)


async def a_zone_loses_power(world):
    await cut_power(world, zone(world), 5)


async def the_bucket_stalls(world):
    world.bucket_capacity.stall(8)
    await asyncio.sleep(8)


async def all_lose_power(world):
    await cut_power(world, list(world.machines), 2)
    await asyncio.sleep(MEASURED_S)


async def all_lose_power_and_a_zone_stays_down(world):
    await cut_power(world, list(world.machines), 2, but=zone(world))
    await asyncio.sleep(MEASURED_S)


OF_ETCD = etcd_stalls, etcd_stalls_for_long, the_appender_loses_power, a_zone_loses_power
OF_THE_BUCKET = the_bucket_stalls, all_lose_power, all_lose_power_and_a_zone_stays_down


@pytest.fixture(autouse=True)
def cores(monkeypatch):
    give_each_node_a_core(monkeypatch)


@pytest.mark.parametrize("fault", [*OF_ETCD, *OF_THE_BUCKET])
@in_fleet
async def test_the_rates_return_to_normal(shop, fault):
    await (fleet := Fleet(shop)).start()
    calm = await fleet.rates(MEASURED_S)
    assert not calm.failures
    await fault(shop.world)
    assert (await fleet.rates(MEASURED_S)).swaps < 2 * calm.swaps
    after = await fleet.rates(MEASURED_S)
    assert not after.failures and after.blocked_s < 0.5
    assert after.swaps < 1.25 * calm.swaps and after.calls_between_nodes < 1.25 * calm.calls_between_nodes
    assert after.bucket_calls < 2 * calm.bucket_calls  # the collector and the checkpoints come in bursts
