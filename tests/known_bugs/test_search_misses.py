"""A search stops too early, or scores wrongly."""

import numpy as np
import pytest

from efface.api import schemas as s
from tests.index.harness import numbered, plain_bm25, record, unit
from tests.known_bugs.marks import known_bug
from tests.known_bugs.simulated import simulated
from tests.simulation import plain

RECALL = 0.93  # the manual says about 0.975
SEED = b"seed"
OTHER_PRODUCTS = {"product": {"$in": [1, 2, 3, 4]}}


def noise(rng, count, dim):
    return unit(rng.normal(size=(count, dim)))


def recall(node, vectors, queries, **fields):
    """By scores, so that ties do not count."""
    tenths = np.sort(queries @ vectors.T)[:, -10]
    hits = (node.search(query, **fields) for query in queries)
    return (
        np.mean([sum(hit["score"] >= tenth - 1e-4 for hit in ten) for ten, tenth in zip(hits, tenths, strict=True)])
        / 10
    )


@pytest.fixture
async def products(make_node, rng):
    """Tickets about five products, the vectors of all but the first product's, and questions about the first."""
    topics = unit(noise(rng, 5, 64)[np.arange(200) % 5] + 0.7 * noise(rng, 200, 64))
    topic, node = rng.integers(200, size=30_000), make_node(seed=SEED)
    vectors = unit(topics[topic] + 0.6 * noise(rng, 30_000, 64))
    tickets = [record(str(n), ("text", v), meta={"product": int(topic[n] % 5)}) for n, v in enumerate(vectors)]
    await node.load(tickets, batch=5000)
    return node, vectors[topic % 5 > 0], unit(topics[rng.integers(40, size=60) * 5] + 0.6 * noise(rng, 60, 64))


@known_bug("filter_wrong_top_ten")
async def test_recall_holds_when_a_filter_drops_the_nearest_rows(products):
    assert recall(*products, meta=OTHER_PRODUCTS) >= RECALL


@known_bug("filter_too_few_hits")
async def test_a_filtered_search_gives_k_hits_when_enough_rows_match(products):
    node, _, queries = products
    assert min(len(node.search(query, k=100, meta=OTHER_PRODUCTS)) for query in queries) == 100


@known_bug("best_hit_lost_beside_duplicates")
async def test_a_record_beside_many_duplicates_is_found_by_its_own_vector(make_node, rng):
    [signature], node = noise(rng, 1, 64), make_node(seed=SEED)
    own, vectors = unit(signature + 0.5 * noise(rng, 50, 64)), np.tile(signature, (30_000, 1))
    vectors[::600] = own
    await node.load(numbered(vectors))
    assert sum(node.ids(vector)[0] != str(600 * n) for n, vector in enumerate(own)) <= 2


@known_bug("recall_past_memory")
async def test_recall_holds_past_the_index_memory(make_node, rng):
    topics, node = noise(rng, 20, 384)[rng.integers(20, size=20_200)], make_node(memory_mb=4, seed=SEED)
    drawn = unit(noise(rng, 1, 384) + 0.2 * topics + 0.4 * noise(rng, 20_200, 384))
    await node.load(numbered(drawn[200:]))
    assert recall(node, drawn[200:], drawn[:200]) >= RECALL


@known_bug("recall_alike_vectors")
async def test_recall_holds_for_vectors_that_are_much_alike(make_node, rng):
    drawn, node = unit(noise(rng, 1, 384) + 0.23 * noise(rng, 20_300, 384)), make_node(seed=SEED)
    await node.load(numbered(drawn[300:]))
    assert recall(node, drawn[300:], drawn[:300]) >= RECALL


@known_bug("recall_long_records")
async def test_recall_holds_for_records_of_many_chunks(make_node, rng):
    recalls = []
    for _ in range(6):
        manuals, node = noise(rng, 40, 384), make_node(seed=SEED)
        pages = unit(np.repeat(manuals, 200, axis=0) + 0.8 * noise(rng, 8000, 384))
        records = [record(str(n), *(("page", v) for v in pages[n : n + 200])) for n in range(0, 8000, 200)]
        await node.load(records, batch=10)
        recalls.append(recall(node, pages, unit(np.tile(manuals, (3, 1)) + 0.8 * noise(rng, 120, 384))))
    assert np.mean(recalls) >= RECALL


@known_bug("old_versions_in_bm25")
@simulated(nodes=1)
async def test_replaced_versions_do_not_count_in_scores(shop):
    texts = {f"r{n}": f"ticket about {'invoice' if n < 12 else 'delivery'} number{n}" for n in range(199)}
    await shop.store(*(plain.record(name, text) for name, text in texts.items()))
    for draft in range(60):
        texts["edited"] = f"ticket about refund draft{draft}"
        await shop.store(plain.record("edited", texts["edited"]))
    best = (await shop.ask("search", s.Search(text="refund invoice"))).hits[0]
    assert (best.record, best.score) == ("edited", pytest.approx(plain_bm25(texts, "refund")["edited"], rel=0.01))


@known_bug("sign_glued_to_word")
@pytest.mark.parametrize(
    ("word", "text"),
    [("quillpad", "Quillpad\u2122"), ("48213", "\u211648213"), ("imprimante", "l\u00b4imprimante")],
)
def test_a_word_next_to_a_sign_is_found(node, word, text):
    node.add([record("r", (text, None))])
    assert node.ids(text=word) == ["r"]


@known_bug("zero_width_space_hides_word")
@pytest.mark.parametrize(("stored", "asked"), [("re\u200bfund", "refund"), ("refund", "re\u200bfund")])
def test_a_zero_width_space_hides_no_word(node, stored, asked):
    node.add([record("r", (stored, None))])
    assert node.ids(text=asked) == ["r"]
