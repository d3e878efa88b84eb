"""How the control log lies in etcd: one key for each entry, and one for the tip.

Each of those values carries a checksum, because etcd does not notice when a value rots in its database file.
"""

import struct
import zlib
from typing import NamedTuple

from msgspec import Struct, field

from efface.base.errors import Unavailable
from efface.cluster.control.store import Tip
from efface.cluster.etcd.gateway import Answer, Gateway, TooLarge

FORMAT = 1
_CHECKSUM = struct.Struct(">I")
_HEAD = struct.Struct(">BQB")  # format, position, length of the link


class KeyValue(Struct):
    key: bytes
    value: bytes = b""


class Range(Struct):
    kvs: list[KeyValue] = []


class Ranged(Answer):
    kvs: list[KeyValue] = field(default_factory=list)
    more: bool = False


class Stored(NamedTuple):
    tip: Tip
    entry: bytes


class Damaged(Unavailable):
    """A member returned a value that fails its checksum. Another member may hold a good copy."""


class Keys:
    def __init__(self, cluster_id: str) -> None:
        self._prefix = f"/efface/{cluster_id}/".encode()
        self.tip = self._prefix + b"tip"
        self.past_entries = self._prefix + b"log0"  # "0" follows "/"

    def nonce(self, name: str) -> bytes:
        return self._prefix + b"nonces/" + name.encode()

    def entry(self, position: int) -> bytes:
        return self._prefix + b"log/%020d" % position


async def read_page(gateway: Gateway, keys: Keys, url: str, after: int, limit: int, timeout_s: float) -> Ranged:
    """Up to `limit` entries past a position, from one member's own copy."""
    span = {"key": keys.entry(after + 1), "range_end": keys.past_entries, "serializable": True}
    while True:
        try:
            return await gateway.post(url, "kv/range", span | {"limit": limit}, Ranged, timeout_s)
        except TooLarge:
            if limit == 1:
                raise
            limit = max(1, limit // 4)


def pack(tip: Tip, entry: bytes = b"") -> bytes:
    body = _HEAD.pack(FORMAT, tip.position, len(tip.link)) + tip.link + entry
    return body + _CHECKSUM.pack(zlib.crc32(body))


def unpack(value: bytes) -> Stored:
    body, checksum = value[: -_CHECKSUM.size], value[-_CHECKSUM.size :]
    if len(body) < _HEAD.size or checksum != _CHECKSUM.pack(zlib.crc32(body)):
        raise Damaged("an etcd member holds a damaged value")
    found, position, link_length = _HEAD.unpack_from(body)
    if found != FORMAT:
        raise Unavailable(f"etcd holds a log of format {found}, and this release reads format {FORMAT}")
    end = _HEAD.size + link_length
    return Stored(Tip(position, body[_HEAD.size : end]), body[end:])
