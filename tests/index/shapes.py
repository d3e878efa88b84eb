"""Vectors of several kinds, with queries like them, and recall as an exact scan judges it."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from tests.index.harness import Node, clustered, record, unit

GROUPS = 5


class Data(NamedTuple):
    vectors: np.ndarray
    groups: np.ndarray  # each row's `meta`, the same for all of a record's
    queries: np.ndarray
    chunks: int = 1  # a record


def _noise(rng, count, dim):
    return unit(rng.standard_normal((count, dim)))


def _split(drawn, groups, queries, chunks=1):
    return Data(drawn[queries:], groups[queries:] % GROUPS, drawn[:queries], chunks)


def _ungrouped(rng, drawn, queries):
    return _split(drawn, rng.integers(GROUPS, size=len(drawn)), queries)


def products(rng, queries, dim=64):
    """Five products with 40 topics each."""
    topics = unit(_noise(rng, GROUPS, dim)[np.arange(200) % GROUPS] + 0.7 * _noise(rng, 200, dim))
    topic = rng.integers(200, size=30_000)
    return _split(unit(topics[topic] + 0.6 * _noise(rng, 30_000, dim)), topic, queries)


def template(rng, queries):
    """One text with small changes: any two have a cosine of 0.95."""
    return _ungrouped(rng, unit(_noise(rng, 1, 384) + 0.23 * _noise(rng, 20_000, 384)), queries)


def cone(rng, queries):
    """Topics in a narrow cone, as some models give: any two have a cosine of 0.83."""
    topic = rng.integers(20, size=20_000)
    drawn = _noise(rng, 1, 384) + 0.2 * _noise(rng, 20, 384)[topic] + 0.4 * _noise(rng, 20_000, 384)
    return _split(unit(drawn), topic, queries)


def manuals(rng, queries, dim=384):
    """Forty records of 200 chunks."""
    manual = np.concatenate([rng.integers(40, size=queries), np.repeat(np.arange(40), 200)])
    return _split(unit(_noise(rng, 40, dim)[manual] + 0.8 * _noise(rng, len(manual), dim)), manual, queries, 200)


def copies(rng, queries):
    """One vector 30,000 times, with the queries' own among the copies."""
    vectors = np.repeat(_noise(rng, 1, 64), 30_000, axis=0)
    own = rng.choice(len(vectors), queries, replace=False)
    vectors[own] = unit(vectors[own] + 0.5 * _noise(rng, queries, 64))
    return Data(vectors, rng.integers(GROUPS, size=len(vectors)), vectors[own])


def curved(rng, queries):
    """No clusters, and a spectrum that falls off as that of real embeddings does. A group is a region."""
    drawn = unit(rng.standard_normal((30_000, 256)) / np.arange(1, 257) ** 0.6)
    return _split(drawn, np.argmax(drawn[:, :GROUPS], axis=1), queries)


SHAPES = {
    "clusters": lambda rng, queries: _ungrouped(rng, clustered(rng, 30_000, 64), queries),
    "uniform": lambda rng, queries: _ungrouped(rng, _noise(rng, 20_000, 64), queries),
    "products": products,
    "wide": lambda rng, queries: products(rng, queries, 384),
    "template": template,
    "cone": cone,
    "manuals": manuals,
    "leaflets": lambda rng, queries: manuals(rng, queries, 64),
    "copies": copies,
    "curved": curved,
}


async def load(node: Node, data: Data) -> None:
    starts, groups = range(0, len(data.vectors), data.chunks), data.groups.tolist()
    items = [
        record(str(at), *(("text", vector) for vector in data.vectors[at : at + data.chunks]), meta={"in": groups[at]})
        for at in starts
    ]
    await node.load(items, max(1, 500 // data.chunks))


def recall(node: Node, data: Data, query: np.ndarray, k: int = 10, groups: Sequence[int] | None = None) -> float:
    """Among these groups, or all. It goes by the hits' true cosines, so that ties do not count."""
    scores = data.vectors @ query
    least = np.sort(scores[slice(None) if groups is None else np.isin(data.groups, groups)])[-k] - 1e-6
    hits = node.search(query, k=k, meta=None if groups is None else {"in": {"$in": groups}})
    assert len(hits) == k
    return sum(scores[int(hit["record"]) + hit["chunk"]] >= least for hit in hits) / k
