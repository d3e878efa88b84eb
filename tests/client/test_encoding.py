"""Only a vector travels as base64."""

import json
from decimal import Decimal

import numpy as np
import pytest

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
