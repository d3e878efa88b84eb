"""Reads meet a nightly summary once while it passes from its home to the tenant's first shard."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.shard import previews
from efface.shard.spread import handover
from tests.set_up import need
from tests.simulation.plain import summary
from tests.simulation.scenarios import delay, is_a
from tests.simulation.scripted import simulated, within
from tests.simulation.spreading.test_spread_summaries import condensed, known, word_of

on_six_nodes = simulated(nodes=6, shards=2, builtin_workers=True)
READS = "vector", "words", "preview", "whole preview", "lineage"


async def read(shop, made: s.StoredArtifact, kind: str):
    name = made.parents[0].record
    if kind == "lineage":
        return await shop.ask("lineage", s.LineageQuery(record=name))
    if "preview" in kind:
        target = s.Target(record=name) if kind == "preview" else s.Target(everything=True)
        return await shop.ask("preview", s.Preview([target]))
    query = s.Search([1.0] * 8, kinds=["summary"]) if kind == "vector" else s.Search(text=word_of(name))
    found = await shop.ask("search", query)
    assert not found.partial
    return [(hit.record or hit.artifact, round(hit.score, 3)) for hit in found.hits]


async def move(shop, made: s.StoredArtifact) -> None:
    """By a post that cites a version which it never had, so that nothing else changes."""
    assert not await shop.is_stored(summary("digest", [], "text", s.Parent(artifact=made.id, version=made.version + 9)))


@pytest.mark.parametrize("late", [0, 1], ids=["first shard late", "home late"])
@pytest.mark.parametrize("kind", READS)
@on_six_nodes
async def test_a_read_that_spans_the_move_is_as_before_it(shop, kind, late):
    made = await condensed(shop)
    asker = shop.through(min(need({*shop.shards[1 - late].members} - {*shop.shards[late].members}, "a node with one")))
    before, shard = await read(shop, made, kind), known(shop).shards[late]

    def is_late(_, __, call):
        is_previewed = is_a(call, "Preview") or is_a(call, "ListReached")
        return (is_previewed and call.shard == shard) or (is_a(call, "Gather") and shard in call.shards)

    delay(shop.clients, 0.6, is_late)
    during = shop.world.spawn(read(asker, made, kind))
    await asyncio.sleep(0.05)
    await move(shop, made)
    assert not during.done()
    assert await during == before


@pytest.mark.parametrize("ends_term", [False, True])
@simulated(shards=2, builtin_workers=True)
async def test_reads_are_as_before_while_both_shards_have_it_and_the_log_is_told_of_the_end(
    shop, monkeypatch, ends_term
):
    made = await condensed(shop)
    before = [await read(shop, made, kind) for kind in READS]

    def fail(*_):
        raise handover.Unavailable("cut short")

    async def has_ended():
        return not known(shop).passing

    with monkeypatch.context() as patch:
        patch.setattr(handover, "_give_up", fail)
        await move(shop, made)
        if ends_term:
            await shop.fail_over(1)
        await asyncio.sleep(10)
        assert [await read(shop, made, kind) for kind in READS] == before
    assert await within(60, has_ended)
    assert [await read(shop, made, kind) for kind in READS] == before


@on_six_nodes
async def test_a_preview_counts_it_for_each_target_though_it_leaves_between_two(shop, monkeypatch):
    made, add = await condensed(shop), previews._Tally.add
    query = s.Preview([s.Target(record=parent.record) for parent in made.parents[:2]])
    before = await shop.ask("preview", query)

    async def slowly(*arguments):
        await add(*arguments)
        await asyncio.sleep(0.6)

    monkeypatch.setattr(previews._Tally, "add", slowly)
    during = shop.world.spawn(shop.ask("preview", query))
    await asyncio.sleep(0.05)
    await move(shop, made)
    assert await during == before
