"""A search as bytes, for a stream or for plain HTTP. The usual arguments take a short way there."""

import math
import struct
from binascii import b2a_base64
from typing import Any

import msgspec

from efface.api import stream as wire
from efface.client.encoding import encode, pack_vector

_PLAIN = frozenset((str, int, bool))
_NUMBERS = frozenset((float, int))


class Search(msgspec.Struct, gc=False):
    tenant: bytes
    body: bytes
    vector: bytes  # if not empty, the body has only a stand-in
    flags: int = 0

    @property
    def fits_a_frame(self) -> bool:
        return len(self.body) <= wire.FIELD_BYTES >= len(self.tenant)

    def http_body(self) -> bytes:
        if not self.vector:
            return self.body
        return b'{"vector":"%b"%b' % (b2a_base64(self.vector, newline=False), self.body[1 + len(wire.STAND_IN) :])


def make_search(tenant: str, fields: dict[str, Any], vector: Any) -> Search:
    packed = b"" if vector is None else _packed(vector)
    if vector is not None and not 4 <= len(packed) <= wire.VECTOR_BYTES:
        fields, packed = fields | {"vector": vector}, b""
    body = msgspec.json.encode(fields) if _PLAIN.issuperset(map(type, fields.values())) else encode(fields)
    if packed:
        body = b"{%b%b%b" % (wire.STAND_IN, b"," if fields else b"", body[1:])
    return Search(tenant.encode(), body, packed)


def _packed(vector: Any) -> bytes:
    """As float32. Empty if it is unusual, and so is left to `encode` and the node to judge."""
    if type(vector) is bytes:
        return vector
    if type(vector).__name__ == "ndarray":
        return pack_vector(vector) if vector.ndim == 1 else b""
    if type(vector) is list and _NUMBERS.issuperset(map(type, vector)):
        try:
            return struct.pack(f"<{len(vector)}f", *vector) if 1e-15 < math.hypot(*vector) < 1e15 else b""
        except OverflowError:
            return b""
    return b""
