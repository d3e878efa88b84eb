"""Artifacts that inherit many sources from their parents."""

import pytest

from efface.api import schemas as s
from efface.base.errors import Refused
from efface.shard.writes import artifacts, stint
from tests.set_up import need
from tests.simulation.plain import summary
from tests.simulation.scripted import simulated
from tests.simulation.test_heavy_writes import watch_calls


async def post(shop, name, records, parents=()):
    """Returns it as a parent."""
    [result] = (await shop.put(summary(name, records, "text", *parents))).results
    return s.Parent(artifact=name, version=need(result.version, "an artifact to be stored"))


async def groups_of_records(shop, groups, each):
    await shop.store(*(s.Record(f"r{n}", [f"p{n}"], [s.Chunk("text", [1.0] * 8)]) for n in range(groups * each)))
    return [[f"r{n}" for n in range(first, first + each)] for first in range(0, groups * each, each)]


async def extend_chain(shop, groups, last):
    for records in groups:
        last = [await post(shop, f"from-{records[0]}", records, last)]
    return last


async def roll_up(shop, groups, each):
    parts = [await post(shop, f"part{n}", some) for n, some in enumerate(await groups_of_records(shop, groups, each))]
    return parts, await post(shop, "top", [], parts)


def test_many_children_of_a_rollup_go_in_short_calls_and_an_erasure_takes_them_all(monkeypatch):
    monkeypatch.setattr(stint, "HEAVY_US", 10_000)

    @simulated(nodes=1)
    async def script(shop):
        _, top = await roll_up(shop, 50, 200)
        calls, names = watch_calls(shop.clients, "WriteArtifacts"), [f"answer{n}" for n in range(50)]
        await shop.store(*(summary(name, [], "text", top) for name in names))
        assert [len(call.drafts) for call in calls] == [50, 34, 18, 2]
        assert {await shop.text(name) for name in names} == {"text"}
        await shop.erase("p9999")
        assert {await shop.text(name) for name in names} == {None}
        assert await shop.text("part0") == "text"

    script()


def test_the_limit_on_sources_counts_each_record_once(monkeypatch):
    monkeypatch.setattr(artifacts, "SOURCES", 30)

    @simulated(nodes=1)
    async def script(shop):
        parts, top = await roll_up(shop, 3, 10)
        await shop.store(s.Record("more", ["ada"], []))
        await shop.store(summary("overlapping", ["r0"], "text", top, *parts))
        for too_many in (
            [summary("over", ["more"], "text", top)],
            [summary("top", ["more"], "text"), summary("over", [], "text", top, *parts)],
        ):
            with pytest.raises(Refused, match="more than 30 records"):
                await shop.put(summary("first", ["r0"], "text"), *too_many)
        assert await shop.text("first") is None

    script()
