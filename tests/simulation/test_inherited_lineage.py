"""Artifacts that inherit many sources from their parents."""

from collections import Counter

import pytest

from efface.api import schemas as s
from efface.api.limits import SOURCES
from efface.base.errors import Refused
from efface.engine.lineage import encoding
from efface.shard.writes import artifacts, budget, inheriting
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
    monkeypatch.setattr(budget, "HEAVY_US", 10_000)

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


@pytest.mark.parametrize("is_checked", [False, True], ids=["small tenant", "tenant past the limit"])
@simulated(nodes=1)
async def test_no_step_decodes_more_sources_than_one_artifact_may_have(shop, monkeypatch, is_checked):
    _, top = await roll_up(shop, 50, 200)
    answers = [await post(shop, f"answer{n}", [], [top]) for n in range(200)]
    by_step, decode = Counter(), encoding.decode

    def counting(encoded):
        by_step[shop.world.loop.steps] += encoding.count_of(encoded)
        return decode(encoded)

    monkeypatch.setattr(encoding, "decode", counting)
    if is_checked:
        monkeypatch.setattr(artifacts, "SOURCES", 10_000)
    await post(shop, "digest", [], answers)
    await shop.store(summary("built", [], None, *answers))
    assert await shop.complete(*await shop.lease("summary")) == ["stored"]
    assert max(by_step.values()) <= SOURCES
    await shop.erase("p9999")
    assert [await shop.text("digest"), await shop.text("built")] == [None, None]


@simulated(nodes=1)
async def test_a_parent_that_changes_between_two_steps_is_inherited_from_as_it_is_in_the_last(shop, monkeypatch):
    await groups_of_records(shop, 1, 3)
    old, other = await post(shop, "parent", ["r0"]), await post(shop, "other", ["r1"])
    gather, changed = inheriting.Inheritance.gather, []

    async def gather_then_change(inheritance, slice_):
        await gather(inheritance, slice_)
        if inheritance.cost_us and not changed:
            changed.append(await post(shop, "parent", ["r2"]))

    monkeypatch.setattr(inheriting.Inheritance, "gather", gather_then_change)
    await post(shop, "child", [], [s.Parent(artifact="parent", version=old.version + 1), other])
    assert (await shop.ask("lineage", s.LineageQuery(record="r0"))).artifacts == []
    await shop.erase("p2")
    assert await shop.text("child") is None


@simulated(nodes=1)
async def test_parents_that_one_call_could_not_unite_are_refused_and_fit_under_two_artifacts(shop, monkeypatch):
    monkeypatch.setattr(artifacts, "INHERITED", 150)
    _, top = await roll_up(shop, 3, 10)
    answers = [await post(shop, f"answer{n}", [], [top]) for n in range(10)]
    with pytest.raises(Refused, match="add up to more than 150"):
        await shop.put(summary("first", ["r0"], "text"), summary("digest", [], "text", *answers[:6]))
    assert await shop.text("first") is None
    await post(shop, "digest", [], [await post(shop, f"half{n}", [], answers[n::2]) for n in range(2)])
