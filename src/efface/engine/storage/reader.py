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
    Block,
    decode_block,
    decode_blocks,
)
from efface.engine.storage.layout import MAX_FILE_BYTES, OFFSET_BITS, segment_name
from efface.engine.storage.segment import coalesce

_FIRST_READ_BYTES = BLOCK_BYTES + 256
_TRUSTED_BLOCK_BYTES = 1 << 17
_PLACE_MASK = (1 << PLACE_BITS) - 1
_OFFSET_MASK = MAX_FILE_BYTES - 1
_MOST_FIRST_READ_BYTES = 20 << 10
_NEAR_BYTES = 64 << 10
_BAD = OSError, InvalidTag, IndexError, struct.error, msgspec.DecodeError


class StoredChunk(Struct, frozen=True, gc=False):
    id: str
    label: str
    version: int
    index: int
    text: str
    vector: bytes | None


@lru_cache(maxsize=1 << 14)
def _path(folder: str, segment: int) -> str:
    return f"{folder}/{segment_name(segment)}"


def _chunks_in(blocks: list[Block], locators: Sequence[int]) -> list[StoredChunk | None]:
    chunks: list[StoredChunk | None] = []
    for block, locator in zip(blocks, locators, strict=True):
        chunk = block.chunks[place := locator & _PLACE_MASK]
        chunks.append(
            StoredChunk(block.id or "", block.label, block.version, block.first + place, chunk.text, chunk.vector)
        )
    return chunks


class ChunkReader:
    def __init__(self, root: Path | Disk, cipher: Cipher) -> None:
        self._disk = RealDisk(root) if isinstance(root, Path) else root
        self._open: Callable[[bytes, Any, None], bytes] = cipher.open
        self._first_bytes: dict[str, int] = {}  # by folder, for those whose blocks are longer than most

    def read(self, folder: str, locator: int) -> StoredChunk | None:
        """None if the chunk is shredded, gone or corrupt."""
        path, offset = _path(folder, locator >> SEGMENT_SHIFT), locator >> PLACE_BITS & _OFFSET_MASK
        try:
            raw = self._disk.read(path, offset, self._first_bytes.get(folder, _FIRST_READ_BYTES))
            length, nonce = BLOCK_PREFIX.unpack_from(raw)
            if length > len(raw):
                if length > _TRUSTED_BLOCK_BYTES and offset + length > self._disk.size(path):
                    return None
                raw = self._disk.read(path, offset, length)
                self._first_bytes[folder] = min(length + length // 8, _MOST_FIRST_READ_BYTES)
            return _chunks_in([decode_block(self._open(nonce, raw[PREFIX_BYTES:length], None))], [locator])[0]
        except _BAD:
            return None

    def read_all(self, folder: str, locators: Sequence[int], may_wait: bool) -> list[StoredChunk | None]:
        """Cheaper than `read` for each. All that are not in the page cache are asked for before any is awaited."""
        read, open_, prefix = self._disk.read_cached, self._open, BLOCK_PREFIX.unpack_from
        size, plain, later = self._first_bytes.get(folder, _FIRST_READ_BYTES), list[bytes](), list[int]()
        for locator in locators:
            try:
                raw = read(_path(folder, locator >> SEGMENT_SHIFT), locator >> PLACE_BITS & _OFFSET_MASK, size)
                length, nonce = prefix(raw)
                plain.append(open_(nonce, raw[PREFIX_BYTES:length], None))
            except _BAD:
                later.append(len(plain) + len(later))
        opened = [locator for at, locator in enumerate(locators) if at not in later] if later else locators
        try:
            chunks = _chunks_in(decode_blocks(plain), opened)
        except _BAD:
            chunks, later = [], list(range(len(locators)))
        for at in later:
            chunks.insert(at, self.read(folder, locators[at]) if may_wait else None)
        return chunks

    def read_ahead(self, folder: str, locators: Sequence[int]) -> None:
        """Brings their blocks into the page cache, with one read for those that lie near each other."""
        starts = sorted(locator >> PLACE_BITS for locator in locators)
        for start, end in coalesce((start, start + _NEAR_BYTES) for start in starts):
            self._disk.read(_path(folder, start >> OFFSET_BITS), start & _OFFSET_MASK, end - start)
