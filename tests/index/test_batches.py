"""The kernel's short cuts give the answers of the long way."""

import pytest

from tests.index.harness import TENANT, clustered, digest, numbered, query, record


async def test_a_batch_answers_as_single_searches_do(node, rng):
    vectors = clustered(rng, 3000, 24)
    await node.load(numbered(vectors))
    node.hide(*range(0, 3000, 7))
    queries = [query(vector, k=k) for k, vector in enumerate(vectors[:20], 1)]
    queries += [query(text="row8\0row9 é"), query(vectors[3], text="row3 row5"), query(text="absent"), query(text="")]
    found = node.reader.search_plain([((0,), TENANT, each) for each in queries])
    assert found == [node.reader.search([(0, TENANT)], each)[0] for each in queries]


async def test_a_batch_leaves_out_what_it_cannot_finish(node):
    node.add([record("long", ("word " * 12_000, None))])
    plain = (0,), TENANT, query(text="word")
    others = [
        ((0,), TENANT, query(text="word", subject=digest("somebody"))),
        ((0,), TENANT, query(text="word", kinds=[])),
        ((0,), TENANT, query(text="word", meta={"a": 1})),
        ((0, 1), TENANT, query(text="word")),
        ((0,), digest("nobody"), query(text="word")),
    ]
    found = node.reader.search_plain([*others, *[plain] * 40])
    assert not any(found[: len(others)])
    assert found[len(others)] == node.reader.search([(0, TENANT)], plain[2])[0]
    assert not found[-1]  # the replies of one call are bounded


@pytest.mark.parametrize("candidates", [10, 100, 300])
@pytest.mark.parametrize("words", [3, 40, 400])
async def test_fusion_that_scores_fewer_rows_keeps_the_fused_scores(node, rng, words, candidates):
    vectors = clustered(rng, 1000, 64)
    texts = [f"w{n % words}" + " filler" * (n // words % 120) for n in range(words * min(120, 1000 // words))]
    await node.load([record(str(n), chunk) for n, chunk in enumerate(zip(texts, vectors, strict=False))])
    for vector in clustered(rng, 30, 64):
        alone, merged = (node.search(vector, shards, text="w1", candidates=candidates) for shards in ([0], [0, 1]))
        # The codes may misjudge a row now and then, which moves a deep rank by one.
        assert [hit["score"] for hit in alone] == pytest.approx([hit["score"] for hit in merged], abs=5e-5)


async def test_a_slice_on_disk_is_scanned_once_a_search(make_node, rng):
    node, vectors = make_node(memory_mb=1), clustered(rng, 6000, 128)
    await node.load(numbered(vectors))
    asked = query(vectors[-1])
    assert node.reader.search([(0, TENANT)], asked)[0] != b"[]"
    work = node.reader.work
    assert node.reader.search_plain([((0,), TENANT, asked)]) == [b""]
    assert node.reader.work == work
