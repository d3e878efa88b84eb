"""Only a vector travels as base64."""

import json
import typing
from datetime import UTC, date, datetime, timedelta, timezone
from decimal import Decimal

import numpy as np
import pytest

from efface.api.schemas import WriteStatus
from efface.client import Chunk, Record, Target, pack_vector
from efface.client.encoding import encode

ONE = "AACAPw=="


@pytest.mark.parametrize(
    "value",
    [
        {"id": b"t1"},
        {"subjects": [b"ada@example.org"]},
        {"subjects": (bytearray(b"ada"),)},
        {"subjects": np.array([b"ada"])},
        {"subjects": [np.bytes_(b"ada")]},
        {"chunks": [{"text": memoryview(b"hello")}]},
        {"meta": {b"key": 1}},
        {"filter": {"meta": {"vector": b"abcd"}}},
        Record("t1", [b"ada"]),
        Target(subject=b"ada"),
    ],
)
def test_bytes_are_refused_where_they_would_become_other_text(value):
    with pytest.raises(TypeError):
        encode(value)


def test_an_array_is_a_list_everywhere_but_in_a_vector():
    record = {
        "subjects": np.array(["ada", "ben"]),
        "chunks": [{"vector": np.ones(1)}, Chunk("", pack_vector(np.ones(1))), {"vector": [np.float32(1)]}],
        "meta": {"tags": np.array([3, 7]), "vector": np.ones(1), "rank": np.int64(2)},
    }
    sent = json.loads(encode(record))
    assert sent["subjects"] == ["ada", "ben"]
    assert [chunk["vector"] for chunk in sent["chunks"]] == [ONE, ONE, [1.0]]
    assert sent["meta"] == {"tags": [3, 7], "vector": [1.0], "rank": 2}


@pytest.mark.parametrize(
    "number", [float("nan"), float("inf"), np.float32("-inf"), np.longdouble("nan"), Decimal("NaN")]
)
@pytest.mark.parametrize("field", ["if_version", "vector", "kinds", "meta"])
def test_a_number_that_would_become_null_is_refused(field, number):
    with pytest.raises(ValueError, match="JSON cannot carry"):
        encode({field: {"limit": [number]} if field == "meta" else number})


def test_a_decimal_is_a_number():
    meta = {"price": {"$gte": Decimal("9.99")}, "order": [Decimal(2**60 + 1), Decimal("120.00")]}
    assert encode({"meta": meta}) == encode({"meta": {"price": {"$gte": 9.99}, "order": [2**60 + 1, 120]}})


def test_a_buffer_of_doubles_is_not_taken_for_twice_as_many_floats():
    with pytest.raises(TypeError, match="float32"):
        encode({"vector": np.ones(2).data})
    assert encode({"vector": np.ones(2, "<f4").data}) == encode({"vector": np.ones(2)})


class Timestamp(datetime):
    """As pandas has it."""


@pytest.mark.parametrize(
    ("value", "plain"),
    [
        (np.datetime64("2026-05-01T10:00", "ns"), datetime(2026, 5, 1, 10)),
        (np.array(["2026-05-01T10:00"], "datetime64[ns]"), ["2026-05-01T10:00:00"]),
        (np.datetime64("2026-05-01"), date(2026, 5, 1)),
        (Timestamp(2026, 5, 1, 10, tzinfo=UTC), "2026-05-01T10:00:00Z"),
        (datetime(2026, 5, 1, 12, tzinfo=timezone(timedelta(hours=2))), "2026-05-01T10:00:00Z"),
        (np.float32(19.9), 19.9),
        (np.array([0.1], np.float16), [0.1]),
        (np.True_, True),
    ],
)
def test_a_librarys_value_is_sent_as_the_plain_one_that_a_filter_would_name(value, plain):
    assert encode({"meta": {"at": value}}) == encode({"meta": {"at": plain}})


@pytest.mark.parametrize(
    "value", [np.timedelta64(5, "ns"), timedelta(days=1), np.datetime64("NaT", "ns"), np.ma.array([1, 2], mask=[0, 1])]
)
def test_a_value_that_json_has_no_type_for_is_refused(value):
    with pytest.raises((TypeError, ValueError), match="`took` holds"):
        encode({"meta": {"took": value}})


def test_a_write_gets_no_status_that_the_client_of_an_earlier_release_would_fail_on():
    """But for `held`, which takes a legal hold. To pass over a redaction that it refuses would be worse."""
    assert set(typing.get_args(WriteStatus)) - {"held"} == {
        *("stored", "erased", "has_erased_subject", "conflict", "unordered", "too_many_subjects", "unrelated"),
        *("stale", "unknown", "too_large", "unknown_parent", "stale_parent", "cycle", "unavailable"),
    }
