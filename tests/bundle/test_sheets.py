"""Facts as columns, and their sorting."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from efface.bundle.facts import Did, Fact
from efface.bundle.sealing import new_key, seal
from efface.bundle.sheets import facts_in, naming, open_sheet, people_in, rows_of, seal_sheet, without_people
from efface.bundle.stores.objects import Stored
from efface.shard.facts import sorting

KEY = new_key()
ACME, ADA, BOB, AGENT = (bytes([number]) * 15 + b"\0" for number in range(1, 5))
FACTS = [
    Fact(b"a" * 16, Did.WRITE, 1 << 46, ADA, had_text=True),
    Fact(b"b" * 16, Did.DELETE, 7, AGENT + ADA, (0, -1, -1, 0, 0)),
    Fact(b"c" * 16, Did.WRITE, 8, AGENT + BOB),
    Fact(bytes(16), Did.WRITE, 9, None),
    Fact(b"e" * 16, Did.REPLACE_ARTIFACT, 0, order=(5,)),
]


def rows():
    return rows_of((ACME, fact) for fact in FACTS)


@pytest.mark.parametrize("copies", [1, 2])
def test_a_sheet_gives_back_each_kind_of_fact(copies):
    assert facts_in(open_sheet(KEY, Stored(seal_sheet(KEY, rows(), copies), ""))) == {ACME: FACTS}


def test_a_sheet_of_0_3_0_is_read():
    assert facts_in(open_sheet(KEY, Stored(seal(KEY, "facts", {ACME: FACTS}) * 2, ""))) == {ACME: FACTS}


@pytest.mark.parametrize(("person", "erased"), [(ADA, [0, 1]), (AGENT, [1, 2]), (BOB, [2])])
def test_a_purged_fact_keeps_all_but_its_subjects(person, erased):
    assert people_in(rows()) == {ADA, BOB, AGENT}
    kept = without_people(rows(), naming(rows(), {person}))
    expected = [replace(fact, subjects=None) if at in erased else fact for at, fact in enumerate(FACTS)]
    assert facts_in(open_sheet(KEY, Stored(seal_sheet(KEY, kept, 1), ""))) == {ACME: expected}
    assert person not in people_in(kept)


def test_sorting_keeps_every_fact_and_leaves_a_person_in_about_one_small_sheet():
    rng, sheets, written = random.Random(1), {}, 0
    tenants, agents = [rng.randbytes(16) for _ in range(5)], [rng.randbytes(16) for _ in range(3)]
    people = [(rng.choice(tenants), rng.randbytes(16)) for _ in range(5000)]

    def fact(version: int):
        tenant, person = rng.choice(people)
        return tenant, Fact(rng.randbytes(16), Did.WRITE, version, rng.choice(agents) * (version % 50 == 0) + person)

    def write(rows) -> None:
        nonlocal written
        written += len(rows)
        sheets.update({new_key(): some for some in sorting.cut(rows)})

    def merge() -> None:
        summaries = {key: sorting.summary_of(its) for key, its in sheets.items()}
        if due := sorting.due(summaries):
            unsorted = np.concatenate([sheets.pop(key) for key in due[1]])
            for keys, rows in sorting.steps({key: summaries[key] for key in due[0]}, unsorted):
                write(np.concatenate([rows, *map(sheets.pop, keys)]))
            assert not sorting.due({key: sorting.summary_of(its) for key, its in sheets.items()})

    for first in range(0, 60_000, 1000):
        write(rows_of(map(fact, range(first, first + 1000))))
        merge()
    assert sorted(np.concatenate(list(sheets.values()))["version"].tolist()) == list(range(60_000))
    assert written < 10 * 60_000
    assert sum(len(people_in(its)) for its in sheets.values()) < 2.2 * len(people)  # unsorted, each would be in 11
    assert sum(len(seal_sheet(KEY, its, 1)) for its in sheets.values()) < 26 * 60_000
