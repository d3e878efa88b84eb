"""What is retried, of summaries that do not get built."""

from efface.api import schemas as s
from tests.known_bugs.marks import known_bug
from tests.simulation.plain import record, summary
from tests.simulation.scripted import reach, simulated, within


@known_bug("retry_misses_a_build_behind_its_embedding")
@simulated(nodes=1)
async def test_a_retry_reaches_a_failed_build_whose_text_waits_to_be_embedded(shop):
    async def fail_until_embedding():
        for job in await shop.lease("summary"):
            is_probe = job.inputs[0].kind == "probe"
            await (shop.complete(job) if is_probe else shop.ask("fail_jobs", s.FailJobs([job.token])))
        return await shop.lease("embed", lease_s=1)

    await shop.store(record("r", "edited"))
    await shop.store(summary("s", ["r"], "posted"))
    await shop.reembed(rebuild=True)
    await shop.complete(*await shop.lease("embed"))
    await reach("the build to strike out", fail_until_embedding)
    await shop.ask("retry_jobs", s.RetryJobs())
    shop.start_worker()
    assert await within(30, lambda: shop.has_text("s", "edited"))
