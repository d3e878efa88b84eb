"""What a search asks, and what one node contributes to its answer. Both can cross the network."""

from typing import Any

from msgspec import Struct


class Query(Struct, array_like=True):
    vector: bytes | None = None  # little-endian float32 of length 1
    text: str | None = None
    k: int = 10
    candidates: int = 100
    kinds: list[str] | None = None
    subject: bytes | None = None  # a digest
    meta: dict[str, Any] | None = None


class Matches(Struct, array_like=True):
    """One slice's best keyword matches, with what is needed to score them again under a whole tenant's statistics."""

    rows: int
    words: int
    rows_by_term: list[int]
    hits: list[bytes]  # JSON objects with no score
    counts: bytes  # uint32, for each hit: its length in words, then how often it holds each term


class Gathered(Struct, array_like=True):
    nearest: list[tuple[float, bytes]]  # cosine, and a JSON object with no score
    matches: list[Matches]
    partial: bool
