"""Reads CSV as spreadsheets save it: any common separator, a title above the header, blank rows.

Nothing is guessed from the data. The header is the first row that has the heading the caller asks for, and the
separator is the one that makes it so. Imports and erasure lists both read through `Sheet`, so a row that may stand
under the wrong headings reaches neither without its `problem`, and one that may hold other rows stops both.
"""

import csv
import itertools
import re
from collections.abc import Iterable, Iterator, Sequence
from typing import Literal, NamedTuple

from efface.api import limits

SEPARATORS = ",;\t|"
HEADER_WITHIN_LINES = 100
SECOND_HEADER = "it looks like a second header, unlike the first; keep one table, and no title that holds a heading"
_LINE_END = re.compile(r"\r\n?|\n")
_ESCAPED_CELL = re.compile(r"((?:[^\t\\]++|\\.)*+)\t", re.S)
_ESCAPE = re.compile(r"\\(.)", re.S)
_ESCAPES = dict(zip("bfnrtv0Z", "\b\f\n\r\t\v\0\x1a", strict=True))

Quotes = Literal["csv", "literal"]  # they enclose cells, or they are text


class BadFile(Exception):
    """The file cannot be read without guessing. Each argument is a line of the message."""


class Row(NamedTuple):
    line: int
    cells: list[str]
    problem: str | None = None


def heading(text: str) -> str:
    # Files that were joined end to end bring their byte-order marks along.
    return " ".join(text.lstrip("\ufeff").replace("_", " ").split()).casefold()


class Sheet:
    """`title` holds the rows above the header. With no `key` heading, the file is one column with no header.

    `escaped`: it is a database's text export, with tabs and backslashes and no quoting.
    `quotes`: with none, the file is read as CSV, but refused if it has other rows when its quotes are text.
    """

    def __init__(
        self, lines: Iterable[str], key: str | None, *, escaped: bool = False, quotes: Quotes | None = None
    ) -> None:
        csv.field_size_limit(limits.BATCH_BODY_BYTES)
        lines = iter(lines)
        start = list(itertools.islice(lines, HEADER_WITHIN_LINES))
        self._doubts_quotes = not (escaped or quotes)
        found = (",", [], Row(0, [""])) if key is None else _find_header(start, key, "\t" if escaped else SEPARATORS)
        self.separator, self.title, self.header = found
        skipped = max(0, self.header.line - 1)
        spaced = all(cell.startswith(" ") for cell in self.header.cells[1:] or [""])
        body = itertools.chain(start[skipped:], lines)
        self._rows = (
            _escaped_rows(body, skipped)
            if escaped
            else _rows(body, self.separator, skipped, strict=True, spaced=spaced, quoted=quotes != "literal")
        )
        if key is not None:
            self.header = next(self._rows)
        self._headings = [heading(cell) for cell in self.header.cells]
        self._key = 0 if key is None else self.column(key)
        self._named = set(self._headings) - {""}
        self._named_width = 1 + max((index for index, name in enumerate(self._headings) if name), default=0)
        self._heading_chars = 2 * max(map(len, self.header.cells)) + 8  # leaves room for spaces around one
        self.repeats: list[Row] = []  # of the header, which `rows` has skipped
        # In prose a space follows each comma and semicolon. In a row it does so only if it does in the header.
        pause = r"(?! |$)" * (self.separator in ",;" and not spaced)
        self._split = re.compile(re.escape(self.separator) + pause).split
        for row in (*self.title, self.header):
            self._check_quotes(row, ())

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

    def rows(self, last_column: int, people: Sequence[int] = ()) -> Iterator[Row]:
        """Every row below the header, but for blank ones and repeats of the header.

        `last_column` is the last one that is read, and `people` are the columns besides the key's that hold ids.
        """
        for row in self._rows:
            self._check_quotes(row, people)
            if not self._is_header(row.cells):
                yield row._replace(problem=self._misfit(row.cells, last_column))
            elif _trimmed(list(map(heading, row.cells))) != _trimmed(self._headings):
                # Its table may have the columns in another order, so no later row can be read for sure.
                raise BadFile(f"line {row.line}: {SECOND_HEADER}")
            else:
                self.repeats.append(row)

    def may_be_header(self, row: Row) -> bool:
        """Whether it has the key's heading in another column, however that is spelled, and a word in the key's.

        The first header is then a title such as `Matched on,Email`, or that of another table.
        """
        names, own = self._names_in(row.cells), "".join(row.cells[self._key : self._key + 1]).strip()
        has_key = _letters(self._headings[self._key]) in [_letters(name) for name in names if name]
        return bool(self._named) and has_key and own[:1].isalpha() and _kind(own) != "address"

    def is_only_words(self, row: Row, people: Sequence[int]) -> bool:
        """Where its ids should be."""
        return all(_kind(cell) == "name" for at, cell in enumerate(row.cells) if at == self._key or at in people)

    def inner_rows(self, row: Row) -> Iterator[list[str]]:
        """What the lines of a row's cells hold if the quotes around them are only text, but for the row's own cells."""
        for index, cell in enumerate(row.cells if self._doubts_quotes else ()):
            if len(lines := _lines(cell)) > 1:
                yield [""] * index + self._split(lines[0])
                yield from map(self._split, lines[1:])
                yield from (line.split(self.separator) for line in lines[1:])

    def _is_header(self, cells: list[str]) -> bool:
        if len(cells) == 1:  # another table may have another separator
            cells = re.split(f"[{SEPARATORS}]", cells[0]) if len(self._headings) > 1 else cells
        names = self._names_in(cells)
        key, shared = self._headings[self._key], self._named.intersection(names)
        if key in shared and names.index(key) == self._key:
            return True
        return len(shared) > 1 and 2 * len(shared) + (key in shared) > len(cells) - names.count("")

    def _names_in(self, cells: list[str]) -> list[str | None]:
        return [heading(cell) if len(cell) <= self._heading_chars else None for cell in cells]

    def _misfit(self, cells: list[str], last_column: int) -> str | None:
        """Says why a row's cells may not be under their headings."""
        count, width, filled = len(cells), len(self._headings), [bool(cell.strip()) for cell in cells]
        cure = f"put quotes around a cell that holds {self.separator!r}"
        # A cell too many shifts the later ones even if the last is empty. A row's only value cannot have been shifted.
        if count > width and sum(filled) > 1 and not any(filled[width:]):
            return f"it has {count} cells for {width} headings; {cure}, or end the header with as many as each row"
        if any(filled[width:]):
            return f"it has {count} cells for {width} headings; {cure}"
        if any(filled[self._named_width :]):
            return f"it has a cell to the right of the last heading; {cure}, or give that column a heading"
        if count < width and last_column:
            return f"it has {count} of the {width} cells; add the missing ones, even if they are empty"
        return None

    def _check_quotes(self, row: Row, people: Sequence[int]) -> None:
        """Two stray quotes make one valid cell of all that lies between them, rows included.

        So any line of a cell may be a row if it has enough separators. It is none only if it is plain prose, and the
        cell's lines make no valid table.
        """
        line, width = row.line, len(self._headings)
        for index, cell in enumerate(row.cells if self._doubts_quotes else ()):
            if len(lines := _lines(cell)) == 1:
                continue
            rows = [text.split(self.separator) for text in lines]
            rows[0], rows[-1] = row.cells[:index] + rows[0], rows[-1] + row.cells[index + 1 :]
            is_table = all(len(cells) == width for cells in rows if any(map(str.strip, cells)))
            # If the first line is no whole row, the last one holds the rest of this row's own cells.
            for at in range(1, len(rows) - (len(rows[0]) < width)):
                if len(rows[at]) < width or not any(rows[at][column].strip() for column in (self._key, *people)):
                    continue
                quoted = Row(line + at, lines[at].split(self.separator))
                if is_table or len(self._split(lines[at])) > 1 or not self.is_only_words(quoted, people):
                    raise BadFile(
                        f"line {row.line}: a quoted cell runs on over a row for {rows[at][self._key].strip()[:80]!r}"
                        f" on line {quoted.line}, unless that line is part of its text",
                        "If it is, pass --quotes csv. If the file's quotes are only text, pass --quotes literal.",
                    )
            line += len(lines) - 1


def _lines(cell: str) -> list[str]:
    return _LINE_END.split(cell) if "\n" in cell or "\r" in cell else [cell]


def _letters(name: str) -> str:
    return "".join(filter(str.isalnum, name)) or name


def _kind(person: str) -> str:
    return "address" if "@" in person else "number" if any(map(str.isdigit, person)) else "name"


def _trimmed(headings: list[str]) -> list[str]:
    """Without the empty ones at the end."""
    return list(itertools.dropwhile(lambda name: not name, reversed(headings)))[::-1]


def _rows(
    lines: Iterable[str], separator: str, skipped: int, *, strict: bool, spaced: bool = False, quoted: bool = True
) -> Iterator[Row]:
    reader = csv.reader(
        lines,
        delimiter=separator,
        strict=strict,
        skipinitialspace=spaced,
        quoting=csv.QUOTE_MINIMAL if quoted else csv.QUOTE_NONE,
    )
    line = skipped + 1
    try:
        for cells in reader:
            if any(map(str.strip, cells)):
                yield Row(line, cells)
            line = skipped + reader.line_num + 1
    except csv.Error as error:
        cure = (
            'write a " inside a cell as "", or pass --quotes literal'
            + (separator == "\t") * ", or --format copy for a database's export"
        )
        raise BadFile(f"line {line} has a stray or unclosed quote ({error}); {cure}") from error


def _escaped_rows(lines: Iterable[str], skipped: int) -> Iterator[Row]:
    """As PostgreSQL's COPY and MySQL write them. MySQL may put a backslash before a real tab or line break."""
    held: list[str] = []
    for number, line in enumerate(lines, skipped + 1):
        held.append(line)
        if line.endswith("\r") or (line.endswith("\n") and (len(line) - len(line[:-1].rstrip("\\"))) % 2 == 0):
            continue  # MySQL leaves a carriage return as it is
        yield from _escaped_row(number + 1 - len(held), "".join(held).removesuffix("\n").removesuffix("\r"))
        held = []
    if held:
        raise BadFile(f"line {number + 1 - len(held)} ends in the middle of a row")


def _escaped_row(line: int, text: str) -> Iterator[Row]:
    cells = ["" if cell == "\\N" else _ESCAPE.sub(_unescape, cell) for cell in _ESCAPED_CELL.findall(text + "\t")]
    if text != "\\." and any(map(str.strip, cells)):
        yield Row(line, cells)


def _unescape(escape: re.Match[str]) -> str:
    return _ESCAPES.get(escape[1], escape[1])


def _find_header(lines: list[str], key: str, separators: str) -> tuple[str, list[Row], Row]:
    readings = {separator: list(_rows(lines, separator, 0, strict=False)) for separator in separators}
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
