"""A refusal that names an erasure waits until no restore can take that erasure back."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.errors import Refused, Unavailable
from efface.base.tasks import attempt
from tests.simulation.bundling import bundle_away
from tests.simulation.scenarios import scenario


@scenario()
async def test_a_worker_is_told_of_an_erasure_only_once_the_bundle_holds_it(clients):
    world = clients.world
    await world.ask("write_records", "own", s.WriteRecords([s.Record("r", ["ann"], [s.Chunk("text", [1.0, 0.0])])]))
    await world.ask(
        "write_artifacts", "own", s.WriteArtifacts([s.Artifact("a", "note", [s.Parent(record="r")], "own")])
    )
    [job] = (await world.ask("lease_jobs", "own", s.Lease(["own"], 1, 300))).jobs

    async def statuses():
        extended = await world.ask("extend_leases", "own", s.ExtendLeases([job.token], 300))
        completed = await world.ask(
            "complete_jobs", "own", s.CompleteJobs([s.JobResult(job.token, [s.JobOutput("x")])])
        )
        return [extended.results[0].status, completed.results[0].status]

    with bundle_away(world):
        assert not await attempt(world.ask("erase", "own", s.Erase([s.Target("ann")])))
        assert await statuses() == ["expired"] * 2
    await asyncio.sleep(5)
    assert await statuses() == ["erased"] * 2


@scenario()
async def test_a_tenant_is_called_erased_only_once_the_bundle_holds_that(clients):
    world = clients.world
    process, service = world.machines["n1"].services[0]

    def refusals():
        yield world.ask("put_tenant", "own", s.TenantSettings())
        yield world.loop.start(process, service.create_token(s.Grant("own", "admin", "own"), s.NewToken("read", "own")))

    with bundle_away(world):
        assert not await attempt(world.ask("erase", "own", s.Erase([s.Target(everything=True)])))
        for refusal in refusals():
            with pytest.raises(Unavailable):
                await refusal
    await asyncio.sleep(5)
    for refusal in refusals():
        with pytest.raises(Refused, match="has been erased"):
            await refusal
