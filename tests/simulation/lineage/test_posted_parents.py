"""A summary's new content comes by a post, after its roll-up has been built."""

import pytest

from efface.api import schemas as s
from tests.simulation.clients import vector_of
from tests.simulation.plain import record, summary
from tests.simulation.scripted import reach, simulated


async def post_day(shop, text):
    await shop.store(s.Artifact("day", "summary", [s.Parent(record="r")], "daily", text, vector_of(text)))


async def post_day_and_month(shop):
    await shop.store(record("r", "card 4111"))
    await post_day(shop, "card 4111")
    await shop.store(summary("month", [], "month", s.Parent(artifact="day", version=1)))


@pytest.mark.parametrize("build", ["due", "set aside"])
@simulated()
async def test_a_post_in_place_of_a_build_rebuilds_the_roll_up_that_went_on_without_it(shop, build):
    async def is_set_aside():
        for job in await shop.lease("daily"):
            is_probe = job.inputs[0].kind == "probe"
            await (shop.complete(job) if is_probe else shop.ask("fail_jobs", s.FailJobs([job.token])))
        return await shop.set_aside()

    await post_day_and_month(shop)
    await shop.store(record("r", "card redacted"))
    await shop.ask("condense")
    if build == "set aside":
        await reach("the build to strike out", is_set_aside)
    await shop.complete(*await reach("the roll-up's build", lambda: shop.lease("summary")))
    assert await shop.text("month") == "card 4111"
    await post_day(shop, "card redacted")
    await shop.serve()
    assert await shop.text("month") == "card redacted"


@simulated()
async def test_a_posted_vector_rebuilds_the_roll_up_that_went_on_when_its_embedding_was_set_aside(shop):
    await shop.store(record("r", "text"))
    await shop.store(s.Artifact("day", "summary", [s.Parent(record="r")], "daily"))
    [build] = await reach("the summary's build", lambda: shop.lease("daily"))
    await shop.ask("complete_jobs", s.CompleteJobs([s.JobResult(build.token, [s.JobOutput("hard")])]))  # to be embedded
    await shop.serve(refuses="hard")
    await shop.store(summary("month", [], None, s.Parent(artifact="day", version=1)))
    [first] = await reach("the roll-up's build", lambda: shop.lease("summary"))
    assert await shop.complete(first) == ["stored"] and not first.inputs[0].vector
    await post_day(shop, "hard")
    [second] = await shop.work(10)
    assert second.inputs[0].vector


@simulated()
async def test_a_post_over_a_summary_that_is_up_to_date_leaves_its_roll_up(shop):
    await post_day_and_month(shop)
    await post_day(shop, "in other words")
    await shop.serve()
    assert await shop.text("month") == "month"
