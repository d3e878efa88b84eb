import json

import msgspec
import pytest
from msgspec.structs import replace

from efface.engine.index.reader import Gathered, merge
from efface.engine.index.terms import phrase_test
from tests.index.harness import TENANT, artifact, clustered, digest, plain_bm25, query, record


def zipf_texts(rng, count):
    return {str(n): " ".join(f"w{word}" for word in rng.zipf(1.2, rng.integers(1, 30)) % 2000) for n in range(count)}


def expect_bm25(hits, texts, words, k=10):
    scores = plain_bm25(texts, words)
    assert [hit["score"] for hit in hits] == pytest.approx(sorted(scores.values(), reverse=True)[:k], rel=0.02)
    assert [hit["score"] for hit in hits] == pytest.approx([scores[hit["record"]] for hit in hits], rel=0.02)


QUERIES = ["w1", "w3 w40 w700", "w2 w2 w5 nowhere", "w1 w2 w3 w4 w90 w1500", "nowhere"]


@pytest.mark.parametrize("batch", [1, 37, 3000])
async def test_scores_are_bm25_and_forget_purged_rows(node, rng, batch):
    texts = zipf_texts(rng, 3000)
    await node.load([record(id, (text, None)) for id, text in texts.items()], batch)
    for words in QUERIES:
        expect_bm25(node.search(text=words), texts, words)
    expect_bm25(node.search(text="w2 w9", k=1000), texts, "w2 w9", k=1000)
    gone = [id for id, text in texts.items() if "w3" in text.split() and int(id) % 4]
    node.hide(*gone)
    assert not set(node.ids(text="w3", k=1000)) & set(gone)
    await node.index.purge()
    for words in QUERIES:
        expect_bm25(node.search(text=words), {id: texts[id] for id in texts.keys() - gone}, words)


def test_scores_are_bm25_where_nearly_every_chunk_has_no_words(node):
    texts = {str(n): "" for n in range(1000)} | {"7": "refund please"}
    node.add([record(id, (text, None)) for id, text in texts.items()])
    expect_bm25(node.search(text="refund"), texts, "refund")


def test_no_hidden_row_counts_for_a_score(node, rng):
    """Such as an old version, or the copy that a move to another shard leaves, which no tombstone will reach."""
    texts = zipf_texts(rng, 200)
    node.add([record(id, (text, None)) for id, text in texts.items()])
    for turn in range(60):
        texts["0"] = f"w40 w700 edit{turn}"
        node.add([record("0", (texts["0"], None))])
    node.hide(*(moved := [id for id, text in texts.items() if "w3" in text.split() and int(id) % 4]))
    for words in QUERIES:
        expect_bm25(node.search(text=words), {id: texts[id] for id in texts.keys() - moved}, words)


def test_slices_on_several_nodes_score_as_one(make_node, rng):
    texts = zipf_texts(rng, 1500)
    items = [record(id, (text, None)) for id, text in sorted(texts.items(), key=lambda pair: "w40 " in pair[1])]
    here, there = make_node(), make_node()
    here.add(items[:500])
    here.add(items[500:1400], here.heap.open(1, TENANT, "1/tenant"))
    there.add(items[1400:])
    for words in QUERIES:
        asked = query(text=words)
        parts = [node.reader.gather([(0, TENANT), (1, TENANT)], asked) for node in (here, there)]
        reply, partial = merge(msgspec.msgpack.decode(msgspec.msgpack.encode(parts), type=list[Gathered]), asked)
        expect_bm25(json.loads(reply), texts, words)
        assert not partial


@pytest.mark.parametrize(
    ("text", "words"),
    [
        ("Refund, PLEASE!", "please"),
        ("Große Straße", "STRASSE"),
        ("cafe\u0301 au lait", "CAFÉ"),
        ("naïve—plain", "plain"),
        ("Привет, мир", "привет"),
        ("我想申请退款。", "退款"),
        ("iPhoneを返品したい", "iphone"),
        ("환불을 원합니다", "환불"),
        ("मुझे हिन्दी पसंद है", "हिन्दी"),
        ("ขอคืนเงินครับ", "คืนเงิน"),
        ("\uff21\uff22\uff23", "abc"),
        ("a\0b", "x\0b"),
        ("\u00e9\0b", "b"),
        ("re\u200bfund", "refund"),
        ("refund", "re\u200bfund"),
        ("my Quillpad\u2122 broke", "quillpad"),
        ("my Quillpad\u2122 broke", "TM"),
        ("order \u211648213", "48213"),
        ("l\u00b4imprimante", "imprimante"),
        ("\u24b6\u24b7\u24b8", "abc"),
        ("x" * 60_000, "x" * 60_000),
    ],
    ids=lambda value: ascii(value[:12]),
)
def test_words_are_found_in_any_script(node, text, words):
    node.add([record("wanted", (text, None)), record("other", ("unrelated हि", None), ("", None))])
    assert node.ids(text=words) == ["wanted"]
    assert node.ids(text="?!") == []


def test_hybrid_prefers_what_both_searches_find(node):
    node.add(
        [
            record("near", ("other", [1, 0])),
            record("both", ("refund now", [0.8, 0.6])),
            record("worded", ("refund", None)),
        ]
    )
    hits = node.search([1, 0], text="refund")
    assert [hit["record"] for hit in hits] == ["both", "worded", "near"]
    assert hits[0]["score"] == pytest.approx(2 / 62, abs=1e-6)
    assert node.search([1, 0], text="refund", shards=[0, 1]) == hits


@pytest.mark.parametrize("asked", [{"text": "ticket"}, {"vector": [1, 0]}, {"text": "ticket", "vector": [1, 0]}])
def test_filters(node, asked):
    chunk = "ticket", [1, 0]
    node.add(
        [
            record("r1", chunk, subjects=["u1", "u3"], meta={"status": "open", "rank": 1, "tags": {"a": [2.0]}}),
            record("r2", chunk, subjects=["u2", "u3"], meta={"status": "closed", "rank": True}),
            artifact("s1", "summary", *chunk),
            artifact("n1", "note", *chunk),
        ]
    )

    def found(**filters):
        return sorted(node.ids(**asked, **filters))

    assert found() == found(meta={}) == ["n1", "r1", "r2", "s1"]
    assert found(kinds=["chunk"]) == found(subject=digest("u3")) == ["r1", "r2"]
    assert found(kinds=["summary"]) == ["s1"]
    assert found(kinds=["note", "chunk"]) == ["n1", "r1", "r2"]
    assert found(meta={"rank": 1.0}) == found(meta={"tags": {"a": [2]}, "status": "open"}) == ["r1"]
    assert found(subject=digest("u3"), meta={"rank": True}, kinds=["chunk", "note"]) == ["r2"]
    assert found(subject=digest("u1"), meta={"status": "closed"}) == []
    assert found(subject=digest("u1"), kinds=["summary"]) == found(kinds=[]) == found(meta={"rank": "1"}) == []


async def test_the_kernel_and_the_merge_fuse_alike(node, rng):
    vectors = clustered(rng, 800, 32)
    texts = [" ".join(["common"] * (1 + n % 7) + ["filler"] * (n // 7)) for n in range(800)]
    await node.load([record(str(n), chunk) for n, chunk in enumerate(zip(texts, vectors, strict=True))])
    for vector in clustered(rng, 10, 32):
        alone, asked = node.search(vector, text="common"), query(vector, text="common")
        merged = json.loads(merge([node.reader.gather([(0, TENANT)], asked)], asked)[0])
        assert [hit["score"] for hit in alone] == pytest.approx([hit["score"] for hit in merged], abs=2e-4)
        assert alone[0]["record"] == merged[0]["record"]


@pytest.mark.parametrize(
    ("value", "most_bytes"),
    [(bool, 400_000), (lambda number: {"n": number}, 550_000), (float, 450_000)],
    ids=["one tag a value", "objects, which have paths too", "numbers, which have tags for ranges too"],
)
async def test_a_filter_keeps_every_chunk_of_a_record_and_costs_once(node, value, most_bytes):
    meta = {f"field{n}": value(n * 1e300) for n in range(2000)}
    for n in range(9):
        node.add([record(f"r{n}", *[("ticket", None)] * (100 + n), meta=meta if n in (3, 4) else None)])
    node.hide("r4")
    await node.index.purge()
    assert node.ids(text="ticket", meta={"field7": value(7e300)}, k=1000) == ["r3"] * 103
    assert node.heap.used_bytes < most_bytes


@pytest.mark.parametrize("memory_mb", [1024, 0], ids=["in memory", "on disk"])
@pytest.mark.parametrize(
    "asked", [{"text": "same"}, {"vector": [1.0, 0.0]}, {"text": "same", "vector": [1.0, 0.0]}], ids=str
)
def test_tied_hits_whose_keys_share_32_bits_come_in_one_order(make_node, rng, asked, memory_mb):
    items = [record(str(n), ("same", [1.0, 0.0])) for n in range(40)]
    items = [replace(item, head=replace(item.head, key=b"same" + item.head.key[4:])) for item in items]
    replies, asked = set(), query(**asked, k=5, candidates=8)
    for _ in range(4):
        shuffled = [items[at] for at in rng.permutation(len(items))]
        whole, *halves = (make_node(memory_mb=memory_mb) for _ in range(3))
        for node, some in zip([whole, *halves], [shuffled, shuffled[:20], shuffled[20:]], strict=True):
            node.add(some)
        parts = [node.reader.gather([(0, TENANT)], asked) for node in halves]
        for reply, _ in whole.reader.search([(0, TENANT)], asked), merge(parts, asked):
            replies.add(tuple(hit["record"] for hit in json.loads(reply)))
    assert list(map(len, replies)) == [5]


@pytest.mark.parametrize(
    ("phrase", "holder", "other"),
    [
        ("card declined", "My CARD:\n declined!", "discard declined"),
        ("card declined", "card&nbsp;declined", "card declinedly"),
        ("hello refund", "Hello\\nRefund", "refund hello"),
        ("STRASSE 5", "Straße 5", "Straße 55"),
        ("東京", "私は東京都に住む", "京東"),
        ("to be to", "not to be to be", "to to be"),
    ],
)
def test_a_phrase_is_whole_words_in_a_row(phrase, holder, other):
    assert (phrase_test(phrase)(holder), phrase_test(phrase)(other)) == (True, False)


def test_a_phrase_with_no_word_leaves_a_hybrid_search_its_nearest_hits():
    assert phrase_test("?")("card declined")
