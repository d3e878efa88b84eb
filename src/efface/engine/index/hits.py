"""A hit as clients see it. It is encoded once, without its score, which is spliced in for each reply."""

from collections.abc import Iterable

import msgspec
from msgspec import Struct

RECORD_LABEL = "chunk"
BEFORE_META = b"\t"  # In memory, a record's last hit is followed by this and its `meta`. Compact JSON holds no tab.


class ChunkHit(Struct, tag_field="kind", tag=RECORD_LABEL, gc=False, omit_defaults=True):
    record: str
    chunk: int
    text: str
    revision: int | None = None


class ArtifactHit(Struct, gc=False):
    kind: str
    artifact: str
    version: int
    text: str


def make_hit(label: str, id: str, version: int, index: int, text: str, revision: int | None) -> ChunkHit | ArtifactHit:
    return ChunkHit(id, index, text, revision) if label == RECORD_LABEL else ArtifactHit(label, id, version, text)


_encoder = msgspec.json.Encoder()
encode_hit = _encoder.encode
encode_hit_lines = _encoder.encode_lines


def with_meta(hit: bytes, meta: bytes) -> bytes:
    return b'%b,"meta":%b}' % (hit[:-1], meta) if meta else hit


def item_of(hit: bytes) -> bytes:
    """What all hits of one item begin with."""
    return hit.partition(b',"chunk":')[0]


def encode_reply(scored: Iterable[tuple[float, bytes]]) -> bytes:
    return b"[%b]" % b",".join([b'%b,"score":%.6f}' % (hit[:-1], score) for score, hit in scored])
