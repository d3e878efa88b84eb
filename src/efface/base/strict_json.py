"""JSON allows a key to be given twice, and decoders keep the last value, which would drop a person without a word."""

import json
from typing import Any


class _Repeated(Exception):
    pass


def repeated_key(document: bytes | bytearray | str) -> str | None:
    """A key that some object of this valid JSON gives twice."""
    try:
        json.loads(document, object_pairs_hook=_check, parse_float=len, parse_int=len)  # numbers need no parsing
    except _Repeated as repeated:
        return str(repeated)
    return None


def _check(pairs: list[tuple[str, Any]]) -> None:
    if len(dict(pairs)) < len(pairs):
        seen: set[str] = set()
        for key, _ in pairs:
            if key in seen:
                raise _Repeated(key)
            seen.add(key)
