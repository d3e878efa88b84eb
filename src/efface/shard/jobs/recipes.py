"""The built-in simulated workers. They are deterministic, and stand in for real models."""

import zlib
from collections.abc import Iterable, Sequence
from sys import intern

import numpy as np
from numpy.typing import NDArray

from efface.base.items import Chunk
from efface.engine.view import Content
from efface.shard.jobs.calls import Input

DEFAULT_DIM = 64
SUMMARY = "summary"
SUMMARY_BYTES = 8000
PROBE_TEXT = "This text checks that the worker is sound. Its result is not kept."


def embed(text: str, dim: int) -> bytes:
    """Each word adds or takes one, in a dimension that its hash chooses."""
    hashes = np.array([zlib.crc32(word.encode()) for word in text.casefold().split()], np.int64)
    total = np.bincount((hashes >> 1) % dim, (hashes & 1) * 2.0 - 1, dim)
    return _unit(total) or np.eye(1, dim, dtype="<f4").tobytes()


def probe(dim: int) -> Input:
    """An input that holds nobody's data, with a vector unless `dim` is 0."""
    return Input(0, PROBE_TEXT, embed(PROBE_TEXT, dim) if dim else None, 0, label="probe")


def summarise(inputs: Sequence[Input]) -> Chunk:
    """The first word of each record and all the words of each artifact, and the direction of their vectors."""
    words: dict[str, None] = {}
    if {one.label for one in inputs} == {"chunk"}:
        words = dict.fromkeys([found[0] for one in inputs if (found := one.text.split(None, 1))])
    else:
        for one in inputs:
            words |= dict.fromkeys(one.text.split(None, 1)[:1] if one.label == "chunk" else one.text.split())
            if 2 * len(words) > SUMMARY_BYTES:
                break
    rows = [one.vector for one in inputs if one.vector]
    return Chunk(_cut(" ".join(words), SUMMARY_BYTES), _unit(_matrix(rows).sum(0)) if rows else None)


def as_inputs(contents: Sequence[Content], text_bytes: int) -> list[Input]:
    """Each item as one input of a job: its chunks' texts, a line each, and the mean of their vectors."""
    texts = ["\n".join([chunk.text for chunk in one.chunks]) for one in contents]
    sizes = [len(text) if text.isascii() else len(text.encode()) for text in texts]
    if max(sizes, default=0) > text_bytes:
        texts = [_cut(text, text_bytes) for text in texts]
    made = zip(contents, texts, _means([one.chunks for one in contents]), sizes, strict=True)
    return [Input(one.version, text, mean, size, one.id or "", intern(one.label)) for one, text, mean, size in made]


def fair_share(sizes: Iterable[int], limit_bytes: int) -> int | None:
    """The length to cut the longest texts to, which leaves the shorter ones whole. None if all fit."""
    ordered, room = sorted(sizes), limit_bytes
    for at, size in enumerate(ordered):
        if size > (share := room // (len(ordered) - at)):
            return share
        room -= size
    return None


def _means(items: Sequence[Sequence[Chunk]]) -> list[bytes | None]:
    """Items with equally many vectors are done in one operation."""
    means: list[bytes | None] = [None] * len(items)
    alike: dict[int, tuple[list[int], list[bytes]]] = {}
    for at, chunks in enumerate(items):
        if vectors := [chunk.vector for chunk in chunks if chunk.vector]:
            places, rows = alike.get(len(vectors)) or alike.setdefault(len(vectors), ([], []))
            places.append(at)
            rows += vectors
    for count, (places, rows) in alike.items():
        totals = _matrix(rows).reshape(len(places), count, -1).sum(1)
        totals /= count
        for at, mean in zip(places, totals.view(f"V{len(rows[0])}")[:, 0].tolist(), strict=True):
            means[at] = mean
    return means


def _matrix(vectors: list[bytes]) -> NDArray[np.float32]:
    return np.frombuffer(b"".join(vectors), "<f4").reshape(len(vectors), -1)


def _cut(text: str, limit_bytes: int) -> str:
    return text if 4 * len(text) <= limit_bytes else text.encode()[:limit_bytes].decode(errors="ignore")


def _unit(total: NDArray[np.number]) -> bytes | None:
    length = float(np.linalg.norm(total))
    return (total / length).astype("<f4").tobytes() if length > 1e-6 else None
