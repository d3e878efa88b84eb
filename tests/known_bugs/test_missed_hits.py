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
