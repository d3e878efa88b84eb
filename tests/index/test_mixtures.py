"""Recall holds for each kind of vector in a tenant, and only the searches that need it go farther."""

import numpy as np
import pytest

from efface.bench.workload import CHUNKS_PER_RECORD, Workload
from efface.engine.index.restoring import packed_rule, stored_rule
from tests.index import shapes
from tests.index.harness import clustered, numbered, unit

_fixed = np.random.default_rng(0)
_SUBSPACE, _TOPICS = _fixed.normal(size=(12, 64)), _fixed.normal(size=(500, 64))
KINDS = {
    "unclustered": lambda rng, count: unit(rng.normal(size=(count, 64))),
    "narrow": lambda rng, count: unit(rng.normal(size=(count, 12)) @ _SUBSPACE),
    "small topics": lambda rng, count: unit(rng.choice(_TOPICS, count) + rng.normal(size=(count, 64))),
}


def recall_and_rows(node, vectors, queries, allowed=True):
    before = node.reader.work.scanned
    return node.recall(vectors, queries, allowed), (node.reader.work.scanned - before) / len(queries)


@pytest.mark.parametrize(
    ("noise", "kind", "count", "most_rows", "draws"),
    [
        (0.2, "unclustered", 8000, 18_000, 5),  # one draw moves by 6% with the compiler's rounding
        (1, "unclustered", 500, 7000, 1),
        (1, "unclustered", 2000, 10_000, 1),
        (1, "narrow", 6000, 4000, 1),
        (1, "small topics", 6000, 13_000, 1),
    ],
)
async def test_recall_holds_for_vectors_that_are_unlike_the_earlier_ones(
    make_node, rng, noise, kind, count, most_rows, draws
):
    scanned = []
    for _ in range(draws):
        vectors = np.vstack([clustered(rng, 16_000, 64, noise), KINDS[kind](rng, count)])
        node, queries = make_node(), KINDS[kind](rng, 150)
        await node.load(numbered(vectors))
        recall, rows = recall_and_rows(node, vectors, queries)
        assert recall >= 0.95
        scanned.append(rows)
        recall, rows = recall_and_rows(node, vectors, clustered(rng, 50, 64, noise))
        assert recall >= 0.97 and rows < 2000
        [part] = node.index._parts
        part._follow(stored_rule(part.training, [packed_rule(part.training, part.rule)]))  # as during a start
        assert node.recall(vectors, queries) >= 0.95
    assert np.mean(scanned) < most_rows


@pytest.mark.parametrize("seed", [0, 1, 2, 3])
@pytest.mark.parametrize(("noise", "topics", "added"), [(1.5, 40, 500), (1.5, 16, 200), (2, 25, 500)])
async def test_recall_holds_for_tiny_new_topics_among_loose_clusters(node, seed, noise, topics, added):
    rng = np.random.default_rng(seed)
    centres = rng.normal(size=(topics, 64))
    new, queries = (unit(rng.choice(centres, count) + 0.7 * rng.normal(size=(count, 64))) for count in (added, 200))
    await node.load(numbered(vectors := np.vstack([clustered(rng, 16_000, 64, noise), new])))
    assert node.recall(vectors, queries) >= 0.95


async def test_recall_holds_for_the_tenant_where_its_rarest_topics_get_less_and_more_candidates_make_up_for_that(node):
    rng = np.random.default_rng(29)  # the only seed in sixty that leaves those topics under 0.95
    topics = rng.normal(size=(16, 64))
    new, queries = (unit(rng.choice(topics, count) + 0.7 * rng.normal(size=(count, 64))) for count in (200, 200))
    await node.load(numbered(vectors := np.vstack([clustered(rng, 16_000, 64, noise=1.5), new])))
    assert node.recall(vectors, np.vstack([clustered(rng, 200, 64, noise=1.5), queries])) >= 0.95
    assert node.recall(vectors, queries) >= 0.94
    assert node.recall(vectors, queries, candidates=200) >= 0.95


@pytest.mark.parametrize("seed", [0, 1, 2, 3])
@pytest.mark.parametrize("dim", [20, 32])
async def test_recall_holds_for_a_small_third_kind_of_vector(node, seed, dim):
    rng = np.random.default_rng(seed)
    subspace = rng.normal(size=(dim, 64))
    new, queries = (unit(rng.normal(size=(count, dim)) @ subspace) for count in (700, 200))
    vectors = np.vstack([clustered(rng, 8000, 64, noise=0.2), unit(rng.normal(size=(5000, 64))), new])
    await node.load(numbered(vectors))
    assert node.recall(vectors, queries) >= 0.95
    recall, rows = recall_and_rows(node, vectors, clustered(rng, 50, 64, noise=0.2))
    assert recall >= 0.97 and rows < 2000


async def test_recall_holds_for_what_is_left_when_most_of_a_tenant_has_gone(node, rng):
    order, queries = rng.permutation(20_000), KINDS["unclustered"](rng, 150)
    vectors, stays = np.vstack([KINDS["unclustered"](rng, 6000), clustered(rng, 14_000, 64, 0.2)])[order], order < 6000
    await node.load(numbered(vectors))
    node.hide(*np.flatnonzero(~stays))
    assert node.recall(vectors, queries, stays) >= 0.95
    while await node.index.maintain():
        pass
    assert node.recall(vectors, queries, stays) >= 0.95


@pytest.mark.parametrize(("dim", "most_rows"), [(64, 4700), (384, 2500)])
async def test_the_reference_workload_pays_nothing_for_that(node, rng, dim, most_rows):
    workload = Workload(chunks=150_000, tenants=30, dim=dim)
    vectors, queries = np.vstack([block.vectors for block in workload.blocks(0)]), workload.query_vectors(rng, 100)
    await shapes.load(node, data := shapes.Data(vectors, np.zeros(len(vectors), int), queries, CHUNKS_PER_RECORD))
    assert np.mean([shapes.recall(node, data, query) for query in queries]) >= 0.96
    assert node.reader.work.scanned / len(queries) < most_rows
    assert node.reader.work.refined < node.reader.work.scanned / 5  # most rows cost only their signs


@pytest.mark.parametrize("dim", [3, 64])
async def test_recall_holds_for_a_query_that_is_opposite_to_all_vectors(node, rng, dim):
    await node.load(numbered(vectors := unit(1 + 0.3 * rng.normal(size=(20_000, dim)))))
    assert node.recall(vectors, -vectors[:40]) >= 0.95
