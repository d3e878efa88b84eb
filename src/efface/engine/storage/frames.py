"""Turns an item into a frame and back. A frame is a row of sealed blocks, each of which can be opened alone.

A small item is one block, because a call into the cipher costs more than two kilobytes of content. A larger one is cut
between chunks, so that a search hit costs the same in a record of any size.
"""

import struct
from collections.abc import Iterator, Sequence
from typing import Any, TypeVar

import msgspec
from cryptography.exceptions import InvalidTag
from msgspec import Struct
from numpy.typing import NDArray

from efface.base.digests import DIGEST_BYTES
from efface.base.items import Body, Chunk, Head, Item, Kind, artifact_detail, record_detail
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.errors import Corrupt
from efface.engine.storage.layout import (
    DELETED,
    IN_SLOT,
    INDEXED,
    OFFSET_BITS,
    PURGED,
    SEALED,
    SLOT,
    SLOT_BYTES,
    VERSION_BITS,
    further_subjects,
    is_sound,
    opened,
    slots_needed,
)

Locators = Sequence[int]
"""For each chunk of an item: segment, offset of the block, and place in the block, in 63 bits."""

PLACE_BITS = 4
SEGMENT_SHIFT = OFFSET_BITS + PLACE_BITS
BLOCK_BYTES = 2048
BLOCK_PREFIX = struct.Struct("<I12s")  # the length of the whole block, its nonce
PREFIX_BYTES = BLOCK_PREFIX.size
_BLOCK_CHUNKS = 1 << PLACE_BITS
_Whole = TypeVar("_Whole", int, NDArray[Any])
_BAD_BLOCK = InvalidTag, UnicodeDecodeError, struct.error, msgspec.DecodeError
_KINDS = {int(kind): kind for kind in Kind}


class _InBlocks(list[int]):
    """The locators of a frame of several blocks, of which the first may hold no chunk."""

    def __init__(self, origin: int, locators: Locators = ()) -> None:
        super().__init__(locators)
        self.origin = origin


def meta_of(label: str, detail: bytes) -> bytes:
    """What an item's hits show as their `meta`, from its body. Empty if they show none."""
    return record_detail(detail).meta if label == "chunk" else detail and artifact_detail(detail).meta


def origin_in(locators: Locators) -> int:
    """The locator of their frame's first byte."""
    return locators.origin if isinstance(locators, _InBlocks) else locators[0]


class Block(Struct, array_like=True, gc=False):
    """All that a search hit shows."""

    id: str | None  # None if the item has no body
    label: str
    edition: int | tuple[int, int]  # the version, or the version and the revision
    first: int  # the index of its first chunk in the item
    chunks: list[Chunk]

    def version_and_revision(self) -> tuple[int, int | None]:
        return self.edition if isinstance(self.edition, tuple) else (self.edition, None)


class _FirstBlock(Block, array_like=True, gc=False):
    detail: bytes
    key: bytes  # with the seqno, ties the frame to its slot
    seqno: int
    chunk_count: int
    job: str
    sources: bytes


class AnyBlock(Block, array_like=True, gc=False):
    """With the fields that only a frame's first block has."""

    detail: bytes = b""
    key: bytes = b""
    seqno: int = 0
    chunk_count: int = 0


decode_any_block = msgspec.msgpack.Decoder(AnyBlock).decode
_encode = msgspec.msgpack.Encoder().encode
decode_block = msgspec.msgpack.Decoder(Block).decode
_decode_first = msgspec.msgpack.Decoder(_FirstBlock).decode


def origin_of(segment: _Whole, offset: _Whole) -> _Whole:
    """The locator of a frame's first byte, for one frame or for many."""
    origin: _Whole = segment << SEGMENT_SHIFT | offset << PLACE_BITS
    return origin


def pack_frame(
    item: Item, cipher: Cipher, nonces: Iterator[bytes], segment: int, offset: int
) -> tuple[bytes, Locators]:
    head, body = item.head, item.body
    name, label, chunks, detail = (body.id, body.label, body.chunks, body.detail) if body else (None, "", [], b"")
    edition = head.version if body is None or body.revision is None else (head.version, body.revision)
    block = _FirstBlock(
        name, label, edition, 0, chunks, detail, head.key, head.seqno, head.chunks, head.job, head.sources
    )
    locator = origin_of(segment, offset)
    may_fit = not chunks or (len(chunks) <= _BLOCK_CHUNKS and len(chunks) * len(chunks[0].vector or b"") < BLOCK_BYTES)
    if may_fit and len(plain := _encode(block)) <= BLOCK_BYTES:
        sealed = cipher.seal(nonce := next(nonces), plain, None)
        return BLOCK_PREFIX.pack(PREFIX_BYTES + len(sealed), nonce) + sealed, range(locator, locator + len(chunks))

    parts: list[bytes] = []
    locators = _InBlocks(locator)
    for (first, end), nonce in zip(_cut(chunks, len(detail) + len(head.sources)), nonces, strict=False):
        block.chunks = some = chunks[first:end]
        sealed = cipher.seal(nonce, _encode(Block(name, label, edition, first, some) if parts else block), None)
        parts += BLOCK_PREFIX.pack(length := PREFIX_BYTES + len(sealed), nonce), sealed
        locators += range(locator, locator + end - first) if end - first != 1 else (locator,)
        locator += length << PLACE_BITS
    return b"".join(parts), locators


def _cut(chunks: list[Chunk], used: int) -> list[tuple[int, int]]:
    """The range of chunks in each block. The first block, of which `used` bytes are taken, may get none."""
    cuts, first = [], 0
    for index, chunk in enumerate(chunks):
        size = len(chunk.text) + len(chunk.vector or b"")
        if not isinstance(chunk.model, int):
            size += len(chunk.model.vector)
        if used + size > BLOCK_BYTES or index - first == _BLOCK_CHUNKS:
            cuts.append((first, index))
            first, used = index, 0
        used += size
    cuts.append((first, len(chunks)))
    return cuts


def unpack_frame(slots: bytes, frame: bytes, cipher: Cipher, segment: int) -> tuple[Item, Locators]:
    """The item that these slots and this frame hold. Every byte of both is checked; raises Corrupt."""
    if not slots or not is_sound(slots):
        raise Corrupt("a slot fails its checksum")
    _, _, number, seqno, offset, length, count, kind, flags = SLOT.unpack_from(slots)
    slots = opened(slots[: slots_needed(count) * SLOT_BYTES] if flags & INDEXED else slots, cipher)
    key, subjects = slots[:DIGEST_BYTES], slots[DIGEST_BYTES : 2 * DIGEST_BYTES]
    if count != 1 or len(slots) != SLOT_BYTES:
        subjects = _all_subjects(slots, subjects, count) if count else b""
    if flags & ~(SEALED | DELETED) == IN_SLOT | PURGED and kind in (Kind.RECORD, Kind.REMOTE_RECORD):
        chunks, version = divmod(length << 32 | offset, 1 << VERSION_BITS)
        stub = Head(key, _KINDS[kind], seqno, version, number, subjects, b"", chunks, "", True, flags & DELETED != 0)
        return Item(stub, None), ()
    block, locators = _open_blocks(frame, cipher, key, origin_of(segment, offset))
    if length != len(frame) or block.seqno != seqno or kind not in _KINDS:
        raise Corrupt("a slot does not match its frame")
    purged, deleted, (version, revision) = flags & PURGED != 0, flags & DELETED != 0, block.version_and_revision()
    head = Head(
        key,
        _KINDS[kind],
        seqno,
        version,
        number,
        subjects,
        block.sources,
        block.chunk_count,
        block.job,
        purged,
        deleted,
    )
    body = None if block.id is None else Body(block.id, block.label, block.chunks, block.detail, revision)
    return Item(head, body), locators


def unpack_body(frame: bytes, cipher: Cipher, key: bytes) -> Body | None:
    """The body in the frame of this key, which needs no slot. Raises Corrupt."""
    block = _open_blocks(frame, cipher, key)[0]
    if block.id is None:
        return None
    return Body(block.id, block.label, block.chunks, block.detail, block.version_and_revision()[1])


def unpack_id(start: bytes, cipher: Cipher, key: bytes) -> str:
    """The id in the frame of this key, from bytes that begin with its whole first block. Raises Corrupt."""
    try:
        size, nonce = BLOCK_PREFIX.unpack_from(start)
        block = _decode_first(cipher.open(nonce, start[PREFIX_BYTES:size], None))
    except _BAD_BLOCK:
        raise Corrupt("a block fails its checksum") from None
    if block.key != key:
        raise Corrupt("a frame holds a block of another item")
    return block.id or ""


def items_in(frames: bytes, cipher: Cipher) -> list[tuple[bytes, int]]:
    """The key and seqno of each of these frames, which need no slots. None at all, unless every byte is of a block."""
    at, found = 0, list[tuple[bytes, int]]()
    try:
        while at < len(frames):
            size, nonce = BLOCK_PREFIX.unpack_from(frames, at)
            block = decode_any_block(cipher.open(nonce, frames[at + PREFIX_BYTES : at + size], None))
            found += [(block.key, block.seqno)] if block.key else []
            at += size
    except _BAD_BLOCK:
        return []
    return found


def _open_blocks(frame: bytes, cipher: Cipher, key: bytes, locator: int = 0) -> tuple[_FirstBlock, Locators]:
    """The first block, holding the chunks of all blocks. Their locators are made only from that of the frame."""
    try:
        at, nonce = BLOCK_PREFIX.unpack_from(frame)
        block = _decode_first(cipher.open(nonce, frame[PREFIX_BYTES:at], None))
        locators: Locators = range(locator, locator + len(block.chunks))
        if at < len(frame):
            locators = _InBlocks(locator, locators) if locator else []
            while at < len(frame):
                size, nonce = BLOCK_PREFIX.unpack_from(frame, at)
                more = decode_block(cipher.open(nonce, frame[at + PREFIX_BYTES : at + size], None))
                if more.first != len(block.chunks) or more.id != block.id or more.edition != block.edition:
                    break
                block.chunks += more.chunks
                if locator:
                    locators += range(first := locator + (at << PLACE_BITS), first + len(more.chunks))
                at += size
    except _BAD_BLOCK:
        raise Corrupt("a block fails its checksum") from None  # a decoder's message can quote content
    if at != len(frame) or block.key != key:
        raise Corrupt("a frame holds a block of another item")
    return block, locators


def _all_subjects(slots: bytes, first: bytes, count: int) -> bytes:
    if (more := further_subjects(slots, count)) is None:
        raise Corrupt("a slot of further subjects is missing")
    return first + more
