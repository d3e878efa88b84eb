"""A reply that is not `partial` lacks a hit."""

import numpy as np

from tests.index.harness import numbered, unit
from tests.known_bugs.marks import known_bug


@known_bug("recall_falls_for_new_topics")
async def test_recall_holds_for_vectors_that_are_unlike_the_earlier_ones(node, rng):
    topics = rng.normal(size=(100, 64))[rng.integers(100, size=10_000)]
    earlier, later = unit(topics + 0.2 * rng.normal(size=topics.shape)), unit(rng.normal(size=(8000, 64)))
    await node.load(numbered(earlier))
    await node.load(numbered(later, len(earlier)))
    recall = node.recall(np.vstack([earlier, later]), unit(rng.normal(size=(100, 64))))
    assert recall >= 0.9
