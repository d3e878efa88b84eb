"""Vectors of an old model that outlive `reembed`."""

from efface.api import schemas as s
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.clients import vector_of
from tests.simulation.plain import Plain, record, summary
from tests.simulation.scenarios import scenario


@known_bug("rollup_keeps_old_model_after_retry")
def test_a_roll_up_follows_a_parent_that_is_embedded_after_a_retry():
    @scenario(nodes=1, builtin_workers=False)
    async def script(clients):
        plain = Plain(clients)
        await plain.store(record("r", "text"))
        note = s.Artifact("n", "note", [s.Parent(record="r")], text="hard", vector=vector_of("old"))
        [version] = await plain.store(note)
        await plain.store(summary("top", [], None, s.Parent(artifact="n", version=version)))
        [first] = need(await plain.work(3), "the first build")
        await plain.reembed(rebuild=True)
        done = await plain.work(60, lambda jobs: all(j.recipe != "embed" or j.inputs[0].text != "hard" for j in jobs))
        need(await plain.set_aside() == {"n"}, "the note set aside")
        await plain.ask("retry_jobs", s.RetryJobs())
        done += await plain.work(30)
        last = need([job for job in done if job.recipe == "summary"], "a rebuild")[-1]
        assert last.inputs[0].vector != first.inputs[0].vector

    script()
