"""Gives the `meta` of a CSV file's records the types that the file cannot state, so that ranges of numbers find them.

A column is judged by its first rows. In one of codes, such as postcodes with leading zeros, every value stays text.
"""

import re
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import Any

from efface.api import ids
from efface.importing.ahead import Parsed, read_ahead

MOST_DIGITS = 15  # that a float keeps, and that a spreadsheet has not rounded
_SPACES = " \u00a0\u202f'\u2019"
_WITH_POINT = re.compile(rf"-?(0|[1-9]\d*|[1-9]\d{{0,2}}([,{_SPACES}]\d{{3}})+)(\.\d+)?([eE][-+]\d\d?)?", re.A)
_WITH_COMMA = re.compile(rf"-?(0|[1-9]\d*|[1-9]\d{{0,2}}([.{_SPACES}]\d{{3}})+)(,\d+)?", re.A)
_NUMBER_LIKE = re.compile(rf"[-+]?[\d.,{_SPACES}]*\d([eE][-+]\d+)?")
_AMOUNT = re.compile(
    rf"(?:[$\u00a2-\u00a5\u20a0-\u20bf] ?)-?\d[\d.,]*|-?\d[\d.,{_SPACES}]*[$%\u00a2-\u00a5\u20a0-\u20bf]"
)
_OTHER_DATE = re.compile(
    r"(\d\d?[-/.]\d\d?[-/.]\d{4}|\d\d?/\d\d?/\d\d|(\d\d?[- ]\w{3,9}|[A-Z]\w{2,8}\.? \d\d?,)[- ](\d\d){1,2})(,? .*)?"
)
_TRUTHS = {"true": True, "false": False}

Reading = Callable[[str], Any]


def typed(
    rows: Iterable[Parsed], columns: Iterable[str], separator: str, tell: Callable[[str], None]
) -> Iterator[Parsed]:
    """`tell` is given what the user should know of a column."""
    ahead, rows = read_ahead(rows)
    metas = [record.meta for _, record in ahead if not isinstance(record, str)]
    readings, untold = {}, set[str]()
    for name in columns:
        cells = [cell for meta in metas if meta.get(name) for cell in _listed(meta[name])]
        readings[name], news = _reading(cells, separator)
        if news:
            tell(f"The column {name!r} {news}.")
        if readings[name] is not str:
            untold.add(name)
    for line, record in rows:
        if not isinstance(record, str):
            for name in filter(record.meta.get, readings):
                read, value = readings[name], record.meta[name]
                record.meta[name] = list(map(read, value)) if isinstance(value, list) else read(value)
                left = (cell for cell in _listed(record.meta[name]) if isinstance(cell, str))
                if name in untold and (odd := next(filter(_NUMBER_LIKE.fullmatch, left), None)) in _listed(value):
                    untold.remove(name)
                    tell(f"In the column {name!r}, values such as {odd!r} are not surely numbers, and stay text.")
        yield line, record


def _listed(value: str | list[str]) -> list[str]:
    return value if isinstance(value, list) else [value]


def _reading(cells: list[str], separator: str) -> tuple[Reading, str | None]:
    as_text = "; to keep it as text, name it with --text-meta-column"
    if cells and all(map(_OTHER_DATE.fullmatch, cells)):
        return str, f"holds dates such as {cells[0]!r}, which no range puts in order; write them as 2027-01-31"
    if not (numbers := [cell for cell in cells if _NUMBER_LIKE.fullmatch(cell)]):
        if amount := next(filter(_AMOUNT.fullmatch, cells), None):
            return str, f"holds text such as {amount!r}, which no range of numbers matches"
        if cells and all(cell.lower() in _TRUTHS for cell in cells):
            return lambda cell: _TRUTHS.get(cell.lower(), cell), f"is taken as true or false{as_text}"
        if any(map(_elements, cells)) and all(_elements(cell) is not None for cell in cells):
            return lambda cell: cell if (found := _elements(cell)) is None else found, f"is taken as lists{as_text}"
        return (str if cells else partial(_in_either_way, separator)), None
    fitting = [read for read in (_with_point, _with_comma) if not any(isinstance(read(cell), str) for cell in numbers)]
    reading: Reading = partial(_in_either_way, separator) if fitting[1:] else fitting[0] if fitting else _with_point
    if odd := next((cell for cell in numbers if isinstance(reading(cell), str)), None):
        return str, f"is kept as text, which no range of numbers matches, since {odd!r} is not surely a number"
    other = next((cell for cell in cells if not _NUMBER_LIKE.fullmatch(cell)), None)
    exception = f", except values such as {other[:40]!r}, which no range of numbers matches" if other else ""
    return reading, f"is taken as numbers{exception}{as_text}"


def _in_either_way(separator: str, cell: str) -> int | float | str:
    """`1,299` and `1.299` fit both ways of writing. Where commas part the cells, a point is the decimal sign."""
    number = _with_point(cell)
    return cell if (separator == ";" or "," in cell) and _with_comma(cell) not in (number, cell) else number


def _with_point(cell: str) -> int | float | str:
    return _number(cell, re.sub(f"[,{_SPACES}]", "", cell)) if _WITH_POINT.fullmatch(cell) else cell


def _with_comma(cell: str) -> int | float | str:
    return _number(cell, re.sub(f"[.{_SPACES}]", "", cell).replace(",", ".")) if _WITH_COMMA.fullmatch(cell) else cell


def _number(cell: str, plain: str) -> int | float | str:
    whole = plain.removeprefix("-").partition(".")[0]
    if len(whole) > MOST_DIGITS:
        return cell
    return int(plain) if plain.removeprefix("-").isdigit() else float(plain)


def _elements(cell: str) -> list[Any] | None:
    """Those that are not in quotes may be numbers."""
    found = ids.elements(cell)
    return found and [text if is_quoted else _with_point(text) for text, is_quoted in found]
