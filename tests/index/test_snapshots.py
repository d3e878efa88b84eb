"""A search beside updates answers as of one moment, and makes no pass over its tenant for that."""

import asyncio
import sys

import numpy as np
import pytest

from efface.engine.index import reader, writer
from efface.engine.index.kernel import lib
from efface.engine.index.part import Part
from efface.engine.index.reader import IndexReader
from efface.engine.index.rows import Rows
from tests.index.harness import TENANT, artifact, clustered, digest, numbered, query, record, unit

COUNT, HOT, DIM = 16_000, 8, 32
SLICES = [(0, TENANT)]
NEAR = unit(np.random.default_rng(3).standard_normal(DIM))
QUERIES = {
    "vector": query(NEAR, k=HOT),
    "records": query(NEAR, k=HOT, kinds=["chunk"]),
    "few pass": query(NEAR, k=HOT, subject=digest("hot")),
    "many pass": query(NEAR, k=HOT, meta={"open": True}),
    "words": query(text="hot common", k=HOT),
    "all words": query(text="hot common", k=HOT, all_words=True),
    "words and filter": query(text="hot common", k=HOT, meta={"open": True}, with_meta=True, collapse=True),
    "hybrid": query(NEAR, text="hot", k=HOT // 2),
}


def hot(number, version):
    """It is among the best for every query, and its versions differ in every score."""
    vector = unit(NEAR + 0.02 * np.random.default_rng([number, version]).standard_normal(DIM))
    text = "hot " * (1 + number) + "common " * (1 + version)
    return record(f"hot{number}", (text, vector), subjects=["hot"], meta={"open": True})


def cold(number, vector):
    return record(str(number), (f"row{number} common", vector), meta={"open": number % 2 == 0})


@pytest.fixture(params=[1, 3], ids="{} parts".format)
async def node(make_node, rng, monkeypatch, request):
    """A third of its rows are artifacts, so that a search of records thins its lists out."""
    monkeypatch.setattr(writer, "_PART_ROWS", COUNT // 2 if request.param > 1 else 4 * COUNT)
    node, vectors = make_node(readers=2), clustered(rng, COUNT, DIM)
    node.add([hot(number, 0) for number in range(HOT)])
    await node.load(
        [cold(n, each) if n % 3 else artifact(f"a{n}", "note", "common", each) for n, each in enumerate(vectors)]
    )
    return node


@pytest.fixture
def copies(monkeypatch):
    """The parts whose rows a search has copied."""
    made, live = [], IndexReader._live
    monkeypatch.setattr(IndexReader, "_live", lambda self, entry: (made.append(entry), live(self, entry))[1])
    return made


def overlap(monkeypatch, around):
    """`around` gets each call into the kernel, to make when it likes."""

    class Overlapped:
        def __getattr__(self, name):
            return getattr(lib, name)

        def search(self, *arguments):
            monkeypatch.setattr(reader, "lib", lib)
            around(lambda: lib.search(*arguments))
            monkeypatch.setattr(reader, "lib", self)

    monkeypatch.setattr(reader, "lib", Overlapped())


def test_whatever_is_written_during_a_search_it_answers_as_of_its_start(node, rng, monkeypatch, copies):
    other, expected = IndexReader(node.fd, 1, node.shelves), []

    def write_then(search):
        expected.append(other.search(SLICES, asked))
        for _ in range(rng.integers(1, 3)):
            node.add([hot(int(number), int(rng.integers(9))) for number in rng.choice(HOT, 2)])
        node.hide(rng.integers(COUNT))
        node.add(numbered(clustered(rng, 3, DIM), int(rng.integers(2 * COUNT))))
        search()

    overlap(monkeypatch, write_then)
    for asked in 30 * [*QUERIES.values()]:
        assert node.reader.search(SLICES, asked) == expected[-1]
    assert not copies


@pytest.mark.parametrize(("owner", "step"), [(Part, "add_hidden"), (Rows, "hide"), (Rows, "show")])
def test_a_search_does_not_wait_for_a_writer_that_is_paused_in_an_update(node, monkeypatch, copies, owner, step):
    def answers():
        return [node.reader.search(SLICES, asked) for asked in QUERIES.values()]

    before, during, method = answers(), [], getattr(owner, step)
    monkeypatch.setattr(owner, step, lambda *given: (method(*given), during.append(answers()))[0])
    node.add([hot(number, 1) for number in range(HOT)])
    assert during == [before] and not copies
    assert all(now != then for now, then in zip(answers(), before, strict=True))


@pytest.mark.parametrize("name", ["words", "many pass"])
def test_a_search_with_words_or_a_filter_is_made_once_and_does_no_more_work(node, monkeypatch, name):
    def work():
        before = node.reader.postings
        node.reader.search(SLICES, QUERIES[name])
        return node.reader.postings - before

    node.add([hot(0, 1)])
    calm = work()
    overlap(monkeypatch, lambda search: (node.add([hot(0, 1)]), search()))
    assert work() < 1.1 * calm


def test_a_search_that_the_undo_log_overruns_is_made_on_a_copy(node, rng, monkeypatch, copies):
    numbers = [n for n in rng.permutation(COUNT)[:1500].tolist() if n % 3]
    items = [hot(0, 0), *map(cold, numbers, clustered(rng, len(numbers), DIM))]
    node.add(items)
    before = node.reader.search(SLICES, asked := QUERIES["words"])
    overlap(monkeypatch, lambda search: (node.add([items[n] for n in rng.permutation(len(items))]), search()))
    assert node.reader.search(SLICES, asked, starts=1) == before and copies


def test_a_search_is_right_though_the_undo_log_grows_meanwhile(node, rng, monkeypatch):
    other, expected = IndexReader(node.fd, 1, node.shelves), []

    def grow_then(search):
        expected.append(other.search(SLICES, QUERIES["words"]))
        node.index._upkeep.undo.commit(len(expected) * 8 * COUNT)
        node.add([hot(number, 1 + len(expected)) for number in range(HOT)])
        search()

    node.add([hot(0, 1)])
    overlap(monkeypatch, grow_then)
    assert node.reader.search(SLICES, QUERIES["words"]) == expected[-1]


async def test_searches_that_race_a_writer_and_its_purges_see_one_version_of_all(node):
    versions, answers, wrong, searches = [[hot(n, version) for n in range(HOT)] for version in (0, 1)], [], [], [0]
    for items in versions:
        node.add(items)
        answers.append({name: node.reader.search(SLICES, asked) for name, asked in QUERIES.items()})

    def search():
        while searches[0] < 4000 or writes < 1000:
            for name, asked in QUERIES.items():
                if (answer := node.reader.search(SLICES, asked)) not in [each[name] for each in answers]:
                    wrong.append((name, answer))
                searches[0] += 1

    interval_s, writes = sys.getswitchinterval(), 0
    sys.setswitchinterval(1e-5)
    try:
        searching = asyncio.ensure_future(asyncio.to_thread(search))
        while not searching.done():
            node.add(versions[(writes := writes + 1) % 2])
            await (node.index.purge() if writes % 100 == 0 else node.index.maintain())
            await asyncio.sleep(0)
        await searching
    finally:
        sys.setswitchinterval(interval_s)
    # A reader that the undo log overruns needs a copy, and is partial if the writer is then paused in an update.
    assert {answer for _, answer in wrong} <= {(b"[]", True)} and len(wrong) < searches[0] / 100
