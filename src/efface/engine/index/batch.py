"""Flattens items, or their index frames, into the arrays that the kernel takes, so that a batch costs a few calls."""

from collections.abc import Iterable, Iterator, Sequence

import numpy as np
from msgspec import Struct

from efface.base.digests import DIGEST_BYTES
from efface.base.items import Body, Item, Kind
from efface.engine.heads import Heads, keys_in
from efface.engine.index.hits import RECORD_LABEL, ArtifactHit, ChunkHit, encode_hit_lines
from efface.engine.index.inputs import dim_of
from efface.engine.index.kernel import Array
from efface.engine.index.lanes import Code
from efface.engine.index.terms import END, END_OF_CHUNK
from efface.engine.storage.index_frames import IndexFrame

Entry = tuple[Item, Sequence[int]]  # with the locators of its chunks

RECORD, ARTIFACT = 1, 2  # a live row's byte; a dead one's is 0
ANY_KIND = RECORD | ARTIFACT

_MOST_ROWS, _MOST_WORD_BYTES = 4096, 2 << 20  # This keeps the working memory in the cache, and every run small.
_COUNTED_BY_NUMPY = 4096


class Fine(Struct, gc=False):
    """What the rows of some items keep in memory while there is room."""

    vectors: bytes
    vector_count: int
    hits: bytes  # a line for each row

    @classmethod
    def of(cls, bodies: Iterable[tuple[Body, int]]) -> "Fine":
        """From each body and its version."""
        vectors: list[bytes] = []
        hits: list[ChunkHit | ArtifactHit] = []
        for body, version in bodies:
            id_, label = body.id, body.label
            vectors += [chunk.vector for chunk in body.chunks if chunk.vector]
            if label == RECORD_LABEL:
                hits += [ChunkHit(id_, index, chunk.text) for index, chunk in enumerate(body.chunks)]
            else:
                hits += [ArtifactHit(label, id_, version, chunk.text) for chunk in body.chunks]
        return cls(b"".join(vectors), len(vectors), encode_hit_lines(hits))


class Batch(Struct, gc=False):
    """Items with distinct keys, each with some chunks."""

    keys: bytes
    kinds: bytes
    chunk_counts: Array
    tags: bytes
    tag_counts: Array
    locators: Array  # from here on, for each row
    has_vector: bytes
    words: bytes
    codes: bytes  # of the rows that have a vector
    dim: int
    fine: Fine | None = None
    items: int = 0
    rows: int = 0
    vector_count: int = 0
    most_postings: int = 0

    def __post_init__(self) -> None:
        """The kernel trusts these sizes."""
        self.items, self.rows, self.vector_count = len(self.kinds), len(self.has_vector), self.has_vector.count(1)
        words = self.words
        if len(words) < _COUNTED_BY_NUMPY:
            zeros, ends = words.count(0), words.count(END_OF_CHUNK)
        else:
            letters = np.frombuffer(words, np.uint8)
            zeros, ends = len(words) - int(np.count_nonzero(letters)), int(np.count_nonzero(letters == END_OF_CHUNK))
        self.most_postings = zeros + len(self.tags) // DIGEST_BYTES
        if len(self.locators) != self.rows or len(self.keys) != DIGEST_BYTES * self.items:
            raise ValueError("every item needs a digest as its key, and a locator for each chunk")
        if ends != self.rows or len(self.codes) != 4 * Code.of(self.dim).lines * self.vector_count:
            raise ValueError("an item's inputs were not made from its body")

    @classmethod
    def of_frames(cls, heads: Heads, frames: list[IndexFrame], origins: Array) -> "Batch":
        tags = [each.tags for each in frames]
        counts, all_tags = heads.fields["subjects"].astype(np.uint32), heads.subjects
        if any(tags):
            more = np.fromiter(map(len, tags), np.uint32, len(tags)) // DIGEST_BYTES
            all_tags = np.insert(all_tags, counts.cumsum(dtype=np.intp).repeat(more), keys_in(b"".join(tags)))
            counts += more
        chunk_counts = heads.fields["chunks"].astype(np.uint32)
        locators = origins.repeat(chunk_counts) + np.frombuffer(b"".join([each.locators for each in frames]), np.uint32)
        return cls(
            *(heads.keys.tobytes(), bytes([RECORD]) * len(frames), chunk_counts, all_tags.tobytes(), counts),
            *(
                locators.view(np.uint64),
                b"\1" * int(chunk_counts.sum()),
                b"".join([each.words for each in frames] + [END]),
            ),
            *(b"".join([each.codes for each in frames]), frames[0].dim),
        )


def next_batch(entries: Iterator[Entry], dim: int, is_resident: bool) -> Batch | None:
    """Takes entries that have their inputs, until it is full."""
    keys, kinds, chunk_counts, tags, words, codes = [], [], [], [], [], []
    bodies: list[tuple[Body, int]] = []
    locators: list[int] = []
    word_bytes, record = 0, Kind.RECORD
    for item, its_locators in entries:
        head, body, inputs = item.head, item.body, item.inputs
        assert body and inputs
        is_record = head.kind is record
        keys.append(head.key)
        kinds.append(RECORD if is_record else ARTIFACT)
        chunk_counts.append(len(body.chunks))
        tags.append(head.subjects + inputs.tags if is_record else inputs.tags)
        words.append(inputs.words)
        codes.append(inputs.codes)
        bodies.append((body, head.version))
        locators += its_locators
        word_bytes += len(inputs.words)
        if len(locators) >= _MOST_ROWS or word_bytes >= _MOST_WORD_BYTES:
            break
    if not keys:
        return None
    vectors = [chunk.vector or b"" for body, _ in bodies for chunk in body.chunks]
    tag_counts = np.array([len(own) // DIGEST_BYTES for own in tags])
    return Batch(
        *(b"".join(keys), bytes(kinds), np.array(chunk_counts, np.uint32), b"".join(tags), tag_counts),
        *(
            np.array(locators, np.uint64),
            bytes(map(bool, vectors)),
            b"".join([*words, END]),
            b"".join(codes),
            dim_of(vectors, dim),
        ),
        Fine.of(bodies) if is_resident else None,
    )
