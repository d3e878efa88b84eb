"""Numbers that look like times. Two of them can be compared only if they count in one unit."""

import re

UNIX_UNITS = {"seconds": 1, "milliseconds": 10**3, "microseconds": 10**6, "nanoseconds": 10**9}
_UNIX_YEARS = 6e8, 4.2e9  # 1989 to 2103
_DAY_AS_NUMBER = re.compile(r"(19|20)\d\d(0[1-9]|1[0-2])([0-3]\d(\d{6})?)?", re.ASCII)
_UNITS_APART = 10  # the least factor between times in two units


def unit_of(number: float) -> str | None:
    """Of a number that looks like a time."""
    if _DAY_AS_NUMBER.fullmatch(digits := str(int(number))):
        return f"the form {'YYYYMMDDhhmmss'[: len(digits)]}"
    return next((unit for unit, size in UNIX_UNITS.items() if _UNIX_YEARS[0] <= number / size < _UNIX_YEARS[1]), None)


def may_differ_in_unit(lower: int, higher: int) -> bool:
    """Whether the higher looks like a time, and the lower is too small to be a time in the same unit."""
    return higher > lower * _UNITS_APART and higher >= _UNIX_YEARS[0] and unit_of(higher) is not None
