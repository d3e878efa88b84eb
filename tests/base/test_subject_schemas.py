"""What the schemas refuse of an artifact's subjects and kept keys, and of impersonal records."""

import msgspec
import pytest

from efface.api import limits
from efface.api import schemas as s

ANSWER = {"id": "a", "kind": "answer", "text": "text", "subjects": ["ada"]}
SUMMARY = {"id": "a", "kind": "summary", "recipe": "summary", "parents": [{"record": "r"}], "meta": {"ticket": 1}}


@pytest.mark.parametrize(
    ("kind", "fields", "cause"),
    [
        (s.Record, {"id": "r", "subjects": []}, "`impersonal`"),
        (s.Record, {"id": "r", "subjects": ["ada"], "impersonal": True}, "`impersonal` takes no `subjects`"),
        (s.Record, {"id": "r", "register": True, "impersonal": True}, "`impersonal` takes no `register`"),
        (s.Artifact, ANSWER | {"subjects": []}, "`parents`, or else `subjects` and `text`"),
        (s.Artifact, ANSWER | {"text": None, "recipe": "summary"}, "`parents`, or else `subjects` and `text`"),
        (s.Artifact, ANSWER | {"subjects": [""]}, r"subjects\[0\]"),
        (s.Artifact, ANSWER | {"subjects": ["é" * limits.ID_BYTES]}, "a subject is longer"),
        (s.Artifact, ANSWER | {"subjects": ["ada"] * (limits.ARTIFACT_SUBJECTS + 1)}, "subjects"),
        (s.Artifact, {"id": "a", "deleted": True, "subjects": ["ada"]}, "`deleted` takes no `subjects`"),
        (s.Artifact, SUMMARY | {"keep_meta": ["typo"]}, "a key that `meta` does not have"),
        (s.Artifact, SUMMARY | {"keep_meta": ["ticket"], "recipe": None, "text": "text"}, "needs a `recipe`"),
    ],
)
def test_it_is_refused_with_its_cause(kind, fields, cause):
    with pytest.raises(msgspec.ValidationError, match=cause):
        msgspec.convert(fields, kind)
