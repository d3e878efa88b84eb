"""Jobs that fail, workers that fail, and leases."""

import asyncio
import itertools
from collections import Counter

import pytest

from efface.api import schemas as s
from efface.base.errors import Refused
from tests.simulation.gateway import Gateway
from tests.simulation.plain import Plain, record, summary
from tests.simulation.scenarios import TENANT, scenario
from tests.simulation.scripted import simulated

POISON = "poison"


def dies_of(recipe):
    return lambda jobs: not any(POISON in given.text for job in jobs if job.recipe == recipe for given in job.inputs)


async def backlog(plain, **query):
    return await plain.ask("list_jobs", s.JobsQuery(**query))


@pytest.mark.parametrize("others", [0, 30], ids=["with no other work", "leased with others"])
@pytest.mark.parametrize("chunks", [1, 9])
def test_a_chunk_that_kills_its_worker_is_set_aside_alone_and_its_summary_comes_back(chunks, others):
    @scenario(shards=2, builtin_workers=False)
    async def script(clients):
        plain, texts = Plain(clients), [f"text {at}" for at in range(chunks)]
        bad, texts[chunks // 2] = plain.named_in(1, "bad"), POISON
        await plain.store(record(bad), record("gone", "gone"))
        await plain.store(summary("s", [bad, "gone"], "posted"))
        bystanders = [record(f"r{number}", f"other {number}", embedded=False) for number in range(others)]
        await plain.store(record(bad, *texts, embedded=False), *bystanders)
        await plain.erase("of gone")
        await plain.work(35, dies_of("embed"))
        whole = "\n".join(texts)
        hits = (await plain.ask("search", s.Search([1.0] * 8, k=100, kinds=["chunk"]))).hits
        assert {hit.text for hit in hits} == {*texts, *(each.chunks[0].text for each in bystanders)} - {POISON}
        assert await plain.text("s") == whole
        await plain.fail_over(1)
        await plain.store(record(bad, *texts, embedded=False, meta={"status": "closed"}))
        assert await backlog(plain) == s.Backlog(0, 1, [s.SetAside(TENANT, "embed", bad, [chunks // 2])], None)
        assert await plain.work(3) == []
        assert (await plain.ask("retry_jobs", s.RetryJobs(TENANT, ["another"]))).queued == 0
        assert (await plain.ask("retry_jobs", s.RetryJobs(TENANT, [bad]))).queued == 1
        assert [given.text for job in await plain.work(1) for given in job.inputs] == [POISON, whole]
        assert await backlog(plain) == s.Backlog(0, 0, [], None)

    script()


@scenario(shards=2, builtin_workers=False)
async def test_an_outage_of_all_workers_sets_nothing_aside_and_leaves_batches_whole(clients):
    plain, names = Plain(clients), [f"r{number}" for number in range(40)]
    await plain.store(*(record(name, name, f"{name} again", embedded=False) for name in names), record("p", "p"))
    await plain.store(summary("s", ["p"]))
    await plain.work(200, lambda _: False)
    assert (await backlog(plain)).set_aside == 0
    done = await plain.work(5)
    assert {len(job.inputs) for job in done if job.inputs[0].kind == "chunk"} == {2}
    assert (len(await plain.embedded()), await backlog(plain)) == (81, s.Backlog(0, 0, [], None))


@pytest.mark.parametrize("names", [("broken", "sound"), (None, None)], ids=["named", "sharing a token and no name"])
@pytest.mark.parametrize("is_busy", [False, True], ids=["taking turns", "while the sound one has other work"])
def test_a_broken_worker_beside_a_sound_one_sets_nothing_aside(names, is_busy):
    @scenario(builtin_workers=False)
    async def script(clients):
        plain, (broken, sound) = Plain(clients), names
        await plain.store(record("good", "good", embedded=False))
        await plain.lease(lease_s=2, worker=broken)
        await asyncio.sleep(2.1)
        for number in range(20):
            await plain.lease(lease_s=2, worker=broken)
            if is_busy:
                await plain.store(record(f"r{number}", "other", embedded=False))
            else:
                await asyncio.sleep(2.1)
            await plain.complete(*await plain.lease(lease_s=2, worker=sound))
            await asyncio.sleep(2.1)
        await plain.work(10)
        assert await backlog(plain) == s.Backlog(0, 0, [], None)
        assert "good" in await plain.embedded()

    script()


@scenario(builtin_workers=False)
async def test_a_bad_input_is_set_aside_though_a_broken_worker_runs_and_the_sound_one_dies_of_it(clients):
    plain, lives = Plain(clients), 0
    await plain.store(record("bad", POISON, embedded=False))
    for turn in range(200):
        if turn % 7 == 0:
            await plain.lease(lease_s=1, worker="broken")
        if dies_of("embed")(jobs := await plain.lease(lease_s=1, worker=f"life {lives}")):
            await plain.complete(*jobs)
        else:
            lives += 1
        await asyncio.sleep(0.3)
    assert (await backlog(plain)).set_aside == 1
    await plain.erase("of bad")


@scenario(builtin_workers=False)
async def test_a_worker_that_is_only_too_slow_sets_nothing_aside(clients):
    plain = Plain(clients)
    await plain.store(record("slow", "slow", embedded=False))
    for number in range(12):
        late = await plain.lease(lease_s=1)
        await asyncio.sleep(1.5)
        await plain.store(record(f"r{number}", "quick", embedded=False))
        for _ in range(2):
            await plain.complete(*(job for job in await plain.lease(lease_s=1) if job.inputs[0].text != "slow"))
        await plain.complete(*late)
        await asyncio.sleep(1.5)
    assert (await backlog(plain)).set_aside == 0


@scenario(builtin_workers=False)
async def test_a_rebuild_that_keeps_failing_is_set_aside_and_its_roll_up_goes_on_without_it(clients):
    plain = Plain(clients)
    await plain.store(record("bad", POISON), record("good", "good"), record("gone", "gone"))
    versions = await plain.store(summary("a", ["bad", "gone"], "posted"), summary("b", ["good", "gone"], "posted"))
    a, b = (s.Parent(artifact=name, version=version) for name, version in zip("ab", versions, strict=True))
    await plain.store(summary("top", [], "posted", a, b), summary("only", [], "posted", a))
    await plain.erase("of gone")
    await plain.work(30, dies_of("summary"))
    assert [await plain.text(name) for name in ("a", "only", "top")] == [None, None, "good"]
    await plain.fail_over(0)
    first = await backlog(plain, limit=1)
    second = await backlog(plain, limit=1, cursor=first.next)
    assert (first.set_aside, second.next) == (2, None)
    assert {each.artifact for each in first.inputs + second.inputs} == {"a", "only"}
    assert (await plain.ask("retry_jobs", s.RetryJobs())).queued == 2
    await plain.work(3)
    assert [await plain.text(name) for name in ("only", "top")] == [POISON, f"{POISON} + good"]


@scenario(builtin_workers=False)
async def test_an_erasure_takes_what_is_set_aside_off_the_list_and_queues_its_summary(clients):
    plain = Plain(clients)
    await plain.store(record("bad", POISON, embedded=False), record("good", "good"))
    await plain.store(summary("s", ["bad", "good"]))
    await plain.work(40, lambda jobs: dies_of("embed")(jobs) and dies_of("summary")(jobs))
    assert (await backlog(plain)).set_aside == 2
    await asyncio.sleep(15)
    assert any("set aside" in warning for warning in (await plain.ask("cluster")).warnings)
    await plain.erase("of bad")
    assert (await backlog(plain)).inputs == []
    await plain.work(5)
    assert await plain.text("s") == "good"


async def statuses(plain, name, request):
    return [outcome.status for outcome in (await plain.ask(name, request)).results]


@scenario(builtin_workers=False)
async def test_a_lease_can_be_extended_until_it_is_lost_or_given_back(clients):
    plain = Plain(clients)
    await plain.store(*(record(name, name, embedded=False) for name in ("kept", "lapsed", "erased", "failed")))
    kept, *rest = jobs = await plain.lease(lease_s=20)
    await plain.erase("of erased")
    assert await statuses(plain, "fail_jobs", s.FailJobs([jobs[3].token])) == ["released"]
    await asyncio.sleep(1.5)
    assert await plain.complete(*await plain.lease()) == ["stored"]
    for _ in range(4):
        assert await statuses(plain, "extend_leases", s.ExtendLeases([kept.token], 20)) == ["extended"]
        await asyncio.sleep(15)
    lost = await statuses(plain, "extend_leases", s.ExtendLeases([job.token for job in rest]))
    assert "extended" not in lost
    assert [job.inputs[0].text for job in await plain.lease(lease_s=1)] == ["lapsed"]
    assert await plain.complete(kept) == ["stored"]
    with pytest.raises(Refused, match="3600"):
        await plain.ask("extend_leases", s.ExtendLeases([kept.token], 3601))


@scenario(shards=2, builtin_workers=False)
async def test_revoking_a_token_ends_its_leases_and_no_others(clients):
    world, plain = clients.world, Plain(clients)
    await plain.store(*(record(f"r{number}", "text", embedded=False) for number in range(20)))
    issued, others = await plain.ask("create_token", s.NewToken("worker")), await plain.lease(lease_s=3600)
    process, service = next(iter(world.machines["n1"].services.values()))
    asking = Gateway(service).ask("lease_jobs", issued.token.encode(), "", "", s.Lease(["embed"], 16, 3600))
    theirs = (await world.loop.start(process, asking)).jobs
    await plain.ask("revoke_token", id=issued.id)
    again = await plain.lease()
    assert await plain.complete(*theirs) == ["expired"] * 4
    assert await plain.complete(*again, *others) == ["stored"] * 20


@scenario(builtin_workers=False)
async def test_a_result_with_only_text_is_served_and_then_embedded(clients):
    plain = Plain(clients)
    await plain.store(record("r", "text"))
    await plain.store(summary("s", ["r"]))
    [job] = await plain.lease("summary")
    await plain.ask("complete_jobs", s.CompleteJobs([s.JobResult(job.token, [s.JobOutput("only text")])]))
    built = await plain.ask("get_artifact", id="s")
    await plain.store(summary("top", [], None, s.Parent(artifact="s", version=built.version)))
    assert await plain.complete(*await plain.lease("summary")) == ["stored"]  # no embedder runs, so it does not wait
    [job, rebuild] = await plain.work(1)
    assert job.inputs == [s.JobInput("only text", None, "summary", artifact="s", version=built.version)]
    assert [(given.artifact, given.vector is not None) for given in rebuild.inputs] == [("s", True)]
    embedded = await plain.ask("get_artifact", id="s")
    assert (built.vector, embedded.version, len(embedded.vector)) == (None, built.version, 8)


@scenario(shards=2, builtin_workers=False)
async def test_inputs_come_in_the_declared_order_with_their_ids_and_kinds(clients):
    plain = Plain(clients)
    await plain.store(*(record(name, name) for name in "123456789"))
    versions = await plain.store(summary("x", ["1"], "x"), summary("y", ["2"], "y"))
    x, y = (s.Parent(artifact=name, version=version) for name, version in zip("xy", versions, strict=True))
    nine, three, seven, five = (s.Parent(record=name) for name in "9375")
    for parents in [nine, three, five, seven], [y, nine, five, three, x, seven]:
        await plain.store(s.Artifact(f"s{len(parents)}", "summary", parents, "summary"))
        [job] = await plain.work(1)
        assert [(given.record, given.artifact) for given in job.inputs] == [(p.record, p.artifact) for p in parents]
    assert [given.kind for given in job.inputs[:2]] == ["summary", "record"]
    await plain.erase("of 5")
    await plain.work(5)
    assert (await plain.text("s4"), await plain.text("s6")) == ("9 + 3 + 7", "y + 9 + 3 + x + 7")


@scenario(nodes=1, builtin_workers=False)
async def test_an_outage_sets_nothing_aside_though_many_workers_were_sound_before_it(clients):
    plain, workers = Plain(clients), [f"worker {number}" for number in range(12)]
    for worker in workers:
        await plain.store(*(record(f"{worker} {at}", "text", embedded=False) for at in range(4)))
        assert await plain.complete(*await plain.lease(worker=worker)) == ["stored"] * 4
    await plain.store(record("good", "good", embedded=False))
    for worker in workers * 2:
        await plain.lease(lease_s=1, worker=worker)
        await asyncio.sleep(1.1)
    await plain.serve()
    assert "good" in await plain.embedded()


@pytest.mark.parametrize("is_busy", [False, True], ids=["with no other work", "leased with others"])
def test_a_bad_input_is_set_aside_by_workers_that_live_for_one_lease(is_busy):
    @scenario(nodes=1, builtin_workers=False)
    async def script(clients):
        plain = Plain(clients)
        await plain.store(record("bad", POISON, embedded=False))
        for run in range(40):
            if is_busy:
                await plain.store(record(f"r{run}", "other", embedded=False))
            for job in await plain.lease(lease_s=1, worker=f"run {run}"):
                if job.inputs[0].text == POISON:
                    await plain.ask("fail_jobs", s.FailJobs([job.token]))
                else:
                    await plain.complete(job)
            await asyncio.sleep(1.1)
        assert await plain.set_aside() == {"bad"}
        await plain.erase("of bad")

    script()


@scenario(nodes=1, builtin_workers=False)
async def test_a_bad_input_is_set_aside_in_a_quiet_tenant_by_a_worker_that_cannot_do_probes(clients):
    plain = Plain(clients)
    await plain.store(record("bad", POISON, embedded=False))
    for turn in range(160):
        if turn % 10 == 0:
            await plain.store(record(f"r{turn}", "good", embedded=False))
        for job in await plain.lease(lease_s=1, worker="picky"):
            if job.inputs[0].text == "good":
                await plain.complete(job)
            else:
                await plain.ask("fail_jobs", s.FailJobs([job.token]))
        await asyncio.sleep(0.2)
    assert await plain.set_aside() == {"bad"}
    await plain.erase("of bad")


@scenario(nodes=1, builtin_workers=False)
async def test_a_worker_whose_model_fails_every_second_call_gets_no_sound_input_set_aside(clients):
    plain, calls = Plain(clients), itertools.count()
    await plain.store(record("first", "good", embedded=False))
    await plain.complete(*await plain.lease(worker="flaky"))
    await plain.store(record("sound", "good", embedded=False))
    has_failed = 0
    for _ in range(400):
        for job in await plain.lease(lease_s=1, worker="flaky"):
            if has_failed < 2 or next(calls) % 2:
                has_failed += 1
                await plain.ask("fail_jobs", s.FailJobs([job.token]))
            else:
                await plain.complete(job)
        await asyncio.sleep(0.2)
    assert not await plain.set_aside()


@scenario(nodes=1, builtin_workers=False)
async def test_a_worker_that_fails_every_second_call_gets_no_input_of_a_busy_tenant_set_aside(clients):
    plain, calls = Plain(clients), itertools.count()
    for turn in range(1200):
        if turn % 2 == 0 and turn < 400:
            await plain.store(record(f"r{turn}", "good", embedded=False))
        jobs = await plain.lease(lease_s=1, worker="flaky")
        if jobs and next(calls) % 2:
            await plain.ask("fail_jobs", s.FailJobs([job.token for job in jobs]))
        elif jobs:
            await plain.complete(*jobs)
        await asyncio.sleep(0.2)
    assert not await plain.set_aside()


@pytest.mark.parametrize("name", ["flaky", None])
def test_a_flaky_worker_whose_probes_fall_on_its_bad_turns_gets_no_input_set_aside(name):
    @scenario(nodes=1, builtin_workers=False)
    async def script(clients):
        """Its other mistakes are all that tells it from a sound worker with a bad input."""
        plain, tries = Plain(clients), Counter()
        await plain.store(record("unlucky", "unlucky", embedded=False))
        for turn in range(600):
            if turn % 2 == 0:
                await plain.store(record(f"r{turn}", f"good {turn % 8} {turn}", embedded=False))
            for job in await plain.lease(lease_s=1, worker=name):
                tries[text := job.inputs[0].text] += 1
                if text.startswith("good") and (tries[text] > 1 or not text.startswith("good 0")):
                    await plain.complete(job)
                else:
                    await plain.ask("fail_jobs", s.FailJobs([job.token]))
            await asyncio.sleep(0.2)
        assert tries["unlucky"] > 5 and not await plain.set_aside()

    script()


@pytest.mark.parametrize("says_so", [True, False], ids=["failing its jobs", "dropping them"])
def test_a_broken_worker_that_always_asks_first_keeps_no_job_from_a_sound_one(says_so):
    @scenario(nodes=1, builtin_workers=False)
    async def script(clients):
        plain = Plain(clients)
        await plain.store(*(record(f"r{number}", "text", embedded=False) for number in range(40)))
        await plain.complete(*await plain.lease(worker="sound"))
        for turn in range(40):
            while jobs := await plain.lease(lease_s=2, worker="broken"):
                if says_so:
                    await plain.ask("fail_jobs", s.FailJobs([job.token for job in jobs]))
            if turn == 5:
                await plain.store(record("new", "text", embedded=False))
            await plain.complete(*await plain.lease(worker="sound"))
            await asyncio.sleep(0.5)
        assert await backlog(plain) == s.Backlog(0, 0, [], None)

    script()


@scenario(nodes=1, builtin_workers=False)
async def test_a_sound_worker_is_not_doubted_for_doing_the_good_half_of_what_it_has_failed(clients):
    plain, texts = Plain(clients), [f"text {at}" for at in range(15)]
    await plain.store(record("long", *texts, POISON, embedded=False))
    await plain.serve(refuses=POISON)
    assert (await plain.set_aside(), await plain.embedded()) == ({"long"}, set(texts))
    await plain.ask("retry_jobs", s.RetryJobs())
    await plain.serve()


@pytest.mark.parametrize(("change", "is_set_aside"), [("appended", True), ("rewritten", False)])
@simulated(nodes=1)
async def test_a_bad_build_keeps_its_strikes_while_another_parent_only_gains_chunks(shop, change, is_set_aside):
    await shop.store(record("bad", POISON), record("busy", "reply"))
    await shop.store(summary("s", ["bad", "busy"]))
    for turn in range(1, 200):
        await shop.store(record("busy", *(["reply"] * turn if change == "appended" else ["reply" + "!" * turn])))
        for job in await shop.lease("summary", lease_s=1):
            if job.inputs[0].kind == "probe":
                await shop.complete(job)
            else:
                await shop.ask("fail_jobs", s.FailJobs([job.token]))
        await asyncio.sleep(0.2)
    assert await shop.is_set_aside("s") == is_set_aside
