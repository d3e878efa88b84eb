"""A machine that cannot tell that it was stopped."""

from efface.base.tasks import attempt
from tests.known_bugs.marks import known_bug
from tests.simulation import restoring
from tests.simulation.plain import record
from tests.simulation.scripted import Tenant, simulated


@known_bug("clocks_stood_still")
@simulated(nodes=1, bundle_lease_s=10.0)
async def test_a_replaced_machine_whose_clocks_stood_still_serves_nobody_erased(shop):
    await shop.store(record("a", "canary", who="ada"), record("b", "text"))
    taken, loop, machine = await shop.snapshot(), shop.world.loop, shop.world.machines["n1"]
    machine.freeze()
    frozen_s = loop.now_s
    old = Tenant(await restoring.restore(shop.clients, (taken, 0)))
    await shop.certificate(await shop.erase("ada"))
    missed_s = loop.now_s - frozen_s
    for env in machine.envs.values():
        env.uptime_s = lambda: loop.now_s - missed_s
    machine.thaw()
    assert not await attempt(old.once("get_record", id="a"))
