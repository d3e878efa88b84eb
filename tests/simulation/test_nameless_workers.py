"""Workers with no name, whose recipe fails on probes, in a quiet tenant."""

import asyncio

from efface.api import schemas as s
from tests.simulation.plain import record
from tests.simulation.scripted import simulated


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


@simulated(nodes=1)
async def test_a_worker_that_fails_whole_leases_gets_a_suspect_beside_another_job_only_once(shop):
    await shop.store(record("bad", "poison", embedded=False))
    shared, done = 0, 0
    for turn in range(400):
        if turn % 10 == 7 and turn < 380:
            await shop.store(record(f"r{turn}", "good", embedded=False))
        texts = [job.inputs[0].text for job in jobs] if (jobs := await shop.lease(lease_s=1)) else []
        if set(texts) == {"good"}:
            done += (await shop.complete(*jobs)).count("stored")
        elif jobs:
            shared += turn > 100 and "good" in texts  # by then it is a suspect, and has had its one pairing
            await shop.ask("fail_jobs", s.FailJobs([job.token for job in jobs]))
        await asyncio.sleep(0.2)
    assert (shared, done) == (0, 38)
