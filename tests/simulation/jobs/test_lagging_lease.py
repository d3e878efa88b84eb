"""A worker's node may know less of the log than the primary that leases the job."""

import asyncio

from efface.api import schemas as s
from efface.shard.jobs.calls import LeaseJobs
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated

LATE_S = 4.0


@simulated(nodes=5)
async def test_a_node_hands_on_the_job_of_a_tenant_that_was_made_after_the_worker_asked(shop):
    await shop.store(record("r", "text"))
    world, primary, askers = shop.world, shop.shards[0].primary, []
    node = next(name for name in world.machines if name not in shop.shards[0].members)

    def delay(sender, _, call):
        if isinstance(call, LeaseJobs):
            askers.append(sender)
            return LATE_S
        return 0

    world.wires.taps.append(delay)
    leasing = world.spawn(shop.through(node).once("lease_jobs", s.Lease(["embed"], 1)))
    await reach("the worker's node to ask the primary", lambda: askers, 0.001)
    world.machines[node].freeze()
    await shop.other("new").through(primary).store(record("r", "text", embedded=False))
    await asyncio.sleep(LATE_S)
    world.machines[node].thaw()
    assert [job.tenant for job in (await leasing).jobs] == ["new"]
