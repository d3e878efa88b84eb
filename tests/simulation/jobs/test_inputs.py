"""What a build is given, when its parents lie on two shards."""

import asyncio
from unittest.mock import patch

from efface.api import schemas as s
from efface.engine.slice import Slice
from efface.shard.jobs import inputs, recipes
from efface.shard.spread import describing
from tests.simulation.scenarios import TENANT, is_a, scenario, summarise, write

OTHER = "other"


async def put(clients, records):
    await clients.world.ask("put_tenant", OTHER, s.TenantSettings(shards=2))
    await clients.world.ask("write_records", OTHER, s.WriteRecords(records))


async def post(clients, records):
    artifact = s.Artifact("a", "summary", [s.Parent(record.id) for record in records], "own")
    [result] = (await clients.world.ask("write_artifacts", OTHER, s.WriteArtifacts([artifact]))).results
    assert result.status == "stored"


async def lease(clients, recipe):
    return (await clients.world.ask("lease_jobs", request=s.Lease([recipe], 100))).jobs


async def embed_all(clients):
    results = [s.JobResult(job.token, [s.JobOutput(vector=[1.0, 0.0])]) for job in await lease(clients, "embed")]
    await clients.world.ask("complete_jobs", request=s.CompleteJobs(results))


async def erase_tenant(clients):
    await clients.world.ask("erase", OTHER, s.Erase([s.Target(everything=True)]))


@scenario(shards=2, builtin_workers=False)
async def test_texts_are_cut_where_they_lie_and_only_the_longest(clients):
    sizes = [10] * 8 + [150, 5000, 9000, 9000]
    records = [s.Record(f"r{n}", ["u"], [s.Chunk("x" * size, [1.0, 0.0])]) for n, size in enumerate(sizes)]
    await put(clients, records)
    await post(clients, records)
    as_inputs, made = recipes.as_inputs, []

    def noting(*arguments):
        made.extend(found := as_inputs(*arguments))
        return found

    with patch.object(inputs, "JOB_INPUT_BYTES", 1130), patch.object(recipes, "as_inputs", noting):
        [job] = await lease(clients, "own")
    assert job.truncated
    assert sorted(len(given.text) for given in job.inputs) == [10] * 8 + [150, 300, 300, 300]
    assert sum(len(one.text) for one in made) < 2 * 1130
    await erase_tenant(clients)


@scenario(shards=2, builtin_workers=False)
async def test_a_job_whose_parents_got_their_vectors_after_the_post_keeps_to_the_limit_on_vectors(clients):
    records = [s.Record(f"r{n}", ["u"], [s.Chunk("x")]) for n in range(12)]
    await put(clients, records)
    await post(clients, records)
    await embed_all(clients)
    with patch.object(inputs, "JOB_INPUT_BYTES", 5 * 2 * 4):
        [job] = await lease(clients, "own")
    assert job.truncated
    assert [(given.text, bool(given.vector)) for given in job.inputs] == [("x", True)] * 5 + [("x", False)] * 7
    await erase_tenant(clients)


@scenario(shards=2, builtin_workers=False)
async def test_a_build_reads_nothing_while_its_parents_await_embedding_and_starts_soon_after(clients):
    records, reads = [s.Record(f"r{n}", ["u"], [s.Chunk("x")]) for n in range(12)], []
    tenant, digests = clients.world.digests.tenant(OTHER), clients.world.digests
    await clients.world.ask("put_tenant", OTHER, s.TenantSettings(shards=2))
    known = clients.world.etcd.state.tenants[tenant]
    records = [each for each in records if known.shard_of(digests.of(tenant, "record", each.id)) != known.shards[0]]
    await put(clients, records)
    await post(clients, records)
    clients.world.wires.taps.append(lambda _, __, call: reads.append(call) if is_a(call, "ReadInputs") else None)
    for _ in range(20):
        assert not await lease(clients, "own")
        await asyncio.sleep(0.5)
    assert len(reads) == 1
    await embed_all(clients)
    await asyncio.sleep(0.5)
    assert await lease(clients, "own")
    await erase_tenant(clients)


@scenario(shards=2, builtin_workers=False)
async def test_a_parent_is_read_for_its_id_only_when_it_is_new_or_has_changed(clients):
    record, as_remote_record = await write(clients, shard=1), describing.as_remote_record
    with patch.object(describing, "as_remote_record", side_effect=as_remote_record) as described:
        await summarise(clients, [record])
        await summarise(clients, [record])
        assert described.call_count == 1
        await clients.write([clients.draft(record, list(clients.history.records[record].subjects))])
        await summarise(clients, [record])
        assert described.call_count == 2


@scenario(shards=2)
async def test_a_record_that_has_outlived_its_source_can_be_summarised_again(clients):
    """As after a restore, or a failed write of version 0.1.0."""
    world, record, admit, slices = clients.world, await write(clients, shard=1), Slice.admit, set()
    key = world.digests.of(world.digests.tenant(TENANT), "record", record)
    with patch.object(Slice, "admit", lambda slice_, *given: slices.add(slice_) or admit(slice_, *given)):
        first = await summarise(clients, [record])
    for slice_ in slices:
        slice_.erase([key])
    del clients.history.posts[first]
    await asyncio.sleep(1)
    assert not await clients.get_artifact(first)
    assert await clients.get_artifact(await summarise(clients, [record]))
