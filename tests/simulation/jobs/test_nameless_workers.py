"""Workers with no name, whose recipe fails on probes, in a quiet tenant."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.shard.jobs import failures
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


async def work_one_at_a_time(shop, turns, does=lambda text: text == "good", says_so=True, is_quiet=False):
    for turn in range(turns):
        if turn % 10 == 0 and not is_quiet:
            await shop.store(record(f"r{shop.world.loop.now_s}", "good", embedded=False))
        for job in (await shop.ask("lease_jobs", s.Lease(["embed"], 1, 1))).jobs:
            if all(does(given.text) for given in job.inputs):
                await shop.complete(job)
            elif says_so:
                await shop.ask("fail_jobs", s.FailJobs([job.token]))
        await asyncio.sleep(0.2)


@pytest.mark.parametrize("says_so", [True, False], ids=["reporting it", "dying of it"])
@simulated(nodes=1)
async def test_a_bad_input_is_set_aside_by_a_nameless_worker_that_takes_one_job_at_a_time(shop, monkeypatch, says_so):
    monkeypatch.setattr(failures, "PATIENCE_S", 40)
    monkeypatch.setattr(failures, "FIRST_RETRIAL_S", 100)
    await shop.store(record("bad", "poison", embedded=False), record("long", "good", "poison", embedded=False))
    await work_one_at_a_time(shop, 400, says_so=says_so)
    assert await shop.is_set_aside("bad") and await shop.is_set_aside("long")
    await work_one_at_a_time(shop, 600, lambda _: True, is_quiet=True)  # The verdict was in doubt.
    assert await shop.ask("list_jobs", s.JobsQuery()) == s.Backlog(0, 0, [], None)


@simulated(nodes=1)
async def test_a_long_outage_sets_nothing_aside(shop, monkeypatch):
    monkeypatch.setattr(failures, "PATIENCE_S", 10)
    await work_one_at_a_time(shop, 20)
    await work_one_at_a_time(shop, 300, lambda _: False)
    assert not (await shop.ask("list_jobs", s.JobsQuery())).set_aside
