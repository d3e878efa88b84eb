"""What filters match: an item's tags, for what it equals and which keys it has, and its values, for ranges.

A value is a digest of its key and type, then bytes that sort as the number or the text does. None of them is zero.
Text that is a time has two values: as its own clock reads, and in UTC for a range whose bound names a zone.
One whose zone names no single offset also has a tag for its day, so that a range with a bound near it can be refused.
"""

import hashlib
import re
import struct
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

import msgspec

from efface.api.conditions import AMBIGUOUS_ZONE, LOWER, OR, UPPER, conditions_in, is_operation, values_at
from efface.api.limits import BOUND_BYTES
from efface.base.digests import DIGEST_BYTES
from efface.base.errors import Refused
from efface.base.iso_times import EAST_OF_UTC, UNCLEAR_ZONE, WEST_OF_UTC, IsoTime, read_time, with_unclear_zone

_FIELD_BYTES = 7
_RAISED = bytes([*range(1, 256), 255])  # no text has the byte 255
_PAST_ALL = b"\xff"
_MONTH = re.compile(r"\d{4}-\d\d(?!\d)", re.ASCII)
_BEFORE_CLOCK = re.compile(r"(?<=^\d{4}-\d\d-\d\d) (?=\d)", re.ASCII)
_encode_sorted = msgspec.json.Encoder(order="sorted").encode

_Terms = tuple[list[bytes], list[bytes]]


class Condition(NamedTuple):
    """An item meets it with one of the `tags`, with none of those that it is `without`, or with a value in a range."""

    tags: tuple[bytes, ...] = ()
    without: tuple[bytes, ...] = ()
    low: bytes = b""
    high: bytes = b""  # the first that is too high


def tag(family: bytes, value: bytes) -> bytes:
    return hashlib.blake2b(value, digest_size=DIGEST_BYTES, person=family).digest()


ARTIFACT_TAG = tag(b"artifact", b"")


def label_tag(label: str) -> bytes:
    return tag(b"label", label.encode())


def meta_terms(meta: Mapping[str, Any], with_paths: bool = True) -> _Terms:
    """The tags and the values that an item carries, for each key and each path. A list matches if an element does."""
    tags, values = list[bytes](), list[bytes]()
    for field, stored in (fields := [(_field_tag(name), stored) for name, stored in meta.items()]):
        tags.append(field)
        for value in stored if isinstance(stored, list) else (stored,):
            if with_paths and isinstance(value, dict):
                fields += [(_field_tag(name, field), inner) for name, inner in value.items()]
            tags.append(tag(b"equal", field + (path := _path(value))))
            if type(value) is str and _MONTH.match(value):
                local, in_utc = _sortable(value)
                values += _ordered(field, _path(local)), _ordered(_in_utc(field), _path(in_utc))
                if unclear := with_unclear_zone(value):
                    tags.append(_unclear_tag(field, unclear.since_1970().days))
            elif type(value) in (str, int, float):
                values.append(_ordered(field, path))
    return tags, values


def meta_conditions(meta: Mapping[str, Any]) -> list[Condition]:
    """What a filter asks for. An item must meet them all. They leave its alternatives out."""
    conditions = []
    for name, asked in meta.items():
        if name == OR:
            continue
        field = _field_tag(name)
        operands = asked if is_operation(asked) else {"$in": [asked]}
        if "$in" in operands:
            conditions.append(Condition(_equal_tags(field, operands["$in"])))
        if others := [*operands.get("$nin", ()), *([operands["$ne"]] if "$ne" in operands else ())]:
            conditions.append(Condition(without=_equal_tags(field, others)))
        if "$exists" in operands:
            conditions.append(Condition((field,)) if operands["$exists"] else Condition(without=(field,)))
        if bounds := {operator: operands[operator] for operator in (*LOWER, *UPPER) if operator in operands}:
            conditions.append(_range(field, bounds))
    return conditions


def doubts_of(meta: Mapping[str, Any]) -> tuple[tuple[bytes, ...], dict[str, Any]]:
    """An item's unclear zone may decide whether it matches if it has one of these tags, and passes this filter."""
    if not (ranges := _zoned_ranges(meta)):
        return (), {}
    days = ((name, day) for name, bounds in ranges.items() for bound in bounds for day in _days_around(bound))
    rest = {name: asked for name, asked in meta.items() if not _zoned_ranges({name: asked})}
    return tuple({_unclear_tag(_field_tag(name), day) for name, day in days}), rest


def zone_refusal(meta: Mapping[str, Any]) -> Refused:
    names = " or ".join(f"`{name}`" for name in _zoned_ranges(meta))
    problem = f"an item's time in {names} may lie on either side of a bound, since it has {UNCLEAR_ZONE}"
    return Refused(409, AMBIGUOUS_ZONE, f"{problem}, or give bounds with no zone, which go by each time's own clock")


def meta_test(asked: Mapping[str, Any]) -> Callable[[Mapping[str, Any]], bool]:
    """Tells whether an item's `meta` meets the conditions, as the index would. It hashes no list of values.

    The test raises `Refused` for an item that `doubts_of` describes.
    """
    passes, (near, rest) = _plain_test(asked), doubts_of(asked)
    if not near:
        return lambda meta: passes(_Fields(meta))
    zoned, unclear, passes_rest = list(_zoned_ranges(asked)), set(near), _plain_test(rest)

    def passes_for_sure(meta: Mapping[str, Any]) -> bool:
        fields = _Fields(meta)
        if not all(unclear.isdisjoint(fields.terms(name)[0]) for name in zoned) and passes_rest(fields):
            raise zone_refusal(asked)
        return passes(fields)

    return passes_for_sure


class _Fields:
    """What one item has under each key or path. It is worked out once, however many alternatives ask."""

    def __init__(self, meta: Mapping[str, Any]) -> None:
        self._meta = meta
        self._identities: dict[str, set[object]] = {}
        self._terms: dict[str, _Terms] = {}

    def identities(self, name: str) -> set[object]:
        if name not in self._identities:
            self._identities[name] = _identities(values_at(self._meta, name) or [])
        return self._identities[name]

    def terms(self, name: str) -> _Terms:
        if name not in self._terms:
            stored = values_at(self._meta, name)
            self._terms[name] = meta_terms({} if stored is None else {name: stored}, with_paths=False)
        return self._terms[name]


def _plain_test(asked: Mapping[str, Any]) -> Callable[[_Fields], bool]:
    lists, rest = list[tuple[str, set[object], bool]](), dict(asked)
    alternatives = list(map(_plain_test, rest.pop(OR, ())))
    for name, operands in asked.items():
        if is_operation(operands):
            rest[name] = {operator: its for operator, its in operands.items() if operator not in ("$in", "$nin")}
            lists += [(name, _identities(operands[each]), each == "$nin") for each in operands.keys() - rest[name]]
            if not rest[name]:
                del rest[name]
    conditions = [(name, each) for name, operands in rest.items() for each in meta_conditions({name: operands})]

    def passes(fields: _Fields) -> bool:
        for name, listed, is_negated in lists:
            if listed.isdisjoint(fields.identities(name)) != is_negated:
                return False
        for name, (tags, without, low, high) in conditions:
            own, values = fields.terms(name)
            is_in_range = high and any(low <= value < high for value in values)
            if not (is_in_range or any(map(own.__contains__, tags)) or (without and set(without).isdisjoint(own))):
                return False
        return not alternatives or any(each(fields) for each in alternatives)

    return passes


def _zoned_ranges(meta: Mapping[str, Any]) -> dict[str, list[IsoTime]]:
    """By key, the times that bound each range which is compared in UTC."""
    ranges: dict[str, list[IsoTime]] = {}
    for name, asked in conditions_in(meta):
        if type(asked) is dict:
            texts = (asked.get(side) for side in (*LOWER, *UPPER))
            times = [time for text in texts if type(text) is str and (time := read_time(text))]
            if any(time.offset is not None for time in times):
                ranges.setdefault(name, []).extend(times)
    return ranges


def _days_around(bound: IsoTime) -> range:
    """Those that any clock shows at that moment, counted from 1970."""
    moment = bound.since_1970()
    return range((moment - WEST_OF_UTC).days, (moment + EAST_OF_UTC).days + 1)


def _unclear_tag(field: bytes, day: int) -> bytes:
    return tag(b"unclear", b"%b%d" % (field, day))


def _identities(values: object) -> set[object]:
    """Equal just where the values' tags are."""
    elements = values if isinstance(values, list) else [values]
    return {value if type(value) in (str, int, float) else _path(value) for value in elements}


def _field_tag(name: str, parent: bytes = b"") -> bytes:
    """The same for a path and for a key that is spelled like it."""
    for key in name.split("."):
        parent = tag(b"inner" if parent else b"field", parent + key.encode())
    return parent


def _equal_tags(field: bytes, values: list[Any]) -> tuple[bytes, ...]:
    return tuple([tag(b"equal", field + _path(value)) for value in values])


def _in_utc(field: bytes) -> bytes:
    return field[1:]  # so its values begin with other bytes of the digest


def _sortable(text: str) -> tuple[str, str]:
    """By its own clock, and in UTC. Text that only begins as a time does gets the `T` that times are sorted with."""
    if time := read_time(text):
        return time.sortable(), time.sortable(time.offset)
    text = _BEFORE_CLOCK.sub("T", text)
    return text, text


def _range(field: bytes, bounds: dict[str, Any]) -> Condition:
    texts = {side: bound for side, bound in bounds.items() if isinstance(bound, str)}
    if any(time and time.offset is not None for time in map(read_time, texts.values())):
        field = _in_utc(field)
    bounds = bounds | {side: _sortable(text)[1] for side, text in texts.items()}
    ends = {side: _ordered(field, _path(bound)) + b"\1" * (side in ("$gt", "$lte")) for side, bound in bounds.items()}
    first = next(iter(ends.values()))[:_FIELD_BYTES]
    return Condition(
        low=ends.get("$gt") or ends.get("$gte") or first, high=ends.get("$lt") or ends.get("$lte") or first + _PAST_ALL
    )


def _ordered(field: bytes, path: bytes) -> bytes:
    """One byte more than a bound has tells a text from every bound."""
    of_type = field[:_FIELD_BYTES] if path.startswith(b"t") else field[-_FIELD_BYTES:]
    return (of_type + path[1 : BOUND_BYTES + 2]).translate(_RAISED)


def _path(value: object) -> bytes:
    """A byte for the type, then bytes that sort as numbers or texts do."""
    if isinstance(value, str):
        return b"t" + value.encode()
    if isinstance(value, bool) or not isinstance(value, int | float):
        return b"j" + _encode_sorted(_whole_numbers(value))
    nearest = float(value)
    magnitude = int.from_bytes(struct.pack(">d", abs(nearest)))
    lost = value - int(nearest) if isinstance(value, int) else 0  # a float holds 53 of an integer's 64 bits
    ordered = ((1 << 63) + (-magnitude if nearest < 0 else magnitude) << 16) + lost
    return (b"n%020x" % ordered).rstrip(b"0")


def _whole_numbers(value: object) -> object:
    """JSON has one kind of number, so 1.0 must match 1."""
    if isinstance(value, float) and value.is_integer():
        return int(value)
    if isinstance(value, dict):
        return {name: _whole_numbers(inner) for name, inner in value.items()}
    if isinstance(value, list):
        return [_whole_numbers(inner) for inner in value]
    return value
