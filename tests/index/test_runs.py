"""Runs with columns, values and hidden documents, against a plain model, through merges and purges."""

import numpy as np
import pytest

from efface.engine.index import postings, reader, runs
from efface.engine.index.tags import meta_terms, meta_test
from efface.engine.query import TooLong
from tests.index.harness import TENANT, digest, plain_bm25, query, record

FILTERS = [
    {},
    {"meta": {"status": 1}},
    {"meta": {"status": {"$ne": 1}, "day": {"$gte": "2026-03", "$lt": "2026-09-1"}}},
    {"meta": {"n": {"$gt": 100, "$lte": 140}}},
    {"meta": {"rare": {"$exists": True}}},
    {"meta": {"rare": {"$exists": False}, "status": {"$nin": [0, 2]}}},
    {"subject": digest("u7")},
]


def text_of(rng, count):
    return " ".join(f"w{word}" for word in (3000 ** rng.random(count)).astype(int))


class Model:
    def __init__(self, node, rng):
        self.node, self.rng, self.records = node, rng, {}

    def draw(self, number):
        rng = self.rng
        texts = [text_of(rng, rng.integers(0, 120)) for _ in range(150 if number % 400 == 9 else rng.integers(1, 5))]
        meta = {"status": int(rng.integers(4)), "n": number, "day": f"2026-{rng.integers(1, 13):02}-{number % 28:02}"}
        self.records[str(number)] = texts, (meta := meta | ({"rare": None} if number % 97 == 0 else {}))
        return record(str(number), *[(text, None) for text in texts], subjects=[f"u{number % 200}"], meta=meta)

    def passes(self, id, meta=None, subject=None):
        return subject in (None, digest(f"u{int(id) % 200}")) and meta_test(meta or {})(self.records[id][1])

    def check(self):
        texts = {(id, at): text for id, (own, _) in self.records.items() for at, text in enumerate(own)}
        kept = [{id for id in self.records if self.passes(id, **fields)} for fields in FILTERS]
        for words in "w1", "w2 w30", text_of(self.rng, 3), text_of(self.rng, 100), text_of(self.rng, 600):
            scores = plain_bm25(texts, words)
            for fields, ids in zip(FILTERS, kept, strict=True):
                best = sorted((score for (id, _), score in scores.items() if id in ids), reverse=True)
                for k in 10, 300:
                    hits = self.node.search(text=words, k=k, **fields)
                    assert {hit["record"] for hit in hits} <= ids
                    assert [hit["score"] for hit in hits] == pytest.approx(best[:k], rel=2e-3, abs=1e-3)
                    found = [scores[hit["record"], hit["chunk"]] for hit in hits]
                    assert found == pytest.approx(best[:k], rel=2e-3, abs=1e-3)


@pytest.mark.parametrize("batch", [1, 23, 700])
async def test_scores_and_filters_are_exact_through_updates_merges_and_purges(node, rng, monkeypatch, batch):
    if batch == 23:  # as in a large part, where rarer words get columns too
        monkeypatch.setattr(postings, "_LARGE_ROWS", 0)
        monkeypatch.setattr(postings, "_ON_LOOP_EFFORT", 0)
    model = Model(node, rng)
    await node.load([model.draw(number) for number in range(1200)], batch)
    model.check()
    await node.load([model.draw(number) for number in rng.integers(1200, size=150).tolist()], min(batch, 23))
    model.check()
    for share in 0.1, 0.9:
        node.hide(*(gone := [id for id in model.records if rng.random() < share]))
        for id in gone:
            del model.records[id]
        model.check()
        await node.index.purge()
        model.check()


async def test_rows_that_are_hidden_while_a_thread_merges_their_runs_count_for_no_score(make_node, rng):
    async def hiding_meanwhile(work):
        done = work()
        node.hide(*(gone := list(model.records)[::7]))
        for id in gone:
            del model.records[id]
        return done

    model = Model(node := make_node(run=hiding_meanwhile), rng)
    for start in range(0, 1600, 400):
        await node.load([model.draw(number) for number in range(start, start + 400)])
    assert len(model.records) < 1600
    model.check()


@pytest.mark.parametrize("batch", [1, 600])
async def test_all_words_holds_for_each_chunk_and_for_the_vector_too(node, batch):
    texts = [("red fox", "red"), ("fox", "red"), ("a red red fox", "")] * 200
    await node.load([record(str(n), *[(text, [1, 0]) for text in own]) for n, own in enumerate(texts)], batch)
    for vector in None, [1, 0]:
        hits = node.search(vector, text="fox red", all_words=True, k=1000)
        assert sorted(hit["text"] for hit in hits) == ["a red red fox"] * 200 + ["red fox"] * 200
        assert not node.search(vector, text="fox nowhere", all_words=True)


@pytest.mark.parametrize("batch", [1, 50, 300])
async def test_a_purge_leaves_no_value_of_a_hidden_record(node, batch):
    await node.load([record(str(n), ("word", None), meta={"name": f"name of {n:04}"}) for n in range(300)], batch)
    values = [meta_terms({"name": f"name of {n:04}"})[1][0] for n in (7, 299, 8)]
    assert all(value in node.memory() for value in values)
    node.hide(7, 299)
    await node.index.purge()
    assert [value in node.memory() for value in values] == [False, False, True]


@pytest.mark.parametrize("piece", ["a value's holder", "a value with no holder", "a column"])
async def test_an_inspection_finds_what_no_document_explains(node, piece):
    node.add([record(str(n), ("word", None), meta={"n": n}) for n in range(300)])
    assert (await node.index.inspect(bool)).clean
    (run,), arena = node.index._parts[0].postings.runs, node.heap.arena
    if piece == "a column":
        words = arena.array(run.at + runs._size(run.documents, 0, 0), run.postings, np.uint32)
        words[(first := words.tolist().index(300)) : first + 21] = 0
    elif piece == "a value's holder":
        run.values.holders_in(arena)[5] = 300
    else:
        run.values.entries_in(arena)["end"][5] -= 1
    assert (await node.index.inspect(bool)).orphans == 1


async def test_filters_hidden_rows_and_common_words_add_little_work(node, rng):
    texts = [text_of(rng, 100) for _ in range(12_000)]
    metas = [{"status": n % 10, "at": f"2026-01-01T{n:08}Z"} for n in range(len(texts))]
    await node.load([record(str(n), (text, None), subjects=[f"u{n}"], meta=metas[n]) for n, text in enumerate(texts)])
    message = text_of(rng, 100)

    def work_of(**fields):
        before = node.reader.work.postings
        assert node.search(text=message, **fields)
        return node.reader.work.postings - before

    plain = work_of()
    assert plain < sum(len({*message.split()} & {*text.split()}) for text in texts) / 2
    assert work_of(meta={"status": 3}) < 1.5 * plain
    assert work_of(meta={"at": {"$gte": metas[11_000]["at"]}}) < plain
    assert work_of(subject=digest("u5")) < plain / 2
    node.hide(*range(0, len(texts), 500))
    assert work_of() < 1.5 * plain


async def test_a_part_that_has_grown_huge_merges_the_runs_that_were_full(node, rng, monkeypatch):
    monkeypatch.setattr(postings, "_FULL_EFFORT", 1 << 14)
    monkeypatch.setattr(postings, "HUGE_ROWS", 3500)
    model = Model(node, rng)
    await node.load([model.draw(number) for number in range(1000)], 50)
    before = len(node.index._parts[0].postings.runs)
    await node.load([model.draw(number) for number in range(1000, 1400)], 50)
    assert len(node.index._parts[0].postings.runs) < before
    model.check()


async def test_a_brief_search_gives_up_on_a_filter_with_much_to_read(node, monkeypatch):
    await node.load([record(str(n), ("word", [1, 0]), meta={"n": n}) for n in range(2000)])
    monkeypatch.setattr(reader, "_BRIEF_POSTINGS", 20_000)
    for fields in {"text": "word"}, {"vector": [1, 0]}:
        asked = query(**fields, meta={"n": {"$in": list(range(1000))}})
        assert node.reader.search_plain([((0,), TENANT, asked)]) == [b""]
        with pytest.raises(TooLong):
            node.reader.search([(0, TENANT)], asked, is_brief=True)
        assert len(node.search(**fields, meta=asked.meta, k=1000)) == 1000


async def test_a_search_of_scrambled_runs_ends_without_a_crash(node, rng):
    """A reader that has lost its pin may find anything in the run that it is reading."""
    model = Model(node, rng)
    await node.load([model.draw(number) for number in range(700)], 350)
    node.add([record("vector", ("w1", [1, 0]), meta={"n": 120})])
    node.hide(1, 2)
    part, message = node.index._parts[0], text_of(rng, 100)
    for share in np.geomspace(1e-3, 1, 12):
        for run in [*part.postings.runs, part.postings.open]:
            block = node.heap.arena.array(run.at, node.index._blocks.sizes[run.at][1], np.uint8)
            block[:] = np.where(rng.random(len(block)) < share, rng.integers(256, size=len(block)), block)
        for fields in [*FILTERS, {"all_words": True}]:
            node.reader.gather([(0, TENANT)], query([1, 0], text=message, **fields))
            node.reader.wipe()
