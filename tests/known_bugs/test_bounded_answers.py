"""The cluster says that it cannot tell, or goes on trying, where an answer is promised."""

import asyncio

from efface.api import schemas as s
from tests.known_bugs.marks import known_bug
from tests.simulation.plain import record
from tests.simulation.scripted import simulated


@known_bug("nameless_workers_without_probes")
@simulated(nodes=1)
async def test_a_bad_input_is_set_aside_in_a_quiet_tenant_by_nameless_workers_that_cannot_do_probes(shop):
    await shop.store(record("bad", "poison", embedded=False))
    for turn in range(400):
        if turn % 10 == 0:
            await shop.store(record(f"r{turn}", "good", embedded=False))
        for job in await shop.lease(lease_s=1):
            if job.inputs[0].text == "good":
                await shop.complete(job)
            else:
                await shop.ask("fail_jobs", s.FailJobs([job.token]))
        await asyncio.sleep(0.2)
    assert await shop.is_set_aside("bad")
