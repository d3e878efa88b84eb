"""The wire format: frames, and how replies and failures are encoded.

A frame is a header (body length, call number, code) and a msgpack body. In a request the code names the call, in a
reply it is the outcome, and in the handshake it is the version of this format.
"""

import asyncio
import functools
import os
import socket
import struct
import zlib
from typing import Any, NamedTuple, cast, get_args, get_origin

import msgspec

from efface.base.errors import Internal, Overloaded, Refused, Unavailable
from efface.base.net.rpc import Call

VERSION = 0xEFFA_0003
HEADER = struct.Struct("<III")
_PEER = struct.Struct("4xI4x")  # the user in a struct ucred
NONCE_BYTES = 16
HANDSHAKE_S = 4.0
MAX_HANDSHAKE_BYTES = 1024
MAX_FRAME_BYTES = 256 << 20  # an item travels whole, and the first half of a write holds two of the largest records
MAX_UNSENT_BYTES = 128 << 20  # a connection with more than this waiting takes no further call
MAX_OPEN_CALLS = 65_536

PING = 0  # as a call number and as a request's code: belongs to no call, and only shows that the peer is there
CANCEL = 1  # as a request's code: the caller has given up the call with this number. Release 0.4.0 refuses it
OK, REFUSED, OVERLOADED, UNAVAILABLE, INTERNAL = range(5)
DISMISSED = 5  # belongs to no call either: the listener's last word to a node that has been removed

_FAILURES: dict[int, type[Unavailable]] = {OVERLOADED: Overloaded, INTERNAL: Internal}

encode = msgspec.msgpack.Encoder().encode
_decode_refusal = msgspec.msgpack.Decoder(tuple[int, str, str]).decode
_decode_text = msgspec.msgpack.Decoder(str).decode


class Codec(NamedTuple):
    code: int
    request: msgspec.msgpack.Decoder[Any]
    reply: msgspec.msgpack.Decoder[Any]


def name_of(kind: type[Call[Any]]) -> str:
    return str(vars(kind).get("wire_name") or kind.__name__)


@functools.cache
def codec(kind: type[Call[Any]]) -> Codec:
    bases = (base for parent in kind.__mro__ for base in vars(parent).get("__orig_bases__", ()))
    replies = [get_args(base)[0] for base in bases if issubclass(get_origin(base) or base, Call) and get_args(base)]
    if not replies:
        raise TypeError(f"{kind.__name__} does not declare its reply, as in Call[int]")
    return Codec(zlib.crc32(name_of(kind).encode()), msgspec.msgpack.Decoder(kind), msgspec.msgpack.Decoder(replies[0]))


def frame(number: int, code: int, body: bytes = b"") -> bytes:
    return HEADER.pack(len(body), number, code) + body


def encode_failure(error: Refused | Unavailable) -> tuple[int, bytes]:
    if isinstance(error, Refused):
        return REFUSED, encode((error.status, error.code, error.message))
    outcome = next((outcome for outcome, kind in _FAILURES.items() if isinstance(error, kind)), UNAVAILABLE)
    return outcome, encode(str(error))


def decode_failure(outcome: int, body: bytes) -> Refused | Unavailable:
    if outcome == REFUSED:
        return Refused(*_decode_refusal(body))
    return _FAILURES.get(outcome, Unavailable)(_decode_text(body))


class Framed(asyncio.Protocol):
    """Cuts a byte stream into frames, and hangs up on one that is longer than `limit_bytes`."""

    transport: asyncio.Transport

    def __init__(self) -> None:
        self.limit_bytes = MAX_HANDSHAKE_BYTES
        self.reads = 0
        self._parts: list[bytes] = []
        self._missing_bytes = 0

    def frame_received(self, number: int, code: int, body: bytes) -> None:
        raise NotImplementedError

    def part_received(self) -> None:
        """More of a long frame has come, and it is still not whole."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        connection = transport.get_extra_info("socket")
        if connection.family != socket.AF_UNIX:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 30)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 5)
        elif _PEER.unpack(connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER.size)) != (os.geteuid(),):
            # Any user may take an abstract name while its process restarts, and relay the handshake to read on.
            self.transport.abort()

    def data_received(self, data: bytes) -> None:
        self.reads += 1
        if self._parts:
            self._parts.append(data)
            self._missing_bytes -= len(data)
            if self._missing_bytes > 0:
                self.part_received()
                return
            data = b"".join(self._parts)
            self._parts.clear()
        start, size = 0, len(data)
        while start < size and not self.transport.is_closing():
            end = body_start = start + HEADER.size
            if end <= size:
                length, number, code = HEADER.unpack_from(data, start)
                if length > self.limit_bytes:
                    self.transport.abort()
                    return
                end += length
                if end <= size:
                    self.frame_received(number, code, data[body_start:end])
                    start = end
                    continue
            self._parts.append(data[start:])
            self._missing_bytes = end - size
            return
