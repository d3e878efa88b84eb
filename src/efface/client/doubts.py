"""Whether a record matches a filter as its author meant, or only as it is spelled.

A search that matches too much shows that at once. A deletion does not, so `expire` asks here about each record.
"""

import operator
import re
from collections.abc import Iterator, Mapping
from datetime import timedelta
from typing import Any

import msgspec

from efface.api.conditions import LOWER, is_operation, values_at
from efface.base.iso_times import read_time
from efface.base.time_units import UNIX_UNITS, unit_of

_COMPARE = {"$gt": operator.gt, "$gte": operator.ge, "$lt": operator.lt, "$lte": operator.le}
_TYPES = {str: "text", int: "a number", float: "a number", bool: "true or false", dict: "an object", list: "a list"}
_YEAR_OR_MONTH = re.compile(r"[12]\d{3}(-(0[1-9]|1[0-2]))?", re.ASCII)
_YEAR_FIRST = re.compile(r"[12]\d{3}(\D{1,2}\d{1,2})*", re.ASCII)
_YEAR_LAST = re.compile(r"[0-3]\d[0-3]\d(19|20)\d\d", re.ASCII)
# Programs' first days lie in the years 0 to 1904, or in 1970. A zone can move such a moment to the day before or after.
_NEVER = re.compile(r"(0\d{3}|1[0-8]\d\d|190[0-4])([-/.]?[0-3]\d){2}|1969\D?12\D?31|1970\D?01(\D?0[12]|$)", re.ASCII)
_PAST_ALL = "~"  # sorts after each sign of a time
_ON_BOTH_SIDES = "in a list with values on either side of a bound; expire by a key that holds one value"
_MAY_MEAN_NEVER = "which many programs write for no time at all; give the range a lower bound too"


def matches_absence(condition: Any) -> bool:
    """Whether a record that lacks the key meets the condition, so that a mistyped key matches every record."""
    return is_operation(condition) and condition.keys() <= {"$ne", "$nin", "$exists"} and not condition.get("$exists")


def kept_values(condition: Any) -> list[Any]:
    """Those that a negation spares, so that a mistyped one spares nothing."""
    return [*condition.get("$nin", ()), *_values(condition.get("$ne"))] if is_operation(condition) else []


def doubt_about(meta: Mapping[str, Any], name: str, condition: Any) -> str | None:
    """Of a record that matches: what it has that leaves this in doubt, and the cure."""
    if (stored := values_at(meta, name)) is None:
        near = next((key for key in (_paths(meta) if "." in name else meta) if _loosely(key) == _loosely(name)), None)
        return None if near is None else f"has the key {near!r}, and not {name!r}; spell the key as it is stored"
    if is_operation(condition) and condition.get("$exists") is False:
        return f"has {name!r}, and a node of an earlier release reads no paths; finish the upgrade first"
    for value in _values(stored) if is_operation(condition) else ():
        if doubt := next(_doubts(value, condition), None):
            return f"has {_shown(value)} in {name!r}, {doubt}"
    return None


def unlike_type(stored: list[Any], name: str, condition: Any) -> str | None:
    """Why the condition can match none of these values of its key."""
    asked = condition if is_operation(condition) else {"$in": [condition]}
    wanted = {_TYPES[type(each)] for each in (*asked.get("$in", ()), *_bounds(asked).values())}
    values = [value for each in stored for value in _values(each)]
    if wanted and values and wanted.isdisjoint(_TYPES[type(value)] for value in values):
        return f"the filter asks for {min(wanted)} in {name!r}, where records have values such as {_shown(values[0])}"
    return None


def _doubts(value: Any, condition: Mapping[str, Any]) -> Iterator[str]:
    kept = kept_values(condition)
    for other in kept:
        if _loosely(other) == _loosely(value) or (isinstance(value, str) and value[:10] == other and read_time(other)):
            yield f"and the filter keeps only {_shown(other)}; list each stored spelling, or what is to go under `$in`"
    if kept and all(_TYPES[type(other)] != _TYPES[type(value)] for other in kept):
        yield f"which is {_TYPES[type(value)]}, unlike {_shown(kept[0])}; write the value as it is stored"
    bounds = _bounds(condition)
    is_open_below = bounds.keys().isdisjoint(LOWER)
    for side, bound in bounds.items():
        if _TYPES[type(bound)] != _TYPES[type(value)]:  # another element of its list has matched
            yield f"which is {_TYPES[type(value)]}, unlike the bound {_shown(bound)}"
        elif isinstance(value, str):
            yield from _doubts_of_text(value, side, bound, is_open_below)
        elif not _COMPARE[side](value, bound):
            yield _ON_BOTH_SIDES
        elif unit := unit_of(bound):
            if is_open_below and (value <= 0 or (unit not in UNIX_UNITS and _NEVER.match(str(int(value))))):
                yield _MAY_MEAN_NEVER
            if value > 0 and (own := unit_of(value)) != unit and list(map(unit_of, bounds.values())) != [unit, unit]:
                reading = f"reads as a time in {own}" if own else "may be in another unit"
                yield f"which {reading}, while {bound} reads as a time in {unit}; give two bounds in the values' unit"


def _doubts_of_text(value: str, side: str, bound: str, is_open_below: bool) -> Iterator[str]:
    # A time with no zone may be in UTC, or in the zone of the one that it is compared with.
    for zone in {None, *(time.offset or None for time in map(read_time, (value, bound)) if time)}:
        own, limit = _period(value, zone), _period(bound, zone)
        if own is None or limit is None:
            if read_time(value) or read_time(bound) or not _sort_alike(value, bound):
                cure = "write dates as 2027-01-31 and numbers as numbers, or narrow the range"
                yield f"whose letters do not tell whether it is before {_shown(bound)}; {cure}"
            elif not _COMPARE[side](value, bound):
                yield _ON_BOTH_SIDES
        elif not _COMPARE[side](own[side not in LOWER], limit[side in ("$gt", "$lte")]):
            yield f"which may lie on either side of {_shown(bound)}; write the bound in the same form and zone"
    if is_open_below and _NEVER.match(value) and bound.startswith(("19", "20")):
        yield _MAY_MEAN_NEVER


def _period(text: str, zone: timedelta | None) -> tuple[str, str] | None:
    """Text that sorts as the first and the last moment of a year, a month, a day or a time."""
    if not (time := read_time(text)):
        return (text, text + _PAST_ALL) if _YEAR_OR_MONTH.fullmatch(text) else None
    zone = zone if time.offset is None else time.offset
    end = time._replace(clock=time.clock.replace(hour=23, minute=59, second=59)) if time.is_date else time
    return time.sortable(zone), end.sortable(zone)


def _sort_alike(value: str, bound: str) -> bool:
    """Whether two texts are words, codes of one width, or dates of one form that begin with the year."""
    own, other = (re.sub(r"\d", "0", text) for text in (value, bound))
    if "0" not in own + other:
        return value[:1].isalpha() and bound[0].isalpha() and value[0].isupper() == bound[0].isupper()
    if _YEAR_FIRST.fullmatch(value) and _YEAR_FIRST.fullmatch(bound):
        return own == other or (own.startswith(other) and own[len(other)] != "0" and not value.startswith(bound))
    are_dates = _YEAR_LAST.fullmatch(value) and _YEAR_LAST.fullmatch(bound)
    return own == other and len(re.findall("0+", own)) == 1 and not own.startswith("-") and not are_dates


def _loosely(value: Any) -> str:
    """The same for values that differ only in type, letter case, the marks between words, or a time's spelling."""
    if isinstance(value, str) and (time := read_time(value)):
        return time.sortable(time.offset)
    return re.sub(r"[\s_]|(?<=\D)-", "", str(value).casefold())


def _paths(meta: Mapping[str, Any]) -> Iterator[str]:
    for key, stored in meta.items():
        yield key
        yield from (f"{key}.{path}" for inner in _values(stored) if isinstance(inner, dict) for path in _paths(inner))


def _bounds(condition: Mapping[str, Any]) -> dict[str, Any]:
    return {side: bound for side, bound in condition.items() if side in _COMPARE}


def _values(stored: Any) -> list[Any]:
    return [value for value in (stored if isinstance(stored, list) else [stored]) if value is not None]


def _shown(value: Any) -> str:
    return msgspec.json.encode(value).decode()[:60]
