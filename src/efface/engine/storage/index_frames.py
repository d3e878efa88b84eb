"""An index frame holds all that a start needs of one record, so that its vectors need not be read.

It is made from that record alone, and is followed by the numbers of the lists that its chunks are in. Both lie in one
range that the record's last slot claims, so they are shredded and verified as its content is. Neither is ever the only
copy of anything: a record whose index frame is bad is loaded from its content. See journal/index-frames.md.
"""

from array import array
from collections.abc import Iterator
from functools import cache
from itertools import repeat
from operator import attrgetter
from typing import NamedTuple

import msgspec
import numpy as np
from cryptography.exceptions import InvalidTag
from msgspec import Struct
from numpy.typing import NDArray

from efface.base.items import Item, Kind
from efface.engine.heads import spans
from efface.engine.storage.cipher import NONCE_BYTES, Cipher, at_any_byte
from efface.engine.storage.frames import Locators, as_array
from efface.engine.storage.layout import Slots, ranges_of

LEAST_DIM = 128  # Narrower vectors are coded again about as quickly as a frame is read, which would be half as large.
NO_TRAINING = 0

# List numbers are sealed four at a time, as one block of the slots' cipher. A block names its own place, so that no two
# are alike, and one that is torn, blank or rotten is known by that.
_LISTED = np.dtype([("place", "<u4"), ("training", "<u4"), ("lists", "<u2", 4)])
_CHUNKS_A_BLOCK = 4
_MOST_FIXED_BYTES = 112  # the nonce, the tag, the first four fields, the others' lengths, and the rest of a block


class IndexFrame(Struct, array_like=True, gc=False):
    key: bytes  # with the seqno, ties the frame to its slot
    seqno: int
    version: int
    dim: int
    locators: bytes  # for each chunk, 32 bits: how far its locator is past that of the content's first byte
    codes: bytes
    words: bytes
    tags: bytes
    detail: bytes  # empty unless a start needs it


class ListNumbers(NamedTuple):
    """For each chunk: which training of which part put it in a list, or NO_TRAINING; and that list."""

    trainings: NDArray[np.uint32]
    lists: NDArray[np.uint16]


class Whereabouts(NamedTuple):
    origins: NDArray[np.uint64]  # for each record, the locator of its content's first byte
    list_numbers: ListNumbers | None


_vector_of = attrgetter("vector")
_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(IndexFrame).decode
_decode_all = msgspec.msgpack.Decoder(list[IndexFrame]).decode


def wants_index_frame(item: Item) -> bool:
    """Only a finished record with wide vectors does."""
    head, chunks = item.head, item.body.chunks if item.body else []
    if not chunks or len(chunks[0].vector or b"") < 4 * LEAST_DIM or head.kind is not Kind.RECORD:
        return False
    return not (head.job or head.purged) and head.chunks == len(chunks) and all(map(_vector_of, chunks))


def most_bytes(item: Item) -> int:
    """Of its index frame."""
    assert item.body and item.inputs
    inputs, detail = item.inputs, len(item.body.detail) if item.inputs.needs_detail else 0
    return _MOST_FIXED_BYTES + 12 * item.head.chunks + len(inputs.codes) + len(inputs.words) + len(inputs.tags) + detail


@cache
def blank_list_numbers(chunks: int) -> bytes:
    return bytes(-(-chunks // _CHUNKS_A_BLOCK) * _LISTED.itemsize)


def decode_frames(plain: list[bytes]) -> list[IndexFrame]:
    return _decode_all(as_array(plain))


def plain_index_frame(item: Item, locators: bytes) -> bytes:
    head, body, inputs = item.head, item.body, item.inputs
    assert body and inputs
    dim, detail = len(body.chunks[0].vector or b"") // 4, body.detail if inputs.needs_detail else b""
    return _encode(
        IndexFrame(head.key, head.seqno, head.version, dim, locators, inputs.codes, inputs.words, inputs.tags, detail)
    )


def pack_index_frame(item: Item, locators: Locators, origin: int, cipher: Cipher, nonce: bytes) -> bytes:
    """With blank list numbers."""
    plain = plain_index_frame(item, array("I", [each - origin for each in locators]).tobytes())
    return b"".join((nonce, cipher.seal(nonce, plain, None), blank_list_numbers(item.head.chunks)))


class IndexRegion:
    """Some index frames of one segment. `front` is the file up to their end, and `slots` are those that name them."""

    def __init__(self, front: bytes | bytearray, segment: int, slots: Slots, cipher: Cipher) -> None:
        self._front, self._segment, self._cipher = front, segment, cipher
        self._chunks = slots["number"].astype(np.intp)
        self._starts, ends = ranges_of(slots)
        self._blocks = -(-self._chunks // _CHUNKS_A_BLOCK)
        self._sealed_ends = ends - self._blocks * _LISTED.itemsize

    def __len__(self) -> int:
        return len(self._chunks)

    @staticmethod
    def can_hold(slots: Slots) -> NDArray[np.bool_]:
        """Whether the range of each slot is long enough for what it says."""
        chunks = slots["number"]
        holds: NDArray[np.bool_] = (chunks > 0) & (chunks <= slots["length"] // (NONCE_BYTES + _LISTED.itemsize))
        return holds

    def opened(self) -> list[bytes]:
        """Raises InvalidTag."""
        return list(map(self._cipher.open, *self._boxes(), repeat(None)))

    def frames(self) -> list[IndexFrame] | None:
        """None if any is bad."""
        try:
            return decode_frames(self.opened())
        except (InvalidTag, msgspec.DecodeError):
            return None

    def each_frame(self) -> list[IndexFrame | None]:
        return list(map(self._frame, *self._boxes()))

    def _boxes(self) -> tuple[list[bytes], Iterator[bytes]]:
        boxes = map(slice, (self._starts + NONCE_BYTES).tolist(), self._sealed_ends.tolist())
        nonces = at_any_byte(self._front, NONCE_BYTES)[self._starts].tolist()
        return nonces, map(bytes(self._front).__getitem__, boxes)

    def _frame(self, nonce: bytes, box: bytes) -> IndexFrame | None:
        try:
            return _decode(self._cipher.open(nonce, box, None))
        except (InvalidTag, msgspec.DecodeError):
            return None

    def _list_places(self) -> tuple[NDArray[np.intp], NDArray[np.uint32], NDArray[np.intp]]:
        """The offset of each block, what it calls its place, and the place of each chunk among the blocks' fours."""
        within = spans(np.zeros_like(self._blocks), self._blocks)
        offsets = self._sealed_ends.repeat(self._blocks) + within * _LISTED.itemsize
        places = (offsets + self._segment * 0x9E3779B1).astype(np.uint32)
        return offsets, places, spans((self._blocks.cumsum() - self._blocks) * _CHUNKS_A_BLOCK, self._chunks)

    def list_numbers(self) -> ListNumbers:
        offsets, places, chunks = self._list_places()
        sealed, digests = at_any_byte(self._front, _LISTED.itemsize)[offsets].tobytes(), self._cipher.digests
        blocks = np.frombuffer(digests.open(sealed) if digests else sealed, _LISTED)
        trainings = blocks["training"] * (blocks["place"] == places)
        return ListNumbers(trainings.take(chunks // _CHUNKS_A_BLOCK), blocks["lists"].ravel().take(chunks))

    def set_list_numbers(self, numbers: ListNumbers) -> None:
        """In `front`. A block stays blank unless one training has placed all of its chunks."""
        offsets, places, chunks = self._list_places()
        blocks, lists = np.zeros(len(offsets), _LISTED), np.zeros(len(offsets) * _CHUNKS_A_BLOCK, np.uint16)
        lists[chunks], owners = numbers.lists, chunks // _CHUNKS_A_BLOCK
        blocks["place"], blocks["lists"] = places, lists.reshape(-1, _CHUNKS_A_BLOCK)
        blocks["training"][owners] = numbers.trainings
        blocks["training"][owners[blocks["training"][owners] != numbers.trainings]] = NO_TRAINING
        plain, digests = blocks.tobytes(), self._cipher.digests
        sealed = np.frombuffer(digests.seal(plain) if digests else plain, (np.void, _LISTED.itemsize)).copy()
        sealed[blocks["training"] == NO_TRAINING] = bytes(_LISTED.itemsize)
        at_any_byte(self._front, _LISTED.itemsize)[offsets] = sealed
