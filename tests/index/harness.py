"""A writer and a reader on one arena, beside a plain model of what they should answer."""

import hashlib
import json
import math
import os
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any, TypeVar

import numpy as np

from efface.base.items import Body, Chunk, Head, Item, Kind, RecordDetail, encode_detail
from efface.engine.index.arena import create_arena
from efface.engine.index.reader import IndexReader, Query
from efface.engine.index.writer import IndexHeap, SliceIndex
from efface.engine.storage.frames import meta_of
from efface.engine.storage.reader import Reads, StoredChunk

T = TypeVar("T")


def digest(name: str) -> bytes:
    return hashlib.blake2b(name.encode(), digest_size=16).digest()


TENANT = digest("tenant")


def unit(vectors: Any) -> np.ndarray:
    vectors = np.asarray(vectors, np.float64)
    return (vectors / np.linalg.norm(vectors, axis=-1, keepdims=True)).astype(np.float32)


def clustered(rng: np.random.Generator, count: int, dim: int, noise: float = 1.0) -> np.ndarray:
    centres = np.random.default_rng(dim).standard_normal((64, dim))
    return unit(centres[rng.integers(64, size=count)] + noise * rng.standard_normal((count, dim)))


def record(id: str, *chunks: tuple[str, Any], subjects: Sequence[str] = ("u",), meta: Any = None) -> Item:
    detail = encode_detail(RecordDetail(list(subjects), [], json.dumps(meta or {}, sort_keys=True).encode()))
    head = Head(digest(id), Kind.RECORD, version=1, subjects=b"".join(map(digest, subjects)))
    return Item(head, Body(id, "chunk", [_chunk(*chunk) for chunk in chunks], detail))


def artifact(id: str, label: str, text: str, vector: Any = None, version: int = 1) -> Item:
    return Item(Head(digest(id), Kind.ARTIFACT, version=version), Body(id, label, [_chunk(text, vector)], b""))


def _chunk(text: str, vector: Any) -> Chunk:
    return Chunk(text, None if vector is None else np.asarray(vector, np.float32).tobytes())


def numbered(vectors: np.ndarray, start: int = 0) -> list[Item]:
    return [
        record(str(n), (f"row{n} common", vector), subjects=[f"u{n % 100}"]) for n, vector in enumerate(vectors, start)
    ]


async def at_once(work: Callable[[], T]) -> T:
    return work()


@dataclass
class Shelves:
    chunks: list[StoredChunk | None]
    reads: int = 0
    calls: int = 0
    is_cold: bool = False
    by_origin: dict[int, bytes] = field(default_factory=dict)

    def fetch(self, asked: Iterable[Reads], may_wait: bool) -> None:
        self.calls += 1
        for reads in asked if may_wait or not self.is_cold else ():
            reads.blocks = [b""] * len(reads.locators)

    def chunks_in(self, reads: Reads) -> list[StoredChunk | None]:
        self.reads += len(reads.locators)
        return [self.chunks[locator] for locator in reads.locators]

    def vectors_in(self, reads: Reads) -> list[bytes | None]:
        return [chunk and (chunk.vector or b"") for chunk in self.chunks_in(reads)]

    def chunk_at(self, reads: Reads, place: int) -> StoredChunk:
        return self.chunks[reads.locators[place]]

    def metas_in(self, reads: Reads) -> list[bytes | None]:
        return list(map(self.by_origin.get, reads.locators))

    def unwiped_buffers(self) -> int:
        return 0

    def vectors(self, locators: list[int]) -> list[bytes | None]:
        return [self.chunks[locator].vector for locator in locators]

    def put(self, item: Item) -> range:
        start, body = len(self.chunks), item.body
        for index, chunk in enumerate(body.chunks if body else []):
            self.chunks.append(StoredChunk(body.id, body.label, item.head.version, index, chunk.text, chunk.vector))
        self.by_origin[start] = meta_of(body.label, body.detail) if body else b""
        return range(start, len(self.chunks))


class Node:
    def __init__(self, memory_mb: int = 1024, run: Any = at_once, readers: int = 1, seed: bytes = b"") -> None:
        self.fd = create_arena(1, readers, memory_mb)
        os.pwrite(self.fd, seed, 24)
        self.shelves = Shelves([None])
        self.heap = IndexHeap(self.fd, 0, run)
        self.reader = IndexReader(self.fd, 0, self.shelves)
        self.index = self.heap.open(0, TENANT, "0/tenant", read=self.shelves.vectors)

    def add(self, items: Sequence[Item], index: SliceIndex | None = None) -> None:
        (index or self.index).add([(item, self.shelves.put(item)) for item in items])

    async def load(self, items: Sequence[Item], batch: int = 500) -> None:
        for start in range(0, len(items), batch):
            self.add(items[start : start + batch])
            while await self.index.maintain():
                pass

    def hide(self, *ids: object) -> None:
        self.index.hide([digest(str(id)) for id in ids])

    def search(self, vector: Any = None, shards: Sequence[int] = (0,), **fields: Any) -> list[dict[str, Any]]:
        reply, partial = self.reader.search([(shard, TENANT) for shard in shards], query(vector, **fields))
        assert not partial
        return json.loads(reply)

    def ids(self, vector: Any = None, **fields: Any) -> list[str]:
        return [hit.get("record") or hit["artifact"] for hit in self.search(vector, **fields)]

    def recall(
        self, vectors: np.ndarray, queries: np.ndarray, allowed: Any = True, k: int = 10, **fields: Any
    ) -> float:
        found = 0
        for vector in queries:
            scores = np.where(allowed, vectors.astype(np.float64) @ vector, -9)
            found += len(set(map(int, self.ids(vector, k=k, **fields))) & set(np.argsort(-scores)[:k].tolist()))
        return found / k / len(queries)

    def extents(self) -> Iterator[tuple[int, bytes]]:
        """Every page of the arena that exists."""
        end = 0
        while True:
            try:
                start = os.lseek(self.fd, end, os.SEEK_DATA)
            except OSError:
                return
            end = os.lseek(self.fd, start, os.SEEK_HOLE)
            yield start, os.pread(self.fd, end - start, start)

    def memory(self) -> bytes:
        return b"".join(data for _, data in self.extents())

    def close(self) -> None:
        self.heap.close()
        os.close(self.fd)


def query(vector: Any = None, **fields: Any) -> Query:
    return Query(None if vector is None else np.asarray(vector, np.float32).tobytes(), **fields)


def plain_bm25(texts: dict[str, str], words: str) -> dict[str, float]:
    counts = {id: Counter(text.split()) for id, text in texts.items()}
    mean = sum(count.total() for count in counts.values()) / len(counts)
    scores: Counter[str] = Counter()
    for word in set(words.split()):
        holders = [id for id, count in counts.items() if word in count]
        idf = math.log(1 + (len(counts) - len(holders) + 0.5) / (len(holders) + 0.5))
        for id in holders:
            times = counts[id][word]
            scores[id] += idf * times * 2.2 / (times + 1.2 * (0.25 + 0.75 * counts[id].total() / mean))
    return scores
