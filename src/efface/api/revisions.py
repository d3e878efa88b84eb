"""Reads a source's revision. Imports and sweeps must read it alike, since their revisions are compared."""

from datetime import timedelta

from efface.api import limits
from efface.base.iso_times import read_time


def read_revision(text: str) -> int | None:
    """A time counts as its microseconds since 1970. It returns None for text that is no revision."""
    if text.isascii() and text.isdecimal() and len(text) < 20 and int(text) <= limits.VERSION:
        return int(text)
    if (time := read_time(text)) and (revision := time.since_1970() // timedelta(microseconds=1)) >= 0:
        return revision
    return None
