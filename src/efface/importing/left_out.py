"""A change feed leaves out the fields that have not changed. So a row sets only those that it gives."""

from base64 import b64encode
from typing import Any

from efface.api.schemas import LEFT_OUT, Record, StoredRecord

_DEBEZIUM = b"__debezium_unavailable_value"
# What feeds from PostgreSQL write in place of a long value that has not changed. A column of bytes has it encoded.
_PLACEHOLDERS = frozenset([_DEBEZIUM.decode(), b64encode(_DEBEZIUM).decode(), "unchanged-toast-datum"])


class PartOfText(Record):
    """Its row has an empty text, or only some of the fields of its text or phrases, which are stored as one."""


def is_placeholder(value: Any) -> bool:
    value = value[0] if type(value) is list and len(value) == 1 else value
    return type(value) is str and len(value) < 50 and value in _PLACEHOLDERS


def loses_text(before: Record | StoredRecord, after: Record) -> bool:
    old, new = ("".join("".join(chunk.text.split()) for chunk in record.chunks) for record in (before, after))
    loses_phrases = after.suggest is not LEFT_OUT and not set(before.suggest) <= set(after.suggest)
    return loses_phrases or (after.chunks is not LEFT_OUT and old not in new)
