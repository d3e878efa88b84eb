"""`meta` in hits, one hit a record and offsets: in memory, on disk and across nodes."""

import json

import numpy as np
import pytest

from efface.engine.index.reader import merge
from efface.engine.query import TooLong
from tests.index.harness import TENANT, artifact, clustered, numbered, query, record, unit

SLICES = [(0, TENANT)]
WAYS = pytest.mark.parametrize("way", ["in memory", "partly on disk", "on disk", "on two nodes"])


def tickets(rng, count=150):
    """One has so many chunks, and so near each other, that they fill any plain page."""
    made = []
    for n, centre in enumerate(clustered(rng, count, 64)):
        vectors = unit(centre + 0.03 * rng.standard_normal((1 + n % 5 if n else 300, 64)))
        texts = [f"case w{n % 7}" + " x" * int(rng.integers(100)) for _ in vectors]
        made.append(record(f'r"{n}', *zip(texts, vectors, strict=True), meta={"n": n, "tab": "\t"} if n % 3 else None))
    return made


def searcher(make_node, items, way):
    nodes = [make_node() for _ in range(1 + (way == "on two nodes"))]
    for node, some in zip(nodes, (items[::2], items[1::2]) if nodes[1:] else [items], strict=True):
        node.heap.arena.budget_bytes *= way != "on disk"
        node.add(some)
        if way == "partly on disk":
            places = node.index._parts[0].rows.table["place"]
            places[::3] = np.arange(1, len(places) + 1, 3, dtype=np.uint64) | 1 << 63

    def search(vector=None, **fields):
        asked = query(vector, **fields)
        if nodes[1:]:
            reply, partial = merge([node.reader.gather(SLICES, asked) for node in nodes], asked)
        else:
            reply, partial = node.reader.search(SLICES, asked)
            assert node.reader.search_plain([((0,), TENANT, asked)]) in ([reply], [b""] * (way != "in memory"))
        assert not partial
        return json.loads(reply)

    return search


def modes(items):
    vector = np.frombuffer(items[0].body.chunks[0].vector, np.float32)
    return {"vector": vector}, {"text": "case w0"}, {"vector": vector, "text": "case w0"}


@WAYS
def test_each_hit_has_its_records_meta_only_if_asked(make_node, rng, way):
    search = searcher(make_node, items := [*tickets(rng), artifact("s", "summary", "case w0", [1.0] * 64)], way)
    for mode in modes(items):
        hits = search(**mode, k=1000, with_meta=True)
        for hit in hits:
            n = int(hit.get("record", "r_0")[2:])
            assert hit.pop("meta", None) == (None if "artifact" in hit else {"n": n, "tab": "\t"} if n % 3 else {})
        assert hits == search(**mode, k=1000) and len(hits) == sum(len(item.body.chunks) for item in items)


@WAYS
@pytest.mark.parametrize("k", [1, 10, 40, 1000])
def test_collapse_gives_the_best_hit_of_each_of_k_records(make_node, rng, way, k):
    search, rankings = searcher(make_node, items := tickets(rng), way), []
    *single, both = modes(items)
    for mode in single:
        firsts = {}
        for hit in search(**mode, k=1000):
            firsts.setdefault(hit["record"], hit)
        assert search(**mode, k=k, collapse=True) == list(firsts.values())[:k]
        rankings.append(list(firsts.values())[: max(k, 100)])
    ranked = sorted(
        (rank, -kind, hit["record"], hit["chunk"])
        for kind, hits in enumerate(rankings)
        for rank, hit in enumerate(hits, 1)
    )
    hits = search(**both, k=k, collapse=True)
    assert len({hit["record"] for hit in hits}) == len(hits) == min(k, len(items))
    for hit in hits:
        own = [each for each in ranked if each[2] == hit["record"]]
        assert (hit["chunk"], hit["score"]) == (
            own[0][3],
            pytest.approx(sum(1 / (60 + rank) for rank, *_ in own), abs=1e-6),
        )


@WAYS
@pytest.mark.parametrize("collapse", [False, True])
def test_an_offset_skips_the_first_hits(make_node, rng, way, collapse):
    search = searcher(make_node, items := tickets(rng), way)
    for mode in modes(items):
        assert search(**mode, k=30, offset=20, collapse=collapse) == search(**mode, k=30, collapse=collapse)[20:]
        assert search(**mode, k=1000, offset=990, collapse=collapse) == []


@pytest.mark.parametrize("chunks", [10, 400])
async def test_collapse_keeps_its_recall_among_lists(node, rng, chunks):
    vectors = unit(
        clustered(rng, 20_000 // chunks, 64)[:, None] + 0.05 * rng.standard_normal((20_000 // chunks, chunks, 64))
    )
    await node.load([record(str(n), *(("", row) for row in rows)) for n, rows in enumerate(vectors)], 2000 // chunks)
    found = [
        {*map(int, node.ids(asked, collapse=True))} & {*np.argsort(-(vectors @ asked).max(axis=1))[:10]}
        for asked in clustered(rng, 100, 64)
    ]
    assert np.mean(list(map(len, found))) >= 9.5


async def test_meta_is_kept_once_and_purged_with_its_record(node):
    node.add([record("r", *[("case", [1, 0])] * 9, meta={"card": "4111-1111"}), record("other", ("case", [1, 0]))])
    assert node.memory().count(b'"4111-1111"') == 1
    node.hide("r")
    await node.index.purge()
    assert b"4111-1111" not in node.memory()


async def test_rows_come_from_disk_in_few_calls_and_a_brief_search_waits_for_none(make_node, rng):
    node, queries = make_node(memory_mb=1), clustered(rng, 50, 64)
    await node.load(numbered(clustered(rng, 20_000, 64)))
    for vector in queries:
        node.search(vector)
    assert node.shelves.calls / 50 <= 2.5 and node.shelves.reads / 50 < 50
    node.shelves.is_cold = True
    with pytest.raises(TooLong):
        node.reader.search(SLICES, query(queries[0]), is_brief=True)
