"""The newest entries of the log, in memory that a node's processes share. Only the log process writes here.

A process that needs an entry takes it from here, with no message. A checksum tells it when the entry has been
overwritten or never fitted, and it then asks the log process.
"""

import struct
import zlib

SLOTS = 128
_SLOT = struct.Struct("<QIII")  # an entry's position, where it starts and ends, and its checksum


class Ring:
    def __init__(self, memory: memoryview) -> None:
        self._slots, self._bytes = memory[: SLOTS * _SLOT.size], memory[SLOTS * _SLOT.size :]
        self._end = 0

    def put(self, position: int, raw: bytes) -> None:
        if len(raw) <= len(self._bytes) // 8:
            start = self._end if self._end + len(raw) <= len(self._bytes) else 0
            self._end = start + len(raw)
            self._bytes[start : self._end] = raw
            slot = position, start, self._end, _checksum(position, raw)
            _SLOT.pack_into(self._slots, position % SLOTS * _SLOT.size, *slot)

    def get(self, position: int) -> bytes | None:
        if not self._bytes:
            return None
        found, start, end, checksum = _SLOT.unpack_from(self._slots, position % SLOTS * _SLOT.size)
        raw = bytes(self._bytes[start:end]) if found == position else b""
        return raw if raw and _checksum(position, raw) == checksum else None

    def page(self, after: int) -> list[bytes]:
        """As many of the entries past a position as it has in a row."""
        page: list[bytes] = []
        while raw := self.get(after + len(page) + 1):
            page.append(raw)
        return page


def _checksum(position: int, raw: bytes) -> int:
    return zlib.crc32(raw, position & 0xFFFF_FFFF)
