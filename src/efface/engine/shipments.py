"""A shipment is many new records in the form in which a replica stores and indexes them, short only of being sealed.

The serving process packs it, the primary gives it its first seqno and number, and each replica takes it as columns,
with no object for a record or a chunk. It is only a short cut: whoever cannot take all of it as it is unpacks it, and
deals with its items as with any others. See journal/write-path.md.
"""

from collections.abc import Sequence
from itertools import chain, compress, islice, pairwise
from typing import TypeVar

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from efface.base.digests import DIGEST_BYTES
from efface.base.items import Body, Head, Inputs, Item, Kind
from efface.engine.heads import HEAD, Heads, Rows, keys_in, spans
from efface.engine.index.batch import RECORD, Batch, Fine
from efface.engine.index.terms import END
from efface.engine.storage import layout
from efface.engine.storage.cipher import NONCE_BYTES, Cipher, at_any_byte, tag_bytes_of
from efface.engine.storage.frames import PLACE_BITS, PREFIX_BYTES, first_block_of, plain_blocks
from efface.engine.storage.index_frames import plain_index_frame, wants_index_frame
from efface.engine.storage.parcels import Resealed, sealed_blocks, sealed_index_frames

Plain = TypeVar("Plain", bytes, memoryview)

_NO_SEQNO = (1 << 64) - 1  # takes the full width, so that the real one can be written over it
_NO_SEQNO_BYTES = _NO_SEQNO.to_bytes(8)
_FRAME_SEQNO_AT = 1 + 2 + DIGEST_BYTES + 1  # after the list's mark, the key with its own, and the number's
_VECTOR_FRONT = 12  # bytes by which a vector is looked for
# For each record: where its seqno is in the content, and how many bytes or things it has in the other columns.
_SIZES = np.dtype([(name, "u4") for name in ("seqno_at", "blocks", "index_frame", "codes", "words", "tags")])


class Shipment(Struct, array_like=True, frozen=True, gc=False):
    """Its records have distinct keys, and some chunks each."""

    head_fields: bytes
    subjects: bytes
    sizes: bytes
    content: bytes  # blocks
    block_sizes: bytes
    index_frames: bytes
    tag_bytes: int  # that sealing adds to a block, on which the locators depend
    locators: bytes  # from that of the record's first byte
    has_vector: bytes
    vectors_at: bytes  # in the content
    dim: int
    codes: bytes
    words: bytes
    tags: bytes  # each record's begin with its subjects
    hits: bytes
    details: list[tuple[bytes, bytes]]  # the key and detail of each record with phrases
    version: int
    seqno: int = 0  # of the first record, as is the number
    number: int = 0

    def __len__(self) -> int:
        return len(self.head_fields) // HEAD.itemsize

    @property
    def nbytes(self) -> int:
        return sum(map(len, (self.content, self.index_frames, self.codes, self.words, self.tags, self.hits)))

    def keys(self) -> list[bytes]:
        keys: list[bytes] = np.frombuffer(self.head_fields, HEAD)["key"].tolist()
        return keys

    def heads(self) -> Heads:
        fields, places = np.frombuffer(self.head_fields, HEAD).copy(), np.arange(len(self), dtype=np.uint64)
        fields["seqno"], fields["number"] = places + self.seqno, places + self.number
        return Heads(fields, keys_in(self.subjects))

    def sealed(self, heads: Heads, cipher: Cipher) -> Resealed:
        sizes, block_sizes = np.frombuffer(self.sizes, _SIZES), np.frombuffer(self.block_sizes, np.uint32)
        seqnos, indexed = heads.fields["seqno"], sizes["index_frame"] != 0
        blocks = _cut(_with_seqnos(self.content, sizes["seqno_at"], seqnos), block_sizes)
        lengths = np.add.reduceat(block_sizes + (PREFIX_BYTES + cipher.tag_bytes), _starts(sizes["blocks"]))
        frames, frame_lengths = b"", np.zeros(len(heads), np.intp)
        if self.index_frames:
            theirs, chunks = sizes["index_frame"][indexed], heads.fields["chunks"][indexed]
            plain = _with_seqnos(self.index_frames, _starts(theirs) + _FRAME_SEQNO_AT, seqnos[indexed])
            frames, blank_bytes = sealed_index_frames(_cut(plain, theirs), chunks, cipher)
            frame_lengths[indexed] = theirs + blank_bytes + (NONCE_BYTES + cipher.tag_bytes)
        slots = layout.slots_of(heads, lengths, frame_lengths)
        return Resealed(heads, [], slots, sealed_blocks(blocks, cipher), frames)

    def batch(self, heads: Heads, origins: NDArray[np.uint64], dim: int, is_resident: bool) -> Batch:
        """For an index whose vectors have `dim` dimensions, if it has any."""
        if dim and self.dim not in (0, dim):
            raise ValueError("every vector of a slice must have the same size")
        chunks = heads.fields["chunks"].astype(np.uint32)
        locators = origins.repeat(chunks) + np.frombuffer(self.locators, np.uint32)
        tag_counts, fine = np.frombuffer(self.sizes, _SIZES)["tags"] // DIGEST_BYTES, None
        if is_resident:
            starts = np.frombuffer(self.vectors_at, np.uint32)
            fine = Fine(_gathered(self.content, starts, 4 * self.dim), len(starts), self.hits)
        return Batch(
            *(heads.keys.tobytes(), bytes([RECORD]) * len(heads), chunks, self.tags, tag_counts),
            *(locators, self.has_vector, self.words + END, self.codes, dim or self.dim),
            fine,
        )

    def items(self) -> list[Item]:
        sizes, heads, needing = np.frombuffer(self.sizes, _SIZES), self.heads(), dict(self.details)
        blocks = iter(_cut(self.content, np.frombuffer(self.block_sizes, np.uint32)))
        columns = (
            *(heads.fields["seqno"].tolist(), heads.fields["number"].tolist(), sizes["blocks"].tolist()),
            _cut(self.subjects, heads.fields["subjects"].astype(np.intp) * DIGEST_BYTES),
            *(_cut(getattr(self, name), sizes[name]) for name in ("codes", "words", "tags")),
        )
        items = []
        for seqno, number, count, subjects, codes, words, tags in zip(*columns, strict=True):
            one = first_block_of(list(islice(blocks, count)))
            head = Head(one.key, Kind.RECORD, seqno, self.version, number, subjects, b"", one.chunk_count, one.job)
            inputs = Inputs(codes, words, tags[len(subjects) :], one.key in needing)
            items.append(Item(head, Body(one.id or "", one.label, one.chunks, one.detail), inputs))
        return items


def pack(drafts: Sequence[Item], version: int, is_encrypted: bool) -> Shipment | None:
    """Of parsed records. None in the rare case that a vector cannot be told from the text before it."""
    blocks: list[bytes] = []
    chunks_by_block: list[int] = []
    items, bodies, inputs, sizes, at = [], [], [], [], 0
    for draft in drafts:
        head, body, its = draft.head, draft.body, draft.inputs
        assert body and its
        head = Head(head.key, head.kind, _NO_SEQNO, version, 0, head.subjects, b"", head.chunks, head.job)
        items.append(item := Item(head, body, its))
        own, counts = plain_blocks(item)
        seqno_at, tags = at + own[0].rindex(_NO_SEQNO_BYTES), len(head.subjects) + len(its.tags)
        sizes.append((seqno_at, len(own), 0, len(its.codes), len(its.words), tags))
        bodies.append(body)
        inputs.append(its)
        blocks += own
        chunks_by_block += counts
        at += sum(map(len, own))
    heads, table = Heads.of([item.head for item in items]), np.array(sizes, _SIZES)
    content, block_sizes = b"".join(blocks), np.fromiter(map(len, blocks), np.uint32, len(blocks))
    vectors, fine = [chunk.vector for body in bodies for chunk in body.chunks], Fine.of((each, 0) for each in bodies)
    if (starts := _places_of(list(filter(None, vectors)), content, fine.vectors)) is None:
        return None
    tag_bytes = tag_bytes_of(is_encrypted)
    locators = _locators(block_sizes + (PREFIX_BYTES + tag_bytes), table["blocks"], np.array(chunks_by_block))
    indexed, frames = list(map(wants_index_frame, items)), []
    if any(indexed):
        each = _cut(locators, heads.fields["chunks"] * 4)
        frames = list(map(plain_index_frame, compress(items, indexed), compress(each, indexed)))
        table["index_frame"][indexed] = list(map(len, frames))
    return Shipment(
        *(heads.fields.tobytes(), heads.subjects.tobytes(), table.tobytes(), content, block_sizes.tobytes()),
        *(b"".join(frames), tag_bytes, locators, bytes(map(bool, vectors)), starts.tobytes()),
        len(fine.vectors) // (4 * len(starts) or 1),
        *(b"".join([its.codes for its in inputs]), b"".join([its.words for its in inputs])),
        b"".join(
            chain.from_iterable(zip([item.head.subjects for item in items], [its.tags for its in inputs], strict=True))
        ),
        fine.hits,
        [
            (item.head.key, body.detail)
            for item, body, its in zip(items, bodies, inputs, strict=True)
            if its.needs_detail
        ],
        version,
    )


def _locators(sealed_sizes: Rows, blocks_by_record: Rows, chunks_by_block: Rows) -> bytes:
    offsets = _starts(sealed_sizes)
    offsets -= offsets.take(_starts(blocks_by_record)).repeat(blocks_by_record)
    return spans(offsets << PLACE_BITS, chunks_by_block).astype(np.uint32).tobytes()


def _places_of(vectors: list[bytes], content: bytes, joined: bytes) -> NDArray[np.uint32] | None:
    """Of vectors that lie in the content in this order. Any copy of one will do."""
    places, end, find, size = [], 0, content.find, len(vectors[0]) if vectors else 0
    mark = msgspec.msgpack.encode(bytes(size))[:-size]  # that comes before each
    for vector in vectors:
        places.append(start := find(mark + vector[:_VECTOR_FRONT], end) + len(mark))
        end = start + size
    starts = np.array(places, np.int64).clip(0, len(content) - size).astype(np.uint32)
    return starts if _gathered(content, starts, size) == joined else None


def _gathered(content: bytes, starts: Rows, size: int) -> bytes:
    return at_any_byte(content, size)[starts].tobytes() if len(starts) else b""


def _starts(sizes: Rows) -> NDArray[np.intp]:
    starts: NDArray[np.intp] = sizes.cumsum(dtype=np.intp) - sizes
    return starts


def _cut(joined: Plain, sizes: Rows) -> list[Plain]:
    return [joined[start:end] for start, end in pairwise([0, *sizes.cumsum().tolist()])]


def _with_seqnos(plain: bytes, places: Rows, seqnos: Rows) -> memoryview:
    patched = bytearray(plain)
    at_any_byte(patched, 8)[places] = seqnos.astype(">u8").view("V8")
    return memoryview(patched)
