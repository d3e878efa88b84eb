"""Times as ISO 8601 and databases write them. One moment has many spellings, whose letters sort unlike the moments."""

import re
from datetime import datetime, timedelta
from typing import NamedTuple

# Abbreviations by their hours from UTC. Those of several zones are left out, such as AST, BST, CDT, CST, IST and PST.
# So are their summer times, such as PDT, or one clock's times would be read in two ways.
_ZONES = {
    -10: "HST", -9: "AKST HDT", -8: "AKDT", -7: "MST", -6: "MDT", -5: "EST", -4: "EDT", -3.5: "NST",
    -3: "BRT", -2.5: "NDT", 0: "Z UTC GMT WET", 1: "CET MEZ WAT WEST", 2: "CAT CEST EET MESZ SAST",
    3: "EAT EEST MSK", 5: "PKT", 7: "ICT WIB", 8: "AWST HKT PHT SGT WITA", 9: "JST KST WIT",
    9.5: "ACST", 10: "AEST", 10.5: "ACDT", 11: "AEDT", 12: "NZST", 13: "NZDT",
}  # fmt: skip
_OFFSETS = {name: timedelta(hours=hours) for hours, names in _ZONES.items() for name in names.split()}
_TIME = re.compile(
    r"(\d{4}-\d\d-\d\d)(?:[T ](\d\d(?::?\d\d){0,2})(?:(?<=:\d\d:\d\d|\d{6})[.,](\d+))?"
    rf" ?({'|'.join(_OFFSETS)}|[+-]\d\d(?::?\d\d)?)?"
    r"(?: UTC|(?<=[+-]\d{4}) (?:[A-Z]{3,5}|[+-]\d{2,4})|(?:(?<=[+-]\d\d:\d\d)|(?<=Z))\[[\w/+-]+\])?"
    r"(?: m=[+-][\d.]+)?)?",  # Go and Java add the zone's name, and Go the reading of its monotonic clock
    re.ASCII | re.IGNORECASE,
)
_BEFORE_NAME = re.compile(
    r"\d{4}-\d\d-\d\d[T ]\d\d(?::?\d\d){1,2}(?:[.,]\d+)?(?= ?[(\[]?[A-Z]{2})", re.ASCII | re.IGNORECASE
)
UNCLEAR_ZONE = "a zone such as `PST`, which names no single offset; write the offset in digits, as in -08:00"
EAST_OF_UTC, WEST_OF_UTC = timedelta(hours=14), timedelta(hours=12)  # the most that any clock is


class IsoTime(NamedTuple):
    clock: datetime  # as it is written, to the second
    fraction: str  # the digits after the second
    offset: timedelta | None
    is_date: bool  # with no time of day. It stands for its first moment

    def since_1970(self, zone: timedelta = timedelta()) -> timedelta:
        """`zone` is for a time that names none."""
        fraction = timedelta(microseconds=int(self.fraction[:6].ljust(6, "0")))
        return self.clock - datetime(1970, 1, 1) + fraction - (zone if self.offset is None else self.offset)

    def sortable(self, offset: timedelta | None = None) -> str:
        """Text that sorts as times do, also beside a year or a month. Given the time's `offset`, it is in UTC."""
        try:
            clock = self.clock - offset if offset else self.clock
        except OverflowError:  # the first or the last day of all
            clock = self.clock
        day, _, time = clock.isoformat().partition("T")
        return day + f"T{time}.{self.fraction}".rstrip("T0:.")


def read_time(text: str) -> IsoTime | None:
    if not (found := _TIME.fullmatch(text)):
        return None
    day, time, fraction, zone = found.groups("")
    try:
        moment = datetime.fromisoformat(f"{day}T{time or '00'}{'' if zone.isalpha() else zone}")
    except ValueError:
        return None
    return IsoTime(moment.replace(tzinfo=None), fraction, _OFFSETS.get(zone.upper(), moment.utcoffset()), not time)


def with_unclear_zone(text: str) -> IsoTime | None:
    """The clock of a time that a name follows from which no offset can be told."""
    return read_time(found[0]) if (found := _BEFORE_NAME.match(text)) and not read_time(text) else None
