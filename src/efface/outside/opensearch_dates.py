"""What a number means in a date field of OpenSearch. Its unit is in the field's format, and not in `_source`."""

import re
from decimal import Decimal
from typing import Any

DATE_TYPES = "date", "date_nanos"

_DEFAULT_FORMAT = "strict_date_optional_time||epoch_millis"
_MICROSECONDS_IN = {"epoch_second": 10**6, "epoch_millis": 10**3, "epoch_micros": 1}
_OF_DIGITS = re.compile(r"8?[yuMdHmsS]+|basic_\w+")  # a format such as yyyyMMddHHmm
_NUMBER = re.compile(r"[0-9]+(\.[0-9]+)?")
_LEAST_DIGITS = 10  # a shorter number may be taken for a year


def as_revision(value: Any, field: dict[str, Any]) -> Any:
    """A whole number of some unit since 1970 stays, since the cluster may be sent the same, and converts it otherwise.

    One with a fraction becomes microseconds. If it may mean something else, it becomes text that is no revision.
    """
    if field.get("type") not in DATE_TYPES or not _NUMBER.fullmatch(text := str(value)):
        return value
    for name in field.get("format", _DEFAULT_FORMAT).split("||"):
        if _OF_DIGITS.fullmatch(name):
            break
        if name in _MICROSECONDS_IN and len(text.partition(".")[0]) >= _LEAST_DIGITS:
            return int(Decimal(text) * _MICROSECONDS_IN[name]) if "." in text else int(text)
    return f"{text} (in a date field)"
