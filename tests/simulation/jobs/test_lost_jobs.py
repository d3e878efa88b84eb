"""No job is lost, ends in a stale result, or stays set aside once its cause is gone."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from efface.engine import slice as slice_
from tests.simulation.clients import vector_of
from tests.simulation.plain import Plain, record, summary
from tests.simulation.scenarios import scenario
from tests.simulation.scripted import reach, simulated, within

BAD = "unreadable"
alone = scenario(nodes=1, builtin_workers=False)


async def parent(plain, name):
    return s.Parent(artifact=name, version=(await plain.ask("get_artifact", id=name)).version)


@alone
async def test_reembed_ends_the_lease_of_a_record(clients):
    plain = Plain(clients)
    await plain.store(record("r", "text", embedded=False))
    [old] = await plain.lease(lease_s=3600)
    await plain.reembed()
    assert await plain.complete(old) == ["expired"]
    assert await plain.complete(*await plain.lease()) == ["stored"]


@pytest.mark.parametrize("rebuild", [False, True])
@pytest.mark.parametrize("job", ["first build", "rebuild after an erasure", "embedding"])
def test_reembed_ends_the_lease_of_an_artifact(job, rebuild):
    @alone
    async def script(clients):
        plain = Plain(clients)
        await plain.store(record("r", "text"), record("gone", "gone"))
        await plain.store(summary("s", ["r", "gone"], None if job == "first build" else "posted"))
        if job == "embedding":
            await plain.reembed()
        elif job != "first build":
            await plain.erase("of gone")
            await asyncio.sleep(5)
        old = await plain.lease(lease_s=3600)
        await plain.reembed(rebuild)
        assert set(await plain.complete(*old)) == {"expired"}
        await plain.serve()
        assert await plain.text("s")

    script()


@alone
async def test_a_lease_that_has_run_out_does_not_swallow_the_next_job(clients):
    plain = Plain(clients)
    for name in "ab":  # a sweep of old leases may save one of them
        await plain.store(record(name, "text", embedded=False))
        await plain.lease(lease_s=1)
        await plain.store(record(name, "text"))
        await asyncio.sleep(1.2)
        assert await plain.lease() == []
        await plain.reembed()
        await plain.serve()
        assert (await plain.ask("list_jobs", s.JobsQuery())).waiting == 0


@pytest.mark.parametrize("recipe", ["embed", "summary"])
def test_failures_of_old_text_are_not_held_against_new_text(recipe):
    @alone
    async def script(clients):
        plain = Plain(clients)

        async def post(name):
            await plain.store(record(name, BAD, embedded=recipe != "embed"))
            if recipe != "embed":
                await plain.store(summary(f"of {name}", [name]))

        await post("first")
        fatal = await plain.serve(BAD)
        await post("second")
        await plain.serve(BAD, failures=fatal)
        await plain.store(record("second", "mended", embedded=recipe != "embed"))
        await plain.ask("condense")
        await plain.serve(BAD)
        assert not {"second", "of second"} & await plain.set_aside()
        await plain.erase("of first")

    script()


@pytest.mark.parametrize("cure", ["retry", "post", "post with text", "edit", "reembed"])
def test_roll_ups_regain_a_summary_that_they_went_on_without(cure):
    @alone
    async def script(clients):
        plain, text = Plain(clients), "mended" if cure == "edit" else BAD
        await plain.store(record("bad", BAD), record("good", "good"), record("gone", "gone"))
        await plain.store(summary("a", ["bad", "gone"], "posted"), summary("b", ["good"], "good"))
        a, b = await parent(plain, "a"), await parent(plain, "b")
        await plain.store(summary("top", [], "posted", a, b), summary("only", [], "posted", a))
        await plain.erase("of gone")
        await plain.serve(BAD)
        assert (await plain.set_aside(), await plain.text("top")) == ({"a", "only"}, "good")
        if cure == "retry":
            await plain.ask("retry_jobs", s.RetryJobs(plain.tenant, artifacts=["a"]))
        elif cure == "edit":
            await plain.store(record("bad", text))
            await plain.ask("condense")
        elif cure == "reembed":
            await plain.reembed()
        else:
            await plain.store(summary("a", ["bad"], None if cure == "post" else text))
        await plain.serve()
        assert [await plain.text(name) for name in ("a", "only", "top")] == [text, text, f"{text} + good"]

    script()


@alone
async def test_reembed_keeps_a_rebuild_that_is_set_aside(clients):
    plain = Plain(clients)
    await plain.store(record("r", "card number"))
    await plain.store(summary("s", ["r"], "card number"))
    await plain.store(record("r", BAD))
    await plain.ask("condense")
    await plain.serve(BAD)
    assert "s" in await plain.set_aside()
    await plain.reembed()
    await plain.serve()
    assert await plain.text("s") == BAD


@pytest.mark.parametrize("rebuild", [False, True])
def test_reembed_embeds_an_artifact_whose_rebuild_keeps_failing(rebuild):
    @alone
    async def script(clients):
        plain = Plain(clients)
        await plain.store(record("r", "card number"))
        await plain.store(
            s.Artifact("s", "summary", [s.Parent(record="r")], "summary", "posted", vector_of("old model"))
        )
        await plain.store(record("r", BAD))
        await plain.ask("condense")

        def can_do(jobs):
            return all(job.recipe == "embed" or job.inputs[0].text != BAD for job in jobs)

        await plain.work(40, can_do)
        assert "s" in await plain.set_aside()
        await plain.reembed(rebuild)
        await plain.work(60, can_do)
        new = np.array(vector_of("posted"))
        assert (await plain.ask("get_artifact", id="s")).vector == pytest.approx(new / np.linalg.norm(new), abs=1e-5)
        assert "s" in await plain.set_aside()
        await plain.ask("retry_jobs", s.RetryJobs())
        await plain.serve()
        assert (await plain.text("s"), await plain.set_aside()) == (BAD, set())

    script()


@pytest.mark.parametrize("event", ["it has no vector", "a record is edited", "a parent is built"])
def test_reembed_embeds_the_text_whatever_has_queued_the_build_that_fails(event):
    @alone
    async def script(clients):
        plain, above = Plain(clients), s.Parent(record="r")
        await plain.store(record("r", BAD if event == "a parent is built" else "card number"))
        if event == "a parent is built":
            await plain.store(s.Artifact("p", "summary", [above], "daily", "card number", vector_of("p")))
            above = await parent(plain, "p")
        vector = None if event == "it has no vector" else vector_of("old model")
        await plain.store(s.Artifact("s", "summary", [above], "summary", "posted", vector))
        if vector:
            await plain.reembed()
        if event == "a parent is built":
            await plain.store(record("r", BAD, meta={"is": "changed"}))
            await plain.store(s.Artifact("p", "summary", [s.Parent(record="r")], "daily"))
            await plain.complete(*(job for job in await plain.lease("embed") if job.inputs[0].text == BAD))
            await asyncio.sleep(1)
            assert await plain.complete(*await plain.lease("daily")) == ["stored"]
        else:
            await plain.store(record("r", BAD))
            await plain.ask("condense")
        if not vector:
            await plain.reembed()
        await plain.work(90, lambda jobs: all(job.recipe == "embed" or job.inputs[0].text != BAD for job in jobs))
        new = np.array(vector_of("posted"))
        assert (await plain.ask("get_artifact", id="s")).vector == pytest.approx(new / np.linalg.norm(new), abs=1e-5)
        assert "s" in await plain.set_aside()
        await plain.ask("retry_jobs", s.RetryJobs())
        await plain.serve()

    script()


@pytest.mark.parametrize("event", ["reembed", "post"])
@pytest.mark.parametrize("is_mended", [False, True])
def test_a_build_that_waits_to_be_set_aside_is_tried_again(event, is_mended):
    @alone
    async def script(clients):
        plain = Plain(clients)
        await plain.store(record("r", BAD))
        await plain.store(summary("s", ["r"], "posted"))
        await plain.reembed(rebuild=True)

        def can_do(jobs):
            return all(job.recipe == "embed" or job.inputs[0].text != BAD for job in jobs)

        await plain.complete(*await plain.lease("embed"))
        while not await plain.lease("embed", lease_s=2):  # the embedding in place of the build
            if (jobs := await plain.lease("summary", lease_s=2)) and can_do(jobs):
                await plain.complete(*jobs)
            await asyncio.sleep(0.25)
        text_only = replace(summary("s", ["r"], "posted"), vector=None)  # with a vector it would be new content
        await (plain.reembed() if event == "reembed" else plain.store(text_only))
        await plain.work(60, lambda jobs: is_mended or can_do(jobs))
        assert (await plain.text("s"), await plain.set_aside()) == ((BAD, set()) if is_mended else ("posted", {"s"}))
        assert not (await plain.ask("list_jobs", s.JobsQuery())).waiting
        await plain.ask("retry_jobs", s.RetryJobs())
        await plain.serve()

    script()


@pytest.mark.parametrize("change", ["meta", "appended"])
def test_the_same_post_again_keeps_a_summary_until_it_is_rebuilt(change):
    @alone
    async def script(clients):
        plain = Plain(clients)
        await plain.store(record("r", "text"))
        await plain.store(summary("s", ["r"]))
        await plain.serve()
        await plain.store(record("r", "text", meta={"n": 1}) if change == "meta" else record("r", "text", "more"))
        await plain.store(summary("s", ["r"]))
        assert await plain.text("s") == "text"
        await plain.serve()
        assert await plain.text("s") == await plain.text("r")

    script()


@alone
async def test_the_same_post_with_text_queues_what_is_set_aside(clients):
    plain = Plain(clients)
    await plain.store(record("r", "text"))
    await plain.store(post := summary("s", ["r"], BAD))
    await plain.reembed()
    await plain.serve(BAD)
    assert await plain.set_aside() == {"s"}
    await plain.store(replace(post, vector=None))
    assert await plain.complete(*await plain.lease()) == ["stored"]


@alone
async def test_new_text_of_a_parent_artifact_queues_a_build_that_is_set_aside(clients):
    plain = Plain(clients)
    await plain.store(record("r", "text"))
    await plain.store(summary("s", ["r"], BAD))
    await plain.store(summary("top", [], None, await parent(plain, "s")))
    await plain.serve(BAD)
    await plain.store(summary("s", ["r"], "mended"))
    await plain.serve(BAD)
    assert await plain.text("top") == "mended"


@pytest.mark.parametrize("stores", [1, 2])
def test_calls_for_two_recipes_in_turn_starve_no_tenant(stores):
    @scenario(nodes=1, shards=2, stores=stores, builtin_workers=False)
    async def script(clients):
        tenants = [Plain(clients, name) for name in "ab"]
        for plain in tenants:
            await plain.store(*(record(f"r{number}", "text", embedded=False) for number in range(100)))
        assert tenants[0].shards[0] is not tenants[1].shards[0]
        served = set()
        for _ in range(4):
            served |= {job.tenant for job in await plain.lease("embed", lease_s=1)}
            await plain.lease("summary")
        assert served == {"a", "b"}

    script()


@alone
async def test_an_edit_queues_a_first_build_that_is_set_aside(clients):
    plain = Plain(clients)
    await plain.ask("put_settings", {"refresh_after_s": 4})
    await plain.store(record("r", BAD))
    await plain.store(summary("s", ["r"]))
    await plain.serve(BAD)
    assert await plain.set_aside() == {"s"}
    await plain.store(record("r", "mended"))
    await plain.work(4)
    assert await plain.text("s") == "mended"


@scenario(shards=2, builtin_workers=False)
async def test_the_end_of_a_wait_for_a_record_does_not_end_a_lease(clients):
    plain = Plain(clients)
    await plain.store(record("r", "text", embedded=False), record("other", "other"))
    await plain.store(summary("s", ["r"]))
    assert await plain.lease("summary") == []
    await plain.store(summary("s", ["other"]))
    [build] = await plain.lease("summary")
    await plain.complete(*await plain.lease("embed"))
    await asyncio.sleep(1)
    assert await plain.lease("summary") == []
    assert await plain.complete(build) == ["stored"]


@pytest.mark.parametrize("hangs", [False, True], ids=["its nodes are dead", "its nodes are silent"])
def test_builds_that_wait_for_a_lost_shard_hold_up_no_other_job_and_go_on_when_it_is_back(hangs):
    @scenario(nodes=7, shards=8, builtin_workers=False, audit_pause_s=3600.0)
    async def script(clients):
        world, names = clients.world, [f"r{number}" for number in range(40)]
        large, small = Plain(clients), [Plain(clients, f"small {number}") for number in range(8)]
        for plain in large, *small:
            await plain.store(*(record(name, "text") for name in names))
        await large.store(*(summary(f"s{number}", names) for number in range(30)))
        lost = next(set(one.members) for one in large.shards if large.shards[0].primary not in one.members)
        machines = [world.machines[name] for name in sorted(lost)]
        for machine in machines:
            machine.kill(power=hangs)
        await asyncio.sleep(20)
        small = [plain for plain in small if set(plain.shards[0].members) - lost]
        for plain in small:
            await plain.store(record("new", "new", embedded=False))
        assert len(small) >= 4
        end_s = world.loop.now_s + 60
        while world.loop.now_s < end_s:
            if jobs := await large.lease():
                await large.complete(*jobs)
            await asyncio.sleep(0.25)
        assert [plain.tenant for plain in small if "new" not in await plain.embedded()] == []
        for machine in machines:
            machine.start()
        await large.work(30)
        assert all([await large.text(f"s{number}") for number in range(30)])

    script()


@pytest.mark.parametrize("shard", [0, 1])
@pytest.mark.parametrize("is_first", [False, True], ids=["a rebuild", "a first build"])
def test_the_same_post_during_a_build_gets_another_for_what_was_appended(is_first, shard):
    @scenario(shards=2, builtin_workers=False)
    async def script(clients):
        plain = Plain(clients)
        name = plain.named_in(shard)
        await plain.store(record(name, "text"))
        await plain.store(summary("s", [name]))
        if not is_first:
            await plain.serve()
            await plain.store(record(name, "text", meta={"n": 1}))
            await plain.store(summary("s", [name]))
        [build] = await plain.lease("summary")
        await plain.store(record(name, "text", "reply"))
        await plain.store(summary("s", [name]))
        assert await plain.complete(build) == ["stored"]
        await plain.serve()
        assert await plain.text("s") == "text\nreply"

    script()


@pytest.mark.parametrize("rebuild", [False, True])
def test_reembed_embeds_a_roll_up_that_has_no_parent_left(rebuild):
    @alone
    async def script(clients):
        plain = Plain(clients)
        await plain.store(record("ada", "ada"), record("ben", "ben"))
        await plain.store(summary("day", ["ada"], "ada"))
        await plain.store(summary("week", [], "week", await parent(plain, "day")))
        await plain.reembed(rebuild=True)
        await plain.store(summary("day", ["ben"], "ben"))
        await plain.erase("of ben")
        await plain.serve()
        assert await plain.set_aside() == {"week"}
        await plain.reembed(rebuild)
        assert "week" in [given.text for job in await plain.work(15) for given in job.inputs]
        assert await plain.text("week") == "week"

    script()


@pytest.mark.parametrize("is_eager", [False, True])
def test_no_roll_up_stays_built_from_a_vector_that_reembed_replaces(is_eager, monkeypatch):
    """An eager worker builds while the artifacts are still being queued."""
    monkeypatch.setattr(slice_, "STEP_ITEMS", 1)

    @alone
    async def script(clients):
        plain, built_from = Plain(clients), {}

        async def build():
            while jobs := await plain.lease("summary"):
                built_from.update((given.text, given.vector) for job in jobs for given in job.inputs)
                await plain.complete(*jobs)

        await plain.store(record("r", "text"))
        for name in "abcdefgh":
            await plain.store(s.Artifact(name, "note", [s.Parent(record="r")], text=name, vector=vector_of("old")))
            await plain.store(summary(f"of {name}", [], None, await parent(plain, name)))
        await build()
        old, queuing = dict(built_from), asyncio.ensure_future(plain.reembed(rebuild=True))
        while is_eager and not queuing.done():
            await build()
        await queuing
        await build()
        while jobs := await plain.lease("embed"):
            await plain.complete(*jobs)
        await build()
        assert (await plain.ask("list_jobs", s.JobsQuery())).waiting == 0
        assert len(old) == 8
        assert not old.items() & built_from.items()

    script()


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
