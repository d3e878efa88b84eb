"""An index frame holds all that a start needs of one record, so that its content need not be read or parsed.

It is made from that record alone, and is followed by the numbers of the lists that its chunks are in. Both lie in one
range that the record's last slot claims, so they are shredded and verified as its content is. Neither is ever the only
copy of anything: a record whose index frame is bad is loaded from its content. See journal/index-frames.md.
"""

from array import array
from itertools import repeat
from typing import Any, NamedTuple

import msgspec
import numpy as np
from cryptography.exceptions import InvalidTag
from msgspec import Struct
from numpy.typing import NDArray

from efface.base.items import Item, Kind
from efface.engine.heads import Mask, spans
from efface.engine.storage.cipher import NONCE_BYTES, Cipher, Messages, at_any_byte
from efface.engine.storage.frames import Locators

LEAST_FRAMED_DIM = 64  # A frame repeats the words, so with long texts and narrower vectors it would double the files.
LARGE_SLICE_ITEMS = 200
NO_TRAINING = 0

# List numbers are sealed four at a time, as one block of the slots' cipher. A block names its own place, so that no two
# are alike, and one that is torn, blank or rotten is known by that. With no cipher to mix the block,
# its place has a checksum of the rest added to it.
_LISTED = np.dtype([("place", "<u4"), ("training", "<u4"), ("lists", "<u2", 4)])
_CHECKSUM_FACTORS = np.array([0x9E3779B1, 0x85EBCA6B, 0xC2B2AE35], np.uint32)  # odd, so any one word's change shows
_CHUNKS_A_BLOCK = 4
_MOST_FIXED_BYTES = 136  # the nonce, the tag, the key, the numbers, the other fields' lengths, and the rest of a block


class IndexFrame(Struct, array_like=True, gc=False):
    key: bytes  # with the seqno, ties the frame to its slot
    seqno: int
    version: int
    dim: int
    locators: bytes  # for each chunk, 32 bits: how far its locator is past that of the content's first byte
    codes: bytes
    words: bytes
    tags: bytes
    detail: bytes = b""  # empty unless a start needs it
    values: bytes = b""
    model: int = 0  # as in `Chunk`
    parser: int = 0  # names the rules by which the codes, words, tags and values were made
    traces: int = 0  # as in `Traces`


class ListNumbers(NamedTuple):
    """For each chunk: which training of which part put it in a list, or NO_TRAINING; and that list."""

    trainings: NDArray[np.uint32]
    lists: NDArray[np.uint16]

    def only(self, kept: Mask) -> "ListNumbers":
        return ListNumbers(self.trainings[kept], self.lists[kept])


Origins = NDArray[np.uint64]  # for each record, the locator of its content's first byte


class Whereabouts(NamedTuple):
    origins: Origins
    list_numbers: ListNumbers


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(IndexFrame).decode


def wants_index_frame(item: Item, items_in_slice: int = 0) -> bool:
    """Only a living record does, once all its chunks have their vectors.

    Those must be wide, or else outweigh the text in a slice that is large enough for its start to take time.
    """
    head, body = item.head, item.body
    if head.kind is not Kind.RECORD or head.job or head.purged or head.deleted or not (body and body.chunks):
        return False
    return head.chunks == len(body.chunks) and (
        all(len(c.vector or b"") >= 4 * LEAST_FRAMED_DIM for c in body.chunks)
        or (items_in_slice >= LARGE_SLICE_ITEMS and all(c.vector and len(c.vector) >= len(c.text) for c in body.chunks))
    )


def most_bytes(frame: IndexFrame, chunks: int) -> int:
    """That it takes in a segment."""
    parsed = len(frame.codes) + len(frame.words) + len(frame.tags) + len(frame.values)
    return _MOST_FIXED_BYTES + 8 * chunks + parsed + len(frame.detail)


def list_number_bytes(chunks: Any) -> Any:
    """Of one record or many."""
    return -(-chunks // _CHUNKS_A_BLOCK) * _LISTED.itemsize


def pack_index_frame(frame: IndexFrame, locators: Locators, origin: int, cipher: Cipher, nonce: bytes) -> bytes:
    """With blank list numbers."""
    frame.locators = array("I", [each - origin for each in locators]).tobytes()
    return b"".join((nonce, cipher.seal(nonce, _encode(frame), None), bytes(list_number_bytes(len(locators)))))


def unpack_index_frame(packed: bytes, chunks: int, cipher: Cipher) -> IndexFrame | None:
    """None if it is bad."""
    sealed = packed[NONCE_BYTES : -chunks // _CHUNKS_A_BLOCK * _LISTED.itemsize]
    try:
        return _decode(cipher.open(packed[:NONCE_BYTES], sealed, None)) if sealed else None
    except (InvalidTag, msgspec.DecodeError):
        return None


class IndexRegion:
    """Some index frames of one segment. `room` is the file from `at` to their end, and `slots` name them."""

    def __init__(self, room: bytes | bytearray, at: int, segment: int, slots: NDArray[np.void], cipher: Cipher) -> None:
        self._room, self._salt, self._cipher = room, at + segment * 0x9E3779B1, cipher
        self._chunks, self._starts = slots["number"].astype(np.intp), slots["offset"].astype(np.intp) - at
        self._blocks = -(-self._chunks // _CHUNKS_A_BLOCK)
        self._sealed_ends = self._starts + slots["length"] - self._blocks * _LISTED.itemsize

    def __len__(self) -> int:
        return len(self._chunks)

    @staticmethod
    def can_hold(slots: NDArray[np.void]) -> Mask:
        """Whether the range of each slot is long enough for what it says."""
        chunks = slots["number"]
        holds: Mask = (chunks > 0) & (chunks <= (slots["length"] // _LISTED.itemsize).astype(np.int64) * 2 - 4)
        return holds

    def opened(self) -> Messages:
        """Empty for each that is bad."""
        return self._cipher.open_all(bytes(self._room), self._starts, self._sealed_ends)

    def frames(self) -> list[IndexFrame | None]:
        """One by one, for verification. None for each that is bad."""
        ends = self._sealed_ends + self._blocks * _LISTED.itemsize
        packed = map(bytes(self._room).__getitem__, map(slice, self._starts.tolist(), ends.tolist()))
        return list(map(unpack_index_frame, packed, self._chunks.tolist(), repeat(self._cipher)))

    def _list_places(self) -> tuple[NDArray[np.intp], NDArray[np.uint32], NDArray[np.intp]]:
        """The offset of each block, what it calls its place, and the place of each chunk among the blocks' fours."""
        offsets, blocks = self._sealed_ends, self._blocks
        if blocks.max(initial=0) > 1:
            offsets = offsets.repeat(blocks) + spans(np.zeros_like(blocks), blocks) * _LISTED.itemsize
        places = (offsets + self._salt).astype(np.uint32)
        return offsets, places, spans((blocks.cumsum() - blocks) * _CHUNKS_A_BLOCK, self._chunks)

    def _checked(self, places: NDArray[np.uint32], blocks: NDArray[np.void]) -> NDArray[np.uint32]:
        return (
            places
            if self._cipher.digests
            else places + blocks.view(np.uint32).reshape(-1, 4)[:, 1:] @ _CHECKSUM_FACTORS
        )

    def list_numbers(self) -> ListNumbers:
        offsets, places, used = self._list_places()
        sealed, digests = at_any_byte(self._room, _LISTED.itemsize)[offsets].tobytes(), self._cipher.digests
        blocks = np.frombuffer(digests.open(sealed) if digests else sealed, _LISTED)
        trainings = (blocks["training"] * (blocks["place"] == self._checked(places, blocks))).repeat(_CHUNKS_A_BLOCK)
        return ListNumbers(trainings[used], blocks.view(np.uint64)[1::2].copy().view(np.uint16)[used])

    def set_list_numbers(self, numbers: ListNumbers) -> None:
        """In `room`. A block stays blank unless one training has placed all of its chunks."""
        offsets, places, chunks = self._list_places()
        blocks, lists = np.zeros(len(offsets), _LISTED), np.zeros(len(offsets) * _CHUNKS_A_BLOCK, np.uint16)
        lists[chunks], owners = numbers.lists, chunks // _CHUNKS_A_BLOCK
        blocks["lists"] = lists.reshape(-1, _CHUNKS_A_BLOCK)
        blocks["training"][owners] = numbers.trainings
        blocks["training"][owners[blocks["training"][owners] != numbers.trainings]] = NO_TRAINING
        blocks["place"] = self._checked(places, blocks)
        plain, digests = blocks.tobytes(), self._cipher.digests
        sealed = np.frombuffer(digests.seal(plain) if digests else plain, (np.void, _LISTED.itemsize)).copy()
        sealed[blocks["training"] == NO_TRAINING] = bytes(_LISTED.itemsize)
        at_any_byte(self._room, _LISTED.itemsize)[offsets] = sealed
