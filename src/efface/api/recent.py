"""The header `Efface-Recent`, by which a request shows that it was sent only lately (docs/bundle.md)."""

import re

HEADER = b"efface-recent"
LINE = b"\r\n%b: " % HEADER  # as our clients send it, last of all
VALUE_LASTS_S = 60.0  # from its making. No request bears it later

_VALUES = re.compile(rb"([\w+/=-]{16,64})(?: ?, ?([\w+/=-]{16,64}))?")


def values_in(header: bytes) -> list[bytes]:
    """One or two. A header of any other form has none, so its request only waits for a look."""
    return [value for value in found.groups() if value] if (found := _VALUES.fullmatch(header)) else []
