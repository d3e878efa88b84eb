"""A reply that is not `partial` lacks a hit."""

import numpy as np

from tests.index.harness import clustered, numbered, unit
from tests.known_bugs.marks import known_bug


@known_bug("recall_of_rarest_topics", strict=False)  # It misses by little.
async def test_recall_holds_for_the_rarest_new_topics(node):
    rng = np.random.default_rng(29)  # the only seed in sixty
    topics = rng.normal(size=(16, 64))
    new, queries = (unit(rng.choice(topics, count) + 0.7 * rng.normal(size=(count, 64))) for count in (200, 200))
    await node.load(numbered(vectors := np.vstack([clustered(rng, 16_000, 64, noise=1.5), new])))
    assert node.recall(vectors, queries) >= 0.95


@known_bug("hybrid_pages_across_replicas")
async def test_the_pages_of_a_hybrid_search_are_in_step_though_their_replica_changes(make_node):
    rng = np.random.default_rng(0)
    items, one, other = numbered(clustered(rng, 12_000, 64, noise=1.5)), make_node(), make_node()
    await one.load(items)
    await other.load(items, batch=len(items))  # as a replica that was copied
    for vector in clustered(rng, 100, 64, noise=1.5):
        asked = {"text": "row1", "candidates": 100}
        pages = one.ids(vector, k=50, **asked) + other.ids(vector, k=100, offset=50, **asked)
        assert len(set(pages)) == len(pages) == 100
