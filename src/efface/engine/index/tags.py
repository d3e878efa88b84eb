"""The tags that filters match. An item carries some, and a filter asks for one of each group of them.

A number or a text also carries a tag for each of its first bytes, in an encoding that keeps its order. A range is then
a bounded group of tags, whatever it holds, and the scan sees only rows that match (journal/filters.md).
"""

import hashlib
import struct
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import msgspec

from efface.api.conditions import is_operation
from efface.api.limits import BOUND_BYTES
from efface.base.digests import DIGEST_BYTES

_DEPTH = 1 + BOUND_BYTES + 1  # the type, a bound, and the zero that makes it the next value after itself
_BYTES = [bytes([byte]) for byte in range(256)]
_encode_sorted = msgspec.json.Encoder(order="sorted").encode


def tag(family: bytes, value: bytes) -> bytes:
    return hashlib.blake2b(value, digest_size=DIGEST_BYTES, person=family).digest()


def label_tag(label: str) -> bytes:
    return tag(b"label", label.encode())


def meta_tags(meta: Mapping[str, Any]) -> bytes:
    """What a record carries. A list matches if an element does."""
    tags = []
    for name, stored in meta.items():
        field = tag(b"field", name.encode())
        for value in stored if isinstance(stored, list) else (stored,):
            path = _path(value)
            tags.append(tag(b"equal", field + path))
            if type(value) in (str, int, float):
                state = _trie(field + path[:1])
                for byte in path[1:_DEPTH]:
                    tags.append(state.digest() + _BYTES[byte])
                    state.update(_BYTES[byte])
    return b"".join(tags)


def filter_tags(subject: bytes | None, meta: Mapping[str, Any] | None) -> list[bytes]:
    """What a filter asks for: one tag of each of these groups."""
    groups = [subject] if subject else []
    for name, condition in (meta or {}).items():
        field = tag(b"field", name.encode())
        if _is_range(condition):
            groups.append(b"".join(_range(field, condition)))
        else:
            groups.append(b"".join([tag(b"equal", field + _path(value)) for value in _choices(condition)]))
    return groups


def meta_test(conditions: Mapping[str, Any]) -> Callable[[Mapping[str, Any]], bool]:
    """Tells whether a record's `meta` meets the conditions, as its tags would, and without making them."""
    tests = [(name, _path_test(condition)) for name, condition in conditions.items()]

    def passes(meta: Mapping[str, Any]) -> bool:
        for name, test in tests:
            stored = meta.get(name, [])
            if not any(test(_path(value)) for value in (stored if isinstance(stored, list) else (stored,))):
                return False
        return True

    return passes


def _path_test(condition: Any) -> Callable[[bytes], bool]:
    if not _is_range(condition):
        return frozenset(map(_path, _choices(condition))).__contains__
    kind, low, high = _limits(condition)
    return lambda path: path[:1] == kind and (low is None or low <= path) and (high is None or path < high)


def _is_range(condition: Any) -> bool:
    return is_operation(condition) and "$in" not in condition


def _choices(condition: Any) -> list[Any]:
    return list(condition["$in"]) if is_operation(condition) else [condition]


def _limits(bounds: dict[str, Any]) -> tuple[bytes, bytes | None, bytes | None]:
    """The type of a range's values, its first path, and the first path after it."""
    paths = {operator: _path(bound) + b"\0" * (operator in ("$gt", "$lte")) for operator, bound in bounds.items()}
    return next(iter(paths.values()))[:1], paths.get("$gt") or paths.get("$gte"), paths.get("$lt") or paths.get("$lte")


def _range(field: bytes, bounds: dict[str, Any]) -> Iterator[bytes]:
    kind, low, high = _limits(bounds)
    return _between(field + kind, low[1:] if low else b"", high[1:] if high else None)


def _between(stem: bytes, low: bytes, high: bytes | None) -> Iterator[bytes]:
    """The tags of the paths that begin with the stem, and whose rest is at least `low` and less than `high`."""
    if high is not None and high <= low:
        return
    if not low:
        yield tag(b"equal", stem)
    if low and high and low[0] == high[0]:
        yield from _between(stem + low[:1], low[1:], high[1:])
        return
    if len(low) > 1:
        yield from _between(stem + low[:1], low[1:], None)
    if whole := _BYTES[low[0] + (len(low) > 1) if low else 0 : high[0] if high else None]:
        yield _trie(stem).digest().join([b"", *whole])
    if high:
        yield from _between(stem + high[:1], b"", high[1:])


def _trie(stem: bytes) -> hashlib.blake2b:
    return hashlib.blake2b(stem, digest_size=DIGEST_BYTES - 1, person=b"prefix")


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
    return b"n" + ordered.to_bytes(10).rstrip(b"\0")


def _whole_numbers(value: object) -> object:
    """JSON has one kind of number, so 1.0 must match 1."""
    if isinstance(value, float) and value.is_integer():
        return int(value)
    if isinstance(value, dict):
        return {name: _whole_numbers(inner) for name, inner in value.items()}
    if isinstance(value, list):
        return [_whole_numbers(inner) for inner in value]
    return value
