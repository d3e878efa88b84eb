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
_MOST_POLLS = 400  # in vain, for one call: one to two milliseconds
_POLLS_EARNED = 20  # by each call after they have run out, so that a slow disk is hardly polled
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
        self._polls = _MOST_POLLS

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
        blocks = [self._cached_block(folder, locator) for locator in locators]
        self._polls = min(self._polls + _POLLS_EARNED, _MOST_POLLS)
        finish = self._await_block if may_wait else self._poll_block
        found = [finish(folder, at) if block is None else block for at, block in zip(locators, blocks, strict=True)]
        if None in blocks:
            self._polls = _MOST_POLLS
        return found

    def _cached_block(self, folder: str, locator: int) -> bytes | None:
        """None if the disk has yet to give it."""
        path, offset = _path(folder, locator >> SEGMENT_SHIFT), locator >> PLACE_BITS & _OFFSET_MASK
        size = self._first_bytes.get(folder, _FIRST_READ_BYTES)
        try:
            if len(raw := self._disk.read_cached(path, offset, size)) < PREFIX_BYTES:
                return None
            length, nonce = BLOCK_PREFIX.unpack_from(raw)
            if len(raw) == size < length <= _TRUSTED_BLOCK_BYTES:
                raw = self._disk.read_cached(path, offset, length)
                self._first_bytes[folder] = min(length + 256, size + size // 4, _MOST_FIRST_READ_BYTES)
            return self._open(nonce, raw[PREFIX_BYTES:length], None) if length <= len(raw) else None
        except _BAD:
            return b""

    def _poll_block(self, folder: str, locator: int) -> bytes:
        """A fast disk answers in less time than a thread needs to make the search again (journal/cold-reads.md)."""
        while (block := self._cached_block(folder, locator)) is None:
            if not self._polls:
                raise BlockingIOError
            self._polls -= 1
        return block

    def _await_block(self, folder: str, locator: int) -> bytes:
        path, offset = _path(folder, locator >> SEGMENT_SHIFT), locator >> PLACE_BITS & _OFFSET_MASK
        size = self._first_bytes.get(folder, _FIRST_READ_BYTES)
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
