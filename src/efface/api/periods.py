"""The `since` and `until` of a list. A period holds its start and not its end, so two in a row share nothing."""

from datetime import UTC, datetime, timedelta
from typing import Annotated

import msgspec

Span = tuple[int | None, int | None]  # milliseconds of Unix time

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_WITH_OFFSET = Annotated[datetime, msgspec.Meta(tz=True)]


def span_of(since: str | None, until: str | None) -> Span:
    """Raises ValueError for a bound that is no time, and for a period that ends before it begins."""
    start, end = milliseconds("since", since), milliseconds("until", until)
    if start is not None and end is not None and start > end:
        raise ValueError("`since` is after `until`")
    return start, end


def milliseconds(name: str, text: str | None) -> int | None:
    """Rounded up, since stored times are whole milliseconds. A date stands for its first moment in UTC."""
    if text is None:
        return None
    try:
        moment: datetime = msgspec.convert(
            f"{text}T00:00:00Z" if len(text) == len("2027-01-31") else text, _WITH_OFFSET
        )
    except msgspec.ValidationError:
        examples = "2027-01-31 or 2027-01-31T09:00:00Z; in a URL, write an offset's + as %2B"
        raise ValueError(f"`{name}` must be a date, or a time with its offset, such as {examples}") from None
    return -((_EPOCH - moment) // timedelta(milliseconds=1))
