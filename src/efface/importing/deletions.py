"""How exports and change feeds say that a ticket is deleted, besides in the column that an option names.

A deleted ticket that is stored as a living one keeps text which its source has let go. So a form with one reading
deletes, and anything else that speaks of deletion makes a bad row.
"""

import re
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property, lru_cache
from typing import Any, NamedTuple

from efface.importing.events import is_deletion, may_be_deletion, text_in
from efface.importing.left_out import is_placeholder
from efface.importing.sheet import heading

Cell = tuple[str, Any]  # a column's name, or a field's path, and its value

# Of Fivetran, Airbyte, Stitch and other Singer programs, Debezium, and Salesforce.
_FLAGS = re.compile(r"_?fivetran_deleted|_?ab_cdc_deleted_at|_?sdc_deleted_at|__deleted|is_?deleted", re.IGNORECASE)
_STATUS, _DELETED = "status", "deleted"  # Zendesk's
_ACTIVE = "fivetran active"  # in Fivetran's history mode, false for a deleted row and for a replaced one

_WORD_BREAK = re.compile(r"[\W_]+|(?<=[a-z])(?=[A-Z])")
_DONE = "deleted|removed|trashed|destroyed|discarded|purged|erased|tombstoned?"
_DEL = r"(.* )?is ?del$|(.* )?del (fla?g|ind|yn|at|on|date|dt|time)$|del$"  # elsewhere it is Spanish or Italian
_PERMISSION = r"(is )?(user )?(can|may|allow|allows|prevent|protect)\b"
_OF_DELETION = re.compile(
    rf"(?!{_PERMISSION}|.*\b(un|not )delet|.* (url|uri|link|href|path)$)"
    rf"({_DEL}|.*(delet(?!abl)|\b(is)?({_DONE}|trash|removal)\b))"
)
_OF_EVENTS = re.compile(r".*\b(op|operation|action|type|event|change|event name|method)")
_OF_OPERATIONS = re.compile(r".*\b(op|operation|action)")
_OF_STATES = re.compile(r".*\b(status|state|stage|lifecycle|visibility)\b.*")
# Elsewhere than in a state or an event, a value such as the tag `account_deleted` tells of something else.
_VALUE = re.compile(rf"((soft|hard|permanently|ticket|record|row|is)[ ._:/-]?)*({_DONE}|trash)", re.IGNORECASE)
_STATE = re.compile(rf"(\S*[._:/-])?{_VALUE.pattern}", re.IGNORECASE)
_EVENT = re.compile(rf"\S*({_DONE}|delete|deletion|remove|destroy)|{_STATE.pattern}", re.IGNORECASE)
_VALUE_CHARS = 60


class _Column(NamedTuple):
    """What its name says."""

    owner: str  # the path of the object that has it, with a dot at its end
    is_flag: bool
    is_status: bool
    is_active_flag: bool
    speaks_of_deletion: bool
    suspects: re.Pattern[str]  # values
    abbreviates: bool  # `d` is a deletion


@lru_cache(4096)
def _column(name: str) -> _Column:
    owner, dot, own = name.strip().rpartition(".")
    words = " ".join(filter(None, _WORD_BREAK.split(own))).lower()
    return _Column(
        (owner + dot).casefold(),
        is_flag(own),
        words == _STATUS,
        words == _ACTIVE,
        bool(_OF_DELETION.match(words)),
        _EVENT if _OF_EVENTS.fullmatch(words) else _STATE if _OF_STATES.fullmatch(words) else _VALUE,
        bool(_OF_OPERATIONS.fullmatch(words)),
    )


def is_flag(name: str) -> bool:
    return bool(_FLAGS.fullmatch(name.strip().replace(" ", "_")))


@dataclass(frozen=True)
class Signs:
    """What the user has said of them."""

    when: tuple[tuple[str, str], ...] = ()  # a row deletes if one of these columns holds its value
    ignored: tuple[str, ...] = ()

    @cached_property
    def _ignored(self) -> set[str]:
        return set(map(heading, self.ignored))

    def is_named_in(self, values: dict[str, Any]) -> bool:
        """Whether a row has one of the values that `when` names."""
        found = ((each, wanted) for name, wanted in self.when for each in _elements(values.get(name)))
        return any(text_in(each).casefold() == wanted.strip().casefold() for each, wanted in found)

    def deleting(self, unread: Iterable[Cell], read: Iterable[Cell], id_column: str) -> str | None:
        """The column by which a row deletes for sure. It raises ValueError if the row only may delete.

        The name of a column that is `read` means what its option says, so only its value counts.
        """
        doubted: Cell | None = None
        for cells, has_meaning in (unread, False), (read, True):
            for name, value in cells:
                column = _column(name)
                by_name = not has_meaning and (column.speaks_of_deletion or column.is_active_flag)
                if not (_is_suspect(column, value) or (by_name and _says_yes(column, value))):
                    continue
                if heading(name) in self._ignored or heading(name.partition(".")[0]) in self._ignored:
                    continue
                is_tickets_own = id_column.casefold().startswith(column.owner)
                if is_tickets_own and column.is_status and text_in(value).casefold() == _DELETED:
                    return name
                if is_tickets_own and column.is_flag and not has_meaning and is_deletion(value, name):
                    return name
                doubted = doubted or (name, value)
        if doubted:
            raise ValueError(_doubt(*doubted))
        return None


def unread_fields(value: Any, read: frozenset[str], path: str = "") -> Iterator[Cell]:
    """Of a JSON object, at any depth."""
    for key, inner in value.items():
        if inner is None or (name := path + key) in read:
            continue
        objects = [each for each in _elements(inner) if type(each) is dict]
        if not objects or _column(name).speaks_of_deletion:
            yield name, inner
        for each in objects:
            yield from unread_fields(each, read, f"{name}.")


def _elements(value: Any) -> list[Any]:
    return value if type(value) is list else [value]


def _is_suspect(column: _Column, value: Any) -> bool:
    if type(value) is not str:
        return type(value) is list and any(_is_suspect(column, each) for each in value if type(each) is str)
    text = value.strip() if len(value) <= _VALUE_CHARS else ""
    return bool(column.suspects.fullmatch(text)) or (column.abbreviates and text in ("d", "D"))


def _says_yes(column: _Column, value: Any) -> bool:
    if column.is_active_flag:
        return bool(text_in(value)) and not may_be_deletion(value)
    return may_be_deletion(value) and not is_placeholder(value)


def _doubt(name: str, value: Any) -> str:
    column = _column(name)
    sign = next((each for each in _elements(value) if _is_suspect(column, each)), value)
    text = text_in(sign)[:_VALUE_CHARS]
    by_value = column.is_active_flag or _is_suspect(column, sign)
    option = f"--deleted-when {f'{name}={text}'!r}" if by_value else f"--deleted-column {name!r}"
    cure = f"pass {option} if so, or else --ignore-column {name!r}"
    return f"{name!r} holds {text!r}, which may mean that the ticket is deleted; {cure}"
