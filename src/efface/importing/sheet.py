"""Reads CSV as spreadsheets save it: any common separator, a title above the header, blank rows.

Nothing is guessed from the data. The header is the first row that has the heading the caller asks for, and the
separator is the one that makes it so.
"""

import csv
import itertools
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from efface.api import limits

SEPARATORS = ",;\t|"
HEADER_WITHIN_LINES = 100


class BadFile(Exception):
    """The file cannot be read without guessing. Each argument is a line of the message."""


class Row(NamedTuple):
    line: int
    cells: list[str]


def heading(text: str) -> str:
    # Files that were joined end to end bring their byte-order marks along.
    return " ".join(text.lstrip("\ufeff").replace("_", " ").split()).casefold()


class Sheet:
    """`title` holds the rows above the header. With no `key` heading, the file is one column with no header."""

    def __init__(self, lines: Iterable[str], key: str | None) -> None:
        csv.field_size_limit(limits.BATCH_BODY_BYTES)
        lines = iter(lines)
        start = list(itertools.islice(lines, HEADER_WITHIN_LINES))
        self.separator, self.title, self.header = (",", [], Row(0, [""])) if key is None else _find_header(start, key)
        skipped = max(0, self.header.line - 1)
        spaced = all(cell.startswith(" ") for cell in self.header.cells[1:] or [""])
        body = itertools.chain(start[skipped:], lines)
        self._rows = _rows(body, self.separator, skipped, strict=True, spaced=spaced)
        if key is not None:
            self.header = next(self._rows)
        self._headings = [heading(cell) for cell in self.header.cells]

    def columns(self, name: str) -> list[int]:
        return [index for index, found in enumerate(self._headings) if found == heading(name)]

    def some_columns(self, name: str) -> list[int]:
        if not (found := self.columns(name)):
            raise MissingHeading(
                f"line {self.header.line} has no heading {name!r}; it has {_listed(self.header.cells)}"
            )
        return found

    def column(self, name: str) -> int:
        if len(found := self.some_columns(name)) > 1:
            raise BadFile(f"line {self.header.line} has the heading {name!r} {len(found)} times; keep one")
        return found[0]

    def rows(self) -> Iterator[Row]:
        """Every row below the header, but for blank ones and repeats of the header."""
        return (row for row in self._rows if not self._has_headings(row.cells))

    def _has_headings(self, cells: list[str]) -> bool:
        return heading(cells[0]) == self._headings[0] and list(map(heading, cells)) == self._headings

    def misfit(self, row: Row, last_column: int) -> str | None:
        """Says why a row's cells may not be under their headings. `last_column` is the last one that is read."""
        cells, width = len(row.cells), len(self._headings)
        if cells > width and any(cell.strip() for cell in row.cells[width:]):
            return f"it has {cells} cells for {width} headings; put quotes around a cell that holds {self.separator!r}"
        if cells < width and last_column:
            return f"it has {cells} of the {width} cells; add the missing ones, even if they are empty"
        return None


def _rows(lines: Iterable[str], separator: str, skipped: int, *, strict: bool, spaced: bool = False) -> Iterator[Row]:
    reader = csv.reader(lines, delimiter=separator, strict=strict, skipinitialspace=spaced)
    line = skipped + 1
    try:
        for cells in reader:
            if any(map(str.strip, cells)):
                yield Row(line, cells)
            line = skipped + reader.line_num + 1
    except csv.Error as error:
        raise BadFile(f'line {line} has a stray or unclosed quote ({error}); write a " inside a cell as ""') from error


def _find_header(lines: list[str], key: str) -> tuple[str, list[Row], Row]:
    readings = {separator: list(_rows(lines, separator, 0, strict=False)) for separator in SEPARATORS}
    found = [
        (separator, rows[:index], row)
        for separator, rows in readings.items()
        for index, row in enumerate(rows)
        if heading(key) in (heading(cell.strip().strip('"')) for cell in row.cells)
    ]
    if found:
        return min(found, key=lambda reading: (reading[2].line, -len(reading[2].cells)))
    rows = [row for rows in readings.values() for row in rows]
    if not rows:
        raise BadFile("it is empty")
    widest = min(rows, key=lambda row: (-len(row.cells), row.line))
    raise MissingHeading(f"no row has the heading {key!r}; line {widest.line} has {_listed(widest.cells)}")


class MissingHeading(BadFile):
    """The caller knows which option names the column."""


def _listed(cells: list[str]) -> str:
    return ", ".join(repr(cell.strip()[:40]) for cell in cells[:20])
