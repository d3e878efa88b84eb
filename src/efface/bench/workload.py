"""The reference workload, as a pure function of a seed.

Any process can make any block of records without the rest, and always gets the same bytes. Records are numbered
across all tenants; a record's id, which is also the first word of each of its chunks, is `MARK` and that number in
eight hex digits. No other word contains `MARK`, so a reply can be scanned for records without parsing it.
"""

from collections.abc import Callable, Iterator
from dataclasses import astuple, dataclass
from enum import IntEnum
from functools import cache, cached_property
from typing import Any, ClassVar

import numpy as np
from numpy.typing import NDArray

Ints = NDArray[np.int64]
Vectors = NDArray[np.float32]
Letters = NDArray[np.uint8]

CHUNKS_PER_RECORD = 4
RECORDS_PER_BLOCK = 250
LARGEST_SHARE = 0.1  # Of all data, at least. Zipf sizes alone give the largest of over 12,000 tenants less.

MARK = b"z"
ID_DIGITS = 8
VOCABULARY = 30_000
WORD_BYTES = 7  # A space and three syllables.
WORDS_PER_QUERY = 3
STOP_WORDS = 100  # The commonest words fill texts, but nobody searches for them.

THEMES = 64
TOPICS = 4096
TOPIC_SPREAD = 0.7  # Each spread is relative to that of the themes.
RECORD_SPREAD = 1.0
CHUNK_SPREAD = 0.7

_HEX = np.frombuffer(b"0123456789abcdef", np.uint8)


class Stream(IntEnum):
    """Independent random streams under one seed."""

    SPACE = 1
    WORDS = 2
    BLOCK = 3
    OWNERS = 4
    SUMMARIES = 5
    QUERIES = 6
    VICTIMS = 7
    WRITES = 8
    SAMPLES = 9


@dataclass(frozen=True)
class Records:
    """Some records of one tenant. Row `i` of `vectors` and `texts` is a chunk of record `i // CHUNKS_PER_RECORD`."""

    tenant: int
    numbers: Ints
    vectors: Vectors
    texts: Letters
    metas: list[dict[str, Any]] | None = None  # For each record.

    def text(self, row: int) -> str:
        return bytes(self.texts[row]).decode().rstrip()


@dataclass(frozen=True)
class Workload:
    """Tenant 0 is the largest. Tenant `t` owns the records numbered from `starts[t]` up to `starts[t + 1]`."""

    chunks: int = 4_000_000
    tenants: int = 1000
    dim: int = 64
    seed: int = 1
    words: int = 16  # In each chunk, after the record's id: 121 bytes in all.
    summaries_per_record: int = 4
    least_text: bool = False  # Only the first chunk of a record has any.
    nightly_above: int = 0  # Tenants with more chunks get no posted summaries (nightly.py). 0: there are none such.

    profile: ClassVar[str] = "reference"
    records_per_person: ClassVar[float] = 12.5
    records_per_call: ClassVar[int] = 10  # Of the writes during a run.
    largest_tenants_shards: ClassVar[int] = 1  # At least.
    erases_thinly: ClassVar[bool] = False  # Else every person is as likely to be erased.

    def __post_init__(self) -> None:
        if not 1 <= self.tenants <= self.records:
            raise ValueError(f"{self.chunks} chunks are too few for {self.tenants} tenants")

    def __reduce__(self) -> tuple[Callable[..., "Workload"], tuple[Any, ...]]:
        """The cached tables are megabytes: each process makes its own, once."""
        return _shared, (type(self), *astuple(self))

    @property
    def records(self) -> int:
        return self.chunks // CHUNKS_PER_RECORD

    @cached_property
    def starts(self) -> Ints:
        weights = 1 / np.arange(1, self.tenants + 1)
        weights[0] = max(1.0, weights[1:].sum() * LARGEST_SHARE / (1 - LARGEST_SHARE))
        share = np.r_[0, np.cumsum(weights)]
        spread: Ints = np.rint(share / share[-1] * (self.records - self.tenants)).astype(np.int64)
        return spread + np.arange(self.tenants + 1)

    @cached_property
    def sizes(self) -> Ints:
        """Records of each tenant."""
        return np.diff(self.starts)

    @cached_property
    def large_tenants(self) -> int:
        """How many tenants count as large: the fewest that hold half of the data."""
        return int(np.searchsorted(self.starts, self.records / 2))

    @cached_property
    def nightly_tenants(self) -> int:
        """How many. They are the first."""
        return self.nightly_above and int(np.count_nonzero(self.sizes * CHUNKS_PER_RECORD > self.nightly_above))

    def tenant_of(self, numbers: Ints) -> Ints:
        """A new record goes to the tenant of a loaded one, so tenants are written to in proportion to their size."""
        if (are_new := numbers >= self.records).any():
            loaded = scatter((numbers - self.records) // self.records_per_call) % self.records
            numbers = np.where(are_new, loaded, numbers)
        return np.searchsorted(self.starts, numbers, side="right") - 1

    def random(self, stream: Stream, *place: int) -> np.random.Generator:
        return np.random.default_rng([self.seed, stream, *place])

    def block_count(self, tenant: int) -> int:
        return -(-int(self.sizes[tenant]) // RECORDS_PER_BLOCK)

    def block_numbers(self, tenant: int, index: int) -> Ints:
        first = self.starts[tenant] + index * RECORDS_PER_BLOCK
        return np.arange(first, min(first + RECORDS_PER_BLOCK, self.starts[tenant + 1]), dtype=np.int64)

    def block(self, tenant: int, index: int) -> Records:
        return self.draw_records(tenant, self.block_numbers(tenant, index), self.random(Stream.BLOCK, tenant, index))

    def blocks(self, tenant: int) -> Iterator[Records]:
        return (self.block(tenant, index) for index in range(self.block_count(tenant)))

    def draw_records(self, tenant: int, numbers: Ints, rng: np.random.Generator) -> Records:
        centres = self._topics(rng, len(numbers))[1] + self._noise(rng, len(numbers), RECORD_SPREAD)
        points = np.repeat(centres, CHUNKS_PER_RECORD, axis=0)
        points += self._noise(rng, len(points), CHUNK_SPREAD)
        marks = np.repeat(record_ids(numbers), CHUNKS_PER_RECORD, axis=0)
        texts = np.hstack([marks, self._words(rng, len(points), self.words, skip=0)])
        if self.least_text:
            texts[np.arange(len(texts)) % CHUNKS_PER_RECORD > 0] = ord(" ")
        return Records(tenant, numbers, self._embed(points), texts)

    def numbers_written(self, call: int) -> Ints:
        """The records that this call of a run writes: new ones, numbered after all that were loaded."""
        return self.records + call * self.records_per_call + np.arange(self.records_per_call)

    def written(self, call: int) -> Records:
        numbers = self.numbers_written(call)
        return self.draw_records(int(self.tenant_of(numbers)[0]), numbers, self.random(Stream.WRITES, call))

    def query_tenants(self, rng: np.random.Generator, count: int, first: int = 0) -> Ints:
        """The tenants from `first` on are queried in proportion to their size."""
        return self.tenant_of(rng.integers(self.starts[first], self.records, size=count))

    def query_vectors(self, rng: np.random.Generator, count: int) -> Vectors:
        """New vectors, distributed as the chunks are and near none of them in particular."""
        spread = float(np.hypot(RECORD_SPREAD, CHUNK_SPREAD))
        return self._embed(self._topics(rng, count)[1] + self._noise(rng, count, spread))

    def query_texts(self, rng: np.random.Generator, count: int) -> Letters:
        return self._words(rng, count, WORDS_PER_QUERY, skip=STOP_WORDS)[:, 1:]

    def _topics(self, rng: np.random.Generator, count: int) -> tuple[Ints, Vectors]:
        """Main topics, and their blends with a side topic, which make clusters overlap in many dimensions."""
        main, side = (rng.random((2, count)) ** 2 * TOPICS).astype(np.int64)  # Squared: some are far more popular.
        blends: Vectors = self._centres[main] + self._centres[side] * rng.random((count, 1), np.float32)
        return main, blends

    def _noise(self, rng: np.random.Generator, count: int, spread: float) -> Vectors:
        noise = rng.standard_normal((count, self.dim), np.float32)
        noise *= spread
        return noise

    def _embed(self, points: Vectors) -> Vectors:
        vectors: Vectors = points @ self._axes
        vectors /= np.sqrt(np.einsum("ij,ij->i", vectors, vectors))[:, None]
        return vectors

    def _words(self, rng: np.random.Generator, count: int, words: int, skip: int) -> Letters:
        """Rows of Zipf words, each after a space."""
        ranks = self._ranks(rng, count, words, skip)
        return self._vocabulary.take(ranks, axis=0, mode="clip").reshape(count, words * WORD_BYTES)

    def _ranks(self, rng: np.random.Generator, count: int, words: int, skip: int) -> Ints:
        return np.exp(rng.uniform(np.log(skip + 1), np.log(VOCABULARY + 1), (count, words))).astype(np.int64) - 1

    @cached_property
    def _centres(self) -> Vectors:
        rng = self.random(Stream.SPACE, 0)
        themes = self._noise(rng, THEMES, 1.0)
        return themes[rng.integers(THEMES, size=TOPICS)] + self._noise(rng, TOPICS, TOPIC_SPREAD)

    @cached_property
    def _axes(self) -> Vectors:
        """Variance falls off along randomly turned axes, as it does in sentence embeddings."""
        rotation, _ = np.linalg.qr(self.random(Stream.SPACE, 1).standard_normal((self.dim, self.dim)))
        deviations = (np.arange(self.dim) + 10.0) ** -0.5
        return np.asarray(deviations[:, None] * rotation, np.float32)

    @cached_property
    def _vocabulary(self) -> Letters:
        """Distinct words of three syllables."""
        syllables = np.array([(c, v) for c in b"bdfgklmnprstv" for v in b"aeiou"], np.uint8)
        shape = (len(syllables),) * 3
        codes = self.random(Stream.WORDS).choice(np.prod(shape), VOCABULARY, replace=False)
        spaces = np.full((VOCABULARY, 1), ord(" "), np.uint8)
        return np.hstack([spaces, *(syllables[place] for place in np.unravel_index(codes, shape))])


@cache
def _shared(kind: type[Workload], *fields: Any) -> Workload:
    return kind(*fields)


def scatter(numbers: Ints) -> Ints:
    """Fibonacci hashing, to 40 bits."""
    return ((numbers.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15)) >> np.uint64(24)).astype(np.int64)


def hex_digits(numbers: Ints) -> Letters:
    digits: Letters = _HEX[(numbers[:, None] >> np.arange(4 * ID_DIGITS - 4, -1, -4)) & 15]
    return digits


def record_ids(numbers: Ints) -> Letters:
    return np.hstack([np.full((len(numbers), 1), MARK[0], np.uint8), hex_digits(numbers)])


def record_id(number: int) -> str:
    return f"{MARK.decode()}{number:0{ID_DIGITS}x}"


def tenant_name(tenant: int) -> str:
    return f"t{tenant:06d}"
