"""Refuses a body that holds too much, before it is decoded.

msgspec checks a list's length only after it has built every item, which can take seconds and a gigabyte. Skipping over
JSON builds nothing, so the large parts of a body are first cut into their pieces, by the request's own type.
"""

from functools import cache
from typing import Any

import msgspec
import numpy as np
from msgspec import Raw, ValidationError, inspect

from efface.api import limits

_SMALL_BYTES = 256 * limits.KIB  # whatever a part of this size holds, it decodes in milliseconds
_VALUES_IN_META = 2 * limits.META_BYTES  # it takes a byte for every two commas or opening brackets, at least
_ABSENT = Raw()


def values_in(json: bytes | bytearray) -> tuple[int, int]:
    """Commas and opening brackets. Those in strings count too."""
    letters = np.frombuffer(json, np.uint8)
    parts = [letters[at : at + _SMALL_BYTES] for at in range(0, len(letters), _SMALL_BYTES)]
    commas, lists, objects = (sum(int(np.count_nonzero(part == sign)) for part in parts) for sign in b",[{")
    return commas, lists + objects


def check_outline(body: bytes | bytearray, kind: Any) -> None:
    """Raises as msgspec would. Whatever else is wrong is left for the decoder to say."""
    _check(Raw(bytes(body).strip()), _type_info(kind), "$")


def _check(part: Raw, kind: inspect.Type, path: str) -> None:
    if len(part) <= _SMALL_BYTES:
        return
    opening = bytes(memoryview(part)[:1])
    if isinstance(kind, inspect.Metadata):
        _check(part, kind.type, path)
    elif isinstance(kind, inspect.UnionType):
        for each in kind.types:
            _check(part, each, path)
    elif isinstance(kind, inspect.ListType) and kind.max_length and opening == b"[":
        items = _pieces(part, list_cutter(kind.max_length))
        if len(items[-1]):
            raise ValidationError(f"Expected `array` of length <= {kind.max_length} - at `{path}`")
        for number, item in enumerate(items):
            if len(item) > _SMALL_BYTES:
                _check(item, kind.item_type, f"{path}[{number}]")
    elif isinstance(kind, inspect.StructType) and opening == b"{":
        values = _pieces(part, _object_cutter(tuple(field.encode_name for field in kind.fields)))
        if len(part) - sum(map(len, values)) > _SMALL_BYTES and _count(part) - sum(map(_count, values)) > len(values):
            raise ValidationError(f"Object contains an unknown field, or one field twice - at `{path}`")
        for field, value in zip(kind.fields, values, strict=True):
            _check(value, field.type, f"{path}.{field.encode_name}")
    elif isinstance(kind, inspect.DictType) and opening == b"{" and _count(part) > _VALUES_IN_META:
        raise ValidationError(f"`meta` is larger than {limits.META_BYTES} bytes - at `{path}`")


def _count(part: Raw) -> int:
    return sum(values_in(bytes(part)))


def _pieces(part: Raw, cutter: msgspec.json.Decoder[Any]) -> tuple[Raw, ...]:
    return msgspec.structs.astuple(cutter.decode(part))


_type_info = cache(inspect.type_info)


@cache
def _object_cutter(names: tuple[str, ...]) -> msgspec.json.Decoder[Any]:
    return msgspec.json.Decoder(msgspec.defstruct("Fields", [(name, Raw, _ABSENT) for name in names]))


@cache
def list_cutter(most: int) -> msgspec.json.Decoder[Any]:
    """It keeps one item more than is allowed, and skips the rest."""
    places = [(f"item{number}", Raw, _ABSENT) for number in range(most + 1)]
    return msgspec.json.Decoder(msgspec.defstruct("Items", places, array_like=True))
