"""Rows that are events of a source: each has its place in the source's order, and may be a deletion or a redaction."""

import contextlib
import re
from collections.abc import Iterable, Iterator
from datetime import UTC, datetime, timedelta
from typing import Any

import msgspec

from efface.api import limits
from efface.api.schemas import Record
from efface.importing.ahead import Parsed

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_EMPTY = ("", "null", "\\n")
_YES, _NO = ("true", "t", "yes", "y", "1"), ("false", "f", "no", "n", "0", "none", *_EMPTY)
_PEOPLE_REPEATED = 1000  # or an id with many rows would cost the square of their number
_DATE = re.compile(r"\d{4}-\d\d-\d\d.*", re.ASCII)


def revision_in(value: Any, column: str) -> int | None:
    """A time counts as its microseconds since 1970."""
    text = "" if value is None else str(value).strip()
    if text.lower() in _EMPTY:
        return None
    if text.isascii() and text.isdecimal() and len(text) < 20 and int(text) <= limits.VERSION:
        return int(text)
    if (time := _time_in(text)) and time >= _EPOCH:
        return (time - _EPOCH) // timedelta(microseconds=1)
    cure = "if that column is no revision, pass --revision-column ''"
    raise ValueError(f"{column!r} holds {text[:40]!r}, not a whole number from 0 or an ISO time; {cure}")


def is_deletion(value: Any, column: str) -> bool:
    """A time is that of the deletion."""
    text = "" if value is None else str(value).strip()
    if text.lower() in _YES + _NO:
        return text.lower() in _YES
    if (time := _time_in(text)) and time > _EPOCH + timedelta(days=1):  # some programs write their first day for none
        return True
    cure = "if that column marks no deletions, pass --deleted-column ''"
    raise ValueError(f"{column!r} holds {text[:40]!r}, not true, false or the time of a deletion; {cure}")


def is_redaction(value: Any, column: str) -> bool:
    text = "" if value is None else str(value).strip()
    if text.lower() in _YES + _NO:
        return text.lower() in _YES
    cure = "if that column marks no redactions, pass --redact-column ''"
    raise ValueError(f"{column!r} holds {text[:40]!r}, not true or false; {cure}")


def as_redaction(row: Parsed) -> Parsed:
    line, record = row
    if isinstance(record, str):
        return row
    record.redact = True
    try:
        return line, Record(*msgspec.structs.astuple(record))  # which checks it again
    except ValueError as error:
        return line, str(error)


def _time_in(text: str) -> datetime | None:
    with contextlib.suppress(ValueError):
        if _DATE.fullmatch(text):
            time = datetime.fromisoformat(text.removesuffix(" UTC"))
            return time if time.tzinfo else time.replace(tzinfo=UTC)
    return None


def in_any_order(rows: Iterable[Parsed]) -> Iterator[Parsed]:
    """Batches overtake each other, so an id may come again only if revisions say which of its rows counts.

    Such a row also names the people of the earlier ones, as its record will, or it might be taken for a stranger's.
    Nobody is passed on across a redaction, which may be there to drop them.
    """
    first_lines: dict[str, int] = {}
    people: dict[str, list[str]] = {}  # of the ids whose rows have revisions
    events: dict[tuple[str, int], tuple[int, int]] = {}  # the line, and a hash of its content
    redacted_at: dict[str, int] = {}  # by id, the revision of its last redaction
    for line, record in rows:
        if isinstance(record, str):
            yield line, record
            continue
        first = first_lines.setdefault(record.id, line)
        if record.revision is None or record.patch or (first != line and record.id not in people):
            yield (
                line,
                record if first == line else f"line {first} has the id {record.id!r} too; each row needs its own",
            )
            continue
        earlier, content = events.setdefault((record.id, record.revision), (line, own := _hash_of(record)))
        if content != own:
            yield line, f"line {earlier} has the id {record.id!r} and the same revision, and says something else"
            continue
        if record.revision < redacted_at.get(record.id, 0):
            yield line, record
            continue
        if record.redact:
            people[record.id], redacted_at[record.id] = [], record.revision
        known = list(dict.fromkeys(people.get(record.id, []) + record.subjects))
        people[record.id] = known
        if record.if_related and record.subjects and len(known) <= _PEOPLE_REPEATED:
            record.subjects = known
        yield line, record


def _hash_of(record: Record) -> int:
    return hash(msgspec.msgpack.encode((record.chunks, record.suggest, record.meta, record.deleted, record.redact)))
