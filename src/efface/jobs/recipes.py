"""The built-in simulated workers. They are deterministic, and stand in for real models."""

import zlib
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from efface.items import Chunk

DEFAULT_DIM = 64
SUMMARY = "summary"
SUMMARY_BYTES = 8000


def embed(text: str, dim: int) -> bytes:
    """Each word adds or takes one, in a dimension that its hash chooses."""
    hashes = np.array([zlib.crc32(word.encode()) for word in text.casefold().split()], np.int64)
    total = np.bincount((hashes >> 1) % dim, (hashes & 1) * 2.0 - 1, dim)
    return _unit(total) or np.eye(1, dim, dtype="<f4").tobytes()


def summarise(records: Sequence[Sequence[Chunk]], artifacts: Sequence[Chunk]) -> Chunk:
    words = [word for chunks in records for word in _first_word(chunks)]
    words += [word for artifact in artifacts for word in artifact.text.split()]
    text = _cut(" ".join(dict.fromkeys(words)), SUMMARY_BYTES)
    groups = [vectors for chunks in (*records, *zip(artifacts)) if (vectors := _vectors(chunks))]
    if not groups:
        return Chunk(text)
    sizes = np.array([len(group) for group in groups])
    rows = np.frombuffer(b"".join([vector for group in groups for vector in group]), "<f4").reshape(sizes.sum(), -1)
    return Chunk(text, _unit(np.repeat(1 / sizes, sizes).astype(np.float32) @ rows))


def as_input(chunks: Sequence[Chunk]) -> Chunk:
    """A record as one input of a job: its chunks' texts, a line each, and the mean of their vectors."""
    vectors = _vectors(chunks)
    mean = np.frombuffer(b"".join(vectors), "<f4").reshape(len(vectors), -1).mean(0).tobytes() if vectors else None
    return Chunk("\n".join(chunk.text for chunk in chunks), mean)


def cut_to_fit(inputs: list[Chunk], limit_bytes: int) -> list[Chunk]:
    """The same list if its texts fit. Else the longest are cut to one length, which leaves the shorter ones whole."""
    sizes, room = sorted(len(given.text.encode()) for given in inputs), limit_bytes
    for at, size in enumerate(sizes):
        if size > (share := room // (len(sizes) - at)):
            return [Chunk(_cut(given.text, share), given.vector) for given in inputs]
        room -= size
    return inputs


def _cut(text: str, limit_bytes: int) -> str:
    return text.encode()[:limit_bytes].decode(errors="ignore")


def _vectors(chunks: Sequence[Chunk]) -> list[bytes]:
    return [chunk.vector for chunk in chunks if chunk.vector]


def _first_word(chunks: Sequence[Chunk]) -> list[str]:
    for chunk in chunks:
        if words := chunk.text.split(None, 1):
            return words[:1]
    return []


def _unit(total: NDArray[np.number]) -> bytes | None:
    length = float(np.linalg.norm(total))
    return (total / length).astype("<f4").tobytes() if length > 1e-6 else None
