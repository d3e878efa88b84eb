"""Turns the rows of a CSV or JSON Lines file into records. Each row gives one record or one reason why not.

A subject that is misread would put a record beyond the reach of that person's erasure, so ids are never coerced: a
cell that may hold several people, or a number that may have been rounded, is a bad row.
"""

import re
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any, TextIO, TypeVar

import msgspec

from efface.api import ids, limits
from efface.api.schemas import Record
from efface.base.mentions import count_at_signs
from efface.base.strict_json import repeated_key
from efface.importing.ahead import Parsed
from efface.importing.deletions import Cell, Signs, is_flag, unread_fields
from efface.importing.events import is_deletion, is_redaction, revision_in
from efface.importing.histories import BadRedaction
from efface.importing.left_out import PartOfText, is_placeholder
from efface.importing.markup import readable
from efface.importing.sheet import SECOND_HEADER, BadFile, MissingHeading, Quotes, Sheet, heading
from efface.importing.values import typed

_NAME_THEM = "Name the columns with --id-column, --subject-column and --text-column."
_BREAKS = ("\n\n", "\n", ". ", "? ", "! ", "\u3002", " ")
_ADDRESS_CHARS, _ADDRESS_MOST = re.compile(r"(?:=[0-9A-F]{2})?(?:[\w.%+@-]|=\r?\n|=40)*", re.ASCII), 256
_TOTALS = re.compile(r"((.+ |sub)?totals?|sum|count):?", re.IGNORECASE)
_STATISTIC = r"(sub-?)?totals?|sum|count|average|avg|mean|median|max(imum)?|min(imum)?|product|std?devp?|varp?"
_FOOTER = re.compile(rf"(.+ )?({_STATISTIC})( ?\(\d[^()]*\))?(:( \d+)?)?", re.IGNORECASE)
_MISSING = object()
_NULLS = ("NULL", "\\N")  # a database's word for an empty cell
_ESCAPE = re.compile(r"\\[nrt\\]")
_decode_object = msgspec.json.Decoder(dict[str, Any]).decode

T = TypeVar("T")


class _Exported(Record):
    version: int | None = None  # which means nothing to another tenant
    language: str | None = None  # of the tenant that it comes from
    has_aliases: bool = False  # likewise
    model: str | None = None  # that made its vectors


@dataclass
class Notes:
    """What the user should know about how a file was read."""

    of_rows: Counter[str] = field(default_factory=Counter)  # how many rows each holds for
    of_columns: list[str] = field(default_factory=list)
    language: str | None = None  # that an export names
    has_aliases: bool = False  # the exported tenant has
    models: set[str] = field(default_factory=set)  # of an export's vectors; "" for one with no name


@dataclass(frozen=True)
class Layout:
    """Which columns hold what. In JSON Lines, `a.b` names the field `b` of the object or objects `a`."""

    id: str
    subjects: tuple[str, ...]
    text: tuple[str, ...]
    suggest: tuple[str, ...]
    meta: tuple[str, ...]
    vector: str | None
    subject_separator: str | None
    chunk_chars: int
    literal_ids: bool = False
    literal_text: bool = False
    text_meta: tuple[str, ...] = ()  # those of `meta` that stay text in a CSV file
    revision: str | None = None
    deleted: str | None = None
    optional: frozenset[str] = frozenset()  # the columns that a file may lack, since nobody has named them
    redact: str | None = None
    quotes: Quotes | None = None
    redacts_all: bool = False
    keeps_left_out: bool = False  # a row sets only the fields that it gives
    may_lack_text: bool = False  # other rows have it, so its field is rightly named
    signs: Signs = field(default_factory=Signs)  # of a deletion, besides `deleted`
    notes: Notes = field(default_factory=Notes)
    is_impersonal: bool = False  # no row may name anybody

    @property
    def columns(self) -> list[str]:
        return [self.id, *self.subjects, *self.text, *self.suggest, *self.meta, *self.single]

    @property
    def single(self) -> list[str]:
        """Those besides the id that hold one value."""
        marking = (name for name, _ in self.signs.when)
        return [name for name in (self.vector, self.revision, self.deleted, self.redact, *marking) if name]

    @property
    def seeks_deletions(self) -> bool:
        """In columns that no option names. An empty name for `deleted` says that none marks any."""
        return self.deleted != ""

    def has_deletions(self, names: Iterable[str]) -> bool:
        """Whether a file with these columns may be one of deletions alone."""
        return bool(self.signs.when) or (self.seeks_deletions and any(map(is_flag, names)))

    def needed(self, has_deletions: bool) -> list[str]:
        """A file of deletions needs no people and no text."""
        spared = self.optional if has_deletions else self.optional - {*self.subjects, *self.text}
        spared = spared.union(self.subjects) if self.is_impersonal else spared
        return [name for name in self.columns if name not in spared]


def split_text(text: str, most_chars: int) -> list[str]:
    """Cuts at the strongest break in the second half of each stretch: paragraph, line, sentence, word."""
    chunks = []
    start = 0
    while len(text) - start > most_chars:
        end = start + most_chars
        for mark in _BREAKS:
            found = text.rfind(mark, start + most_chars // 2, end)
            while mark == "\n" and found >= 0 and text.endswith(("=", "=\r"), 0, found):  # raw mail's soft break
                found = text.rfind(mark, start + most_chars // 2, found)
            if found >= 0:
                end = found + len(mark)
                break
        else:  # an address that is cut in two would be mentioned by neither chunk
            around = _ADDRESS_CHARS.finditer(text, max(start + 1, end - _ADDRESS_MOST), end + _ADDRESS_MOST)
            end = next((run.start() for run in around if run.start() < end < run.end() and count_at_signs(run[0])), end)
        chunks.append(text[start:end].strip())
        start = end
    chunks.append(text[start:].strip())
    return [chunk for chunk in chunks if chunk]


def read_csv(lines: Iterable[str], layout: Layout, *, escaped: bool = False) -> Iterator[Parsed]:
    """An option that is repeatable reads every column under its heading."""
    try:
        sheet = Sheet(lines, layout.id, escaped=escaped, quotes=layout.quotes)
        has_column = bool(layout.deleted and sheet.columns(layout.deleted))
        needed = layout.needed(has_deletions=has_column or layout.has_deletions(sheet.header.cells))
        indexes = {name: sheet.some_columns(name) for name in layout.columns if name in needed or sheet.columns(name)}
        indexes |= {name: [sheet.column(name)] for name in (layout.id, *layout.single) if name in indexes}
    except MissingHeading as error:
        raise BadFile(*error.args, _NAME_THEM) from error
    rows = _read_sheet(sheet, indexes, layout, may_be_escaped=sheet.separator == "\t" and not escaped)
    columns = [name for name in layout.meta if name not in layout.text_meta]
    yield from typed(rows, columns, sheet.separator, layout.notes.of_columns.append) if columns else rows


def _read_sheet(sheet: Sheet, indexes: dict[str, list[int]], layout: Layout, may_be_escaped: bool) -> Iterator[Parsed]:
    last, read = max(map(max, indexes.values())), {index for some in indexes.values() for index in some}
    unread = [(at, name.lstrip("\ufeff").strip()) for at, name in enumerate(sheet.header.cells) if at not in read]

    def parse(cells: list[str]) -> Record | str:
        values: dict[str, Any] = {}
        for name, (first, *more) in indexes.items():
            values[name] = cells[first].strip()
            if more:
                values[name] = [cell for index in (first, *more) if (cell := cells[index].strip())]
        for name in values.keys() - {layout.id, *layout.subjects}:
            values[name] = "" if values[name] == "\\N" else values[name]
        if may_be_escaped and any(map(_ESCAPE.search, _texts(values, layout.text))):
            layout.notes.of_rows["had backslashes, which stay; if a database wrote the file, pass --format copy"] += 1
        if layout.vector and values[layout.vector].startswith("["):
            values[layout.vector] = msgspec.json.decode(values[layout.vector])
        others = ((name, cells[at]) for at, name in unread if at < len(cells))
        if isinstance(record := _record(values, others, layout), str):
            return record
        if _has_footers_label(record) and not layout.literal_ids and not _has_words(_texts(values, layout.text)):
            cure = "delete that row, or pass --literal-ids"
            raise ValueError(f"{record.id!r} looks like a spreadsheet's row of totals, not a ticket; {cure}")
        return record

    parts = [
        [at for name in names for at in indexes.get(name, ())] for names in ((layout.id,), layout.subjects, layout.text)
    ]
    for row in sheet.title:
        if _may_be_a_ticket(row.cells, parts):
            yield row.line, f"it looks like a ticket, but is above the header on line {sheet.header.line}"
    for row in sheet.rows(last, people=parts[1]):
        if not layout.literal_ids and sheet.is_only_words(row, parts[1]) and sheet.may_be_header(row):
            raise BadFile(f"line {row.line}: {SECOND_HEADER}", "If the row is a ticket, pass --literal-ids.")
        yield row.line, row.problem or _attempt(parse, row.cells)


def _has_footers_label(record: Record) -> bool:
    """A word such as `Max` may be a name, so it counts only beside a figure."""
    return bool(_TOTALS.fullmatch(record.id) or (_FOOTER.fullmatch(record.id) and not _has_words(record.subjects)))


def _has_words(texts: list[str]) -> bool:
    return any(sign.isalpha() for text in texts for sign in text)


def _may_be_a_ticket(cells: list[str], parts: list[list[int]]) -> bool:
    """Whether it has two of an id, a person and a text, and is no title such as `Exported by,Ada`."""
    filled = {index for index, cell in enumerate(cells) if cell.strip()}
    found = sum(not filled.isdisjoint(part) for part in parts)
    is_labelled = filled == {0, 1} and all(word.rstrip(":").isalpha() for word in cells[0].split())
    return found == len(parts) or (found > 1 and not is_labelled)


def read_json_lines(file: TextIO, layout: Layout) -> Iterator[Parsed]:
    columns, people, unnamed = layout.columns, layout.subjects, layout.optional.intersection(layout.single)
    read = frozenset(columns)

    def parse(line: str) -> Record | str:
        fields = _decode_object(line)
        _refuse_repeats(line)
        for key in fields.keys() - columns:
            if key == "if_version" and fields[key] is not None:
                raise ValueError("its `if_version` would not count; pass --format records")
            if (name := heading(key)) in unnamed and name not in fields and not is_flag(key):
                raise ValueError(f"it has {key!r}, not {name!r}; pass --{name}-column with that field, or with ''")
        found = {name: _field(fields, name, people if name in people else ()) for name in columns}
        found |= {name: _from_above(fields, name) for name, value in found.items() if value is _MISSING}
        values = {name: value for name, value in found.items() if value is not _MISSING}
        return _record(values, unread_fields(fields, read), layout)

    unseen = _unseen_fields(file, layout)
    file.seek(0)
    if unseen is None:
        return read_records(file, layout)
    layout = replace(layout, may_lack_text=layout.keeps_left_out and unseen.isdisjoint(layout.text))
    return _read_lines(file, parse)


def _unseen_fields(lines: Iterable[str], layout: Layout) -> set[str] | None:
    """None if no column was named and the lines are records already, as an export's are."""
    unseen, has_objects, has_deletions = set(layout.needed(has_deletions=False)), False, False
    may_be_records = unseen == {"id", "subjects", "text"}
    for _, fields in _read_lines(lines, _decode_object):
        if isinstance(fields, dict):
            has_objects = True
            has_deletions |= bool(layout.deleted) and _field(fields, layout.deleted or "") is not _MISSING
            has_deletions |= layout.has_deletions(fields)
            unseen -= {name for name in unseen if _field(fields, name) is not _MISSING}
            if may_be_records and "chunks" in fields and "text" in unseen:
                return None
        if not unseen:
            break
    if has_objects and (lacking := unseen.intersection(layout.needed(has_deletions))):
        raise BadFile(f"no line has the field {_either(sorted(lacking))}, so nothing was imported", _NAME_THEM)
    return unseen


def read_records(lines: Iterable[str], layout: Layout) -> Iterator[Parsed]:
    """Lines that are records already, as the HTTP API takes them or as an export gives them."""
    decode = msgspec.json.Decoder(_Exported).decode

    def parse(line: str) -> Record:
        exported = decode(line)
        exported.redact |= layout.redacts_all
        *fields, version, language, has_aliases, model = msgspec.structs.astuple(exported)
        record, layout.notes.language = Record(*fields), layout.notes.language or language
        layout.notes.has_aliases |= has_aliases
        if model or (version is not None and any(chunk.vector for chunk in record.chunks or ())):
            layout.notes.models.add(model or "")
        _refuse_repeats(line)
        if version is None:  # an export's ids are those that a cluster has held, whatever they look like
            ids.check([record.id], layout.literal_ids)
            record.subjects = _people(record.subjects, layout)
        return record

    def parse_or_name(line: str) -> Record | str:
        if isinstance(record := _attempt(parse, line), str):
            match _attempt(_decode_object, line):
                case {"id": str(name), "revision": int(revision), **rest} if rest.get("redact") or layout.redacts_all:
                    return BadRedaction.of(name, revision, record)
        return record

    return _read_lines(lines, parse_or_name)


def _refuse_repeats(line: str) -> None:
    if (key := repeated_key(line)) is not None:
        raise ValueError(f"it gives the key {key!r} twice; put the values in one list")


def _read_lines(lines: Iterable[str], parse: Callable[[str], T]) -> Iterator[tuple[int, T | str]]:
    for number, line in enumerate(lines, 1):
        if number == 1 and line.lstrip().startswith("["):
            raise BadFile("it is one JSON array, not JSON Lines; convert it with: jq -c '.[]'")
        if not line.isspace():
            yield number, _attempt(parse, line)


def _attempt(parse: Callable[[Any], T], row: object) -> T | str:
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


def _field(fields: dict[str, Any], path: str, people: Sequence[str] = ()) -> Any:
    """Through a list, it gives a list. `people` has all the paths that name people, if this is one of them.

    A person's object must have one of those fields, or that person would be lost.
    """
    if path in fields:
        return fields[path]
    first, _, rest = path.partition(".")
    inner, found = fields.get(first), []
    within = [other.removeprefix(f"{first}.") for other in people if other.startswith(f"{first}.")]
    for one in inner if isinstance(inner, list) else [inner]:
        value = _field(one, rest, within) if isinstance(one, dict) else _MISSING
        # Above a list or an object that may be left out, an object is not yet a person. In a list, it is.
        is_person = "." not in rest or (isinstance(inner, list) and not _leads_to_nobody(one, rest))
        says_none = value is not _MISSING and not isinstance(inner, list)  # as an empty cell does
        if people and one and is_person and value in (_MISSING, None, "") and not (says_none or _is_named(one, within)):
            raise ValueError(f"someone in {first!r} has no {rest!r}")
        if value is not _MISSING:
            found.append(value)
    if found and isinstance(inner, list):
        return [item for value in found for item in (value if isinstance(value, list) else [value])]
    return found[0] if found else _MISSING


def _from_above(value: Any, path: str) -> Any:
    """Of a field that is not there. A null, an empty list or a placeholder speaks for all the fields below it."""
    if isinstance(value, dict):
        first, _, rest = path.partition(".")
        return _from_above(value.get(first, _MISSING), rest)
    if is_placeholder(value):
        return value
    is_empty = all(_from_above(one, path) is None for one in value) if isinstance(value, list) else value in (None, "")
    return None if is_empty else _MISSING


def _is_named(person: Any, paths: list[str]) -> bool:
    return isinstance(person, dict) and any(_field(person, path) not in (_MISSING, None, "", []) for path in paths)


def _leads_to_nobody(value: Any, path: str) -> bool:
    """Whether the path's first field is there and empty, as a comment's `cc` may be."""
    return isinstance(value, dict) and value.get(path.partition(".")[0]) == []


def _record(values: dict[str, Any], unread: Iterable[Cell], layout: Layout) -> Record | str:
    names = _texts(values, (layout.id,))
    if len(names) != 1:
        raise ValueError(f"{layout.id!r} must hold the record's one id (--id-column)")
    ids.check(names, layout.literal_ids)
    revision = revision_in(values.get(layout.revision), layout.revision) if layout.revision else None
    redact = bool(layout.redact and is_redaction(values.get(layout.redact), layout.redact)) or layout.redacts_all
    record = _attempt(partial(_event, layout, names[0], revision, redact, unread), values)
    if isinstance(record, str) and redact and revision is not None:
        return BadRedaction.of(names[0], revision, record)
    return record


def _deletes(values: dict[str, Any], unread: Iterable[Cell], layout: Layout) -> bool:
    if (layout.deleted and is_deletion(values.get(layout.deleted), layout.deleted)) or layout.signs.is_named_in(values):
        return True
    states = ((name, values.get(name)) for name in (*layout.meta, *(name for name, _ in layout.signs.when)))
    if column := layout.seeks_deletions and layout.signs.deleting(unread, states, layout.id):
        layout.notes.of_rows[f"had a deletion in {column!r}"] += 1
    return bool(column)


def _event(
    layout: Layout, record_id: str, revision: int | None, redact: bool, unread: Iterable[Cell], values: dict[str, Any]
) -> Record:
    if unchanged := {name for name, value in values.items() if is_placeholder(value)}:
        values = {name: value for name, value in values.items() if name not in unchanged}
    people = _texts(values, layout.subjects)
    named = [cell for cell in people if layout.literal_ids or cell not in _NULLS]
    if _deletes(values, unread, layout):  # it needs no people, and a source may have scrubbed them
        named = [cell for cell in named if layout.literal_ids or not ids.stands_for_nobody(cell)]
        deletion = {"id": record_id, "subjects": _people(named, layout), "revision": revision, "deleted": True}
        return msgspec.convert(deletion | {"redact": redact}, Record)
    has_text = not (values.keys().isdisjoint(layout.text) and unchanged.isdisjoint(layout.text))
    if not (has_text or layout.may_lack_text):
        raise ValueError(f"it has no field {_either(layout.text)}; name the right one with --text-column")
    subjects = _people(named if layout.is_impersonal else named or people, layout)
    if subjects and layout.is_impersonal:
        raise ValueError(f"{_either(layout.subjects)} names somebody, so it cannot be imported with --impersonal")
    if not (subjects or layout.is_impersonal):
        raise ValueError(f"{_either(layout.subjects)} must name at least one person (--subject-column)")
    remarks = {"named the person '0', which many programs write for nobody"} if "0" in subjects else set()
    texts = _texts(values, layout.text)
    text = "\n\n".join(texts if layout.literal_text else [readable(each, remarks.add) for each in texts])
    layout.notes.of_rows.update(remarks)
    if (size := len(text.encode())) > limits.RECORD_TEXT_BYTES:
        raise ValueError(
            f"its text is too long: it has {size:,} bytes, and a record takes {limits.RECORD_TEXT_BYTES:,}"
        )
    if vector := values.get(layout.vector) if layout.vector else None:
        chunks = [{"text": text, "vector": vector}]  # the vector stands for the whole text, which so stays whole
        if size > limits.TEXT_BYTES:
            raise ValueError(
                f"its text is too long for one vector, which stands for {limits.TEXT_BYTES:,} bytes at most"
            )
    else:
        chunks = [{"text": piece} for piece in split_text(text, layout.chunk_chars)]
    if len(chunks) > limits.CHUNKS:
        raise ValueError(f"its text is so long that it makes over {limits.CHUNKS:,} chunks; raise --chunk-chars")
    fields: dict[str, Any] = {
        "id": record_id,
        "subjects": subjects,
        "chunks": chunks,
        "revision": revision,
        "redact": redact,
        "impersonal": layout.is_impersonal,
        "meta": {name: values[name] for name in layout.meta if values.get(name) not in (None, "", [])},
    }
    if phrases := _texts(values, layout.suggest):
        fields["suggest"] = phrases
    replaced = *layout.text, *layout.suggest, *layout.meta, *(layout.subjects if redact and subjects else ())
    left_out = [name for name in replaced if name not in values]
    if layout.keeps_left_out and not redact:
        layout.notes.of_rows.update(f"left out {name!r}; only --replace removes a stored value" for name in left_out)
        return _as_patch(fields | {"patch": True, "upsert": True}, values, layout, unchanged)
    if lacking := [name for name in left_out if name in unchanged or layout.keeps_left_out]:
        raise ValueError(f"it would replace the whole record, but leaves out {lacking[0]!r}; give its value, or null")
    return msgspec.convert(fields, Record)


def _as_patch(fields: dict[str, Any], values: dict[str, Any], layout: Layout, unchanged: set[str]) -> Record:
    """An empty cell or a null is a value, and removes the stored one."""
    fields["meta"] = {name: fields["meta"].get(name) for name in layout.meta if name in values}
    for part, columns in ("chunks", layout.text), ("suggest", layout.suggest):
        if values.keys().isdisjoint(columns):
            fields.pop(part, None)
        elif lacking := unchanged.intersection(columns):
            raise ValueError(f"it has a feed's placeholder in {min(lacking)!r}, which is stored together with others")
        else:
            fields.setdefault(part, [])
    is_whole = "chunks" not in fields or (fields["chunks"] and values.keys() >= set(layout.text))
    is_whole = is_whole and ("suggest" not in fields or values.keys() >= set(layout.suggest))
    return msgspec.convert(fields, Record if is_whole else PartOfText)


def _texts(values: dict[str, Any], columns: tuple[str, ...]) -> list[str]:
    texts = []
    for name in columns:
        value = values.get(name)
        for item in value if type(value) is list else (value,):
            if type(item) is int:
                texts.append(str(item))
            elif item is not None and type(item) is not str:
                hint = f"; name a field of it, such as {name}.id" if type(item) is dict else ""
                raise ValueError(f"{name!r} holds a {type(item).__name__}, not text or a whole number{hint}")
            elif item:
                texts.append(item)
    return texts


def _people(values: list[str], layout: Layout) -> list[str]:
    named = (ids.people_in(value, layout.subject_separator, layout.literal_ids) for value in values)
    return list(dict.fromkeys(name for names in named for name in names))


def _either(names: Iterable[str]) -> str:
    return " or ".join(map(repr, names))
