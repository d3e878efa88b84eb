"""A build that went on without a parent's embedding follows once that is taken back."""

import asyncio

import pytest

from efface.api import schemas as s
from tests.simulation.clients import vector_of
from tests.simulation.plain import Plain, record, summary
from tests.simulation.scenarios import scenario
from tests.simulation.scripted import simulated

NOTE = s.Artifact("parent", "note", [s.Parent(record="r")], text="hard")


async def with_a_parent_set_aside(plain, parent):
    """Returns its name, and the leased rebuild of `top`, which has gone on without its vector."""
    await plain.store(record("r", "text"))
    if parent == "artifact":
        name = NOTE.id
        [version] = await plain.store(s.Artifact(name, "note", NOTE.parents, text="hard", vector=vector_of("old")))
        await plain.store(summary("top", [], None, s.Parent(artifact=name, version=version)))
    else:
        name = plain.named_in(plain.world.etcd.state.tenants[plain.world.digests.tenant(plain.tenant)].shards[parent])
        await plain.store(s.Record(name, ["ada"], [s.Chunk("hard", vector_of("old"))]))
        await plain.store(summary("top", [name]))
    [first] = await plain.work(3)
    await plain.reembed(rebuild=True)
    for _ in range(1000):
        for job in await plain.lease(lease_s=3600):
            if job.recipe == "summary":
                assert await plain.set_aside() == {name}
                assert first.inputs[0].vector and job.inputs[0].vector is None
                return name, job
            if job.inputs[0].text == "hard":
                await plain.ask("fail_jobs", s.FailJobs([job.token]))
            else:
                await plain.complete(job)
        await asyncio.sleep(0.25)
    raise AssertionError("the roll-up is never offered")


async def with_a_note_to_embed(plain):
    """Returns the version of one that waits for its first vector, since its build gave only text."""
    await plain.store(s.Artifact(NOTE.id, "note", NOTE.parents, "note"))
    while not (builds := await plain.lease("note")):
        for job in await plain.lease("embed"):
            await plain.complete(job)
        await asyncio.sleep(0.25)
    await plain.ask("complete_jobs", s.CompleteJobs([s.JobResult(builds[0].token, [s.JobOutput(NOTE.text)])]))
    return (await plain.ask("get_artifact", id=NOTE.id)).version


async def retry(plain, _):
    await plain.ask("retry_jobs", s.RetryJobs())


async def post_again(plain, _):
    await plain.store(NOTE)


async def give_a_vector(plain, name):
    await plain.store(s.Record(name, ["ada"], [s.Chunk("hard", vector_of("hard"))]))
    await plain.ask("put_settings", s.Settings(refresh_after_s=10))


@pytest.mark.parametrize("is_under_way", [False, True])
@pytest.mark.parametrize(
    ("parent", "cure"), [("artifact", retry), ("artifact", post_again), (0, retry), (1, retry), (1, give_a_vector)]
)
def test_a_roll_up_follows_a_parent_that_is_embedded_after_a_retry(parent, cure, is_under_way):
    @scenario(shards=2, builtin_workers=False)
    async def script(clients):
        plain = Plain(clients)
        name, build = await with_a_parent_set_aside(plain, parent)
        if not is_under_way:
            assert await plain.complete(build) == ["stored"]
        await cure(plain, name)
        done = await plain.work(15)
        if is_under_way:
            assert await plain.complete(build) == ["expired"]
        [rebuild] = [job for job in done + await plain.work(30) if job.recipe == "summary"]
        assert rebuild.inputs[0].vector != build.inputs[0].vector

    script()


@pytest.mark.parametrize("parent", ["record", "artifact"])
@pytest.mark.parametrize("cure", ["retry", "reembed"])
def test_a_roll_up_waits_for_a_first_vector_that_is_taken_back_though_no_worker_has_asked(parent, cure):
    @scenario(builtin_workers=False)
    async def script(clients):
        plain = Plain(clients)
        await plain.ask("put_settings", s.Settings(refresh_after_s=10))
        await plain.store(
            record("r", "text"), record("other", "hard" if parent == "record" else "easy", embedded=False)
        )
        version = await with_a_note_to_embed(plain)
        above = s.Parent(record="other") if parent == "record" else s.Parent(artifact=NOTE.id, version=version)
        await plain.store(summary("top", [], None, above))
        while len(await plain.set_aside()) < (2 if parent == "record" else 1) or not await plain.text("top"):
            assert clients.world.loop.now_s < 300
            for job in await plain.lease():
                if job.recipe == "embed" and job.inputs[0].text == "hard":
                    await plain.ask("fail_jobs", s.FailJobs([job.token]))
                else:
                    await plain.complete(job)
            await asyncio.sleep(0.25)
        assert await plain.text("top") == "hard"
        await plain.fail_over(0)
        if cure == "reembed":  # which needs no build
            await plain.reembed()
            await plain.work(30, lambda jobs: all(job.recipe == "embed" for job in jobs))
            assert await plain.ask("list_jobs", s.JobsQuery()) == s.Backlog(0, 0, [], None)
            assert (await plain.ask("get_artifact", id=NOTE.id)).vector
            return
        await retry(plain, "")
        for _ in range(20):
            assert await plain.lease("summary") == []
            await asyncio.sleep(1)
        [rebuild] = [job for job in await plain.work(30) if job.recipe == "summary"]
        assert rebuild.inputs[0].vector

    script()


@pytest.mark.parametrize("is_under_way", [False, True])
@pytest.mark.parametrize("parent", ["record", "artifact"])
def test_a_roll_up_with_no_text_follows_a_parent_that_reembed_takes_back(parent, is_under_way):
    @simulated(nodes=1, builtin_workers=False)
    async def script(shop):
        await shop.store(record("r", "hard" if parent == "record" else "easy", embedded=False))
        above = s.Parent(record="r")
        if parent == "artifact":
            above = s.Parent(artifact=NOTE.id, version=await with_a_note_to_embed(shop))
        await shop.serve(refuses="hard")
        assert await shop.set_aside() == {above.record or above.artifact}
        await shop.store(summary("worded", [], None, above))
        await shop.work(3)
        await shop.store(s.Record("r", ["bob"], [s.Chunk("hard" if parent == "record" else "easy")]))  # no new text
        await shop.store(summary("top", [], None, above))
        await asyncio.sleep(1)
        [build] = await shop.lease("summary", lease_s=3600)
        if not is_under_way:
            result = s.JobResult(build.token, [s.JobOutput(vector=vector_of("v"))])
            await shop.ask("complete_jobs", s.CompleteJobs([result]))
        await shop.reembed()
        [rebuild] = [job for job in await shop.work(30) if job.recipe == "summary"]  # and none of `worded`
        assert rebuild.inputs[0].vector
        assert not build.inputs[0].vector

    script()
