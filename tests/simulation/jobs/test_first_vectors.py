"""Builds wait for a parent's first vector. In a tenant that has never had an embedder, they go on without it."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.shard.jobs.workers import ASKED_S
from tests.simulation.clients import vector_of
from tests.simulation.plain import record, summary
from tests.simulation.scripted import reach, simulated, within

DAY = s.Parent(artifact="day", version=1)


async def post_day_and_month(shop):
    """The day is built as text, and waits for its embedding."""
    await shop.store(record("r", "text"))
    await shop.store(summary("day", ["r"]))
    [job] = await reach("a build", lambda: shop.lease("summary"))
    await shop.ask("complete_jobs", s.CompleteJobs([s.JobResult(job.token, [s.JobOutput("day")])]))
    await shop.store(summary("month", [], None, DAY))


async def tell_what_was_given(shop, job, gives_vector=True):
    text = "whole" if job.inputs[0].vector else "lacking"
    result = s.JobResult(job.token, [s.JobOutput(text, vector_of(text) if gives_vector else None)])
    await shop.ask("complete_jobs", s.CompleteJobs([result]))


async def serve_until_idle(shop, gives_vector=True):
    async def is_idle():
        for job in await shop.lease():
            await (shop.complete(job) if job.recipe == "embed" else tell_what_was_given(shop, job, gives_vector))
        return not (await shop.ask("list_jobs", s.JobsQuery())).waiting

    assert await within(120, is_idle)


@pytest.mark.parametrize("gives_vector", [False, True])
@pytest.mark.parametrize("event", ["nothing", "failover", "the same post", "the result comes last"])
@simulated()
async def test_a_build_that_lacked_a_parents_vector_is_done_again(shop, event, gives_vector):
    await post_day_and_month(shop)
    [job] = await reach("a build", lambda: shop.lease("summary"))
    if event == "the result comes last":
        await shop.complete(*await reach("an embedding", lambda: shop.lease("embed")))
    await tell_what_was_given(shop, job, gives_vector)
    if event == "failover":
        await shop.fail_over(0)
    elif event == "the same post":
        await shop.store(summary("month", [], None, DAY))
        assert await shop.text("month") == "lacking"
    await serve_until_idle(shop, gives_vector)
    month = await shop.ask("get_artifact", id="month")
    assert month.text == "whole" and month.vector


@simulated()
async def test_a_build_that_struck_out_for_want_of_a_parents_vector_comes_back_with_it(shop):
    await post_day_and_month(shop)

    async def is_set_aside():
        for job in await shop.lease("summary"):
            await (shop.complete(job) if job.inputs[0].vector else shop.ask("fail_jobs", s.FailJobs([job.token])))
        return await shop.set_aside()

    await reach("the build to strike out", is_set_aside)
    await serve_until_idle(shop)
    assert (await shop.text("month"), await shop.set_aside()) == ("whole", set())


@simulated()
async def test_a_first_vector_rebuilds_no_child_that_was_posted(shop):
    await post_day_and_month(shop)
    await shop.store(summary("month", [], "posted", DAY))
    await serve_until_idle(shop)
    assert await shop.text("month") == "posted"


@simulated()
async def test_a_build_that_lacked_a_parents_vector_is_done_again_when_a_post_brings_it(shop):
    await post_day_and_month(shop)
    await tell_what_was_given(shop, *await reach("a build", lambda: shop.lease("summary")))
    await shop.store(summary("day", ["r"], "day"))
    await serve_until_idle(shop)
    assert await shop.text("month") == "whole"


@pytest.mark.parametrize("event", ["failover", "outage", "restore"])
@simulated(shards=2)
async def test_a_build_waits_for_a_parents_first_vector_while_the_tenants_embedder_is_away(shop, event):
    await shop.spread(2)
    shards = shop.world.etcd.state.tenants[shop.world.digests.tenant(shop.name)].shards
    await shop.store(record(shop.named_in(shards[1], "e"), "text", embedded=False))
    await shop.complete(*await reach("an embedding", lambda: shop.lease("embed")))
    await post_day_and_month(shop)
    if event == "failover":
        await shop.fail_over(shards[0])
    elif event == "restore":
        await shop.restore(await shop.snapshot())
    else:
        await asyncio.sleep(ASKED_S + 20)
    assert not await within(40, lambda: shop.lease("summary"))
    await serve_until_idle(shop)
    assert await shop.text("month") == "whole"


@simulated()
async def test_a_new_primary_gives_a_tenants_first_embedder_time_to_call(shop):
    await post_day_and_month(shop)
    await shop.fail_over(0)
    assert not await within(5, lambda: shop.lease("summary"))
