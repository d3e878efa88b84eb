"""Rows that are events of a source: each has its place in the source's order, and may be a deletion or a redaction."""

from datetime import UTC, datetime, timedelta
from typing import Any

from efface.api.revisions import read_revision
from efface.base.iso_times import read_time

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_EMPTY = ("", "null", "\\n")
_YES, _NO = ("true", "t", "yes", "y", "1"), ("false", "f", "no", "n", "0", "none", *_EMPTY)
_AHEAD_OF_UTC = timedelta(hours=14)  # the most that a time with no zone can be
_CLOCKS_DIFFER = timedelta(minutes=5)


def revision_in(value: Any, column: str) -> int | None:
    """A time counts as its microseconds since 1970."""
    text = "" if value is None else str(value).strip()
    if text.lower() in _EMPTY:
        return None
    if (revision := read_revision(text)) is not None:
        return revision
    cure = "if that column is no revision, pass --revision-column ''"
    raise ValueError(f"{column!r} holds {text[:40]!r}, not a whole number from 0 or an ISO time; {cure}")


def is_deletion(value: Any, column: str) -> bool:
    """A time is that of the deletion. Programs also write their first or last day for none, or the day it is due."""
    text = "" if value is None else str(value).strip()
    if text.lower() in _YES + _NO:
        return text.lower() in _YES
    cure = "if that column marks no deletions, pass --deleted-column ''"
    if (time := read_time(text)) and time.since_1970() > timedelta(days=1):
        if time.since_1970(_AHEAD_OF_UTC) > datetime.now(UTC) - _EPOCH + _CLOCKS_DIFFER:
            raise ValueError(
                f"{column!r} holds {text[:40]!r}, which is yet to come; leave it empty if the ticket lives"
            )
        return True
    raise ValueError(f"{column!r} holds {text[:40]!r}, not true, false or the time of a deletion; {cure}")


def is_redaction(value: Any, column: str) -> bool:
    text = "" if value is None else str(value).strip()
    if text.lower() in _YES + _NO:
        return text.lower() in _YES
    cure = "if that column marks no redactions, pass --redact-column ''"
    raise ValueError(f"{column!r} holds {text[:40]!r}, not true or false; {cure}")
