"""A key that is given twice is refused, whatever else makes the count of a body's keys too high or too low."""

import json

import pytest
from hypothesis import given
from hypothesis import strategies as st

from efface.base.errors import Refused
from efface.server.http import router

MATCH = router.Router({}).find(b"POST", b"/v1/tenants/t/records")
TEXTS = st.text('a:" \\', max_size=4)


class Pairs(list):
    """An object whose keys may repeat."""


def objects(required, optional):
    return st.fixed_dictionaries(required, optional=optional).map(lambda fields: Pairs(fields.items()))


CHUNKS = objects({"text": TEXTS}, {"vector": st.sampled_from([None, [1.0]])})
METAS = objects({}, {"a": TEXTS, "b": objects({}, {"c": st.just(1)})})
RECORDS = objects(
    {"id": st.just("r"), "subjects": st.just(["p"])},
    {
        "chunks": st.lists(CHUNKS, max_size=2),
        "suggest": st.sampled_from([[], ["x"]]),
        "meta": METAS,
        "if_version": st.sampled_from([None, 0]),
        "merge": st.booleans(),
    },
)


def written(value, colon):
    if isinstance(value, Pairs):
        return "{" + ",".join(json.dumps(name) + colon + written(inner, colon) for name, inner in value) + "}"
    return "[" + ",".join(written(one, colon) for one in value) + "]" if isinstance(value, list) else json.dumps(value)


def filled_objects(value):
    inner = [each for _, each in value] if isinstance(value, Pairs) else value if isinstance(value, list) else []
    return [value] * (isinstance(value, Pairs) and bool(value)) + [
        one for each in inner for one in filled_objects(each)
    ]


@given(
    objects({"records": st.lists(RECORDS, max_size=2)}, {"seen": st.sampled_from([None, ""])}),
    st.sampled_from([":", " : ", "\n:", "\t:", "\r:"]),
    st.data(),
)
def test_any_key_of_any_object(body, colon, data):
    MATCH.decode(written(body, colon).encode())
    chosen = data.draw(st.sampled_from(filled_objects(body)))
    chosen.append(data.draw(st.sampled_from(list(chosen))))
    with pytest.raises(Refused, match="twice"):
        MATCH.decode(written(body, colon).encode())


def test_a_usual_batch_is_decoded_once(monkeypatch):
    monkeypatch.delattr(router, "repeated_key")
    record = {"id": "r", "subjects": ["p"], "chunks": [{"text": "Note: 10:30", "vector": [1]}], "meta": {"a": 1}}
    assert len(MATCH.decode(json.dumps({"records": [record] * 2, "seen": ""}).encode()).records) == 2
