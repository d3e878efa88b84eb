"""The kernel's short cuts give the answers of the long way."""

import json

import pytest

from efface.engine.index.reader import merge
from tests.index.harness import TENANT, artifact, clustered, digest, numbered, query, record


async def test_a_batch_answers_as_single_searches_do(node, rng):
    vectors = clustered(rng, 3000, 24)
    await node.load(numbered(vectors))
    node.hide(*range(0, 3000, 7))
    queries = [query(vector, k=k) for k, vector in enumerate(vectors[:20], 1)]
    queries += [query(text="row8\0row9 é"), query(vectors[3], text="row3 row5"), query(text="absent"), query(text="")]
    queries.append(query(vectors[3], kinds=["chunk"]))
    found = node.reader.search_plain([((0,), TENANT, each) for each in queries])
    assert found == [node.reader.search([(0, TENANT)], each)[0] for each in queries]


async def test_a_batch_leaves_out_what_it_cannot_finish(node):
    node.add([record("long", ("word " * 12_000, None))])
    plain = (0,), TENANT, query(text="word")
    others = [
        ((0,), TENANT, query(text="word", subject=digest("somebody"))),
        ((0,), TENANT, query(text="word", kinds=[])),
        ((0,), TENANT, query(text="word", meta={"a": 1})),
        ((0,), digest("nobody"), query(text="word")),
    ]
    found = node.reader.search_plain([*others, *[plain] * 40])
    assert found[: len(others)] == [b"[]", b"[]", b"[]", b""]
    assert found[len(others)] == node.reader.search([(0, TENANT)], plain[2])[0]
    assert not found[-1]  # the replies of one call are bounded


@pytest.mark.parametrize("candidates", [10, 100, 300])
@pytest.mark.parametrize("words", [3, 40, 400])
async def test_fusion_that_scores_fewer_rows_keeps_the_fused_scores(node, rng, words, candidates):
    vectors = clustered(rng, 1000, 64)
    texts = [f"w{n % words}" + " filler" * (n // words % 120) for n in range(words * min(120, 1000 // words))]
    await node.load([record(str(n), chunk) for n, chunk in enumerate(zip(texts, vectors, strict=False))])
    for vector in clustered(rng, 30, 64):
        asked = query(vector, text="w1", candidates=candidates)
        alone = node.search(vector, text="w1", candidates=candidates)
        merged = json.loads(merge([node.reader.gather([(0, TENANT)], asked)], asked)[0])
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


@pytest.mark.parametrize("asked", [{"text": "w1 w2"}, {"vector": 1}, {"vector": 1, "text": "w1 w2"}])
async def test_slices_answer_as_one_even_while_records_move(make_node, rng, asked):
    vectors = clustered(rng, 900, 32)
    items = [record(str(n), (f"w{n % 7} w{n % 11}" + " x" * (n % 40), vector)) for n, vector in enumerate(vectors)]
    whole, spread = make_node(), make_node()
    whole.add(items)
    for shard in 1, 2, 3:
        spread.add(items[shard - 1 :: 3], spread.heap.open(shard, TENANT, ""))
    asked = asked | {"vector": vectors[5] if "vector" in asked else None}
    (batched,) = spread.reader.search_plain([((1, 2, 3), TENANT, query(**asked))])
    assert json.loads(batched) == whole.search(**asked)
    spread.add(items)  # Every record is now in two slices.
    assert spread.ids(shards=[1, 2, 3, 0], **asked) == whole.ids(**asked)


async def test_records_are_found_among_many_more_artifacts(node, rng):
    vectors = clustered(rng, 12_000, 64)
    await node.load(numbered(vectors[:600]) + [artifact(f"s{n}", "note", "", v) for n, v in enumerate(vectors[600:])])
    assert node.recall(vectors[:600], clustered(rng, 50, 64), kinds=["chunk"]) >= 0.99


@pytest.mark.parametrize("asked", [{"text": "ticket"}, {"vector": 1}, {"vector": 1, "text": "ticket"}])
async def test_equal_scores_come_in_one_order_however_the_rows_were_stored(make_node, rng, asked):
    same, others = clustered(rng, 1, 128)[0], numbered(clustered(rng, 6000, 128))
    tickets = [record(f"t{n}", ("ticket", same), ("ticket", same)) for n in range(200)]
    asked = asked | {"vector": same if "vector" in asked else None}
    first, restarted, short_of_memory, here, there = (make_node(memory_mb=mb) for mb in (99, 99, 1, 99, 99))
    await first.load(tickets + others)
    await restarted.load((tickets + others)[::-1], batch=7)
    await short_of_memory.load(others + tickets)
    await here.load(tickets[::2] + others)
    await there.load(tickets[1::2])
    expected = first.search(**asked)
    assert restarted.search(**asked) == short_of_memory.search(**asked) == expected
    parts = [node.reader.gather([(0, TENANT)], query(**asked)) for node in (here, there)]
    assert json.loads(merge(parts, query(**asked))[0]) == expected
    assert first.search(k=30, **asked)[:10] == expected
