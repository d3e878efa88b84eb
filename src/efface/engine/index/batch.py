"""Flattens items into the arrays that the kernel takes, so that a whole batch costs a few calls."""

from collections.abc import Callable, Iterator, Mapping, Sequence

import msgspec

from efface.base.digests import DIGEST_BYTES
from efface.base.items import Body, Head, Item, Kind, record_detail
from efface.engine.index.hits import RECORD_LABEL, ArtifactHit, ChunkHit, encode_hit_lines
from efface.engine.index.kernel import lib
from efface.engine.index.tags import label_tag, meta_tags
from efface.engine.index.terms import batch_words

Entry = tuple[Item, Sequence[int]]  # with the locators of its chunks
MoreTags = Callable[[Head, Body], list[bytes]]

RECORD, ARTIFACT = 1, 2  # a live row's byte; a dead one's is 0
ANY_KIND = RECORD | ARTIFACT

_MOST_ROWS, _MOST_TEXT_CHARS = 4096, 2 << 20  # This keeps the working memory in the cache, and every run small.


class Batch:
    """Takes entries with distinct keys until it is full. If `resident`, their text and fine vectors stay in memory."""

    __slots__ = (
        *(
            "chunk_counts",
            "dim",
            "has_vector",
            "hits",
            "is_full",
            "items",
            "keys",
            "kinds",
            "locators",
            "most_postings",
        ),
        *("rowless", "rows", "tag_counts", "tags", "vector_count", "vectors", "words"),
    )

    def __init__(
        self, entries: Iterator[Entry], dim: int, resident: bool, more_tags: MoreTags, parsed: Mapping[str, bytes]
    ) -> None:
        keys, kinds, chunk_counts, tags, tag_counts, texts, vectors = [], [], [], [], [], [], []
        hits: list[ChunkHit | ArtifactHit] = []
        self.locators: list[int] = []
        self.rowless: list[Item] = []
        self.is_full, chars, by_meta = False, 0, {b"{}": b"", b"": b""}
        record = Kind.RECORD
        for item, locators in entries:
            head, body = item.head, item.body
            if body is None or not body.chunks:
                self.rowless.append(item)
                continue
            id_, label, revision, index = body.id, body.label, body.revision, 0
            is_chunk = label == RECORD_LABEL
            for chunk in body.chunks:
                texts.append(text := chunk.text)
                vectors.append(chunk.vector or b"")
                if resident:
                    hits.append(
                        ChunkHit(id_, index, text, revision)
                        if is_chunk
                        else ArtifactHit(label, id_, head.version, text)
                    )
                chars, index = chars + len(text), index + 1
            if head.kind is record:
                if (meta := record_detail(body.detail).meta) not in by_meta:
                    by_meta[meta] = meta_tags(msgspec.json.decode(meta))
                own = head.subjects + by_meta[meta]
                kinds.append(RECORD)
            else:
                own = label_tag(label)
                kinds.append(ARTIFACT)
            if more := more_tags(head, body):
                own += b"".join(more)
            keys.append(head.key)
            tags.append(own)
            tag_counts.append(len(own) // DIGEST_BYTES)
            chunk_counts.append(index)
            self.locators += locators
            if len(texts) >= _MOST_ROWS or chars >= _MOST_TEXT_CHARS:
                self.is_full = True
                break

        self.items, self.rows, self.keys, self.kinds = len(keys), len(texts), b"".join(keys), bytes(kinds)
        sizes = set(map(len, vectors))
        self.dim = dim or max(sizes, default=0) // 4
        if not sizes <= {0, 4 * self.dim} or self.dim > lib.MAX_DIM:
            raise ValueError(f"every vector of a slice must have the same size, of at most {lib.MAX_DIM} dimensions")
        if len(self.locators) != self.rows or len(self.keys) != DIGEST_BYTES * self.items:
            raise ValueError("every item needs a digest as its key, and a locator for each chunk")
        self.has_vector = bytes(map(bool, vectors)) if 0 in sizes else b"\1" * self.rows
        self.vector_count, self.vectors = self.has_vector.count(1), b"".join(vectors)
        self.chunk_counts, self.tags, self.tag_counts = chunk_counts, b"".join(tags), tag_counts
        self.words, self.hits = batch_words(texts, parsed), encode_hit_lines(hits)
        self.most_postings = self.words.count(0) + len(self.tags) // DIGEST_BYTES
