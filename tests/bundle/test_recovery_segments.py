"""Recovery records as columns, and their sorting."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from efface.bundle.recovery_records import Did, RecoveryRecord
from efface.bundle.recovery_segments import (
    naming,
    open_recovery_segment,
    people_in,
    recovery_records_in,
    rows_of,
    seal_recovery_segment,
    without_people,
)
from efface.bundle.sealing import new_key, seal
from efface.bundle.stores.objects import Stored
from efface.shard.recovery import sorting

KEY = new_key()
ACME, ADA, BOB, AGENT = (bytes([number]) * 15 + b"\0" for number in range(1, 5))
RECOVERY_RECORDS = [
    RecoveryRecord(b"a" * 16, Did.WRITE, 1 << 46, ADA, had_text=True),
    RecoveryRecord(b"b" * 16, Did.DELETE, 7, AGENT + ADA, (0, -1, -1, 0, 0)),
    RecoveryRecord(b"c" * 16, Did.WRITE, 8, AGENT + BOB),
    RecoveryRecord(bytes(16), Did.WRITE, 9, None),
    RecoveryRecord(b"e" * 16, Did.REPLACE_ARTIFACT, 0, order=(5,)),
]


def rows():
    return rows_of((ACME, recovery_record) for recovery_record in RECOVERY_RECORDS)


@pytest.mark.parametrize("copies", [1, 2])
def test_a_recovery_segment_gives_back_each_kind_of_recovery_record(copies):
    assert recovery_records_in(open_recovery_segment(KEY, Stored(seal_recovery_segment(KEY, rows(), copies), ""))) == {
        ACME: RECOVERY_RECORDS
    }


def test_a_recovery_segment_of_0_3_0_is_read():
    assert recovery_records_in(
        open_recovery_segment(KEY, Stored(seal(KEY, "facts", {ACME: RECOVERY_RECORDS}) * 2, ""))
    ) == {ACME: RECOVERY_RECORDS}


@pytest.mark.parametrize(("person", "erased"), [(ADA, [0, 1]), (AGENT, [1, 2]), (BOB, [2])])
def test_a_purged_recovery_record_keeps_all_but_its_subjects(person, erased):
    assert people_in(rows()) == {ADA, BOB, AGENT}
    kept = without_people(rows(), naming(rows(), {person}))
    expected = [
        replace(recovery_record, subjects=None) if at in erased else recovery_record
        for at, recovery_record in enumerate(RECOVERY_RECORDS)
    ]
    assert recovery_records_in(open_recovery_segment(KEY, Stored(seal_recovery_segment(KEY, kept, 1), ""))) == {
        ACME: expected
    }
    assert person not in people_in(kept)


def test_sorting_keeps_every_recovery_record_and_leaves_a_person_in_about_one_small_recovery_segment():
    rng, recovery_segments, written = random.Random(1), {}, 0
    tenants, agents = [rng.randbytes(16) for _ in range(5)], [rng.randbytes(16) for _ in range(3)]
    people = [(rng.choice(tenants), rng.randbytes(16)) for _ in range(5000)]

    def recovery_record(version: int):
        tenant, person = rng.choice(people)
        return tenant, RecoveryRecord(
            rng.randbytes(16), Did.WRITE, version, rng.choice(agents) * (version % 50 == 0) + person
        )

    def write(rows) -> None:
        nonlocal written
        written += len(rows)
        recovery_segments.update({new_key(): some for some in sorting.cut(rows)})

    def merge() -> None:
        summaries = {key: sorting.summary_of(its) for key, its in recovery_segments.items()}
        if due := sorting.due(summaries):
            unsorted = np.concatenate([recovery_segments.pop(key) for key in due[1]])
            for keys, rows in sorting.steps({key: summaries[key] for key in due[0]}, unsorted):
                write(np.concatenate([rows, *map(recovery_segments.pop, keys)]))
            assert not sorting.due({key: sorting.summary_of(its) for key, its in recovery_segments.items()})

    for first in range(0, 60_000, 1000):
        write(rows_of(map(recovery_record, range(first, first + 1000))))
        merge()
    assert sorted(np.concatenate(list(recovery_segments.values()))["version"].tolist()) == list(range(60_000))
    assert written < 10 * 60_000
    # Unsorted, each would be in 11.
    assert sum(len(people_in(its)) for its in recovery_segments.values()) < 2.2 * len(people)
    assert sum(len(seal_recovery_segment(KEY, its, 1)) for its in recovery_segments.values()) < 26 * 60_000


@pytest.mark.parametrize("subjects", [1000, 70_000])
def test_recovery_segments_of_records_with_many_subjects_are_small_and_need_no_more_sorting(subjects):
    rng = random.Random(1)
    heavy = [
        RecoveryRecord(rng.randbytes(16), Did.WRITE, 1, rng.randbytes(16 * subjects)) for _ in range(10**6 // subjects)
    ]
    light = [RecoveryRecord(rng.randbytes(16), Did.WRITE, 1, rng.randbytes(16)) for _ in range(3000)]
    cut = list(sorting.cut(rows_of((ACME, each) for each in heavy + light)))
    assert sum(map(len, cut)) == len(heavy) + len(light)
    assert max(len(seal_recovery_segment(KEY, its, 1)) for its in cut) < max(1 << 20, 6 * 16 * subjects)
    assert not sorting.due({new_key(): sorting.summary_of(its) for its in cut})
