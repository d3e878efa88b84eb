"""A reply that is not `partial` lacks a hit."""

import numpy as np

from tests.index.harness import clustered, numbered, unit
from tests.known_bugs.marks import known_bug


@known_bug("recall_of_tiny_new_topics")
async def test_recall_holds_for_tiny_new_topics_among_loose_clusters(node):
    rng = np.random.default_rng(3)  # most seeds reach 0.95
    topics = rng.normal(size=(40, 64))
    new, queries = (unit(rng.choice(topics, count) + 0.7 * rng.normal(size=(count, 64))) for count in (500, 200))
    await node.load(numbered(vectors := np.vstack([clustered(rng, 16_000, 64, noise=1.5), new])))
    assert node.recall(vectors, queries) >= 0.95


@known_bug("recall_of_third_kind")
async def test_recall_holds_for_a_small_third_kind_of_vector(node):
    rng = np.random.default_rng(0)
    subspace = rng.normal(size=(20, 64))
    new, queries = (unit(rng.normal(size=(count, 20)) @ subspace) for count in (700, 200))
    vectors = np.vstack([clustered(rng, 8000, 64, noise=0.2), unit(rng.normal(size=(5000, 64))), new])
    await node.load(numbered(vectors))
    assert node.recall(vectors, queries) >= 0.95
