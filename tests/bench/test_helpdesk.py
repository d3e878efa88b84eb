"""The help desk's workload has the shape that is stated, and its judge catches each kind of wrong answer."""

import itertools
import math
from collections import Counter
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
import pytest

from efface.api.schemas import Hit, Hits, Search
from efface.bench.helpdesk import questions
from efface.bench.helpdesk.answers import Answered, Truth
from efface.bench.helpdesk.questions import Question
from efface.bench.helpdesk.tickets import STATUSES, YEAR_S, HelpDesk, iso_time
from efface.bench.history import History, Write
from efface.bench.people import owners_of, people_starts
from efface.bench.plan import Plan
from efface.bench.results import Evidence, Fault
from efface.bench.victims import Victims
from efface.bench.workload import CHUNKS_PER_RECORD, record_id

DESK = HelpDesk(2000, 1, 32)
[VECTOR], [TEXT] = DESK.draw_queries(np.random.default_rng(0), np.array([60]), skip=0)
NOW_S = 50.0


def test_chunks_are_a_kilobyte_in_a_narrow_cone():
    block = HelpDesk().block(0, 0)
    assert 950 < np.mean([len(block.text(row)) for row in range(len(block.texts))]) < 1100
    assert block.vectors.shape[1] == 768 and 0.78 < np.mean(block.vectors[:500] @ block.vectors[500:].T) < 0.84
    assert block.metas[0].keys() == {"status", "tags", "agent", "created"}


def test_the_mix_of_searches():
    stream = list(itertools.islice(questions.stream(DESK, np.random.default_rng(1)), 6000))
    asked = [question for question, is_new in stream if is_new]
    worded = [len(question.text.split()) for question in asked if question.text]
    shares = Counter(kind for one in asked for kind in (one.mode, one.field, f"k={one.k}", f"meta={one.with_meta}"))
    wanted = dict.fromkeys(["vector", "keyword", "hybrid"], 1 / 3) | dict.fromkeys([None, "k=40", "meta=True"], 1 / 2)
    assert {kind: shares[kind] / len(asked) for kind in wanted} == pytest.approx(wanted, abs=0.03)
    assert len(asked) / len(stream) == pytest.approx(0.9, abs=0.02)
    assert np.mean([50 <= count <= 150 for count in worded]) == pytest.approx(0.25, abs=0.03)
    assert all(msgspec.json.decode(question.body(), type=Search) for question in asked[:100])


def test_most_writes_update_a_few_hot_tickets():
    desk = HelpDesk()
    numbers = Counter(int(desk.numbers_written(call)[0]) for call in range(3000))
    assert sum(count for number, count in numbers.items() if number < desk.records) / 3000 == pytest.approx(
        0.8, abs=0.03
    )
    assert sum(count for _, count in numbers.most_common(100)) / 3000 == pytest.approx(0.64, abs=0.04)


def test_erasures_are_spread_thinly():
    people = Victims.choose(Plan(HelpDesk(), Path(), 1, "vector", 1, 8000, 1, 1, False, 0, None, 1)).people
    by_tenant = np.bincount(np.searchsorted(people_starts(HelpDesk()), people, side="right"))
    assert by_tenant.max() < 100 and np.count_nonzero(by_tenant) > 3000


def chunks(calls=()):
    """What the tenant holds after these calls, as hits with their vectors."""
    held = {}
    for batch in *DESK.blocks(0), *map(DESK.written, calls):
        for row, vector in enumerate(batch.vectors):
            place, index = divmod(row, CHUNKS_PER_RECORD)
            name = record_id(batch.numbers[place])
            held[name, index] = Hit("chunk", 0, batch.text(row), name, index, meta=batch.metas[place]), vector
    return list(held.values())


def ranked(question, held):
    """Search as a textbook gives it, with none of the judge's code."""
    rankings = []
    if question.vector is not None:
        rankings.append(sorted(range(len(held)), key=lambda row: -held[row][1] @ question.vector))
    if question.text is not None:
        bags, scores = [Counter(hit.text.split()) for hit, _ in held], Counter()
        mean = sum(bag.total() for bag in bags) / len(bags)
        for word in set(question.text.split()):
            rows = [row for row, bag in enumerate(bags) if word in bag]
            for row in rows:
                rarity, count = math.log(1 + (len(bags) - len(rows) + 0.5) / (len(rows) + 0.5)), bags[row][word]
                scores[row] += rarity * count * 2.2 / (count + 1.2 * (0.25 + 0.75 * bags[row].total() / mean))
        rankings.append([row for row, _ in scores.most_common()])
    fused = Counter()
    for rows in rankings:
        for rank, row in enumerate([row for row in rows if passes(question, held[row][0])][:100], 1):
            fused[row] += 1 / (60 + rank)
    return [held[row][0] for row, _ in fused.most_common()]


def owner(hit):
    return int(owners_of(DESK, np.array([int(hit.record[1:], 16)]))[0])


def passes(question, hit):
    match question.field:
        case "status":
            return hit.meta["status"] == STATUSES[question.value]
        case "created":
            return hit.meta["created"] >= iso_time(question.value)
    return question.field is None or owner(hit) == question.value


def verdict(question, hits, history=None):
    """The share of the wanted hits that were found, or the fault."""
    evidence, reply = Evidence(), msgspec.json.encode(Hits(hits, False, False))
    Truth(DESK, 0, history or History()).judge(Answered(question, NOW_S, NOW_S + 0.01, reply), evidence)
    if evidence.faults:
        return next(iter(evidence.faults))
    return evidence.counts[f"{question.mode} large found"] / evidence.counts[f"{question.mode} large wanted"]


LOADED = chunks()
BY_VECTOR, BY_WORDS, BY_BOTH = (Question(0, *both, 10, True) for both in ((VECTOR, None), (None, TEXT), (VECTOR, TEXT)))


@pytest.mark.parametrize("question", [BY_VECTOR, BY_WORDS, BY_BOTH], ids=lambda question: question.mode)
@pytest.mark.parametrize(("field", "value"), [(None, 0), ("status", 3), ("created", YEAR_S * 9 // 10), ("subject", 7)])
def test_the_right_answer_is_whole_and_a_worse_one_is_not(question, field, value):
    question = replace(question, field=field, value=value, k=3)
    hits = ranked(question, LOADED)
    assert verdict(question, hits[:3]) == 1
    assert verdict(question, hits[:2]) == 2 / 3
    assert verdict(question, hits[-3:]) < 1
    if field:
        assert verdict(question, [hit for hit, _ in LOADED if not passes(question, hit)][:3]) == 0


def test_a_keyword_search_is_judged_by_its_order():
    question = replace(BY_WORDS, k=40)
    assert verdict(question, ranked(question, LOADED)[:40][::-1]) < 0.7


@pytest.mark.parametrize(
    "change", [{"meta": None}, {"text": "z00000001 e00000000"}, {"record": "z0000ffff"}, {"chunk": 9}]
)
def test_a_hit_that_is_not_as_it_was_written_is_a_fault(change):
    first, *rest = ranked(BY_VECTOR, LOADED)[:10]
    assert verdict(BY_VECTOR, [msgspec.structs.replace(first, **change), *rest]) == Fault.WRONG_HIT


def test_a_hit_that_comes_twice_is_a_fault():
    assert verdict(BY_VECTOR, ranked(BY_VECTOR, LOADED)[:1] * 2) == Fault.WRONG_HIT


@pytest.mark.parametrize(
    ("written_s", "old_is_right", "new_is_right"), [(10, False, True), (NOW_S - 0.2, True, True), (90, True, False)]
)
def test_an_edition_is_right_only_while_it_may_be_there(written_s, old_is_right, new_is_right):
    call = next(call for call in itertools.count() if DESK.numbers_written(call)[0] < DESK.records)
    history, number = History([Write(call, 0, 2, written_s, written_s + 0.01)]), int(DESK.numbers_written(call)[0])
    vector = LOADED[number * CHUNKS_PER_RECORD][1] + DESK.written(call).vectors[0]
    question = replace(BY_VECTOR, vector=vector / np.linalg.norm(vector), k=10)
    answers = (ranked(question, held)[:10] for held in (LOADED, chunks([call])))
    assert [verdict(question, hits, history) == 1 for hits in answers] == [old_is_right, new_is_right]


@pytest.mark.parametrize(("erased_s", "is_right"), [(10, True), (90, False)])
def test_an_answer_may_lack_a_person_only_from_their_erasure_on(erased_s, is_right):
    hits = ranked(BY_VECTOR, LOADED)
    history = History([], {owner(hits[0]): (erased_s, erased_s + 0.05)})
    assert (verdict(BY_VECTOR, [hit for hit in hits if owner(hit) != owner(hits[0])][:10], history) == 1) == is_right
