"""A search that is not partial has each record once, whatever the writer replaces and purges meanwhile."""

import asyncio
import json

import pytest

from efface.engine.index import reader
from efface.engine.index.batch import ANY_KIND
from efface.engine.index.kernel import lib
from efface.engine.index.part import Part
from efface.engine.index.reader import merge
from efface.engine.index.rows import Rows
from efface.engine.index.undo import is_overrun, log_of
from tests.index.harness import TENANT, clustered, digest, numbered, query

COUNT = 300
SLICES = [(0, TENANT)]
EVERYONE = sorted(map(str, range(COUNT)))


@pytest.fixture
def items(node, rng):
    node.add(made := numbered(clustered(rng, COUNT, 64)))
    return made


def ids(reply):
    return sorted(hit["record"] for hit in json.loads(reply))


def in_the_swap(node, items, monkeypatch, action):
    """Replaces the items, and acts when their old rows are hidden and their new ones not yet shown."""
    show = Rows.show
    with monkeypatch.context() as patch:
        patch.setattr(Rows, "show", lambda *arguments: (action(), show(*arguments)))
        node.add(items)


@pytest.mark.parametrize("gathers", [False, True])
@pytest.mark.parametrize(
    "fields", [{"text": "common"}, {"vector": [1.0] * 64}, {"text": "common", "kinds": ["chunk"]}], ids=str
)
def test_every_try_overlaps_a_replacement(node, items, monkeypatch, fields, gathers):
    class Overlapped:
        def __getattr__(self, name):
            return getattr(lib, name)

        def search(self, *arguments):
            in_the_swap(node, items[:64], monkeypatch, lambda: lib.search(*arguments))

    monkeypatch.setattr(reader, "lib", Overlapped())
    asked = query(**fields, k=1000)
    reply, partial = merge([node.reader.gather(SLICES, asked)], asked) if gathers else node.reader.search(SLICES, asked)
    assert (ids(reply), partial) == (EVERYONE, False)


@pytest.mark.parametrize("fields", [{}, {"subject": digest("u7")}], ids=["plain", "filtered"])
def test_a_writer_that_is_paused_in_a_replacement_makes_a_search_partial(node, items, monkeypatch, fields):
    asked, partial = query(text="common", **fields), []

    def search():
        partial.extend([node.reader.search(SLICES, asked)[1], node.reader.gather(SLICES, asked).partial])

    in_the_swap(node, items, monkeypatch, search)
    assert partial == [True, True]


@pytest.mark.parametrize("turns", range(6))
@pytest.mark.parametrize("fields", [{"text": "common"}, {"vector": [1.0] * 64}], ids=["words", "vector"])
@pytest.mark.parametrize("on_a_copy", [True, False])
async def test_no_purge_takes_a_row_that_a_search_counts_on(node, items, monkeypatch, fields, turns, on_a_copy):
    """The search begins some turns of the loop after the purge does, and its rows are replaced at once."""
    monkeypatch.setattr("efface.engine.index.upkeep._PATIENCE_POLLS", 1 << 30)
    node.add(items[:10])
    node.index._upkeep.undo.commit(1 << 20)  # so that it has room for all
    purging = asyncio.gather(node.index.purge(), node.index.purge())
    for _ in range(turns):
        await asyncio.sleep(0)
    pin = node.reader._enter(reader.ANY_TENANT)
    entries = node.reader._entries_of(SLICES[0])
    lives = node.reader._live_between_swaps(entries)
    snapshot = node.reader._begin_snapshot(log_of(node.heap.arena, entries[0]), entries, sources := {})
    sources = [reader._copied_source(entries[0], lives[0], ANY_KIND) if on_a_copy else sources[entries[0]]]
    node.add(items)
    for _ in range(50):
        await asyncio.sleep(0)
    reply = node.reader._search(entries, sources, query(**fields, k=1000), 0)
    assert not is_overrun(snapshot)
    assert node.reader._leave(pin) and ids(reply) == EVERYONE
    await purging


@pytest.mark.parametrize("moment", ["add_hidden", "hide", "show"])
@pytest.mark.parametrize("fields", [{}, {"subject": digest("u7")}], ids=["plain", "filtered"])
def test_a_replacement_by_equal_rows_changes_no_score(node, items, monkeypatch, fields, moment):
    """The kernel runs just after one of the writer's steps."""
    asked, owner = query(text="common row7", **fields), Part if moment == "add_hidden" else Rows
    before, step = node.reader.search(SLICES, asked), getattr(owner, moment)

    class Overlapped:
        def __getattr__(self, name):
            return getattr(lib, name)

        def search(self, *arguments):
            with monkeypatch.context() as patch:
                patch.setattr(owner, moment, lambda *given: (step(*given), lib.search(*arguments))[0])
                node.add(items[:64])

    monkeypatch.setattr(reader, "lib", Overlapped())
    assert node.reader.search(SLICES, asked) == before


def test_rows_that_are_not_yet_shown_count_for_no_score(node, items, monkeypatch):
    asked, add_hidden, during = query(text="common row7"), Part.add_hidden, []
    before = node.reader.search(SLICES, asked)
    monkeypatch.setattr(
        Part, "add_hidden", lambda *given: (add_hidden(*given), during.append(node.reader.search(SLICES, asked)))[0]
    )
    node.add(items[:64])
    assert during == [before]
