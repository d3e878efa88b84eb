"""Cursors into the ledger. A row's number means another row in another history, so a cursor also carries a check of
the row that it stands on. A restore that keeps that row keeps the cursor, and any other history refuses it.
"""

import hashlib
import re
from collections.abc import Callable

import msgspec

from efface.base.errors import Refused

_CURSOR = re.compile(r"([0-9]{1,18})(?:-([0-9a-f]{16}))?")  # a bare number, from an earlier release, is foreign


class Cursors:
    def __init__(self, name: str, row_at: Callable[[int], object]) -> None:
        """`row_at` gives what never changes of the row with a number, or None if there is no such row."""
        self._name, self._row_at = name, row_at

    def after(self, number: int) -> str:
        return f"{number}-{self._cursor_check(self._row_at(number))}" if number else "0"

    def number_in(self, cursor: str | None) -> int:
        """0 for the start, which is the same in every history."""
        if not (parts := _CURSOR.fullmatch(cursor or "0")):
            raise bad_cursor()
        number, check = int(parts[1]), parts[2]
        if number and ((row := self._row_at(number)) is None or check != self._cursor_check(row)):
            raise foreign_cursor()
        return number

    def _cursor_check(self, row: object) -> str:
        return hashlib.blake2b(msgspec.msgpack.encode((self._name, row)), digest_size=8).hexdigest()


def bad_cursor() -> Refused:
    return Refused(400, "bad_cursor", "`cursor` must be the `next` of an earlier page")


def foreign_cursor() -> Refused:
    return Refused(
        409,
        "foreign_cursor",
        "`cursor` is from another list, another cluster or a history that a restore has replaced;"
        " leave it out to start again from the beginning",
    )
