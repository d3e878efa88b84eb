"""A roll-up that stays without a parent's vector."""

import asyncio

from efface.api import schemas as s
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.clients import vector_of
from tests.simulation.plain import record, summary
from tests.simulation.scripted import simulated


@known_bug("reembed_takes_back_no_rollup")
@simulated(nodes=1, builtin_workers=False)
async def test_a_roll_up_with_no_text_follows_a_parent_that_reembed_takes_back(shop):
    await shop.ask("put_settings", s.Settings(refresh_after_s=10))
    await shop.store(record("r", "hard", embedded=False))
    await shop.serve(refuses="hard")
    await shop.store(summary("top", ["r"]))
    await asyncio.sleep(1)
    [build] = need(await shop.lease("summary"), "a build without the parent's vector")
    await shop.ask("complete_jobs", s.CompleteJobs([s.JobResult(build.token, [s.JobOutput(vector=vector_of("v"))])]))
    await shop.reembed()
    assert [job.recipe for job in await shop.work(30)] == ["embed", "summary"]
