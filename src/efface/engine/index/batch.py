"""Flattens items into the arrays that the kernel takes, so that a whole batch costs one call."""

from collections.abc import Callable, Sequence

import msgspec

from efface.base.digests import DIGEST_BYTES
from efface.base.items import Body, Head, Kind, record_detail
from efface.engine.index.hits import encode_hit_lines, make_hit
from efface.engine.index.kernel import lib
from efface.engine.index.tags import label_tag, meta_tags
from efface.engine.index.terms import words

Entry = tuple[Head, Body, Sequence[int]]
MoreTags = Callable[[Head, Body], list[bytes]]


class Batch:
    """Items that have chunks, with distinct keys. If `resident`, their text and fine vectors stay in memory."""

    def __init__(self, entries: Sequence[Entry], dim: int, resident: bool, more_tags: MoreTags) -> None:
        self.keys = keys = b"".join([head.key for head, _, _ in entries])
        chunks = [chunk for _, body, _ in entries for chunk in body.chunks]
        locators = [locator for _, _, some in entries for locator in some]
        vectors = [chunk.vector for chunk in chunks if chunk.vector]
        self.rows = len(chunks)
        self.dim = dim or (len(vectors[0]) // 4 if vectors else 0)
        if set(map(len, vectors)) - {4 * self.dim} or self.dim > lib.MAX_DIM:
            raise ValueError(f"every vector of a slice must have the same size, of at most {lib.MAX_DIM} dimensions")
        if len(locators) != self.rows or len(keys) != DIGEST_BYTES * len(entries):
            raise ValueError("every item needs a digest as its key, and a locator for each chunk")

        tags = _tags(entries, more_tags)
        text = b"\xff".join([*[words(chunk.text) for chunk in chunks], b""])
        hits = _hit_lines(entries) if resident else b""
        self.arguments = (  # as `ix_add` takes them
            *(len(entries), self.rows, self.dim, keys),
            bytes([head.kind != Kind.RECORD for head, _, _ in entries]),
            [len(body.chunks) for _, body, _ in entries],
            *(b"".join(tags), [len(some) // DIGEST_BYTES for some in tags], locators),
            *(bytes([bool(chunk.vector) for chunk in chunks]), b"".join(vectors)),
            *(text, len(text), hits, len(hits)),
        )


def _hit_lines(entries: Sequence[Entry]) -> bytes:
    return encode_hit_lines(
        [
            make_hit(body.label, body.id, head.version, index, chunk.text)
            for head, body, _ in entries
            for index, chunk in enumerate(body.chunks)
        ]
    )


def _tags(entries: Sequence[Entry], more_tags: MoreTags) -> list[bytes]:
    by_meta = {b"{}": b"", b"": b""}
    tags = []
    for head, body, _ in entries:
        more = b"".join(more_tags(head, body))
        if head.kind != Kind.RECORD:
            tags.append(label_tag(body.label) + more)
            continue
        meta = record_detail(body.detail).meta
        if meta not in by_meta:
            by_meta[meta] = meta_tags(msgspec.json.decode(meta))
        tags.append(head.subjects + by_meta[meta] + more)
    return tags
