"""Machines that cannot tell that they were stopped look for a restore's claim before each answer."""

import asyncio

import pytest

from efface.base.tasks import attempt, now_s
from tests.simulation import restoring
from tests.simulation.plain import record
from tests.simulation.scripted import Tenant, simulated


async def prepare_a_restore(shop):
    await shop.store(record("a", "canary", who="ada"), record("b", "text"))
    return await shop.snapshot()


async def resume_after_a_restore(shop):
    return await stand_still_through_a_restore(shop, await prepare_a_restore(shop))


async def stand_still_through_a_restore(shop, taken, then=None):
    """Returns the old cluster, at the instant when it resumes. The new one has erased the record `a`."""
    loop, machines = shop.world.loop, list(shop.world.machines.values())
    for machine in machines:
        machine.freeze()
    frozen_s = loop.now_s
    old = Tenant(await restoring.restore(shop.clients, (taken, 0)))
    await shop.certificate(await shop.erase("ada"))
    if then:
        await then()
    missed_s = loop.now_s - frozen_s
    for machine in machines:
        for env in machine.envs.values():
            env.uptime_s = lambda: loop.now_s - missed_s
        machine.thaw()
    return old


@pytest.mark.parametrize("nodes", [1, 3])
def test_a_replaced_machine_whose_clocks_stood_still_serves_nobody_erased(nodes):
    @simulated(nodes=nodes, bundle_lease_s=10.0)
    async def run(shop):
        old = await resume_after_a_restore(shop)
        for _ in range(20):
            assert not await attempt(old.once("get_record", id="a"))

    run()


@simulated(nodes=1)
async def test_no_process_waits_twice_for_a_bundle_that_hangs(shop):
    await shop.store(record("a", "text"))
    get, shop.bundle.get, waits = shop.bundle.get, lambda _: asyncio.Future(), 0
    for _ in range(200):
        began_s = now_s()
        assert await shop.once("get_record", id="a")
        took_s = now_s() - began_s
        assert took_s < 3.1
        waits += took_s > 0.05
        await asyncio.sleep(0.1)
    shop.bundle.get = get
    assert waits <= shop.world.config.settings.workers
