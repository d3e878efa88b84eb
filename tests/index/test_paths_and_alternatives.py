"""Paths and `$or` in filters, against a plain reading of what they mean."""

from unittest.mock import patch

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from efface.api.conditions import check_conditions
from efface.base.errors import Refused
from efface.engine.index import tags
from efface.engine.index.tags import meta_test
from tests.index.harness import Node, record
from tests.index.test_filters import operation, passes

keys, numbers = st.sampled_from(["a", "b", "a.b"]), st.integers(0, 2)
stored = st.recursive(numbers, lambda inner: st.dictionaries(keys, inner | st.lists(inner, max_size=2)), max_leaves=5)
conditions = st.one_of(numbers, *(operation(name, numbers) for name in ("$ne", "$gt", "$lte")))
conditions |= operation("$exists", st.booleans()) | operation("$nin", st.lists(numbers)) | operation("$in", st.just([]))
plain = st.dictionaries(st.sampled_from(["a", "b", "a.b", "b.a", "a.b.a"]), conditions, min_size=1, max_size=2)
alternatives = operation("$or", st.lists(plain, min_size=1, max_size=3))


def flat(meta, prefix, into):
    for key, value in meta.items():
        into.setdefault(prefix + key, []).extend(values := value if isinstance(value, list) else [value])
        for inner in values:
            if isinstance(inner, dict):
                flat(inner, f"{prefix}{key}.", into)
    return into


def holds(paths, asked):
    return all(
        any(holds(paths, each) for each in condition)
        if name == "$or"
        else passes({"f": paths[name]} if name in paths else {}, condition)
        for name, condition in asked.items()
    )


@settings(deadline=None, max_examples=300)
@given(
    st.lists(st.dictionaries(keys, stored), min_size=10),
    st.one_of(plain, alternatives, st.builds(dict.__or__, plain, alternatives)),
)
def test_the_index_and_a_scan_keep_exactly_what_passes(metas, asked):
    check_conditions(asked)
    metas, node = metas * 4, Node()  # with two chunks each, they take more than one block of a run
    expected = [number for number, meta in enumerate(metas) if holds(flat(meta, "", {}), asked)]
    try:
        node.add([record(str(n), *[("word", [1, 0])] * 2, meta=meta) for n, meta in enumerate(metas)])
        assert sorted(map(int, node.ids(text="word", meta=asked, k=1000))) == sorted(expected * 2)
        assert sorted(map(int, node.ids([1, 0], meta=asked, k=1000, collapse=True))) == expected
    finally:
        node.close()
    assert [number for number, meta in enumerate(metas) if meta_test(asked)(meta)] == expected


def test_a_scan_hashes_a_stored_value_once_however_many_alternatives_ask_for_it():
    passes = meta_test({"$or": [{"a": -1}, {"a.b": -1}] * 32})
    with patch.object(tags, "tag", side_effect=tags.tag) as hashing:
        assert not passes({"a": {"b": list(range(1000))}})
    assert 1000 <= hashing.call_count < 1010


def test_an_unclear_zone_is_refused_in_an_alternative_too(node):
    meta = {"open": True, "dates": {"at": "2026-01-05 12:00 PST"}}
    node.add([record("r", ("word", None), meta=meta)])
    asked = {"$or": [{"dates.at": {"$gte": "2026-01-05T10:00Z"}}, {"dates.at": {"$lt": "2020-01-05T10:00Z"}}]}
    for search in lambda: node.ids(text="word", meta=asked), lambda: meta_test(asked)(meta):
        with pytest.raises(Refused, match=r"dates\.at"):
            search()
    asked["open"] = False
    assert not node.ids(text="word", meta=asked) and not meta_test(asked)(meta)


@pytest.mark.parametrize(
    ("listed", "cause"),
    [
        *((each, "a list of filters") for each in ([], {}, None, [{}], ["a"], {"a": 1})),
        ([{"$or": [{"a": 1}]}], "within another"),
        ([{"a": None}], "is null"),
        ([{"a": 1}] * 65, "at most 64"),
        ([{"." * 17: 1}] * 64, "at most 1,024 dots"),
        ([{"a": {"$gt": 1}}] * 9, "at most 8 ranges"),
    ],
)
def test_doubtful_alternatives_are_refused(listed, cause):
    with pytest.raises(ValueError, match=cause):
        check_conditions({"$or": listed})
