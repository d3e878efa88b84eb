"""A long search of words goes in steps, while the index changes between them."""

import json
from itertools import count

import pytest

from efface.engine.index.reader import finished, merge
from tests.index.harness import TENANT, clustered, digest, plain_bm25, query, record
from tests.index.test_words import expect_bm25, zipf_texts

WORDS = " ".join(f"w{word}" for word in range(1, 120, 3))
SLICES = [(0, TENANT)]


def shorten_steps(monkeypatch):
    for name in ("matching", "reader"):
        monkeypatch.setattr(f"efface.engine.index.{name}.STEP_POSTINGS", 1)


@pytest.fixture
def texts(node, rng, monkeypatch):
    monkeypatch.setattr("efface.engine.index.runs._FULL_DOCUMENTS", 200)
    texts = zipf_texts(rng, 3000)
    items = [
        record(id, (text, vector)) for (id, text), vector in zip(texts.items(), clustered(rng, 3000, 16), strict=True)
    ]
    for start in range(0, len(items), 25):
        node.add(items[start : start + 25])
    return texts


def take_steps(steps, between=lambda step: None):
    """Their result, and how many there were."""
    step = 0
    while True:
        step += 1
        try:
            next(steps)
        except StopIteration as end:
            return end.value, step
        between(step)


@pytest.mark.parametrize("fields", [{}, {"k": 300}, {"vector": [1] * 16}, {"subject": digest("u")}])
def test_steps_give_the_answer_of_one_call(node, texts, monkeypatch, fields):
    asked = query(text=WORDS, **fields)
    at_once, steps = take_steps(node.reader.search_in_steps(SLICES, asked))
    gathered = node.reader.gather(SLICES, asked)
    assert steps == 1
    shorten_steps(monkeypatch)
    assert node.batch([((0,), TENANT, asked)]) == [b""]

    def holds_no_pin(_):
        assert not node.heap.arena.pins(0) and not node.heap.arena.pins(int.from_bytes(TENANT[:2]))
        node.search(text="w2")  # and others use the reader meanwhile

    in_steps, steps = take_steps(node.reader.search_in_steps(SLICES, asked), holds_no_pin)
    assert steps > 4
    assert json.loads(in_steps[0]) == json.loads(at_once[0])
    assert json.loads(in_steps[0]) == json.loads(merge([gathered], asked)[0])
    assert node.reader.gather(SLICES, asked) == gathered


@pytest.mark.parametrize("at", range(1, 8))
async def test_rows_that_are_purged_or_replaced_between_steps_never_come(node, texts, monkeypatch, at):
    scores = plain_bm25(texts, WORDS)
    erased, replaced, rewritten, *others = sorted(scores, key=scores.__getitem__, reverse=True)[:9]
    shorten_steps(monkeypatch)
    steps = node.reader.search_in_steps(SLICES, query(text=WORDS, k=30))
    for _ in range(at):
        next(steps)
    node.hide(erased, replaced)
    await node.index.purge()
    fresh = [record(f"new{n}", ("unrelated", None)) for n in range(400)]  # They take the free rows, and runs merge.
    await node.load([record(replaced, ("unrelated", None)), record(rewritten, (texts[rewritten], None)), *fresh], 20)
    ids = [hit["record"] for hit in json.loads(finished(steps)[0])]
    assert len(set(ids)) == 30
    assert set(ids) <= scores.keys() - {erased, replaced}
    assert set(ids) >= {rewritten, *others}


async def test_purges_between_all_steps_do_not_hold_a_search_up(node, texts, monkeypatch):
    shorten_steps(monkeypatch)
    _, usual = take_steps(node.reader.search_in_steps(SLICES, query(text=WORDS)))
    scores, steps = plain_bm25(texts, WORDS), node.reader.search_in_steps(SLICES, query(text=WORDS))
    dull = [id for id in texts if scores[id] < 3]
    for step in range(usual + 2):
        try:
            next(steps)
        except StopIteration:
            return
        node.hide(*dull[step :: len(dull) // 30])
        await node.index.purge()
    pytest.fail("it began its runs again")


@pytest.mark.parametrize("in_steps", [False, True])
def test_no_step_counts_a_blocked_row(node, texts, monkeypatch, in_steps):
    if in_steps:
        shorten_steps(monkeypatch)
    blocked = [id for id, text in texts.items() if "w4" in text.split() and int(id) % 8]
    node.index.note_erasure()
    node.hide(*blocked)
    expect_bm25(node.search(text="w4 w10"), {id: texts[id] for id in texts.keys() - blocked}, "w4 w10")


@pytest.mark.parametrize("vector", [[0] * 16, [float("nan")] * 16, [float("inf")] * 16])
def test_a_batch_leaves_out_a_vector_with_no_direction(node, texts, vector):
    long, unit = ((0,), TENANT, query([4] * 16)), ((0,), TENANT, query([0.25] * 16))
    found = node.batch([long, ((0,), TENANT, query(vector)), unit])
    assert found[0] == found[2] != found[1] == b""


def test_any_number_of_equal_vectors_come_in_one_order(make_node, rng):
    items, (first, second) = [record(str(n), ("", [1, 2, 3])) for n in range(20_000)], (make_node(), make_node())
    first.add(items)
    second.add(items[::-1])
    assert first.search([1, 2, 4]) == second.search([1, 2, 4])


async def test_a_record_that_gets_its_own_row_back_between_steps_does_not_keep_its_old_score(node, texts, monkeypatch):
    scores = plain_bm25(texts, WORDS)
    best = max(map(str, range(200)), key=scores.__getitem__)
    shorten_steps(monkeypatch)
    asked = query(text=WORDS, k=300)
    _, usual = take_steps(node.reader.search_in_steps(SLICES, asked))
    steps = node.reader.search_in_steps(SLICES, asked)
    for _ in range(usual - 1):
        next(steps)
    node.hide(best)
    await node.index.purge()
    node.add([record(best, ("unrelated", None))])
    hits = json.loads(finished(steps)[0])
    assert len(hits) == 300
    assert best not in [hit["record"] for hit in hits]


def test_a_search_ends_though_runs_merge_between_all_its_steps(node, rng, monkeypatch):
    monkeypatch.setattr("efface.engine.index.runs._FULL_DOCUMENTS", 1000)
    monkeypatch.setattr("efface.engine.index.matching.STEP_POSTINGS", 40 * 50 * 12)  # twelve runs a step
    shards = [node.index] + [node.heap.open(shard, TENANT, f"{shard}/tenant") for shard in range(1, 24)]
    names = map(str, count())

    def write(index, text):
        node.add([record(next(names), (text, None)) for _ in range(257)], index)  # a run of its own

    for index in shards:
        for _ in range(6):
            write(index, "w1 w4")
    steps = node.reader.search_in_steps([(shard, TENANT) for shard in range(24)], query(text=WORDS))
    monkeypatch.setattr("efface.engine.index.reader.STEP_POSTINGS", 1)

    def merge_some(step):
        assert step < 60
        for index in shards[step % 2 * 4 : step % 2 * 4 + 4 : 2]:
            for _ in range(4):
                write(index, "unrelated")

    (hits, _), _ = take_steps(steps, merge_some)
    assert [hit["text"] for hit in json.loads(hits)] == ["w1 w4"] * 10
