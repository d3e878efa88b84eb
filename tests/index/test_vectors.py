import numpy as np
import pytest

from tests.index import shapes
from tests.index.harness import artifact, clustered, digest, numbered, record, unit


@pytest.mark.parametrize("dim", [1, 2, 3, 17, 64, 100, 384, 1000, 4096])
async def test_scores_are_cosines_in_any_dimension(node, rng, dim):
    vectors = unit(rng.standard_normal((300, dim)))
    await node.load(numbered(vectors))
    for vector in unit(rng.standard_normal((5, dim))):
        hits, cosines = node.search(vector), vectors @ vector
        assert [hit["score"] for hit in hits] == pytest.approx(np.sort(cosines)[:-11:-1], abs=1e-4)
        assert [hit["score"] for hit in hits] == pytest.approx([cosines[int(hit["record"])] for hit in hits], abs=1e-4)


def test_hits_have_the_public_shape(node):
    text = 'a "quoted"\nline \\ é \0'
    node.add([record('r"1', ("no vector", None), (text, [1, 0])), artifact("s1", "summary", "digest", [-1, 0], 3)])
    assert node.search([1, 0]) == [
        {"kind": "chunk", "record": 'r"1', "chunk": 1, "score": pytest.approx(1, abs=1e-5), "text": text},
        {"kind": "summary", "artifact": "s1", "version": 3, "score": pytest.approx(-1, abs=1e-5), "text": "digest"},
    ]


@pytest.mark.parametrize(
    "draw",
    [
        lambda rng, n: clustered(rng, n, 64),
        lambda rng, n: clustered(rng, n, 384, noise=2),
        lambda rng, n: unit(rng.standard_normal((n, 64))),
        lambda rng, n: unit(rng.random((n, 48))),
        lambda rng, n: unit(rng.standard_normal((n, 8))),
        lambda rng, n: unit((rng.random((n, 96)) < 0.05) * rng.random((n, 96)) + 1e-3 * rng.random((n, 96))),
    ],
    ids=["clusters", "wide", "uniform", "positive", "narrow", "sparse"],
)
async def test_recall_is_calibrated(node, rng, draw):
    vectors = draw(rng, 15_000)
    await node.load(numbered(vectors))
    assert node.recall(vectors, draw(rng, 100)) >= 0.95
    assert node.recall(vectors, draw(rng, 30), k=1) >= 0.9
    assert node.recall(vectors, draw(rng, 5), k=1000) >= 0.95


@pytest.mark.parametrize(
    ("shape", "memory_mb"),
    [
        *((shape, 1024) for shape in ("products", "wide", "template", "manuals", "leaflets", "copies", "curved")),
        ("cone", 1),
    ],
)
async def test_recall_holds_on_other_data_and_when_a_filter_drops_the_nearest(make_node, rng, shape, memory_mb):
    node, data = make_node(memory_mb=memory_mb), shapes.SHAPES[shape](rng, 40)
    await shapes.load(node, data)
    nearest = data.groups[np.argmax(data.queries @ data.vectors.T, axis=1)].tolist()
    for k in 1, 10, 100:
        for drops_nearest in False, True:
            found = [
                shapes.recall(node, data, query, k, [*{*range(shapes.GROUPS)} - {near}] if drops_nearest else None)
                for query, near in zip(data.queries, nearest, strict=True)
            ]
            assert np.mean(found) >= 0.95, (k, drops_nearest)


async def test_recall_holds_on_disk_where_all_vectors_are_nearly_alike(make_node, rng):
    node, data = make_node(memory_mb=1), shapes.SHAPES["template"](rng, 10)
    await shapes.load(node, data)
    assert np.mean([shapes.recall(node, data, query, 10, None) for query in data.queries]) >= 0.99


async def test_recall_holds_while_the_nearest_rows_are_hidden(node, rng):
    data = shapes.products(rng, 200, dim=384)
    await node.load(numbered(data.vectors))
    node.hide(*np.flatnonzero(data.groups == 0))
    queries = data.queries[data.groups[np.argmax(data.queries @ data.vectors.T, axis=1)] == 0]
    assert node.recall(data.vectors, queries, data.groups != 0) >= 0.95


async def test_a_large_slice_is_not_scanned_whole(node, rng):
    await node.load(numbered(clustered(rng, 20_000, 64, noise=0.5)))
    for vector in clustered(rng, 50, 64, noise=0.5):
        node.search(vector)
    assert node.reader.work.scanned / 50 < 2000


@pytest.mark.parametrize("chunks", range(1, 9))
async def test_the_rows_scanned_do_not_depend_on_the_chunks_a_record(make_node, rng, chunks):
    """Calibration samples every n-th row, so its sample may hold no record's first chunk."""
    for size in 16_800, 21_000, 25_200:
        node, vectors, queries = make_node(), clustered(rng, size, 64, noise=1.5), clustered(rng, 50, 64, noise=1.5)
        by_record = vectors.reshape(-1, chunks, 64)
        await node.load([record(str(n), *(("", row) for row in rows)) for n, rows in enumerate(by_record)], batch=size)
        found = [{int(hit["record"]) * chunks + hit["chunk"] for hit in node.search(query)} for query in queries]
        nearest = np.argsort(-queries @ vectors.T)[:, :10]
        assert np.mean([len(rows & {*best}) for rows, best in zip(found, nearest, strict=True)]) >= 9.5
        assert node.reader.work.scanned / len(queries) < 3500, size


async def test_near_duplicates_are_told_apart(node, rng):
    centre = rng.standard_normal(64)
    vectors = np.vstack([clustered(rng, 6000, 64), unit(centre + 0.02 * rng.standard_normal((2000, 64)))])
    await node.load(numbered(vectors))
    assert node.recall(vectors, unit(centre + 0.02 * rng.standard_normal((40, 64)))) >= 0.95


async def test_topics_that_arrive_after_training_are_found(node, rng):
    centres = rng.standard_normal((40, 64))
    vectors = unit(np.repeat(centres, 400, axis=0) + 0.7 * rng.standard_normal((16_000, 64)))
    await node.load(numbered(vectors), batch=200)
    assert (
        node.recall(vectors, unit(np.repeat(centres[-5:], 20, axis=0) + 0.7 * rng.standard_normal((100, 64)))) >= 0.95
    )


async def test_hidden_rows_and_filters_do_not_starve_the_result(node, rng):
    vectors, queries = clustered(rng, 20_000, 64), clustered(rng, 50, 64)
    numbers = np.arange(len(vectors))
    await node.load(numbered(vectors))
    assert node.recall(vectors, queries, numbers % 100 == 7, subject=digest("u7")) == 1
    node.hide(*numbers[numbers % 10 > 0])
    assert node.recall(vectors, queries, numbers % 10 == 0) >= 0.95


@pytest.mark.parametrize("in_order", [True, False])
async def test_a_filter_that_ignores_the_topics_costs_only_a_deeper_search(node, rng, in_order):
    vectors, queries = clustered(rng, 40_000, 64, noise=0.5), clustered(rng, 100, 64, noise=0.5)
    items = [record(str(n), ("", vector), meta={"status": n % 5}) for n, vector in enumerate(vectors)]
    await node.load(items)
    if not in_order:  # rows are used again, so a run's documents no longer have rows that follow each other
        node.hide(*range(0, len(items), 7))
        await node.index.purge()
        await node.load(items[::7][::-1])
    assert node.recall(vectors, queries, np.arange(len(vectors)) % 5 == 3, meta={"status": 3}) >= 0.95
    assert node.reader.work.scanned / len(queries) < 8000
    assert {int(id) % 5 for id in node.ids(queries[0], k=1000, meta={"status": 3})} == {3}


async def test_rows_past_the_budget_come_from_disk(make_node, rng):
    node = make_node(memory_mb=1)
    vectors, queries = clustered(rng, 12_000, 128), clustered(rng, 50, 128)
    await node.load(numbered(vectors))
    assert node.recall(vectors, queries) >= 0.95
    assert 0 < node.shelves.reads / 50 <= 100
    assert node.recall(vectors, queries, np.arange(12_000) % 100 == 7, subject=digest("u7")) >= 0.99
    assert node.ids(text="row11999") == node.ids(vectors[-1], text="row11999", k=1) == ["11999"]
    assert node.heap.used_bytes < 12_000 * 250


def test_vectors_of_another_size(node):
    node.add([record("r1", ("text", [1, 0]))])
    assert node.search([1, 0, 0]) == []
    with pytest.raises(ValueError, match="same size"):
        node.add([record("r1", ("text", [1, 0, 0]))])
    assert node.ids([1, 0]) == ["r1"]


@pytest.mark.parametrize("shape", ["clusters", "uniform", "curved"])
async def test_a_hybrid_score_counts_a_deep_rank_of_the_vector_rightly(node, rng, shape):
    data = shapes.SHAPES[shape](rng, 50)
    deep = np.argsort(-data.queries.astype(np.float64) @ data.vectors.T)[:, 39].tolist()
    await node.load(numbered(data.vectors))
    right = 0
    for query, row in zip(data.queries, deep, strict=True):
        [score] = [hit["score"] for hit in node.search(query, text=f"row{row}") if hit["record"] == str(row)]
        right += score == pytest.approx(1 / 61 + 1 / 100, abs=1e-5)
    assert right >= 47
