"""The conditions of `filter.meta`. What is not one of these forms is refused, since a guess could widen a result."""

from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from efface.api import limits
from efface.base.iso_times import UNCLEAR_ZONE, with_unclear_zone

LOWER, UPPER = ("$gt", "$gte"), ("$lt", "$lte")
OPERATORS = ("$in", "$ne", "$nin", "$exists", *LOWER, *UPPER)
OR = "$or"  # the key of a list of filters, of which an item must pass one
AMBIGUOUS_ZONE = "ambiguous_zone"  # the code of a range's refusal for a stored time


def is_operation(condition: object) -> bool:
    """Otherwise the condition is a value to be equal to."""
    return isinstance(condition, dict) and any(key in OPERATORS for key in condition)


def conditions_in(meta: Mapping[str, Any]) -> Iterable[tuple[str, Any]]:
    """Each with its key, those of the alternatives too."""
    if OR not in meta:
        return meta.items()
    return [(name, asked) for each in (meta, *meta[OR]) for name, asked in each.items() if name != OR]


def values_at(meta: Mapping[str, Any], path: str) -> list[Any] | None:
    """What is stored under a key or a path such as `via.channel`, with a list as its elements. None if nothing is."""
    found = list(_stored_at(meta, path, 0)) if "." in path else [meta[path]] if path in meta else []
    return [value for stored in found for value in _elements(stored)] if found else None


def _stored_at(meta: Mapping[str, Any], path: str, start: int) -> Iterator[Any]:
    for key, stored in meta.items():
        if not path.startswith(key, start):
            continue
        if (end := start + len(key)) == len(path):
            yield stored
        elif path[end] == ".":
            for inner in _elements(stored):
                if isinstance(inner, dict):
                    yield from _stored_at(inner, path, end + 1)


def _elements(stored: Any) -> list[Any]:
    return stored if isinstance(stored, list) else [stored]


def check_conditions(meta: Mapping[str, Any]) -> None:
    """Raises ValueError, with the cause."""
    if not meta:
        raise ValueError("the filter's `meta` is empty; leave it out to match every record")
    if OR in meta:
        _check_alternatives(meta)
    if sum(name.count(".") for name, _ in conditions_in(meta)) > limits.FILTER_DOTS:
        raise ValueError(f"a filter's keys may have at most {limits.FILTER_DOTS:,} dots in all")
    ranges = 0
    for name, condition in conditions_in(meta):
        _check_key(name)
        if not is_operation(condition):
            _check_value(name, condition)
            continue
        if unknown := [key for key in condition if key not in OPERATORS]:
            raise ValueError(f"`{unknown[0]}` in the filter on `{name}` is none of {', '.join(OPERATORS)}")
        if "$in" in condition:
            _check_choice(name, condition)
        _check_exclusions(name, condition)
        if bounds := {key: bound for key, bound in condition.items() if key in (*LOWER, *UPPER)}:
            _check_range(name, bounds)
            ranges += 1
    if ranges > limits.FILTER_RANGES:
        raise ValueError(f"a filter may have at most {limits.FILTER_RANGES} ranges")


def _check_alternatives(meta: Mapping[str, Any]) -> None:
    if not (isinstance(listed := meta[OR], list) and listed and all(type(each) is dict and each for each in listed)):
        raise ValueError(f'`{OR}` takes a list of filters, none of them empty, as in [{{"a": 1}}, {{"b": 2}}]')
    if any(OR in each for each in listed):
        raise ValueError(f"`{OR}` cannot stand within another; list all the alternatives in one")
    if len(meta) - 1 + sum(map(len, listed)) > limits.FILTER_FIELDS:
        raise ValueError(f"a filter may have at most {limits.FILTER_FIELDS} conditions, with those in `{OR}`")


def _check_key(key: str) -> None:
    if key.startswith("$"):
        raise ValueError(f"`{key}` is not understood here; a field's condition may be {', '.join(OPERATORS)}")


def _check_values(name: str, values: list[object]) -> None:
    if not {*map(type, values)} <= {str, int, float, bool}:  # a long list must not hold up the loop
        for value in values:
            _check_value(name, value)


def _check_value(name: str, value: object) -> None:
    if value is None:
        raise ValueError(f"the filter on `{name}` is null")
    if isinstance(value, list):
        raise ValueError(f'the filter on `{name}` is a list; {{"$in": [...]}} matches any of its values')
    _check_keys_in(value)


def _check_keys_in(value: object) -> None:
    if isinstance(value, dict):
        for key, inner in value.items():
            _check_key(key)
            _check_keys_in(inner)
    elif isinstance(value, list):
        for inner in value:
            _check_keys_in(inner)


def _check_choice(name: str, condition: dict[str, Any]) -> None:
    if len(condition) > 1 or not isinstance(condition["$in"], list):
        raise ValueError(f"`$in` on `{name}` takes a list, and no other operator beside it")
    _check_values(name, condition["$in"])


def _check_exclusions(name: str, condition: dict[str, Any]) -> None:
    if not isinstance(condition.get("$exists", True), bool):
        raise ValueError(f"`$exists` on `{name}` takes true or false")
    if not isinstance(excluded := condition.get("$nin", []), list):
        raise ValueError(f"`$nin` on `{name}` takes a list")
    if isinstance(other := condition.get("$ne", ""), list):
        raise ValueError(f"`$ne` on `{name}` takes one value, and `$nin` a list")
    _check_values(name, [other, *excluded])


def _check_range(name: str, condition: dict[str, Any]) -> None:
    kinds = set(map(type, condition.values()))
    if not (kinds <= {int, float} or kinds == {str}):
        raise ValueError(f"the bounds on `{name}` must be all numbers or all text")
    if any(first in condition and second in condition for first, second in (LOWER, UPPER)):
        raise ValueError(f"the range on `{name}` has two bounds on one side")
    if kinds == {str} and not all(0 < len(bound.encode()) <= limits.BOUND_BYTES for bound in condition.values()):
        raise ValueError(f"a bound on `{name}` must be 1 to {limits.BOUND_BYTES} bytes of text")
    if kinds == {str} and any(map(with_unclear_zone, condition.values())):
        raise ValueError(f"a bound on `{name}` has {UNCLEAR_ZONE}")
