"""Input past a limit is refused before it costs much."""

import asyncio

import msgspec
import numpy as np
import pytest

from efface.api import limits
from efface.api import schemas as s
from efface.base.errors import Refused
from efface.engine.lineage.encoding import decode, encode, union
from efface.shard.jobs import inputs
from efface.shard.writes import artifacts
from tests.fuzz.damage import in_memory_of
from tests.simulation.schedule import simulate
from tests.simulation.world import Shape


def run(script):
    assert simulate(1, script, Shape(shards=1, builtin_workers=False)).failure is None


def records(count, text="word"):
    return s.WriteRecords([s.Record(f"r{n}", [f"u{n}"], [s.Chunk(text, [1.0, 2.0])]) for n in range(count)])


def artifact(name, numbers, *parents, recipe=None):
    parents = [*(s.Parent(record=f"r{n}") for n in numbers), *(s.Parent(artifact=a, version=v) for a, v in parents)]
    return s.Artifact(name, "summary", parents, recipe, None if recipe else name)


def test_a_records_text_is_counted_in_bytes_over_all_its_chunks():
    chunks = [{"text": "é" * (limits.TEXT_BYTES // 2)}] * (limits.RECORD_TEXT_BYTES // limits.TEXT_BYTES)
    record = {"id": "r", "subjects": ["u"], "chunks": chunks}
    assert msgspec.convert(record, s.Record).id == "r"
    with pytest.raises(msgspec.ValidationError, match="a record's text"):
        msgspec.convert(record | {"chunks": [*chunks, {"text": "a"}]}, s.Record)


def test_sources_are_counted_once_each_and_through_parents_of_the_same_call(monkeypatch):
    async def script(clients):
        async def post(*posted):
            return (await clients.world.ask("write_artifacts", "t", s.WriteArtifacts(list(posted)))).results

        await clients.world.ask("write_records", "t", records(12))
        version = (await post(artifact("a", range(6))))[0].version
        assert (await post(artifact("full", range(10), ("a", version))))[0].status == "stored"
        with pytest.raises(Refused, match="more than 10 records"):
            await post(artifact("over", range(6, 11), ("a", version)))
        with pytest.raises(Refused, match="artifact 1 would"):
            await post(artifact("b", range(6)), artifact("over", range(6, 11), ("b", version)))
        with pytest.raises(Refused) as refusal:
            await clients.world.ask("get_artifact", "t", id="b")
        assert refusal.value.status == 404

    monkeypatch.setattr(artifacts, "SOURCES", 10)
    run(script)


def test_parents_that_overlap_take_memory_by_their_union():
    numbers = np.arange(100_000, dtype=np.uint64)
    parents = [encode(numbers + shift) for shift in range(300)]  # 240 MB if decoded at once
    with in_memory_of(128):
        assert np.array_equal(decode(union(parents)), np.arange(100_299))


@pytest.mark.parametrize(("limit_bytes", "truncated"), [(400, False), (399, True)])
def test_a_jobs_inputs_are_cut_to_the_limit_and_it_says_so(monkeypatch, limit_bytes, truncated):
    async def script(clients):
        ask = clients.world.ask
        await ask("write_records", "t", records(4, "é" * 50))
        await ask("write_artifacts", "t", s.WriteArtifacts([artifact("a", range(4), recipe="digest")]))
        await asyncio.sleep(5)
        [job] = (await ask("lease_jobs", request=s.Lease(["digest"]))).jobs
        assert (job.truncated, len(job.inputs)) == (truncated, 4)
        assert limit_bytes - 8 < sum(len(given.text.encode()) for given in job.inputs) <= limit_bytes

    monkeypatch.setattr(inputs, "JOB_INPUT_BYTES", limit_bytes)
    run(script)
