"""Turns arguments into the bytes of a request: paths, vectors and batches."""

import functools
import math
import re
from collections.abc import Iterable, Iterator, Mapping
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from typing import Any
from urllib.parse import quote, urlencode

import msgspec

from efface.api import limits
from efface.api.schemas import Target
from efface.base.errors import Refused
from efface.base.parts import in_parts

# Far below the server's limit, so that one batch never holds up a node's other calls for long.
BATCH_BYTES = 2 * limits.MIB
_BINARY = (bytes, bytearray, memoryview)
_SETTLED = frozenset([str, int, bool, type(None)])
_ERASURE_ID = re.compile(r"[0-9a-fA-F]{32}")
_PLAIN_NAME = re.compile(r"[A-Za-z0-9_-][A-Za-z0-9_.-]*")


def pack_vector(array: Any) -> bytes:
    """A one-dimensional numpy array as little-endian float32, which travels as base64."""
    if array.ndim != 1:
        raise ValueError(f"a vector has one dimension; this array has the shape {array.shape}")
    packed: bytes = array.astype("<f4", copy=False).tobytes()
    return packed


class _Array:
    """An array whose place in the request is not yet known: it travels packed only as a `vector`."""

    def __init__(self, array: Any) -> None:
        self.array = array


def _convert_other(value: Any) -> Any:
    # numpy and pandas are recognised by their attributes, so that a program without them does not wait for an import.
    if hasattr(value, "ndim") and hasattr(value, "astype") and hasattr(value, "dtype"):
        return _Array(value) if value.ndim else _from_numpy(value)
    if isinstance(value, Mapping):
        return dict(value)
    if isinstance(value, datetime) and value == value:  # a pandas Timestamp; NaT is not equal to itself
        return datetime.combine(value.date(), value.timetz())
    if isinstance(value, timedelta):
        return timedelta()  # which `_settle` refuses, with the field's name
    raise TypeError(f"a {type(value).__name__} cannot be sent as JSON")


def _from_numpy(scalar: Any) -> Any:
    kind = scalar.dtype.kind
    if getattr(scalar, "mask", False) or (kind == "M" and scalar != scalar):
        return math.nan  # a missing value, which is refused like any other
    if kind == "f":  # by its digits, or a float32's 0.1 would be 0.10000000149, which no filter asks for
        return float(str(scalar))
    if kind == "m":
        return timedelta()
    value = scalar.item()
    if kind == "M" and isinstance(value, int):  # nanoseconds, or a year that Python has no date for
        value = scalar.astype("datetime64[us]").item()
        return math.nan if isinstance(value, int) else value
    return value


def _to_builtins(value: Any) -> Any:
    return msgspec.to_builtins(
        value, builtin_types=(*_BINARY, _Array, Decimal, datetime, timedelta), enc_hook=_convert_other
    )


def _settle(value: Any, field: str = "the request", in_meta: bool = False) -> Any:
    """JSON would carry bytes as base64, which anywhere but in a vector is another id or another text.

    It would carry NaN as null, which leaves a value, a condition or a filter out.
    """
    if type(value) in _SETTLED:
        return value
    if isinstance(value, Decimal):  # msgspec would send text, which filters compare by its letters
        value = int(value) if value.is_finite() and value == value.to_integral_value() else float(value)
    if isinstance(value, datetime):  # filters compare times as text, which works only within one zone
        return msgspec.to_builtins(value if value.utcoffset() is None else value.astimezone(UTC))
    if isinstance(value, timedelta):
        raise TypeError(f"`{field}` holds a duration, which JSON has no type for; give a number, such as its seconds")
    if isinstance(value, float) and not math.isfinite(value):
        raise ValueError(f"`{field}` holds {value}, which JSON cannot carry; give a number, or None")
    if field == "vector" and not in_meta:
        if isinstance(value, memoryview) and value.format not in ("B", "b", "c", "f", "<f"):
            raise TypeError(f"a vector's bytes are float32, and this buffer's format is {value.format!r}")
        return pack_vector(value.array) if isinstance(value, _Array) else value
    if isinstance(value, dict):
        return {
            _settle(key, field, in_meta): _settle(inner, key, in_meta or key == "meta") for key, inner in value.items()
        }
    if isinstance(value, list | tuple):
        return [_settle(inner, field, in_meta) for inner in value]
    if isinstance(value, _Array):
        array = value.array  # a pandas column of float32 gives doubles, unless it is read as numpy's
        elements = array.to_numpy() if hasattr(array, "to_numpy") and array.dtype.kind == "f" else array
        return _settle(_to_builtins(list(elements)), field, in_meta)
    if isinstance(value, _BINARY):
        raise TypeError(f"`{field}` holds bytes; decode them to text")
    return value


def encode(value: Any) -> bytes:
    return msgspec.json.encode(_settle(_to_builtins(value)))


def segment(name: str) -> str:
    """An id as one path segment. Dots are escaped too, or a proxy would resolve "." and ".."."""
    if not name:
        raise ValueError("an id cannot be empty")
    return quote(name, safe="").replace(".", "%2E")


@functools.lru_cache(maxsize=4096)
def tenant_path(tenant: str, rest: str = "") -> str:
    """An unusual name goes in the query. A proxy may unescape a path, and then take `a/../b` for the tenant `b`."""
    if not tenant:
        raise ValueError("a tenant's name cannot be empty")
    if _PLAIN_NAME.fullmatch(tenant):
        return f"/v1/tenants/{tenant}{rest}"
    return with_query(f"/v1/tenants/-{rest}", tenant=tenant)


def erasure_path(erasure_id: str, rest: str = "") -> str:
    """A person's id, given by mistake, must not get into a URL. So it is refused here, as a node would."""
    if not _ERASURE_ID.fullmatch(erasure_id.strip()):
        raise Refused(404, "unknown_erasure", "there is no such erasure: an erasure's id is 32 hexadecimal digits")
    return f"/v1/erasures/{erasure_id.strip()}{rest}"


def with_query(path: str, **parameters: str | int | None) -> str:
    given = {name: value for name, value in parameters.items() if value is not None}
    return f"{path}{'&' if '?' in path else '?'}{urlencode(given, quote_via=quote)}" if given else path


def _named(item: Any) -> tuple[object, bytes]:
    encoded = encode(item)
    if len(encoded) > limits.BATCH_BODY_BYTES - limits.KIB:
        raise Refused(413, "too_large", f"one item is larger than a call may be ({limits.BATCH_BODY_BYTES} bytes)")
    return item.get("id") if isinstance(item, Mapping) else getattr(item, "id", None), encoded


def batches_by_id(items: Iterable[Any], count: int, places: list[int]) -> Iterator[list[bytes]]:
    """All items of an id are in one batch, if they fit. `places` gets where each of them was among those given."""
    runs: dict[str, list[tuple[int, bytes]]] = {}
    for place, (name, encoded) in enumerate(map(_named, items)):
        runs.setdefault(str(name), []).append((place, encoded))

    def weight(each: tuple[int, bytes]) -> int:
        return max(len(each[1]), BATCH_BYTES // count + 1)

    for some in in_parts(runs.values(), BATCH_BYTES, lambda run: sum(map(weight, run))):
        for batch in in_parts([each for run in some for each in run], BATCH_BYTES, weight):
            places += [place for place, _ in batch]
            yield [encoded for _, encoded in batch]


def batches(items: Iterable[Any], count: int) -> Iterator[list[bytes]]:
    """Encodes items and groups them, in order, by count and by size.

    An id appears once in a batch. Otherwise, retrying its first write could undo its second.
    """
    batch: list[bytes] = []
    ids: set[object] = set()
    size = 0
    for item in items:
        name, encoded = _named(item)
        if batch and (len(batch) == count or size + len(encoded) > BATCH_BYTES or name in ids):
            yield batch
            batch, ids, size = [], set(), 0
        batch.append(encoded)
        size += len(encoded)
        if name is not None:
            ids.add(name)
    if batch:
        yield batch


def as_targets(targets: Iterable[str | Target]) -> Iterable[Target]:
    for target in targets:
        if not isinstance(target, str | Target):
            raise TypeError(f"a target is a subject's id or a Target, not a {type(target).__name__}")
        checked = Target(subject=target) if isinstance(target, str) else target
        if not checked.everything and not checked.name:
            raise ValueError("an id cannot be empty")
        yield checked
