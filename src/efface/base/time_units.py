"""Numbers that look like times. Two of them can be compared only if they count in one unit."""

import re
from datetime import UTC, datetime

UNIX_UNITS = {"seconds": 1, "milliseconds": 10**3, "microseconds": 10**6, "nanoseconds": 10**9}
_UNIX_YEARS = 6e8, 4.2e9  # 1989 to 2103
_DAY_AS_NUMBER = re.compile(r"(19|20)\d\d(0[1-9]|1[0-2])([0-3]\d(\d{6})?)?", re.ASCII)
_SECOND_NS = 10**9
_DAY_US = 86_400 * 10**6
_UNITS_APART = 10  # the least factor between times in two units


def unit_of(number: float) -> str | None:
    """Of a number that looks like a time."""
    if _DAY_AS_NUMBER.fullmatch(digits := str(int(number))):
        return f"the form {'YYYYMMDDhhmmss'[: len(digits)]}"
    return next((unit for unit, size in UNIX_UNITS.items() if _UNIX_YEARS[0] <= number / size < _UNIX_YEARS[1]), None)


def precision_of(time: int) -> int:
    """The longest step, of at most a second, to which it may have been cut off or rounded. It is in the time's unit."""
    second = UNIX_UNITS.get(unit_of(time) or "", 1)
    return max(step for step in UNIX_UNITS.values() if step <= second and time % step == 0)


def earliest_of(time: int) -> int:
    """The earliest time that a store may have rounded up to this one, as PostgreSQL does."""
    return time - precision_of(time) // 2


def may_differ_in_unit(lower: int, higher: int) -> bool:
    """Whether the higher looks like a time, and the lower is too small to be one in that unit. Zero has no unit."""
    return 0 < lower * _UNITS_APART < higher and higher >= _UNIX_YEARS[0] and unit_of(higher) is not None


def in_one_unit(one: int, other: int) -> tuple[int, int]:
    """Two times in different units, both in the coarser. Any other numbers stay as they are."""
    if not may_differ_in_unit(min(one, other), max(one, other)) or not ((own := _time(one)) and (its := _time(other))):
        return one, other
    step_ns = max(own[1], its[1])
    return own[0] // step_ns, its[0] // step_ns


def in_unit(number: int, unit: int) -> int | None:
    """The time in a unit of `UNIX_UNITS`, or None if the number is no time."""
    return time[0] * unit // _SECOND_NS if (time := _time(number)) else None


def end_of_day(number: int) -> int | None:
    """Its last microsecond since 1970, if the number is a time at midnight and so may stand for the whole day."""
    first = in_unit(number, 10**6)
    return first + _DAY_US - 1 if first and first % _DAY_US == 0 else None


def _time(number: int) -> tuple[int, int] | None:
    """Its nanoseconds since 1970, and those of its unit."""
    if size := UNIX_UNITS.get(unit_of(number) or ""):
        return number * (_SECOND_NS // size), _SECOND_NS // size
    if not _DAY_AS_NUMBER.fullmatch(digits := str(number)):
        return None
    try:
        moment = datetime.fromisoformat(f"{digits[:8]}T{digits[8:] or '00'}").replace(tzinfo=UTC)
    except ValueError:  # only a month, or a day that no calendar has
        return None
    return int(moment.timestamp()) * _SECOND_NS, _SECOND_NS * (1 if digits[8:] else 86400)
