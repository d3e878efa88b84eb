"""What a request may say with `revision`, `deleted` and `patch`."""

import msgspec
import pytest

from efface.api import schemas as s
from efface.client.encoding import encode

PERSON = {"id": "t", "subjects": ["ada"]}


@pytest.mark.parametrize(
    ("shape", "given", "named"),
    [
        (s.Record, PERSON | {"revision": -1}, "revision"),
        (s.Record, PERSON | {"revision": 2**63}, "revision"),
        (s.Record, PERSON | {"revision": "7"}, "revision"),
        (s.Record, PERSON | {"revision": 1.5}, "revision"),
        (s.Record, {"id": "t"}, "subjects"),
        (s.Record, {"id": "t", "subjects": [], "deleted": False}, "subjects"),
        (s.Record, {"id": "t", "deleted": "yes"}, "deleted"),
        (s.Record, {"id": "t", "deleted": True, "chunks": [{"text": ""}]}, "chunks"),
        (s.Record, {"id": "t", "deleted": True, "suggest": ["a"]}, "suggest"),
        (s.Record, {"id": "t", "deleted": True, "meta": {"a": None}}, "meta"),
        (s.Record, {"id": "t", "deleted": True, "patch": True}, "patch"),
        (s.Record, {"id": "t", "patch": True, "chunks": None}, "chunks"),
        (s.Record, PERSON | {"upsert": True}, "upsert"),
        (s.Record, {"id": "t", "patch": True, "upsert": True}, "subjects"),
        (s.Artifact, {"id": "a", "deleted": True, "text": ""}, "text"),
        (s.Artifact, {"id": "a", "deleted": True, "recipe": "summary"}, "recipe"),
        (s.Artifact, {"id": "a", "deleted": True, "parents": [{"record": "t"}]}, "parents"),
        (s.Artifact, {"id": "a", "text": "x", "parents": [{"record": "t"}]}, "kind"),
        (s.Artifact, {"id": "a", "text": "x", "kind": "note"}, "parents"),
    ],
)
def test_bad_input_is_refused_by_the_name_of_its_field(shape, given, named):
    with pytest.raises(msgspec.ValidationError, match=named):
        msgspec.json.decode(msgspec.json.encode(given), type=shape)


def test_the_client_sends_an_empty_list_of_a_patch_and_not_one_that_is_left_out():
    assert encode(s.Record("t", chunks=[], patch=True)) == b'{"id":"t","chunks":[],"patch":true}'
