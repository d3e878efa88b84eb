"""Turns the rows of a CSV or JSON Lines file into records. Each row gives one record or one reason why not.

A subject that is misread would put a record beyond the reach of that person's erasure, so ids are never coerced: a
cell that may hold several people, or a number that may have been rounded, is a bad row.
"""

import re
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import Any

import msgspec

from efface.api.schemas import Record
from efface.importing.sheet import BadFile, MissingHeading, Sheet, ruined_id

_SEVERAL = re.compile(r"[,;|\n]|^\[")
_BREAKS = ("\n\n", "\n", ". ", "? ", "! ", "\u3002", " ")
_MISSING = object()

Parsed = tuple[int, Record | str]


@dataclass(frozen=True)
class Layout:
    """Which columns hold what. In JSON Lines, `a.b` names the field `b` of the object `a`."""

    id: str
    subjects: tuple[str, ...]
    text: tuple[str, ...]
    suggest: tuple[str, ...]
    meta: tuple[str, ...]
    vector: str | None
    subject_separator: str | None
    chunk_chars: int

    @property
    def columns(self) -> list[str]:
        return [self.id, *self.subjects, *self.text, *self.suggest, *self.meta, *filter(None, [self.vector])]


def split_text(text: str, most_chars: int) -> list[str]:
    """Cuts at the strongest break in the second half of each stretch: paragraph, line, sentence, word."""
    chunks = []
    start = 0
    while len(text) - start > most_chars:
        end = start + most_chars
        for mark in _BREAKS:
            if (found := text.rfind(mark, start + most_chars // 2, end)) >= 0:
                end = found + len(mark)
                break
        chunks.append(text[start:end].strip())
        start = end
    chunks.append(text[start:].strip())
    return [chunk for chunk in chunks if chunk]


def read_csv(lines: Iterable[str], layout: Layout) -> Iterator[Parsed]:
    fix = "Name the columns with --id-column, --subject-column and --text-column."
    try:
        sheet = Sheet(lines, layout.id)
    except MissingHeading as error:
        raise BadFile(*error.args, fix) from error
    try:
        indexes = {name: sheet.column(name) for name in layout.columns}
    except BadFile as error:
        raise BadFile(*error.args, fix) from error
    last = max(indexes.values())

    def parse(cells: list[str]) -> Record:
        values: dict[str, Any] = {name: cells[index].strip() for name, index in indexes.items()}
        for name in (layout.id, *layout.subjects):
            if problem := ruined_id(values[name]):
                raise ValueError(problem)
        if layout.vector and values[layout.vector].startswith("["):
            values[layout.vector] = msgspec.json.decode(values[layout.vector])
        return _record(values, layout, is_cell=True)

    for row in sheet.title:
        if len(row.cells) == len(sheet.header.cells) and all(row.cells[index].strip() for index in indexes.values()):
            yield row.line, f"it looks like a ticket, but is above the header on line {sheet.header.line}"
    for row in sheet.rows():
        yield row.line, sheet.misfit(row, last) or _attempt(parse, row.cells)


def read_json_lines(lines: Iterable[str], layout: Layout) -> Iterator[Parsed]:
    decode = msgspec.json.Decoder(dict[str, Any]).decode
    columns = layout.columns
    unseen = set(columns)

    def parse(line: str) -> Record:
        fields = decode(line)
        values = {name: value for name in columns if (value := _field(fields, name)) is not _MISSING}
        unseen.difference_update(values)
        if values.keys().isdisjoint(layout.text):
            raise ValueError(f"it has no field {_either(layout.text)}; name the right one with --text-column")
        return _record(values, layout, is_cell=False)

    read_any = False
    for parsed in _read_lines(lines, parse):
        read_any = read_any or isinstance(parsed[1], Record)
        yield parsed
    if read_any and unseen:
        raise BadFile(f"no line has the field {_either(sorted(unseen))}; correct the name and import again")


def read_records(lines: Iterable[str]) -> Iterator[Parsed]:
    """Lines that are records already, as the HTTP API takes them."""
    return _read_lines(lines, msgspec.json.Decoder(Record).decode)


def _read_lines(lines: Iterable[str], parse: Callable[[str], Record]) -> Iterator[Parsed]:
    for number, line in enumerate(lines, 1):
        if number == 1 and line.lstrip().startswith("["):
            raise BadFile("it is one JSON array, not JSON Lines; convert it with: jq -c '.[]'")
        if not line.isspace():
            yield number, _attempt(parse, line)


def _attempt(parse: Callable[[Any], Record], row: object) -> Record | str:
    try:
        return parse(row)
    except msgspec.ValidationError as error:
        return str(error)
    except msgspec.DecodeError as error:
        return f"it is not valid JSON ({error}); each value must be whole on its line"
    except ValueError as error:
        return str(error)
    except RecursionError:
        return "its JSON is nested too deeply"


def _field(fields: dict[str, Any], name: str) -> Any:
    if name in fields:
        return fields[name]
    value: Any = fields
    for part in name.split("."):
        if not isinstance(value, dict) or part not in value:
            return _MISSING
        value = value[part]
    return value


def _record(values: dict[str, Any], layout: Layout, is_cell: bool) -> Record:
    ids = _texts(values, (layout.id,))
    if len(ids) != 1:
        raise ValueError(f"{layout.id!r} must hold the record's one id (--id-column)")
    subjects = [name for value in _texts(values, layout.subjects) for name in _people(value, layout, is_cell)]
    if not subjects:
        raise ValueError(f"{_either(layout.subjects)} must name at least one person (--subject-column)")
    text = "\n\n".join(_texts(values, layout.text))
    if vector := values.get(layout.vector) if layout.vector else None:
        chunks = [{"text": text, "vector": vector}]  # the vector stands for the whole text, which so stays whole
    else:
        chunks = [{"text": piece} for piece in split_text(text, layout.chunk_chars)]
    fields = {
        "id": ids[0],
        "subjects": list(dict.fromkeys(subjects)),
        "chunks": chunks,
        "suggest": _texts(values, layout.suggest),
        "meta": {name: values[name] for name in layout.meta if values.get(name) not in (None, "")},
    }
    return msgspec.convert(fields, Record)


def _texts(values: dict[str, Any], columns: tuple[str, ...]) -> list[str]:
    texts = []
    for name in columns:
        value = values.get(name)
        for item in value if type(value) is list else (value,):
            if type(item) is int:
                texts.append(str(item))
            elif item is not None and type(item) is not str:
                raise ValueError(f"{name!r} holds a {type(item).__name__}, not text or a whole number")
            elif item:
                texts.append(item)
    return texts


def _people(value: str, layout: Layout, is_cell: bool) -> list[str]:
    if layout.subject_separator == "" or (layout.subject_separator is None and not is_cell):
        return [value]
    names = [name.strip() for name in value.split(layout.subject_separator)] if layout.subject_separator else [value]
    if any(map(_SEVERAL.search, names)):
        raise ValueError(f"{value!r} may name several people; pass --subject-separator with what parts them, or ''")
    return [name for name in names if name]


def _either(names: Iterable[str]) -> str:
    return " or ".join(map(repr, names))
