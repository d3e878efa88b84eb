"""The parts of a tenant that is spread over local shards are scanned together."""

import json

import numpy as np
import pytest

from efface.engine.index.on_disk import finish
from tests.index.harness import TENANT, clustered, query, record, unit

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


def like_embeddings(rng, count):
    """No clusters, and a spectrum that falls off."""
    return unit(rng.standard_normal((count, 384)) / np.arange(1, 385) ** 0.6)


async def test_a_part_with_few_of_the_winners_is_scanned_less_and_the_tenant_keeps_its_recall(node, rng):
    vectors, queries = like_embeddings(rng, 2 * ROWS), like_embeddings(rng, 150)
    shards = await spread(node, vectors, rng.integers(12, size=len(vectors)))
    assert node.recall(vectors, queries, shards=shards) >= 0.95

    def on_two_nodes(told_spread):
        before, found = node.reader.work.scanned, 0
        for vector in queries:
            nearest = []
            for half in shards[:6], shards[6:]:
                slices = [(shard, TENANT) for shard in half]
                steps = node.reader.gathering(slices, query(vector), None, False, spread=told_spread)
                nearest += finish(steps, node.shelves, True).nearest
            best = {int(json.loads(hit)["record"]) for _, _, hit in sorted(nearest)[-10:]}
            found += len(best.intersection(np.argsort(vectors @ vector)[-10:].tolist()))
        return node.reader.work.scanned - before, found / 10 / len(queries)

    (alone, _), (told, recall) = on_two_nodes(1), on_two_nodes(2)
    assert told < alone and recall >= 0.95
