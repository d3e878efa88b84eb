"""The checks on single replies: leaks, summaries and recall."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from efface.api.schemas import Hit, StoredArtifact
from efface.bench.audit import summary_fault
from efface.bench.people import Roster, owners_of
from efface.bench.plan import Plan
from efface.bench.recall import compare
from efface.bench.results import WHOLE_TENANT, Evidence, Fault
from efface.bench.victims import Victims, Watch, find_records
from efface.bench.workload import Workload, record_id

WORKLOAD = Workload(20_000, 4, 8)
PLAN = Plan(WORKLOAD, Path(), 100, "vector", 100, 40, 1, 1, False, 0, None, 1)
VICTIMS = Victims.choose(PLAN)
OWNERS = Roster(WORKLOAD, 0).owners
DOOMED = np.flatnonzero(np.isin(OWNERS, VICTIMS.people)).tolist()
SAFE = np.flatnonzero(~np.isin(OWNERS, VICTIMS.people)).tolist()


def watch(*replies, victims=VICTIMS):
    evidence = Evidence()
    watcher = Watch(victims, evidence)
    for numbers, tenant, sent_s in replies:
        watcher.see(b'{"text":"%b"}' % " ".join(map(record_id, numbers)).encode(), tenant, sent_s)
    watcher.finish()
    return evidence


def test_only_whole_ids_are_found():
    assert find_records(b'z0000001f "size" z0000zz12 z00000100 z00a')[1].tolist() == [31, 256]
    assert [find_records(text)[1].tolist() for text in (b"", b"z00", b"zffffffff")] == [[], [], [2**32 - 1]]


def test_a_victim_is_dated_by_the_last_request_that_showed_them():
    bystanders = [(SAFE[:10], 0, 9.0)] * 250
    evidence = watch(([DOOMED[0]], 0, 2.0), *bystanders, ([*SAFE, DOOMED[0]], 0, 5.0), ([DOOMED[0]], 0, 3.0))
    assert (evidence.sightings_s, evidence.faults) == ({OWNERS[DOOMED[0]]: 5.0}, {})


def test_a_victims_new_record_is_noticed():
    numbers = WORKLOAD.records + np.arange(1000)
    late = numbers[np.isin(owners_of(WORKLOAD, numbers), VICTIMS.people)][:1]
    evidence = watch((late, WORKLOAD.tenant_of(late)[0], 4.0))
    assert (evidence.sightings_s, evidence.faults) == ({owners_of(WORKLOAD, late)[0]: 4.0}, {})


def test_another_tenants_record_is_a_fault():
    assert watch((SAFE[:1], 1, 0.0)).faults == {Fault.FOREIGN: 1}


def test_a_victim_of_an_earlier_round_is_a_leak_at_any_time():
    assert watch((DOOMED[:1], 0, 0.0), victims=Victims.choose(replace(PLAN, round=1))).faults == {Fault.LEAK: 1}


def test_any_record_of_a_leaving_tenant_is_a_sighting():
    assert watch((SAFE[:1], 0, 6.0), victims=replace(VICTIMS, tenant_leaves=True)).sightings_s == {WHOLE_TENANT: 6.0}


@pytest.mark.parametrize(
    ("quoted", "left", "whole", "fault"),
    [
        ([1, 2], [1, 2], True, None),
        ([1], [1, 2], False, None),
        (None, [], True, None),
        ([1, 2, 3], [1, 2], False, Fault.LEAK),
        ([], [], True, Fault.LEAK),
        (None, [1], True, Fault.SUMMARY_MISSING),
        ([1], [1, 2], True, Fault.SUMMARY_WRONG),
        ([], [1, 2], False, Fault.SUMMARY_WRONG),
    ],
)
def test_a_summary_quotes_exactly_the_parents_that_are_left(quoted, left, whole, fault):
    found = None if quoted is None else StoredArtifact("s", 2, "summary", [], " ".join(map(record_id, quoted)), None)
    assert summary_fault(found, np.array(left), whole) == fault


def chunk_hits(records):
    return [Hit("chunk", 0.5, "", record_id(record), 0) for record in records]


@pytest.mark.parametrize(
    ("hits", "outcome"),
    [
        (chunk_hits(SAFE[:10]), (10, 10)),
        (chunk_hits(SAFE[2:12]), (8, 10)),
        (chunk_hits(SAFE[:1] * 10), (1, 10)),
        ([], (0, 10)),
        ([Hit("summary", 0.99, "", artifact="s"), *chunk_hits(SAFE[:9])], (9, 9)),
        ([Hit("summary", 0.01, "", artifact="s"), *chunk_hits(SAFE[:9])], (9, 10)),
        ([Hit("chunk", 0.99, "", record_id(DOOMED[0]), 0), *chunk_hits(SAFE[:9])], (9, 9)),
    ],
)
def test_an_uncertain_hit_excuses_a_miss_only_if_it_scores_higher(hits, outcome):
    ranked = 4 * np.array([DOOMED[0], *SAFE[:20]])
    assert compare(VICTIMS, hits, ranked, np.linspace(0.9, 0.5, len(ranked))) == outcome
