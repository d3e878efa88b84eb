"""Reads chunks by their locators, from a process that does not own the files.

It keeps no content, so a chunk that has been overwritten cannot be returned. The owner empties a file before deleting
it, and a segment store that is made again names its files from a new random start, so an old locator finds nothing.
"""

import struct
from collections.abc import Callable, Sequence
from functools import lru_cache
from pathlib import Path
from typing import Any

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
    decode_any_block,
    decode_block,
    meta_of,
)
from efface.engine.storage.layout import MAX_FILE_BYTES, segment_name

_FIRST_READ_BYTES = BLOCK_BYTES + 256
_MOST_FIRST_READ_BYTES = 20 << 10
_BAD = OSError, InvalidTag, IndexError, struct.error, msgspec.DecodeError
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
        self._open: Callable[[bytes, Any, None], bytes] = cipher.open
        self._first_bytes: dict[str, int] = {}  # by folder, for those whose blocks are longer than most

    def read(self, folder: str, locator: int) -> StoredChunk | None:
        return self.read_all(folder, [locator], may_wait=True)[0]

    def read_all(self, folder: str, locators: Sequence[int], may_wait: bool) -> list[StoredChunk | None]:
        """None for a chunk that is shredded, gone or corrupt. Raises BlockingIOError if it must wait, and may not."""
        return list(map(_chunk_in, self._opened(folder, locators, may_wait), locators))

    def metas(self, folder: str, origins: Sequence[int], may_wait: bool) -> list[bytes | None]:
        """The same for the `meta` of the items that begin there."""
        return list(map(_meta_in, self._opened(folder, origins, may_wait)))

    def vectors(self, folder: str, locators: list[int]) -> list[bytes | None]:
        return [chunk.vector if chunk else None for chunk in self.read_all(folder, locators, may_wait=True)]

    def _opened(self, folder: str, locators: Sequence[int], may_wait: bool) -> list[bytes]:
        """Each one's block, or nothing. The disk is asked for all that it must give before any is awaited."""
        read, open_, prefix = self._disk.read_cached, self._open, BLOCK_PREFIX.unpack_from
        size, blocks, later = self._first_bytes.get(folder, _FIRST_READ_BYTES), list[bytes](), []
        for locator in locators:
            path, offset, block = _path(folder, locator >> SEGMENT_SHIFT), locator >> PLACE_BITS & _OFFSET_MASK, b""
            try:
                length, nonce = prefix(raw) if len(raw := read(path, offset, size)) >= PREFIX_BYTES else (size, b"")
                if len(raw) == size < length <= _TRUSTED_BLOCK_BYTES:
                    raw = read(path, offset, length)
                    size = self._first_bytes[folder] = min(length + 256, size + size // 4, _MOST_FIRST_READ_BYTES)
                if length <= len(raw):
                    block = open_(nonce, raw[PREFIX_BYTES:length], None)
                else:
                    later.append((len(blocks), path, offset))
            except _BAD:
                pass
            blocks.append(block)
        if later and not may_wait:
            raise BlockingIOError
        for place, path, offset in later:
            blocks[place] = self._await_block(path, offset, size)
        return blocks

    def _await_block(self, path: str, offset: int, size: int) -> bytes:
        try:
            length, nonce = BLOCK_PREFIX.unpack_from(raw := self._disk.read(path, offset, size))
            if length > len(raw):
                if length > _TRUSTED_BLOCK_BYTES and offset + length > self._disk.size(path):
                    return b""
                raw = self._disk.read(path, offset, length)
            return self._open(nonce, raw[PREFIX_BYTES:length], None)
        except _BAD:
            return b""


def _chunk_in(plain: bytes, locator: int) -> StoredChunk | None:
    try:
        chunk = (block := decode_block(plain)).chunks[place := locator & _PLACE_MASK]
    except _BAD:
        return None
    version, revision = block.version_and_revision()
    return StoredChunk(block.id or "", block.label, version, block.first + place, chunk.text, chunk.vector, revision)


def _meta_in(plain: bytes) -> bytes | None:
    try:
        return meta_of((block := decode_any_block(plain)).label, block.detail)
    except _BAD:
        return None
