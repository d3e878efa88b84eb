"""Makes what the index takes of an item, from its body alone: once when it is written, and for every later start."""

import unicodedata
from collections.abc import Callable, Sequence
from functools import cache
from zlib import crc32

import msgspec

from efface.base.items import Body, Head, Kind, RecordDetail, record_detail
from efface.base.languages import STEMS_VERSION
from efface.engine.index.kernel import SIGNS, lib, u32
from efface.engine.index.lanes import Code
from efface.engine.index.tags import ARTIFACT_TAG, label_tag, meta_terms
from efface.engine.index.terms import Parsed, chunk_words
from efface.engine.storage.frames import meta_of
from efface.engine.storage.index_frames import IndexFrame

MoreTags = Callable[[Head, Body], list[bytes]]

# Raise this with any change to an item's codes, words or tags. Stored frames of another number are made again.
_RULES = 7


@cache
def parser_of(language: str) -> int:
    return crc32(f"{_RULES} {unicodedata.unidata_version} {language and language + STEMS_VERSION}".encode())


def is_needed_at_start(detail: RecordDetail) -> bool:
    has_work = detail.unreported or detail.pending or detail.redactor or detail.revived or detail.awaits_text
    return bool(has_work or detail.cascade or detail.suggest or detail.birth or detail.life)


def _encoded(vectors: list[bytes], dim: int) -> tuple[int, int, bytes]:
    """Their dimensions, the bytes of each one's code, and all the codes."""
    sizes = set(map(len, vectors))
    dim = dim or max(sizes, default=0) // 4
    if not sizes <= {4 * dim} or dim > lib.MAX_DIM:
        raise ValueError(f"every vector of a slice must have the same size, of at most {lib.MAX_DIM} dimensions")
    code = Code.of(dim)
    encoded = bytearray((code_bytes := 4 * code.lines) * len(vectors))
    lib.encode_rows(b"".join(vectors), len(vectors), dim, code.bits, SIGNS, u32(encoded))
    return dim, code_bytes, bytes(encoded)


def recoded(frame: IndexFrame, body: Body, dim: int) -> IndexFrame:
    """For a body that differs from the frame's only in its vectors."""
    dim, _, codes = _encoded([chunk.vector for chunk in body.chunks if chunk.vector], dim)
    return msgspec.structs.replace(frame, dim=dim if codes else 0, codes=codes)


def frames_of(
    items: Sequence[tuple[Head, Body]], dim: int, more_tags: MoreTags, parsed: Parsed, language: str
) -> list[IndexFrame]:
    """Of items that have chunks. They lack their locators. `dim` is the slice's, if it has one yet."""
    vectors = [[chunk.vector for chunk in body.chunks if chunk.vector] for _, body in items]
    dim, code_bytes, codes = _encoded([vector for own in vectors for vector in own], dim)
    frames, end, by_meta = [], 0, dict.fromkeys([b"{}", b""], (b"", b""))
    for (head, body), own in zip(items, vectors, strict=True):
        kept = b""
        if head.kind is Kind.RECORD:
            detail = record_detail(body.detail)
            meta, tags = detail.meta, b""
            if is_needed_at_start(detail):
                kept = body.detail
        else:
            meta, tags = meta_of(body.label, body.detail), label_tag(body.label) + ARTIFACT_TAG
        if meta not in by_meta:
            of_meta, values = meta_terms(msgspec.json.decode(meta))
            by_meta[meta] = b"".join(of_meta), b"\0".join([*values, b""])
        tags += by_meta[meta][0]
        if more := more_tags(head, body):
            tags += b"".join(more)
        start, end, words = (
            end,
            end + len(own) * code_bytes,
            chunk_words([chunk.text for chunk in body.chunks], parsed, language),
        )
        model_at = model if isinstance(model := body.chunks[0].model, int) else model.model_at
        parts = codes[start:end], words, tags, kept, by_meta[meta][1], model_at, parser_of(language)
        frames.append(IndexFrame(head.key, head.seqno, head.version, dim if own else 0, b"", *parts))
    return frames
