"""What the cluster cannot tell about workers."""

import asyncio

from efface.api import schemas as s
from tests.known_bugs.marks import known_bug
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within
from tests.simulation.test_first_vectors import post_day_and_month


@known_bug("rollup_without_parents_vector")
@simulated(nodes=1)
async def test_a_roll_up_waits_for_its_tenants_very_first_embedder(shop):
    await post_day_and_month(shop)
    assert not await within(5, lambda: shop.lease("summary"))


@known_bug("broken_worker_sets_input_aside")
@simulated(nodes=1)
async def test_a_nameless_broken_worker_that_always_wins_one_job_does_not_get_it_set_aside(shop):
    await shop.store(record("good", "good", embedded=False))
    for _ in range(200):
        jobs = await shop.lease(lease_s=1)
        if any(given.text == "good" for job in jobs for given in job.inputs):  # this lease is the broken worker's
            await shop.ask("fail_jobs", s.FailJobs([job.token for job in jobs]))
        elif jobs:
            await shop.complete(*jobs)
        await asyncio.sleep(0.25)
    assert not await shop.is_set_aside("good")


@known_bug("nameless_workers_without_probes")
@simulated(nodes=1)
async def test_a_bad_input_is_set_aside_by_a_nameless_worker_that_takes_one_job_at_a_time(shop):
    await shop.store(record("bad", "poison", embedded=False))
    for turn in range(400):
        if turn % 10 == 0:
            await shop.store(record(f"r{turn}", "good", embedded=False))
        for job in (await shop.ask("lease_jobs", s.Lease(["embed"], 1, 1))).jobs:
            if job.inputs[0].text == "good":
                await shop.complete(job)
            else:
                await shop.ask("fail_jobs", s.FailJobs([job.token]))
        await asyncio.sleep(0.2)
    assert await shop.is_set_aside("bad")
