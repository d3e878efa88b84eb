"""Conditions on `meta`, against a plain reading of what they mean."""

import operator
from datetime import UTC, datetime, timedelta, timezone

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from efface.api.conditions import check_conditions
from efface.base.errors import Refused
from efface.base.iso_times import read_time
from efface.engine.index.tags import meta_test
from tests.index.harness import TENANT, Node, clustered, digest, record

COMPARE = {"$gt": operator.gt, "$gte": operator.ge, "$lt": operator.lt, "$lte": operator.le}

numbers = (
    st.integers(-3, 3)
    | st.sampled_from([2**53, 2**63, -(2**62)]).flatmap(lambda n: st.integers(n - 2, n + 2))
    | st.floats(allow_nan=False, allow_infinity=False)
    | st.sampled_from([-0.0, 1.0, 2.0**53, 2.0**63])
)
bounds = st.text("\0ab\u00e9", min_size=1, max_size=3) | st.text("ab", max_size=2).map(lambda end: "a" * 38 + end)
scalars = numbers | bounds | bounds.map(lambda text: text + "\0a") | st.booleans() | st.just("")


@st.composite
def ranges(draw):
    values = draw(st.sampled_from([numbers, bounds]))
    operators = draw(
        st.tuples(st.sampled_from(["$gt", "$gte", None]), st.sampled_from(["$lt", "$lte", None])).filter(any)
    )
    return {each: draw(values) for each in operators if each}


def kind(value):
    return float if type(value) is int else type(value)


def meets(value, condition):
    if not isinstance(condition, dict):
        return kind(value) is kind(condition) and value == condition
    if "$in" in condition:
        return any(meets(value, each) for each in condition["$in"])
    return all(kind(value) is kind(bound) and COMPARE[name](value, bound) for name, bound in condition.items())


def passes(meta, condition):
    operator, operand = next(iter(condition.items())) if isinstance(condition, dict) else (None, None)
    if operator == "$exists":
        return ("f" in meta) is operand
    if operator in ("$ne", "$nin"):
        return not passes(meta, operand if operator == "$ne" else {"$in": operand})
    value = meta.get("f", [])
    return any(meets(each, condition) for each in (value if isinstance(value, list) else [value]))


def operation(operator, operands):
    return st.fixed_dictionaries({operator: operands})


@settings(deadline=None, max_examples=400)
@given(
    st.lists(scalars | st.lists(scalars, max_size=3), min_size=10),
    st.one_of(
        ranges(),
        ranges(),
        scalars,
        operation("$ne", scalars) | operation("$exists", st.booleans()),
        st.sampled_from(["$in", "$nin"]).flatmap(lambda operator: operation(operator, st.lists(scalars, max_size=4))),
    ),
)
def test_the_index_keeps_exactly_what_meets_the_condition(stored, condition):
    check_conditions(asked := {"f": condition})
    values = stored + (list(condition.values()) if isinstance(condition, dict) else [])
    metas, node = [{name: value} for value in values for name in "gf"], Node()
    expected = [number for number, meta in enumerate(metas) if passes(meta, condition)]
    try:
        for number, meta in enumerate(metas):  # The values of the first runs are many, and so get sorted.
            node.add([record(str(number), ("word", None), meta=meta | {"h": [*range(100 * (number < 12))]})])
        assert sorted(map(int, node.ids(text="word", meta=asked, k=1000))) == expected
    finally:
        node.close()
    assert [number for number, meta in enumerate(metas) if meta_test(asked)(meta)] == expected


@pytest.mark.parametrize("side", COMPARE)
def test_times_are_compared_as_times_however_they_are_spelled(node, side):
    midnight, spelled = datetime(2026, 5, 1, tzinfo=UTC), {}
    for moment in (midnight + timedelta(seconds=after) for after in (-0.25, 0, 0.25, 10, 36_000)):
        for hours, mark, digits in (0, "T", "auto"), (0, " ", "milliseconds"), (-8, "T", "auto"), (5.5, " ", "auto"):
            text = moment.astimezone(timezone(timedelta(hours=hours))).isoformat(mark, digits)
            spelled |= {text.replace("+00:00", zone): moment for zone in ("Z", "+00", " UTC")}
    stored = spelled | {"2026-05-01": midnight, "2026-05-01 00:00": midnight}
    node.add([record(text, ("word", None), meta={"at": text}) for text in stored])
    for bound, limit in spelled.items():
        asked, expected = {"at": {side: bound}}, {text for text in stored if COMPARE[side](stored[text], limit)}
        assert set(node.ids(text="word", meta=asked, k=1000)) == expected
        assert {text for text in stored if meta_test(asked)({"at": text})} == expected


@pytest.mark.parametrize("zone", [" CET", " +0100 CET", "+01:00[Europe/Paris]", "h"])
def test_a_time_with_a_zones_name_keeps_its_place_in_the_day(zone):
    for bound in "2026-01-05 12:00:00", "2026-01-05T12:00:00Z", f"2026-01-05 12:00:00{zone}":
        for side, expected in ("$gte", ["15"]), ("$lt", ["09"]):
            passes = meta_test({"at": {side: bound}})
            assert [hour for hour in ("09", "15") if passes({"at": f"2026-01-05 {hour}:00:00{zone}"})] == expected


@pytest.mark.parametrize(
    "clock", ["11:30:00 +0100 CET m=+12.5", "14:30:00 +0400 +04", "16:15:00.5 +0545 +0545 m=-0.1", "10:30Z[UTC]"]
)
def test_a_range_reads_the_offset_of_a_time_as_go_and_java_print_it(clock):
    is_then = meta_test({"at": {"$gte": "2026-01-05T10:30:00Z", "$lt": "2026-01-05 11:31:00 +0100 CET"}})
    assert is_then({"at": f"2026-01-05 {clock}"})


@pytest.mark.parametrize(
    "clock",
    ["11:30 CET", "12:30:00.000 CEST", "05:30:00 EST", "19:30JST", "20:00 acst", "07:00 NST", "16:00 +0530 CET"],
)
def test_a_range_reads_an_abbreviation_that_names_one_offset(clock):
    named, in_utc = f"2026-01-05 {clock}", "2026-01-05T10:30:00Z"
    for bound, value in (named, in_utc), (in_utc, named):
        assert meta_test({"at": {"$gte": bound, "$lte": bound}})({"at": value})


@pytest.mark.parametrize("zone", ["IST", "CST", "PST", "PDT", "IDT", "BST", "PM", "XYZ"])
def test_no_offset_is_guessed_for_any_other(zone):
    assert read_time(f"2026-01-05 11:30 {zone}") is None


@pytest.mark.parametrize("zone", [" IST", "PST", " pdt", " (PT)", " Europe/Paris", "[Asia/Tokyo]", " UTC+2", " PM PST"])
def test_a_range_that_depends_on_an_unclear_zone_is_refused(zone):
    with pytest.raises(ValueError, match="no single offset"):
        check_conditions({"at": {"$gte": f"2026-01-05 12:00{zone}"}})
    stored = [{"at": f"2026-01-05 {hour}:00:00{zone}", "open": True} for hour in ("00", "23")]
    for bound, meta in ("2026-01-04T10:30:00Z", stored[0]), ("2026-01-06T10:30:00Z", stored[1]):
        with pytest.raises(Refused, match="`at`"):
            meta_test({"at": {"$lt": bound}})(meta)
        assert not meta_test({"at": {"$lt": bound}, "open": False})(meta)
    for bound, expected in ("2026-01-05 12:00", [False, True]), ("2026-01-04T09:00Z", [True, True]):
        assert list(map(meta_test({"at": {"$gte": bound}}), stored)) == expected


async def test_a_search_finds_the_one_unclear_zone_among_many_rows(node, rng):
    vectors, near = clustered(rng, 3000, 64), {"at": {"$lt": "2026-01-05T00:00:00Z"}}
    times = ["2026-01-05 11:30 IST", *["2026-01-01T00:00:00Z"] * 2999]
    await node.load([record(str(n), ("common", vectors[n]), meta={"at": at}) for n, at in enumerate(times)])
    for asked in {"text": "common"}, {"vector": vectors[7]}:
        with pytest.raises(Refused, match="no single offset"):
            node.ids(**asked, meta=near)
        assert len(node.ids(**asked, meta={"at": {"$lt": "2026-01-03T00:00:00Z"}})) == 10


def test_a_bound_with_no_zone_goes_by_the_values_own_clock():
    on_that_day = meta_test({"at": {"$gte": "2026-05-01", "$lt": "2026-05-02T00:00:00.000"}})
    assert on_that_day({"at": "2026-05-01 00:30:00+02:00"}) and on_that_day({"at": "2026-05-01T23:30:00-08:00"})
    assert not on_that_day({"at": "2026-05-02 00:00:00+02:00"})


async def test_a_range_keeps_its_recall_however_little_it_matches(node, rng):
    vectors, queries, rows = clustered(rng, 12_000, 64), clustered(rng, 30, 64), np.arange(12_000)
    metas = [
        {"n": n, "day": f"2026-{1 + n % 12:02}-{1 + n % 28:02}", "tags": [f"t{n % 5}", "all"]} for n in range(12_000)
    ]
    await node.load([record(str(n), ("common", vectors[n]), meta=meta) for n, meta in enumerate(metas)])
    assert node.recall(vectors, queries, (rows > 700) & (rows <= 712), meta={"n": {"$gt": 700, "$lte": 712.5}}) == 1
    assert node.recall(vectors, queries, rows % 12 >= 6, meta={"day": {"$gte": "2026-07"}}) >= 0.95
    both = {"tags": {"$in": ["t1", "t2"]}, "n": {"$lt": 1000}}
    matching = np.isin(rows % 5, (1, 2)) & (rows < 1000)
    assert node.recall(vectors, queries, matching, meta=both) >= 0.99
    assert sorted(map(int, node.ids(text="common", meta=both, k=1000))) == rows[matching].tolist()
    assert node.ids(text="common", meta={"tags": {"$in": []}}) == []


@pytest.mark.parametrize(
    ("meta", "cause"),
    [
        ({}, "empty"),
        ({"f": None}, "null"),
        ({"f": {"$in": [None]}}, "null"),
        ({"f": ["open", "pending"]}, r"\$in"),
        ({"$or": {"f": 1}}, r"\$or"),
        ({"f": {"$regex": 1}}, r"\$regex"),
        ({"f": {"$ne": None}}, "null"),
        ({"f": {"$ne": [1]}}, "takes one value"),
        ({"f": {"$nin": 1}}, "takes a list"),
        ({"f": {"$exists": 1}}, "true or false"),
        ({"f": {"g": {"$gt": 1}}}, r"\$gt"),
        ({"f": {"$gt": 1, "lt": 5}}, "`lt`"),
        ({"f": {"$in": "open"}}, "takes a list"),
        ({"f": {"$in": [1], "$gt": 0}}, "no other operator"),
        ({"f": {"$gt": 1, "$lt": "5"}}, "all numbers or all text"),
        ({"f": {"$gt": None}}, "all numbers or all text"),
        ({"f": {"$gt": True}}, "all numbers or all text"),
        ({"f": {"$gt": 1, "$gte": 2}}, "one side"),
        ({"f": {"$gte": ""}}, "1 to 40 bytes"),
        ({"f": {"$gte": "a" * 41}}, "1 to 40 bytes"),
        ({f"f{n}": {"$gt": 1} for n in range(9)}, "at most 8"),
    ],
)
def test_what_is_not_understood_is_refused(meta, cause):
    with pytest.raises(ValueError, match=cause):
        check_conditions(meta)


def test_tagged_items_are_listed_until_they_are_hidden_or_replaced(node):
    wanted = digest("wanted")
    index = node.heap.open(1, TENANT, "1/tenant", lambda _, body: [wanted] * (body.id != "other"))
    node.add([record("rows", ("a", None), ("b", None)), record("bare"), record("other", ("c", None))], index)
    assert sorted(index.tagged(wanted)) == sorted([digest("rows"), digest("bare")])
    node.add([record("rows"), record("bare", ("d", None))], index)
    assert sorted(index.tagged(wanted)) == sorted([digest("rows"), digest("bare")])
    index.hide([digest("rows"), digest("bare")])
    assert index.tagged(wanted) == []
