"""`reembed` changes a tenant's embedding model in place. efface/chaos/models.py says how mixed models show."""

import asyncio
from unittest.mock import patch

import pytest

from efface.api import schemas as s
from efface.base.errors import Refused
from efface.base.tasks import attempt
from efface.chaos.models import LEAST_SCORE, vector
from efface.engine import renewing
from efface.server.cache import STALE_S
from efface.server.front import Front
from tests.set_up import need
from tests.simulation.bundling import Backup
from tests.simulation.folders import restore_folders
from tests.simulation.restores.test_after_give_ups import lose_and_give_up
from tests.simulation.scripted import losing_writes, reach, simulated, within, without_interim_snapshots

OLD, SAME_SIZE, LARGER = "m.0", "m.1", "m.2"
NAMES = [f"r{number}" for number in range(40)]
SUMMARIES = ["posted", "built", "roll-up"]
each_size = pytest.mark.parametrize("model", [SAME_SIZE, LARGER])


def records(model, names=NAMES, text="ticket"):
    return [s.Record(name, [f"of {name}"], [s.Chunk(text, vector(model))]) for name in names]


async def fill(shop):
    """Under a model with no name."""
    await shop.store(*records(OLD))
    parents = [s.Parent(record=name) for name in NAMES[:8]]
    await shop.store(s.Artifact("posted", "summary", parents, None, "ticket", vector(OLD)))
    await shop.store(s.Artifact("built", "summary", parents, "summary", "ticket", vector(OLD)))
    built = s.Parent(artifact="built", version=(await shop.ask("get_artifact", id="built")).version)
    await shop.store(s.Artifact("roll-up", "summary", [built], "summary", None, vector(OLD)))


async def change(shop, model, **more):
    return await shop.ask("reembed", s.Reembed(model=model, dim=len(vector(model)), **more))


async def lease(shop, model, count=16):
    return (await shop.ask("lease_jobs", s.Lease(["embed", "summary"], count, 30, model=model))).jobs


async def complete(shop, model, jobs):
    """A build gives the vector of its inputs, so they must all have this model's."""

    def outputs(job):
        if job.recipe == "embed":
            return [s.JobOutput(vector=vector(model)) for _ in job.inputs]
        assert [given.vector for given in job.inputs] == [vector(model)] * len(job.inputs)
        return [s.JobOutput(job.inputs[0].text, vector(model))]

    results = [s.JobResult(job.token, outputs(job)) for job in jobs]
    return {one.status for one in (await shop.ask("complete_jobs", s.CompleteJobs(results))).results}


async def search(shop, model, named=True, k=1000):
    """What it finds, and whether it is partial."""
    found = await shop.ask("search", s.Search(vector(model), k=k, model=model if named else None))
    assert all(hit.score > LEAST_SCORE for hit in found.hits), "a vector of another model was scored"
    return {hit.record or hit.artifact for hit in found.hits}, found.partial


async def finish(shop, model, wanted=(*NAMES, *SUMMARIES)):
    """Works until the change has ended, and searches on every node meanwhile."""

    async def step():
        nodes = [name for name, machine in shop.world.machines.items() if not machine.gone]
        replies = [await search(shop.through(node), model) for node in nodes]
        assert all(is_partial or found == set(wanted) for found, is_partial in replies)
        if jobs := await lease(shop, model, 4):
            await complete(shop, model, jobs)
        return not any(is_partial for _, is_partial in replies)

    assert await within(120, step, 0.05), await shop.ask("list_jobs", s.JobsQuery())
    assert not (await shop.ask("get_tenant")).reembedding


@each_size
@pytest.mark.parametrize("shards", [1, 4])
def test_searches_by_vector_are_partial_and_unmixed_until_the_change_ends(model, shards):
    @simulated(nodes=3 if shards == 1 else 5, shards=shards)
    async def run(shop):
        await shop.spread(shards)
        await fill(shop)
        for _ in range(3):  # so that caches have it
            assert await search(shop, OLD, named=False) == ({*NAMES, *SUMMARIES}, False)
        assert await change(shop, model) == s.Reembedding(len(NAMES), len(SUMMARIES))
        assert await search(shop, model) == (set(), True)
        by_words = await shop.ask("search", s.Search(text="ticket", k=1000))
        assert (len(by_words.hits), by_words.partial) == (len(NAMES) + 2, False)
        assert (await shop.ask("get_artifact", id="posted")).vector is None
        await finish(shop, model)
        info = await shop.ask("get_tenant")
        assert (info.model, info.dim) == (model, len(vector(model)))

    run()


@simulated(nodes=1)
async def test_a_model_that_cannot_be_told_from_the_old_one_is_refused_and_drops_nothing(shop):
    async def require_refusal(**fields):
        with pytest.raises(Refused, match="new name"):
            await shop.ask("reembed", s.Reembed(**fields))

    await shop.store(*records(OLD))
    for fields in {}, {"rebuild": True}, {"dim": len(vector(OLD))}, {"if_model_version": 0}:
        await require_refusal(**fields)
    assert await search(shop, OLD, named=False) == (set(NAMES), False)
    for _ in range(2):
        await shop.ask("reembed", s.Reembed(model=SAME_SIZE, if_model_version=0))
    await require_refusal(model=SAME_SIZE)


@simulated()
async def test_an_earlier_releases_change_with_no_name_and_no_size_drops_the_old_vectors_too(shop):
    await shop.store(*records(OLD))
    for _ in range(3):
        await search(shop, OLD, named=False)
    await shop.ask("change_model", s.Reembed())
    assert await search(shop, OLD, named=False) == (set(), True)
    await shop.store(*records(SAME_SIZE))
    assert await within(5, lambda: not shop.world.etcd.state.reembedding)
    assert await search(shop, SAME_SIZE, named=False) == (set(NAMES), False)


@each_size
@simulated(nodes=1)
async def test_the_old_models_workers_writers_and_searches_are_refused(shop, model):
    await fill(shop)
    await shop.store(s.Record("late", ["ada"], [s.Chunk("ticket")]))
    await shop.store(s.Artifact("due", "summary", [s.Parent(record="r0")], "summary"))
    held = await lease(shop, None)
    need({job.recipe for job in held} == {"embed", "summary"}, "a job of each kind")
    await change(shop, model)
    assert await complete(shop, OLD, held) == {"expired"}
    assert not await lease(shop, None) and not await lease(shop, OLD)
    for name, request in [
        ("write_records", s.WriteRecords(records(OLD))),
        ("write_records", s.WriteRecords(records(OLD), model=OLD)),
        ("write_artifacts", s.WriteArtifacts([s.Artifact("a", "note", [s.Parent(record="r0")], vector=vector(OLD))])),
        ("search", s.Search(vector(OLD))),
    ]:
        with pytest.raises(Refused, match=f"model is `{model}`"):
            await shop.once(name, request)
    await reach("the jobs to be done", lambda: is_idle(shop, model), 0.05)
    await finish(shop, model, [*NAMES, *SUMMARIES, "late", "due"])


@each_size
@simulated()
async def test_a_write_that_the_change_overtakes_loses_its_vectors_and_keeps_its_text(shop, model):
    await fill(shop)
    shop.world.wires.taps.append(lambda _, __, call: 1.0 if type(call).__name__ == "WriteRecords" else None)
    request = s.WriteRecords(records(OLD, ["r0", "new"], "edited"))
    writing = shop.world.spawn(attempt(shop.once("write_records", request)))
    await asyncio.sleep(0.1)
    await change(shop, model)
    assert await writing is None, "the writer is not told that its vectors are stored"
    assert await search(shop, model) == (set(), True)
    await finish(shop, model, [*NAMES, *SUMMARIES, "new"])
    assert await shop.found("edited") == ["new", "r0"]


@pytest.mark.parametrize("call", ["write_records", "complete_jobs"])
@simulated()
async def test_vectors_that_a_change_of_size_overtakes_in_the_server_are_not_called_bad(shop, call):
    await shop.store(*records(OLD))
    await change(shop, SAME_SIZE)
    jobs = await lease(shop, SAME_SIZE)
    requests = {
        "write_records": s.WriteRecords(records(SAME_SIZE, ["new"]), model=SAME_SIZE),
        "complete_jobs": s.CompleteJobs(
            [s.JobResult(job.token, [s.JobOutput(None, vector(SAME_SIZE))]) for job in jobs]
        ),
    }
    ensure, changed = Front.ensure_tenant, asyncio.Event()

    async def overtaken(*arguments):
        if not changed.is_set():
            changed.set()
            await asyncio.sleep(2)
        return await ensure(*arguments)

    with patch.object(Front, "ensure_tenant", overtaken):
        sending = shop.world.spawn(attempt(shop.once(call, requests[call])))
        await asyncio.sleep(0.5)
        need(changed.is_set(), "the call to be held")
        await change(shop, LARGER)
        reply = await sending
    assert reply is None or "stored" not in {result.status for result in reply.results}
    assert await search(shop, LARGER) == (set(), True)


@simulated(nodes=1)
async def test_a_request_that_is_sent_again_drops_no_new_vector(shop):
    await shop.store(*records(OLD))
    first = await change(shop, LARGER, if_model_version=0)
    await shop.ask("write_records", s.WriteRecords(records(LARGER), model=LARGER))
    assert await change(shop, LARGER, if_model_version=0) == first
    assert (await search(shop, LARGER))[0] == set(NAMES)
    with pytest.raises(Refused, match="model_version"):
        await change(shop, SAME_SIZE, if_model_version=0)


@simulated(nodes=1)
async def test_a_vector_with_no_text_is_listed_until_its_writer_sends_another(shop):
    await shop.store(*records(OLD, ["image"], ""), *records(OLD, ["r0"]))
    await shop.store(s.Artifact("centroid", "note", [s.Parent(record="r0")], vector=vector(OLD)))
    await change(shop, LARGER)
    await finish(shop, LARGER, ["r0"])
    assert await shop.set_aside() == {"image", "centroid"}
    await shop.ask("write_records", s.WriteRecords(records(LARGER, ["image"], ""), model=LARGER))
    await asyncio.sleep(STALE_S)
    assert await search(shop, LARGER) == ({"r0", "image"}, False) and await shop.set_aside() == {"centroid"}


@pytest.mark.parametrize("rebuild", [False, True])
@simulated(nodes=1)
async def test_builds_read_no_old_vector_and_wait_for_the_new_ones(shop, rebuild):
    async def slowly(slice_):
        await asyncio.sleep(1)
        await renew_some(slice_)

    renew_some = renewing.renew_some
    await fill(shop)
    await shop.store(s.Artifact("due", "summary", [s.Parent(record="r39")], "summary"))
    with patch.object(renewing, "renew_some", slowly):
        await change(shop, SAME_SIZE, rebuild=rebuild)
        await reach("the jobs to be done", lambda: is_idle(shop, SAME_SIZE), 0.05)
        await finish(shop, SAME_SIZE, [*NAMES, *SUMMARIES, "due"])


@simulated(nodes=1)
async def test_items_that_never_had_a_vector_do_not_put_off_the_end_where_nobody_embeds(shop):
    await shop.store(*records(OLD), s.Record("words", ["ada"], [s.Chunk("ticket")]))
    await shop.store(s.Artifact("note", "note", [s.Parent(record="r0")], text="ticket"))
    await change(shop, LARGER)
    await shop.ask("write_records", s.WriteRecords(records(LARGER, NAMES[1:]), model=LARGER))
    await shop.store(s.Record(NAMES[0], ["of r0"], [s.Chunk("ticket")], meta={"edited": True}))
    await asyncio.sleep(10)
    assert await search(shop, LARGER) == (set(NAMES[1:]), True)
    await shop.ask("write_records", s.WriteRecords(records(LARGER, NAMES[:1]), model=LARGER))
    await asyncio.sleep(10)
    assert await search(shop, LARGER) == (set(NAMES), False)


@simulated(nodes=1)
async def test_a_summary_that_is_built_again_as_text_is_waited_for_until_it_is_embedded(shop):
    await shop.store(*records(OLD, ["r0"]))
    await shop.store(s.Artifact("built", "summary", [s.Parent(record="r0")], "summary", "ticket", vector(OLD)))
    await change(shop, LARGER, rebuild=True)
    await complete(shop, LARGER, await reach("an embedding", lambda: lease(shop, LARGER)))
    [build] = await reach("a build", lambda: lease(shop, LARGER))
    await shop.ask("complete_jobs", s.CompleteJobs([s.JobResult(build.token, [s.JobOutput("ticket")])]))
    await asyncio.sleep(10)
    assert await search(shop, LARGER) == ({"r0"}, True)
    await finish(shop, LARGER, ["r0", "built"])


@simulated()
async def test_constant_writes_do_not_put_off_the_end(shop):
    await shop.store(*records(OLD))
    await change(shop, LARGER)
    for number in range(200):
        await shop.store(s.Record(f"new{number}", ["ada"], [s.Chunk("ticket")]))
        await asyncio.sleep(0.1)
        if not shop.world.etcd.state.reembedding:
            return
        jobs = await lease(shop, LARGER, 4)
        await shop.store(s.Record(f"newer{number}", ["ada"], [s.Chunk("ticket")]))
        await complete(shop, LARGER, jobs)
    raise AssertionError("the change has not ended")


async def restart(shop):
    for machine in shop.world.machines.values():
        machine.kill(power=True)
    for machine in shop.world.machines.values():
        machine.start()


async def fail_over(shop):
    await shop.fail_over(shop.world.etcd.state.tenants[shop.world.digests.tenant(shop.name)].shards[0])


async def spread(shop):
    await shop.ask("put_tenant", s.TenantSettings(4))


async def restore(shop):
    await shop.restore(await shop.snapshot())


async def change_twice(shop):
    model = (await shop.ask("get_tenant")).model
    await change(shop, "m.3")
    await complete(shop, "m.3", await lease(shop, "m.3", 8))
    await change(shop, model)


@each_size
@pytest.mark.parametrize("event", [restart, fail_over, spread, restore, change_twice])
@simulated(shards=4)
async def test_a_change_and_an_erasure_in_it_outlast(shop, event, model):
    await fill(shop)
    await change(shop, model)
    assert await complete(shop, model, await lease(shop, model)) == {"stored"}
    held, erasure = await lease(shop, model, 40), await shop.erase("of r0")
    await event(shop)
    await complete(shop, model, held)
    await reach("the summary to be built", lambda: work_until(shop, model, "roll-up"), 0.05)
    await finish(shop, model, [*NAMES[1:], "built", "roll-up"])
    await asyncio.sleep(STALE_S)
    for node in shop.world.machines:  # the query that was repeated during the change
        assert await search(shop.through(node), model, k=999) == ({*NAMES[1:], "built", "roll-up"}, False)
    await shop.certificate(erasure)
    assert (await shop.put(*[s.Record("r0", ["of r0"], [s.Chunk("ticket")])])).results[0].status == "erased"


async def is_idle(shop, model):
    if jobs := await lease(shop, model):
        await complete(shop, model, jobs)
    return not (await shop.ask("list_jobs", s.JobsQuery())).waiting


async def work_until(shop, model, artifact):
    await search(shop, model, k=999)  # or a later search might get this result from the cache, without the artifact
    if jobs := await lease(shop, model, 4):
        await complete(shop, model, jobs)
    return await shop.ask("get_artifact", id=artifact)


@simulated(shards=2)
async def test_a_range_that_moves_to_a_shard_that_has_finished_is_waited_for(shop):
    await fill(shop)
    await change(shop, LARGER)
    await shop.spread(2)
    await asyncio.sleep(5)
    assert len(next(iter(shop.world.etcd.state.reembedding.values())).shards) == 2
    await finish(shop, LARGER)


@losing_writes()
@without_interim_snapshots()
@each_size
@pytest.mark.parametrize("loss", ["restore", "give-up"])
def test_a_snapshot_from_before_a_change_that_has_ended_brings_no_old_vector_back(loss, model):
    @simulated(nodes=3 if loss == "restore" else 7, evict_after_s=3600.0 if loss == "restore" else 5.0)
    async def run(shop):
        await fill(shop)
        snapshot = await shop.snapshot()
        await change(shop, model)
        await finish(shop, model)
        if loss == "restore":
            await shop.restore(snapshot)
        else:
            shop.lose(*shop.shards[0].members)
            await shop.give_up_first_shard()
            assert shop.world.etcd.state.snapshots.given_up[0].snapshot == snapshot
        await reach("the records to be back", lambda: attempt(shop.has_text("r0", "ticket")))
        await asyncio.sleep(5)
        assert await search(shop, model) == (set(), True)
        await finish(shop, model)

    run()


@each_size
@pytest.mark.parametrize("ages", [["before"], ["during"], ["before", "during"]], ids="+".join)
@simulated(shards=2)
async def test_folders_from_before_the_end_of_a_change_bring_no_old_vector_back(shop, ages, model):
    await shop.spread(2)
    await fill(shop)
    backups = {"before": Backup(shop.world)}
    await change(shop, model)
    await complete(shop, model, await lease(shop, model))
    backups["during"] = Backup(shop.world)
    await finish(shop, model)
    await shop.erase("of r39")
    await restore_folders(shop, *(backups[age] for age in ages))
    await finish(shop, model, [*NAMES[:-1], *SUMMARIES])


@each_size
@pytest.mark.parametrize("lost", [0, 1])
@simulated(nodes=7, shards=2, evict_after_s=5.0)
async def test_a_change_ends_though_a_shard_is_given_up_in_a_spread(shop, lost, model):
    await shop.ask("put_tenant", s.TenantSettings(1))
    await shop.store(*records(OLD))
    await shop.snapshot()
    await change(shop, model)
    await complete(shop, model, await lease(shop, model))
    shop.world.spawn(attempt(shop.once("put_tenant", s.TenantSettings(2))))
    etcd, key = shop.world.etcd, shop.world.digests.tenant(shop.name)
    await reach("a range to move", lambda: etcd.state.tenants[key].move, 0.001)
    await lose_and_give_up(shop, lost)
    await reach("the spread to end", lambda: not etcd.state.spreading)
    await finish(shop, model, NAMES)
