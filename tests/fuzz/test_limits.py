"""Input past a limit is refused before it costs much."""

import asyncio

import msgspec
import pytest

from efface.api import limits
from efface.api import schemas as s
from efface.shard.jobs import inputs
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
