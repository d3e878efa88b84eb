"""The wire format of a search stream, which carries many searches on one connection (docs/internals/stream.md)."""

import struct

from efface.api.limits import DIMENSIONS

PATH = "/v1/stream"
PROTOCOL = b"efface-search/1"
SWITCHING = b"HTTP/1.1 101 "
UPGRADE = b"Connection: Upgrade\r\nUpgrade: %b\r\n" % PROTOCOL

SEARCH = struct.Struct("<IHHHH")  # its number and flags, and the sizes of the tenant's name, JSON body and vector
REPLY = struct.Struct("<IHI")  # the search's number, the HTTP status, and the size of the JSON body
HURRIED = 1  # a flag: its client waits for each reply before it asks again, so batching would only slow it
RECENT = 2  # a flag: the frame is no search, and its body is the `Efface-Recent` of those that follow
FIELD_BYTES = 0xFFFF
VECTOR_BYTES = 4 * DIMENSIONS
STAND_IN = b'"vector":[1]'  # in the body of a search whose vector follows it
GO_AWAY = 0  # as a status: the node asks that no further search be sent on this stream

_HEAD_BYTES = 16_384


def opening(base_path: bytes, headers: bytes) -> bytes:
    return b"GET %b%b HTTP/1.1\r\n%b%b\r\n" % (base_path, PATH.encode(), headers, UPGRADE)


def search_frame(number: int, tenant: bytes, body: bytes, vector: bytes = b"", flags: int = 0) -> bytes:
    return b"".join((SEARCH.pack(number, flags, len(tenant), len(body), len(vector)), tenant, body, vector))


def cancel_frame(number: int) -> bytes:
    return SEARCH.pack(number, 0, 0, 0, 0)


def recent_frame(values: bytes) -> bytes:
    return search_frame(0, b"", values, flags=RECENT)


class Replies:
    """Cuts what a node sends into frames, from its answer to the `opening` on."""

    def __init__(self) -> None:
        self.is_open = False
        self._parts: list[bytes] = []
        self._missing_bytes = 0

    def feed(self, data: bytes) -> list[tuple[int, int, bytes]]:
        """The number, status and body of each. Raises ConnectionRefusedError if the stream is declined."""
        if self._parts:
            self._parts.append(data)
            self._missing_bytes -= len(data)
            if self._missing_bytes > 0:
                return []
            data, self._parts = b"".join(self._parts), []
        frames, at, size = [], 0, len(data)
        if not self.is_open:
            head, found, _ = data.partition(b"\r\n\r\n")
            if not SWITCHING.startswith(head[: len(SWITCHING)]) or len(head) > _HEAD_BYTES:
                raise ConnectionRefusedError("the search stream was declined")
            self.is_open, at = bool(found), len(head + found) if found else 0
        end = at
        while self.is_open and (end := at + REPLY.size) <= size:
            number, status, body_bytes = REPLY.unpack_from(data, at)
            if (end := end + body_bytes) > size:
                break
            frames.append((number, status, data[end - body_bytes : end]))
            at = end
        if at < size:
            self._parts, self._missing_bytes = [data[at:]], end - size
        return frames
