"""Reads one chunk by its locator, from a process that does not own the files.

It keeps no content, so a chunk that has been overwritten cannot be returned. The owner empties a file before deleting
it, and a segment store that is made again names its files from a new random start, so an old locator finds nothing.
"""

import struct
from functools import lru_cache
from pathlib import Path

import msgspec
from cryptography.exceptions import InvalidTag
from msgspec import Struct

from efface.base.disk import Disk, RealDisk
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.frames import (
    BLOCK_BYTES,
    BLOCK_PREFIX,
    PLACE_BITS,
    PREFIX_BYTES,
    SEGMENT_SHIFT,
    decode_block,
)
from efface.engine.storage.layout import MAX_FILE_BYTES, segment_name

_FIRST_READ_BYTES = BLOCK_BYTES + 256
_TRUSTED_BLOCK_BYTES = 1 << 17
_PLACE_MASK = (1 << PLACE_BITS) - 1
_OFFSET_MASK = MAX_FILE_BYTES - 1


class StoredChunk(Struct, frozen=True, gc=False):
    id: str
    label: str
    version: int
    index: int
    text: str
    vector: bytes | None
    revision: int | None = None


@lru_cache(maxsize=1 << 14)
def _path(folder: str, segment: int) -> str:
    return f"{folder}/{segment_name(segment)}"


class ChunkReader:
    def __init__(self, root: Path | Disk, cipher: Cipher) -> None:
        self._disk = RealDisk(root) if isinstance(root, Path) else root
        self._open = cipher.open

    def vectors(self, folder: str, locators: list[int]) -> list[bytes | None]:
        return [chunk.vector if (chunk := self.read(folder, locator)) else None for locator in locators]

    def read(self, folder: str, locator: int) -> StoredChunk | None:
        """None if the chunk is shredded, gone or corrupt."""
        path = _path(folder, locator >> SEGMENT_SHIFT)
        offset, place = locator >> PLACE_BITS & _OFFSET_MASK, locator & _PLACE_MASK
        try:
            raw = self._disk.read(path, offset, _FIRST_READ_BYTES)
            length, nonce = BLOCK_PREFIX.unpack_from(raw)
            if length > len(raw):
                if length > _TRUSTED_BLOCK_BYTES and offset + length > self._disk.size(path):
                    return None
                raw = self._disk.read(path, offset, length)
            block = decode_block(self._open(nonce, raw[PREFIX_BYTES:length], None))
            chunk = block.chunks[place]
        except (OSError, InvalidTag, IndexError, struct.error, msgspec.DecodeError):
            return None
        version, revision = block.version_and_revision()
        return StoredChunk(
            block.id or "", block.label, version, block.first + place, chunk.text, chunk.vector, revision
        )
