"""Rows that are events of a source: each has its place in the source's order, and may be a deletion or a redaction."""

from datetime import UTC, datetime, timedelta
from typing import Any

from efface.api.revisions import read_revision
from efface.base.iso_times import EAST_OF_UTC, UNCLEAR_ZONE, read_time, with_unclear_zone
from efface.base.time_units import UNIX_UNITS, unit_of

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_EMPTY = ("", "null", "\\n")
_YES, _NO = ("true", "t", "yes", "y", "1"), ("false", "f", "no", "n", "0", "none", *_EMPTY)
_CLOCKS_DIFFER = timedelta(minutes=5)


def text_in(value: Any) -> str:
    return "" if value is None else str(value).strip()


def revision_in(value: Any, column: str) -> int | None:
    """A time counts as its microseconds since 1970."""
    text = text_in(value)
    if text.lower() in _EMPTY:
        return None
    if (revision := read_revision(text)) is not None:
        return revision
    _require_clear_zone(text, column)
    cure = "if that column is no revision, pass --revision-column ''"
    raise ValueError(f"{column!r} holds {text[:40]!r}, not a whole number from 0 or an ISO time; {cure}")


def is_deletion(value: Any, column: str) -> bool:
    """A time is that of the deletion. Programs also write their first or last day for none, or the day it is due."""
    text = text_in(value)
    if text.lower() in _YES + _NO:
        return text.lower() in _YES
    _require_clear_zone(text, column)
    cure = "if that column marks no deletions, pass --deleted-column ''"
    if (time := _earliest(text)) is not None and time > timedelta(days=1):
        if _is_to_come(time):
            raise ValueError(
                f"{column!r} holds {text[:40]!r}, which is yet to come; leave it empty if the ticket lives"
            )
        return True
    raise ValueError(f"{column!r} holds {text[:40]!r}, not true, false or the time of a deletion; {cure}")


def may_be_deletion(value: Any) -> bool:
    """Of a column whose name speaks of deletion. It is anything but a way to write "no", "never" or "not yet"."""
    text = text_in(value)
    if not value or text.lower() in _NO or not text.strip("0.-:T Z"):
        return False
    return (time := _earliest(text)) is None or (time > timedelta(days=1) and not _is_to_come(time))


def _require_clear_zone(text: str, column: str) -> None:
    if with_unclear_zone(text):
        raise ValueError(f"{column!r} holds {text[:40]!r}, with {UNCLEAR_ZONE}")


def _earliest(text: str) -> timedelta | None:
    """How long after 1970 an ISO time or a Unix time is, at the least."""
    if time := read_time(text):
        return time.since_1970(EAST_OF_UTC)
    if (number := read_revision(text)) and (size := UNIX_UNITS.get(unit_of(number) or "")):
        return timedelta(seconds=number // size)
    return None


def _is_to_come(since_1970: timedelta) -> bool:
    return since_1970 > datetime.now(UTC) - _EPOCH + _CLOCKS_DIFFER


def is_redaction(value: Any, column: str) -> bool:
    text = text_in(value)
    if text.lower() in _YES + _NO:
        return text.lower() in _YES
    cure = "if that column marks no redactions, pass --redact-column ''"
    raise ValueError(f"{column!r} holds {text[:40]!r}, not true or false; {cure}")
