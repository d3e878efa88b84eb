"""Makes what the index takes of an item, from its body alone: once for all replicas, and for every later start."""

from collections.abc import Callable

import msgspec

from efface.base.items import Body, Head, Inputs, Item, Kind, record_detail
from efface.engine.index.kernel import SIGNS, ffi, lib, u32
from efface.engine.index.lanes import Code
from efface.engine.index.tags import label_tag, meta_tags
from efface.engine.index.terms import chunk_words

MoreTags = Callable[[Head, Body], list[bytes]]


def with_inputs(
    items: list[Item], more_tags: MoreTags, words_of: Callable[[list[str]], bytes] = chunk_words
) -> list[Item]:
    """Each item that has chunks then has its inputs. Raises ValueError unless their vectors are of one size."""
    lacking = [(at, body) for at, item in enumerate(items) if not item.inputs and (body := item.body) and body.chunks]
    if not lacking:
        return items
    vectors = [[chunk.vector for chunk in body.chunks if chunk.vector] for _, body in lacking]
    codes, code_bytes = _encode([vector for own in vectors for vector in own])
    done, start, by_meta = list(items), 0, {b"{}": b"", b"": b""}
    for (at, body), own in zip(lacking, vectors, strict=True):
        head, needs_detail = items[at].head, False
        if head.kind is Kind.RECORD:
            detail = record_detail(body.detail)
            if (tags := by_meta.get(detail.meta)) is None:
                tags = by_meta[detail.meta] = meta_tags(msgspec.json.decode(detail.meta))
            needs_detail = bool(detail.suggest or detail.unreported)
        else:
            tags = label_tag(body.label)
        if more := more_tags(head, body):
            tags += b"".join(more)
        end, words = start + len(own) * code_bytes, words_of([chunk.text for chunk in body.chunks])
        done[at], start = Item(head, body, Inputs(codes[start:end], words, tags, needs_detail)), end
    return done


def dim_of(vectors: list[bytes], dim: int = 0) -> int:
    """That of all these vectors, and of the slice if it has one yet."""
    sizes = set(map(len, vectors)) - {0}
    dim = dim or max(sizes, default=0) // 4
    if not sizes <= {4 * dim} or dim > lib.MAX_DIM:
        raise ValueError(f"every vector of a slice must have the same size, of at most {lib.MAX_DIM} dimensions")
    return dim


def _encode(vectors: list[bytes]) -> tuple[bytes, int]:
    code = Code.of(dim_of(vectors))
    codes = bytearray(4 * code.lines * len(vectors))
    lib.encode_rows(b"".join(vectors), len(vectors), *code, SIGNS, u32(codes), ffi.NULL)
    return bytes(codes), 4 * code.lines
