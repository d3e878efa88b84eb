"""Vectors in one narrow cone are coded across its axis, and no axis outlives a row that it was made from."""

import asyncio

import numpy as np
import pytest

from efface.engine.index import part as parts
from efface.engine.index.part import Part
from efface.engine.query import TooLong
from tests.index import shapes
from tests.index.harness import TENANT, artifact, clustered, digest, numbered, query, record, unit

IN_MEMORY_AND_NOT = pytest.mark.parametrize("memory_mb", [1024, 1], ids=["in memory", "on disk"])


def cone(rng, count):
    return unit(unit(np.ones(384)) + 0.5 * clustered(rng, count, 384))


def axis_of(node):
    [part] = node.index._parts
    return bytes(node.heap.arena.bytes[part.code.axis : part.code.axis + 64])


def an_anchor(node, count):
    return {digest(str(n)): n for n in range(count)}[node.index._parts[0].anchors[3].key]


@IN_MEMORY_AND_NOT
async def test_alike_vectors_cost_no_more_than_others(make_node, rng, memory_mb):
    node, data = make_node(memory_mb=memory_mb), shapes.cone(rng, 50)
    await node.load(numbered(data.vectors))
    assert node.recall(data.vectors, data.queries) >= 0.97
    assert node.reader.work.scanned / 50 < 3000
    assert (node.shelves.reads or node.reader.work.rescored) / 50 < 400


async def test_rows_and_queries_outside_the_cone_and_on_its_axis_are_found(node, rng):
    vectors = np.vstack([cone(rng, 6000), clustered(rng, 300, 384), -cone(rng, 300)])
    await node.load(numbered(vectors))
    assert node.index._parts[0].code.axis
    middles = unit([cone(rng, 50).sum(axis=0) for _ in range(30)])
    for queries in cone(rng, 30), clustered(rng, 30, 384), -cone(rng, 30), middles:
        assert node.recall(vectors, queries) >= 0.95


@IN_MEMORY_AND_NOT
async def test_the_purge_of_an_anchor_leaves_nothing_of_its_axis(make_node, rng, memory_mb):
    node, vectors = make_node(memory_mb=memory_mb, run=asyncio.to_thread), cone(rng, 6000)
    await node.load(numbered(vectors[:4000]))
    before, gone = axis_of(node), an_anchor(node, 4000)
    assert before in node.memory()
    node.hide(gone)
    purging = asyncio.ensure_future(node.index.purge())
    for start in range(4000, 6000, 20):
        node.add(numbered(vectors[start : start + 20], start))
        assert node.ids(vectors[start], k=1) == [str(start)]
        await asyncio.sleep(0)
    await purging
    assert before not in node.memory()
    assert (await node.index.inspect(lambda key: key != digest(str(gone)))).clean
    assert node.recall(vectors, cone(rng, 50), np.arange(6000) != gone) >= 0.95
    assert all(node.ids(vectors[n], k=1) == [str(n)] for n in range(4000, 6000, 10))


@pytest.mark.parametrize("is_written_again", [False, True])
async def test_verification_finds_an_axis_that_the_purge_has_left(node, rng, monkeypatch, is_written_again):
    await node.load(items := numbered(cone(rng, 2000)))
    monkeypatch.setattr(Part, "renew_axis", lambda *_: asyncio.sleep(0))
    node.hide(gone := an_anchor(node, 2000))
    await node.index.purge()
    node.add([items[gone]] * is_written_again)
    assert (await node.index.inspect(lambda _: True)).orphans == 1


async def test_a_part_that_loses_every_row_keeps_no_axis_and_takes_new_rows(node, rng):
    await node.load(numbered(cone(rng, 2000)))
    node.hide(*range(2000))
    await node.index.purge()
    assert not any(axis_of(node))
    await node.load(numbered(vectors := cone(rng, 3000)))
    assert any(axis_of(node)) and node.recall(vectors, cone(rng, 50)) >= 0.95


async def test_neither_rebuilt_summaries_nor_their_purges_train_or_calibrate(node, rng, monkeypatch):
    await node.load(numbered(clustered(rng, 5000, 64)), batch=5000)
    monkeypatch.setattr(parts, "calibrate", None)
    summaries = [artifact(f"s{n}", "summary", "", vector) for n, vector in enumerate(clustered(rng, 500, 64))]
    for turn in range(30):
        await node.load(summaries)
        node.hide(*range(30 * turn, 30 * turn + 30))
        await node.index.purge()


async def test_a_few_hot_records_neither_train_nor_calibrate_and_are_found(node, rng, monkeypatch):
    await node.load(numbered(vectors := clustered(rng, 2000, 384)), batch=2000)
    monkeypatch.setattr(parts, "train", None)
    monkeypatch.setattr(parts, "calibrate", None)
    for number, vector in zip(rng.integers(20, size=5000).tolist(), clustered(rng, 5000, 384), strict=True):
        vectors[number] = vector
        await node.load(numbered(vectors[number : number + 1], number))
    assert node.recall(vectors, clustered(rng, 100, 384)) >= 0.95
    assert [node.ids(vector, k=1) for vector in vectors[:20]] == [[str(number)] for number in range(20)]


async def test_a_part_that_is_rewritten_one_record_at_a_time_follows_its_new_topics(node, rng):
    await node.load(numbered(vectors := clustered(rng, 2000, 384)), batch=2000)
    [part], centres = node.index._parts, rng.standard_normal((64, 384))
    first = part.training
    for number in [*range(2000)] * 2:
        vectors[number] = unit(rng.choice(centres) + rng.standard_normal(384))
        await node.load(numbered(vectors[number : number + 1], number))
    assert part.training != first
    assert node.recall(vectors, unit(rng.choice(centres, 100) + rng.standard_normal((100, 384)))) >= 0.95


@IN_MEMORY_AND_NOT
async def test_single_records_with_gaps_among_their_vectors_are_coded_across_the_axis(make_node, rng, memory_mb):
    node, vectors = make_node(memory_mb=memory_mb), cone(rng, 3060)
    await node.load(numbered(vectors[:3000]))
    assert node.index._parts[0].code.axis
    for at in range(3000, 3060, 2):
        node.add([record(str(at), ("", None), ("", vectors[at]), ("", None), ("", vectors[at + 1]))])
    assert [node.ids(vectors[at], k=1) for at in range(3000, 3060)] == [[str(at & -2)] for at in range(3000, 3060)]


def test_a_brief_search_gives_up_a_long_scan_early(node, rng, monkeypatch):
    monkeypatch.setattr("efface.engine.index.reader._BRIEF_POSTINGS", 30_000)
    node.add(numbered(vectors := clustered(rng, 20_000, 384)))
    with pytest.raises(TooLong):
        node.reader.search([(0, TENANT)], query(vectors[0]), is_brief=True)
    assert node.reader.work.scanned < 10_000
    assert node.reader.search_plain([((0,), TENANT, query(vectors[0]))]) == [b""]
    assert node.ids(vectors[-1], k=1) == ["19999"]


@pytest.mark.parametrize(
    "later", [lambda rng, n: clustered(rng, n, 384), lambda rng, n: -cone(rng, n)], ids=["no cone", "another"]
)
async def test_recall_holds_when_most_rows_come_to_lie_far_from_the_axis(node, rng, later):
    await node.load(numbered(vectors := np.vstack([cone(rng, 2000), later(rng, 12_000)])))
    for queries in cone(rng, 60), later(rng, 60):
        assert node.recall(vectors, queries) >= 0.95


@IN_MEMORY_AND_NOT
@pytest.mark.parametrize("shards", [(0, 1), (1, 0)], ids=str)
async def test_one_search_covers_slices_with_and_without_an_axis(make_node, rng, memory_mb, shards):
    node, vectors = make_node(memory_mb=memory_mb), cone(rng, 8000)
    await node.load(numbered(vectors[:4000]))
    node.add(numbered(vectors[4000:], 4000), node.heap.open(1, TENANT, ""))
    assert node.recall(vectors, cone(rng, 50), shards=shards) >= 0.97
