"""The parts of a tenant that is spread over local shards are scanned together."""

import numpy as np
import pytest

from tests.index.harness import TENANT, clustered, record

ROWS = 24_000


async def spread(node, vectors, homes):
    """Returns the shards."""
    for shard in range(homes.max() + 1):
        index = node.heap.open(shard, TENANT, f"{shard}/tenant") if shard else node.index
        node.add(
            [record(str(n), ("t", vectors[n]), meta={"odd": int(n % 2)}) for n in np.flatnonzero(homes == shard)], index
        )
        while await index.maintain():
            pass
    return range(homes.max() + 1)


@pytest.mark.parametrize(("parts", "by_place"), [(8, False), (8, True), (20, False)])
async def test_a_deep_search_keeps_its_recall_and_scans_no_part_as_if_it_were_alone(node, rng, parts, by_place):
    vectors, queries = clustered(rng, ROWS, 64), clustered(rng, 40, 64)
    homes = (vectors @ vectors[:parts].T).argmax(axis=1) if by_place else rng.integers(parts, size=ROWS)
    shards = await spread(node, vectors, homes)
    for allowed, meta in (True, None), (np.arange(ROWS) % 2 == 1, {"odd": 1}):
        assert node.recall(vectors, queries, allowed, shards=shards, meta=meta) >= 0.95
        before = node.reader.work.scanned
        assert node.recall(vectors, queries, allowed, k=100, shards=shards, meta=meta) >= 0.95
        scanned = (node.reader.work.scanned - before) / len(queries)
        assert by_place or parts > 8 or scanned < 0.75 * ROWS  # smaller parts are scanned whole
