"""Reads a list of ids to erase. Every row becomes one id or stops the command: none is skipped and none is guessed.

Some doubts cannot be settled from the file alone. Is the text above the header a title, or a person whom sorting moved
there? Are the spaces around an id part of it? Such text is looked up in the cluster, and stops the command only if the
other reading would name someone too.
"""

import re
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from efface.api import ids, limits
from efface.base import spellings
from efface.importing.sheet import SECOND_HEADER, BadFile, MissingHeading, Quotes, Row, Sheet

PROBLEMS_SHOWN = 20
_ODD = re.compile(r"""[\s"]|^['=]""")  # a sentence, or a formula
_ODD_AND_UNKNOWN = "matches nothing and does not look like one id; correct or delete the row"
_ODD_AND_UNREAD = "does not look like one id; correct the row, or if an unread store has it, erase it as an argument"


class Entry(NamedTuple):
    line: int | None
    id: str


class Doubt(NamedTuple):
    """If the cluster knows `id`, the file is ambiguous, for the reason given."""

    line: int
    id: str
    reason: str


@dataclass
class ErasureList:
    entries: list[Entry] = field(default_factory=list)
    repeats: list[Entry] = field(default_factory=list)  # of ids that an earlier line has
    doubts: list[Doubt] = field(default_factory=list)
    like_headers: list[Entry] = field(default_factory=list)  # rows that are a header, unless their id is known
    title_lines: list[int] = field(default_factory=list)
    title_ids: list[Doubt] = field(default_factory=list)  # cells above the header that an unread store may have as ids

    def settle(
        self, known: Callable[[Sequence[str]], Sequence[bool]], has_unread_rows: Callable[[], bool] = lambda: False
    ) -> None:
        """`known` tells, for each id, whether the cluster holds or has erased something under it."""
        odd_entries = [entry for entry in self.entries if _is_odd(entry.id)]
        is_unread = bool(odd_entries or self.title_ids) and has_unread_rows()
        why = _ODD_AND_UNREAD if is_unread else _ODD_AND_UNKNOWN
        odd = {entry: f"{entry.id!r} {why}" for entry in odd_entries} | dict.fromkeys(self.like_headers, SECOND_HEADER)
        doubts = [doubt for doubt in self.doubts if 0 < len(doubt.id.encode()) <= limits.ID_BYTES]
        problems = [
            (doubt.line, doubt.reason)
            for doubt, found in zip(doubts, known([doubt.id for doubt in doubts]), strict=True)
            if found
        ] + [
            (entry.line or 0, odd[entry])
            for entry, found in zip(odd, known([entry.id for entry in odd]), strict=True)
            if not found
        ]
        if is_unread and not problems:
            problems = [(doubt.line, doubt.reason) for doubt in self.title_ids]
        _refuse(sorted(problems))


def read_list(lines: Iterable[str], column: str | None, tenant: str, quotes: Quotes | None = None) -> ErasureList:
    """With no `column`, the file has one id a line and no header. An id that is listed twice is kept once."""
    try:
        sheet = Sheet(lines, column, quotes=quotes)
    except MissingHeading as error:
        fix = "Name the column of ids with --column, or pass --no-header if the file is only ids, one a line."
        raise BadFile(*error.args, fix) from error
    index = 0 if column is None else sheet.column(column)
    tenant_columns = [other for other in sheet.columns("tenant") if other != index]
    found = ErasureList(title_lines=[row.line for row in sheet.title])
    for row in sheet.title:
        for name in {cell.strip() for cell in row.cells[index : index + 1] + row.cells[:1]}:
            place = f"but above the header; move it below line {sheet.header.line} or delete it"
            found.doubts.append(Doubt(row.line, name, f"{name!r} is a known id, {place}"))
            if name in map(str.strip, row.cells[index : index + 1]) and not (_bad_id(name) or _is_odd(name)):
                found.title_ids.append(Doubt(row.line, name, f"{name!r} may be an id in an unread store, {place}"))
    problems: list[tuple[int, str]] = []
    entries: dict[str, Entry] = {}
    for row in sheet.rows(max([index, *tenant_columns])):
        problem = row.problem or _other_tenant(row, tenant_columns, tenant)
        if problem := problem or _bad_id(row.cells[index].strip()):
            problems.append((row.line, problem))
            continue
        name = row.cells[index].strip()
        if entries.setdefault(name, entry := Entry(row.line, name)) is not entry:
            found.repeats.append(entry)
        if sheet.may_be_header(row):
            found.like_headers.append(entry)
        found.doubts += _doubts(sheet, row, index)
    _refuse(problems)
    for row in sheet.repeats:
        name = row.cells[index].strip()
        reason = (
            f"{name!r} is a known id, but reads like the header; delete the row, or give the column another heading"
        )
        found.doubts.append(Doubt(row.line, name, reason))
    if not entries:
        raise BadFile("it lists no ids")
    found.entries = list(entries.values())
    return found


def _is_odd(name: str) -> bool:
    return not spellings.address_of(name) and bool(
        _ODD.search(name) or ids.may_be_a_list(name) or not name.isprintable()
    )


def _other_tenant(row: Row, columns: list[int], tenant: str) -> str | None:
    for other in (row.cells[index].strip() for index in columns):
        if other != tenant:
            return f"its tenant is {other!r}, not {tenant!r}; make one list for each tenant"
    return None


def _bad_id(name: str) -> str | None:
    if not name:
        return "its id is empty; fill it in or delete the row"
    if spellings.names_several(name) or (spellings.address_of(name) and ids.may_be_a_list(name)):
        return f"{name!r} {spellings.SEVERAL}"
    return ids.damage(name)


def _doubts(sheet: Sheet, row: Row, index: int) -> Iterable[Doubt]:
    cell = row.cells[index]
    if cell != cell.strip():
        reason = f"an id with these spaces, {cell!r}, exists; remove them, or erase that id as an argument"
        yield Doubt(row.line, cell, reason)
    # A row that does not fit the headings may still be a person's.
    for name in dict.fromkeys(cells[index].strip() for cells in sheet.inner_rows(row) if index < len(cells)):
        yield Doubt(row.line, name, f"a quoted cell runs on over a row for {name!r}; check the quotes")


def _refuse(problems: Sequence[tuple[int, str]]) -> None:
    if problems:
        lines = [f"line {line}: {problem}" for line, problem in problems[:PROBLEMS_SHOWN]]
        if len(problems) > PROBLEMS_SHOWN:
            lines.append(f"and {len(problems) - PROBLEMS_SHOWN} more")
        raise BadFile("nothing was erased, because of these rows:", *lines)
