"""`reembed` with `keep_serving`: a tenant has two models until the change is finished or cancelled."""

import asyncio
import random
from unittest.mock import patch

import msgspec
import numpy as np
import pytest

from efface.api import schemas as s
from efface.base.errors import Refused
from efface.base.items import Chunk
from efface.base.tasks import attempt
from efface.chaos.models import vector
from efface.engine import renewing, verify
from efface.engine.index.arena import Arena
from efface.engine.index.writer import SliceIndex
from efface.server.cache import STALE_S
from tests.set_up import need
from tests.simulation.bundling import Backup
from tests.simulation.folders import restore_folders
from tests.simulation.jobs.test_model_changes import (
    LARGER,
    NAMES,
    OLD,
    SAME_SIZE,
    complete,
    each_size,
    fail_over,
    fill,
    lease,
    records,
    restart,
    restore,
    search,
    spread,
)
from tests.simulation.jobs.test_model_changes import finish as work_until_whole
from tests.simulation.policies.test_holds import hold
from tests.simulation.scripted import losing_writes, reach, simulated, within

TEXTS = {*NAMES, "posted", "built"}  # what `fill` stores, but for the roll-up, which has only a vector


async def begin(shop, model, **more):
    return await shop.ask("reembed", s.Reembed(model=model, dim=len(vector(model)), keep_serving=True, **more))


async def finish(shop, model, force=False):
    return await shop.ask("finish_reembed", s.FinishReembed(model, force))


async def progress(shop):
    coming = (await shop.ask("get_tenant")).next_model
    return coming.done, coming.total


async def embed(shop, model, but=0):
    async def step():
        if jobs := await lease(shop, model):
            assert {job.recipe for job in jobs} == {"embed"}, "recipes stay with the old workers"
            await complete(shop, model, jobs)
        done, total = await progress(shop)
        return done + but == total

    assert await within(120, step, 0.05), await progress(shop)


async def write(shop, model, *items, named=True):
    kind = (
        ("write_records", s.WriteRecords) if isinstance(items[0], s.Record) else ("write_artifacts", s.WriteArtifacts)
    )
    reply = await shop.ask(kind[0], kind[1](list(items), model=model if named else None))
    assert {result.status for result in reply.results} == {"stored"}
    await asyncio.sleep(STALE_S)


async def refusal(call):
    with pytest.raises(Refused) as caught:
        await call
    return caught.value.status, caught.value.code


async def everywhere(shop, model, named=True):
    """The one answer that all nodes give."""
    await asyncio.sleep(STALE_S)
    nodes = [name for name, machine in shop.world.machines.items() if not machine.gone]
    first, *others = [await search(shop.through(node), model, named) for node in nodes]
    assert all(each == first for each in others)
    return first


def test_a_chunk_with_one_vector_is_stored_as_it_always_was():
    assert msgspec.msgpack.encode(Chunk("text", b"four", 7)) == msgspec.msgpack.encode(["text", b"four", 7])


@each_size
@pytest.mark.parametrize("shards", [1, 4])
@pytest.mark.parametrize("is_in_memory", [True, False])
def test_both_models_serve_until_the_finish_and_then_the_new_one_alone(model, shards, is_in_memory):
    @simulated(nodes=3 if shards == 1 else 5, shards=shards)
    async def run(shop):
        await shop.spread(shards)
        await shop.store(*records(OLD))
        assert await begin(shop, model) == s.Reembedding(len(NAMES), 0)
        assert (await shop.ask("get_tenant")).next_model == s.NextModel(model, len(vector(model)), 0, len(NAMES))
        assert await everywhere(shop, model) == (set(), True)
        assert not await lease(shop, None)
        await complete(shop, model, await lease(shop, model, 4))
        found, is_partial = await everywhere(shop, model)
        assert (len(found), is_partial) == ((await progress(shop))[0], True)
        assert await everywhere(shop, OLD, named=False) == (set(NAMES), False)
        assert await refusal(finish(shop, model)) == (409, "not_embedded")
        await embed(shop, model)
        for _ in range(3):  # so that caches have both
            assert await search(shop, model) == await search(shop, OLD, named=False) == (set(NAMES), False)
        for _ in range(2):
            info = await finish(shop, model)
            assert (info.model, info.dim, info.next_model) == (model, len(vector(model)), None)
            assert await search(shop, model) == (set(NAMES), False)
        assert await refusal(search(shop, OLD, named=False)) == (409, "wrong_model")
        assert await everywhere(shop, model) == (set(NAMES), False)
        both = await shop.ask("search", s.Search(vector(model), "ticket", k=1000, model=model))
        assert await shop.found("ticket") == sorted(hit.record for hit in both.hits) == sorted(NAMES)
        await restart(shop)
        await shop.settle()
        assert await everywhere(shop, model) == (set(NAMES), False)
        assert not (await shop.ask("list_jobs", s.JobsQuery())).waiting

    with patch.object(Arena, "spare_bytes", 1 << 30 if is_in_memory else 0):
        run()


@simulated(nodes=1)
async def test_calls_that_do_not_fit_are_refused_and_change_nothing(shop):
    await shop.store(*records(OLD))
    for fields in {}, {"model": LARGER, "rebuild": True}:
        with pytest.raises(ValueError, match="keep_serving"):
            s.Reembed(keep_serving=True, **fields)
    assert await refusal(finish(shop, LARGER)) == (409, "wrong_model")
    assert await refusal(begin(shop, LARGER, if_model_version=5)) == (409, "model_changed")
    assert await begin(shop, LARGER) == await begin(shop, LARGER)
    for other in s.Reembed(model=LARGER, dim=5, keep_serving=True), s.Reembed(model=LARGER), s.Reembed():
        assert await refusal(shop.ask("reembed", other)) == (409, "reembedding")
    assert await refusal(begin(shop, SAME_SIZE)) == (409, "reembedding")
    assert await refusal(finish(shop, SAME_SIZE, force=True)) == (409, "wrong_model")
    assert await refusal(search(shop, SAME_SIZE)) == (409, "wrong_model")
    assert await refusal(shop.ask("search", s.Search(vector(OLD), model=LARGER))) == (400, "bad_vector")
    assert await refusal(write(shop, LARGER, *records(OLD))) == (400, "bad_vector")
    assert await refusal(complete(shop, OLD, await lease(shop, LARGER))) == (400, "bad_vector")
    assert await search(shop, OLD, named=False) == (set(NAMES), False)
    await finish(shop, LARGER, force=True)
    assert await refusal(begin(shop, LARGER)) == (409, "same_model")


@simulated()
async def test_a_look_up_of_the_tenants_nodes_waits_for_no_primary(shop):
    await shop.store(*records(OLD))
    await begin(shop, LARGER)
    shop.world.wires.taps.append(lambda _, __, call: 60.0 if type(call).__name__ == "CountNextVectors" else None)
    async with asyncio.timeout(0.1):
        quick = await shop.ask("get_tenant", s.TenantQuery(progress=False))
    assert quick == await shop.ask("get_tenant") and (quick.next_model.done, quick.next_model.total) == (0, 1)


@each_size
@simulated()
async def test_a_cancelled_model_leaves_nothing_that_a_later_one_could_take_for_its_own(shop, model):
    await shop.store(*records(OLD))
    await begin(shop, model)
    await complete(shop, model, await lease(shop, model))
    held = await lease(shop, model)
    for _ in range(2):
        assert (await shop.ask("cancel_reembed")).next_model is None
    assert await complete(shop, model, held) == {"expired"} and not await lease(shop, model)
    assert (
        await refusal(search(shop, model)) == await refusal(write(shop, model, *records(model))) == (409, "wrong_model")
    )
    assert await everywhere(shop, OLD, named=False) == (set(NAMES), False)
    await begin(shop, model)
    assert await complete(shop, model, held) == {"expired"}
    await restart(shop)
    await shop.settle()
    assert await complete(shop, model, held) == {"expired"}
    assert await everywhere(shop, model) == (set(), True)
    await embed(shop, model)
    assert await everywhere(shop, model) == (set(NAMES), False)


@simulated(nodes=1)
async def test_a_write_keeps_the_other_models_vector_unless_its_text_is_new(shop):
    async def holders():
        return (await search(shop, OLD, named=False))[0], (await search(shop, LARGER))[0]

    def note(name, model, text="ticket"):
        return s.Artifact(name, "note", [s.Parent(record="a")], text=text, vector=vector(model))

    await shop.store(*records(OLD, ["a", "b"]), *records(OLD, ["image"], ""))
    await shop.store(note("note", OLD))
    await begin(shop, LARGER)
    await write(shop, LARGER, *records(LARGER, ["a", "b", "c"]), *records(LARGER, ["image"], ""))
    await write(shop, LARGER, note("note", LARGER), note("later", LARGER))
    await write(
        shop, OLD, *records(OLD, ["a"]), s.Record("b", ["of b"], [s.Chunk("ticket")], meta={"n": 1}), named=False
    )
    await write(shop, OLD, note("note", OLD), named=False)
    everything = {"a", "b", "c", "image", "note", "later"}
    assert await holders() == (everything - {"c", "later"}, everything)
    assert not await lease(shop, LARGER)
    assert await complete(shop, OLD, await lease(shop, None)) == {"stored"}
    await asyncio.sleep(STALE_S)
    assert await holders() == (everything, everything)

    await write(shop, OLD, *records(OLD, ["a"], "edited"), named=False)
    await write(shop, LARGER, *records(LARGER, ["b"], "edited"))
    await write(shop, OLD, note("note", OLD, "edited"), named=False)
    await write(shop, OLD, s.Record("c", ["of c"], [s.Chunk("ticket")], revision=1, redact=True), named=False)
    assert await holders() == (everything - {"b", "c"}, everything - {"a", "c", "note"})
    assert await progress(shop) == (3, 6)
    for name, model in (None, OLD), (LARGER, LARGER):
        assert await complete(shop, model, await lease(shop, name)) == {"stored"}
    await asyncio.sleep(STALE_S)
    assert await holders() == (everything, everything)


@simulated(nodes=1)
async def test_a_legal_hold_keeps_its_text_and_lets_its_vectors_change(shop):
    await shop.store(*records(OLD))
    await hold(shop, "of r0", "of r1")
    await begin(shop, LARGER)
    await write(shop, LARGER, *records(LARGER, ["r0"]))
    await embed(shop, LARGER)
    await finish(shop, LARGER)
    assert await everywhere(shop, LARGER) == (set(NAMES), False)
    edits = s.WriteRecords(records(LARGER, ["r0", "r1"], "edited"), model=LARGER)
    assert [result.status for result in (await shop.ask("write_records", edits)).results] == ["held", "held"]


@simulated(nodes=1)
async def test_a_result_counts_only_for_the_text_that_was_leased(shop):
    await shop.store(*records(OLD, ["edited", "erased", "deleted", "tagged"]))
    await begin(shop, LARGER)
    jobs = {job.inputs[0].record: job for job in await reach("jobs", lambda: lease(shop, LARGER))}
    await shop.store(*records(OLD, ["edited"], "other"), s.Record("deleted", ["of deleted"], deleted=True))
    await shop.store(s.Record("tagged", ["of tagged"], [s.Chunk("ticket")], meta={"n": 1}))
    await shop.erase("of erased")
    statuses = {name: (await complete(shop, LARGER, [job])).pop() for name, job in jobs.items()}
    assert statuses == {"edited": "expired", "erased": "erased", "deleted": "expired", "tagged": "stored"}
    assert await progress(shop) == (1, 2)


@simulated(nodes=1)
async def test_builds_go_on_with_the_old_vectors_while_nobody_embeds_for_the_next_model(shop):
    await fill(shop)
    await begin(shop, LARGER)
    await shop.store(s.Artifact("due", "summary", [s.Parent(record="r39")], "summary"))
    assert await complete(shop, OLD, await reach("a build", lambda: lease(shop, None))) == {"stored"}
    await embed(shop, LARGER, but=1)
    assert await search(shop, LARGER) == ({*TEXTS, "due"}, True)
    assert await shop.set_aside() == {"roll-up"}


@simulated(nodes=1)
async def test_what_is_set_aside_is_not_done_and_can_be_retried(shop):
    async def work(refused):
        jobs = await lease(shop, LARGER)
        if failed := [job for job in jobs if job.inputs[0].text == refused]:
            await shop.ask("fail_jobs", s.FailJobs([job.token for job in failed]))
        if done := [job for job in jobs if job not in failed]:
            await complete(shop, LARGER, done)
        return await shop.set_aside()

    await shop.store(*records(OLD), *records(OLD, ["odd"], "poison"))
    await begin(shop, LARGER)
    assert await within(600, lambda: work("poison")) == {"odd"}
    assert await progress(shop) == (len(NAMES), len(NAMES) + 1)
    assert await refusal(finish(shop, LARGER)) == (409, "not_embedded")
    assert await search(shop, LARGER) == (set(NAMES), True)
    assert await search(shop, OLD, named=False) == ({*NAMES, "odd"}, False)
    assert (await shop.ask("retry_jobs", s.RetryJobs())).queued == 1
    await embed(shop, LARGER)
    assert await everywhere(shop, LARGER) == ({*NAMES, "odd"}, False)


@each_size
@pytest.mark.parametrize("is_hasty", [False, True])
@simulated()
async def test_a_forced_finish_queues_the_rest(shop, model, is_hasty):
    """A hasty one comes before the replicas have put the items into their second indexes."""

    async def slowly(slice_):
        await asyncio.sleep(5 * is_hasty)
        await renew_some(slice_)

    renew_some = renewing.renew_some
    await fill(shop)
    await shop.store(s.Record("late", ["ada"], [s.Chunk("ticket")]))
    with patch.object(renewing, "renew_some", slowly):
        await begin(shop, model)
        embedded = await lease(shop, model)
        await complete(shop, model, embedded) if embedded else need(is_hasty, "jobs")
        held = await lease(shop, None)
        await finish(shop, model, force=True)
        assert set(await shop.found("ticket")) == {*TEXTS, "late"}
        assert await complete(shop, OLD, held) == {"expired"}
        found, is_partial = await search(shop, model)
        assert (len(found), is_partial) == (len(embedded), True)
    await reach("the late record", lambda: work_until_found(shop, model, "late"), 0.05)
    await work_until_whole(shop, model, [*TEXTS, "roll-up", "late"])


async def work_until_found(shop, model, name):
    if jobs := await lease(shop, model):
        await complete(shop, model, jobs)
    return name in (await search(shop, model, k=998))[0]


@pytest.mark.parametrize("named", [False, True])
@simulated()
async def test_a_write_that_the_finish_overtakes_keeps_a_new_vector_and_is_queued_for_an_old_one(shop, named):
    await shop.store(*records(OLD))
    await begin(shop, LARGER)
    await embed(shop, LARGER)
    shop.world.wires.taps.append(lambda _, __, call: 1.0 if type(call).__name__ == "WriteRecords" else None)
    request = s.WriteRecords(
        records(LARGER if named else OLD, ["r0", "new"], "edited"), model=LARGER if named else None
    )
    writing = shop.world.spawn(attempt(shop.once("write_records", request)))
    await asyncio.sleep(0.1)
    await finish(shop, LARGER)
    assert bool(await writing) == named
    jobs = await lease(shop, LARGER)
    assert len(jobs) == (0 if named else 2)
    await complete(shop, LARGER, jobs)
    assert await everywhere(shop, LARGER) == ({*NAMES, "new"}, False)


async def copy_to_an_empty_disk(shop):
    machine = shop.world.machines[shop.shards[0].members[-1]]
    machine.kill(power=True)
    machine.swap_disk()
    machine.start()
    await asyncio.sleep(10)
    await shop.settle()


async def change_language(shop):
    await shop.ask("put_tenant", s.TenantSettings(language="english"))


@pytest.mark.parametrize("stage", ["during", "finished"])
@pytest.mark.parametrize("event", [restart, fail_over, spread, restore, copy_to_an_empty_disk, change_language])
@simulated(shards=4)
async def test_both_vectors_and_an_erasure_outlast(shop, event, stage):
    with (
        patch("efface.engine.storage.index_frames.LEAST_FRAMED_DIM", 1),
        patch("efface.engine.loading.LEAST_SURVEYED_SLOTS", 1),
    ):
        await shop.store(*records(OLD))
        await begin(shop, LARGER)
        await embed(shop, LARGER)
        erasure, left = await shop.erase("of r0"), set(NAMES[1:])
        if stage == "finished":
            await finish(shop, LARGER)
        await event(shop)
        await shop.settle()
        await shop.certificate(erasure)
        await asyncio.sleep(5)
        assert not await lease(shop, LARGER) and not await lease(shop, None)
        assert await everywhere(shop, LARGER) == (left, False)
        if stage == "during":
            assert await everywhere(shop, OLD, named=False) == (left, False)
            assert await progress(shop) == (len(left), len(left))
            await finish(shop, LARGER)
        await shop.certificate(await shop.erase("of r1"))
        await asyncio.sleep(150)  # for the files to be written again
        await restart(shop)
        await shop.settle()
        assert await everywhere(shop, LARGER) == (left - {"r1"}, False)


@losing_writes()
@pytest.mark.parametrize("end", ["none", "finish", "cancel"])
@pytest.mark.parametrize("loss", ["restore", "give-up", "folders"])
def test_a_copy_from_the_middle_of_a_change_keeps_just_the_vectors_that_the_log_has_not_retired(loss, end):
    @simulated(nodes=7 if loss == "give-up" else 3, evict_after_s=5.0 if loss == "give-up" else 3600.0)
    async def run(shop):
        await shop.store(*records(OLD))
        await begin(shop, SAME_SIZE)
        await complete(shop, SAME_SIZE, jobs := await reach("jobs", lambda: lease(shop, SAME_SIZE)))
        saved = {job.inputs[0].record for job in jobs}
        copy = Backup(shop.world) if loss == "folders" else await shop.snapshot()
        await embed(shop, SAME_SIZE)
        if end == "finish":
            await finish(shop, SAME_SIZE)
        elif end == "cancel":
            await shop.ask("cancel_reembed")
            await begin(shop, SAME_SIZE)
        if loss == "give-up":
            shop.lose(*shop.shards[0].members)
            await shop.give_up_first_shard()
        else:
            await (shop.restore(copy) if loss == "restore" else restore_folders(shop, copy))
        await reach("the records to be back", lambda: attempt(shop.has_text("r0", "ticket")))
        await asyncio.sleep(5)
        assert await search(shop, SAME_SIZE) == (set() if end == "cancel" else saved, True)
        if end != "finish":
            assert await search(shop, OLD, named=False) == (set(NAMES), False)
            await embed(shop, SAME_SIZE)
            await finish(shop, SAME_SIZE)
        await work_until_whole(shop, SAME_SIZE, NAMES)

    run()


@pytest.mark.parametrize("step", ["hide", "purge"])
@simulated(nodes=1)
async def test_the_verifier_finds_an_erased_row_that_only_the_second_index_still_has(shop, step):
    real, first_leftovers, found = getattr(SliceIndex, step), verify._judge, []

    def forgetful_hide(index, keys):
        if not index.model:
            real(index, keys)

    async def forgetful_purge(index):
        await index._upkeep.in_turn(index._upkeep.purge)

    async def noting(*arguments):
        found.append(counts := await first_leftovers(*arguments))
        return counts

    await shop.store(*records(OLD))
    await begin(shop, LARGER)
    await embed(shop, LARGER)
    forgetful = forgetful_hide if step == "hide" else forgetful_purge
    with patch.object(SliceIndex, step, forgetful), patch.object(verify, "_judge", noting):
        await shop.erase("of r0")
        await reach("a verification", lambda: found, 0.01)
    assert found[0]["vector"]


@simulated()
async def test_an_erased_tenant_leaves_neither_index(shop):
    await shop.store(*records(OLD))
    await begin(shop, LARGER)
    await complete(shop, LARGER, await lease(shop, LARGER))
    held = await lease(shop, LARGER)
    await shop.certificate(await shop.erase(everything=True))
    assert await complete(shop, LARGER, held) == {"erased"}
    assert not shop.world.etcd.state.next_embedding


@simulated(shards=2)
async def test_the_old_models_recall_stays_high_under_erasures_and_a_failover(shop):
    """Enough rows for the indexes to have lists. Each model places the topics in its own way."""
    count, rng, choose = 6000, np.random.default_rng(0), random.Random(0).choice
    topics = rng.integers(60, size=count)
    rows = {dim: rng.normal(size=(60, dim))[topics] + 0.7 * rng.normal(size=(count, dim)) for dim in (32, 48)}
    rows = {dim: (some / np.linalg.norm(some, axis=1, keepdims=True)).astype("<f4") for dim, some in rows.items()}
    living, erasures, recalls = np.ones(count, bool), [], []

    async def recall(dim, model):
        hits = 0
        for query in rows[dim][rng.integers(count, size=150)]:
            found = await shop.ask("search", s.Search(query.tobytes(), model=model))
            numbers = [int(hit.record) for hit in found.hits]
            assert living[numbers].all() and not found.partial
            hits += len(set(numbers) & set(np.argsort(np.where(living, -rows[dim] @ query, 2))[:10].tolist()))
        return hits / 1500

    async def step():
        jobs = (await shop.ask("lease_jobs", s.Lease(["embed"], 256, 5, model="new"))).jobs
        erasures.append(await shop.erase(f"p{(person := choose(range(1000)))}"))
        living[person::1000] = False
        if len(recalls) == 8:
            await fail_over(shop)
        results = [
            s.JobResult(job.token, [s.JobOutput(None, rows[48][int(job.inputs[0].text)].tobytes())]) for job in jobs
        ]
        await shop.ask("complete_jobs", s.CompleteJobs(results))
        recalls.append(await recall(32, None))
        return await progress(shop) == (living.sum(), living.sum())

    await shop.spread(2)
    await shop.store(
        *(s.Record(str(n), [f"p{n % 1000}"], [s.Chunk(str(n), rows[32][n].tobytes())]) for n in range(count))
    )
    await shop.ask("reembed", s.Reembed(model="new", dim=48, keep_serving=True))
    assert await within(600, step, 0.05)
    assert len(recalls) > 20 and min(recalls) > 0.95, recalls
    await finish(shop, "new")
    assert await recall(48, "new") > 0.95
    for erasure in erasures:
        await shop.certificate(erasure)
