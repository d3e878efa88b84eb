"""Only a vector travels as base64."""

import json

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
