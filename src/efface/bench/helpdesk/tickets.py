"""The help desk's data, as a pure function of a seed.

Each chunk begins with its record's id and its *edition*: 0 as loaded, and otherwise one more than the number of the
call that wrote it. A record's `meta` follows from those two numbers, so any hit can be judged by its text alone.
"""

import re
from dataclasses import dataclass
from functools import cached_property
from typing import Any, ClassVar

import numpy as np

from efface.bench.workload import (
    CHUNK_SPREAD,
    CHUNKS_PER_RECORD,
    ID_DIGITS,
    RECORD_SPREAD,
    STOP_WORDS,
    VOCABULARY,
    WORD_BYTES,
    Ints,
    Letters,
    Records,
    Stream,
    Vectors,
    Workload,
    hex_digits,
    record_ids,
    scatter,
)

STATUSES = ("new", "open", "pending", "on_hold", "escalated", "waiting", "solved", "closed", "reopened", "spam")
TAGS, AGENTS = 40, 50
YEAR_BEGINS, YEAR_S = np.datetime64("2026-01-01T00:00:00"), 365 * 86_400

HEADING_BYTES = 2 * ID_DIGITS + 3  # "z0000002a e00000000"
HEADING = re.compile(rb"z([0-9a-f]{8}) e([0-9a-f]{8})")

CONE = 2.0  # The length of what all vectors share, where the rest has length 1. So two have a cosine of about 0.8.
TOPICAL_SHARE, TOPICAL_WORDS = 0.25, 200
UPDATED_OF_FIVE, HOT_OF_FIVE, HOT_TICKETS = 4, 4, 100


@dataclass(frozen=True)
class HelpDesk(Workload):
    chunks: int = 1_000_000
    tenants: int = 5000
    dim: int = 768
    seed: int = 1
    words: int = 144  # On average, from half as many to half as many more: 1 KB.
    summaries_per_record: int = 0

    profile: ClassVar = "helpdesk"
    records_per_person: ClassVar = 4
    records_per_call: ClassVar = 1
    largest_tenants_shards: ClassVar = 8
    erases_thinly: ClassVar = True

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.summaries_per_record:
            raise ValueError("the help-desk workload has no summaries, whose words its exact scan would not know")

    def draw_records(self, tenant: int, numbers: Ints, rng: np.random.Generator, edition: int = 0) -> Records:
        topics, blends = self._topics(rng, len(numbers))
        points = np.repeat(blends + self._noise(rng, len(numbers), RECORD_SPREAD), CHUNKS_PER_RECORD, axis=0)
        points += self._noise(rng, len(points), CHUNK_SPREAD)
        most = self.words + self.words // 2
        lengths = rng.integers(self.words - self.words // 2, most + 1, len(points))
        words = self._text(rng, np.repeat(topics, CHUNKS_PER_RECORD), lengths, most, skip=0)
        marks = np.repeat(record_ids(numbers), CHUNKS_PER_RECORD, axis=0)
        stamp = np.r_[np.frombuffer(b" e", np.uint8), hex_digits(np.array([edition]))[0]]
        texts = np.hstack([marks, np.broadcast_to(stamp, (len(points), len(stamp))), words])
        metas = self.metas(numbers, np.full(len(numbers), edition))
        return Records(tenant, numbers, self._embed(points), texts, metas)

    def numbers_written(self, call: int) -> Ints:
        """Four calls in five update a ticket, and four of those one of a few hot ones."""
        rng = self.random(Stream.WRITES, call, 1)
        if rng.integers(5) >= UPDATED_OF_FIVE:
            return super().numbers_written(call)
        if rng.integers(5) >= HOT_OF_FIVE:
            return rng.integers(self.records, size=1)
        return self._hot_tickets[(rng.random(1) ** 2 * HOT_TICKETS).astype(np.int64)]

    def written(self, call: int) -> Records:
        numbers = self.numbers_written(call)
        return self.draw_records(int(self.tenant_of(numbers)[0]), numbers, self.random(Stream.WRITES, call), call + 1)

    def draw_queries(self, rng: np.random.Generator, lengths: Ints, skip: int) -> tuple[Vectors, list[str]]:
        """For each length a new vector, and so many words on the same topic, none of the `skip` commonest."""
        topics, blends = self._topics(rng, len(lengths))
        vectors = self._embed(blends + self._noise(rng, len(lengths), float(np.hypot(RECORD_SPREAD, CHUNK_SPREAD))))
        texts = self._text(rng, topics, lengths, int(lengths.max(initial=0)), skip)
        return vectors, [text.tobytes().decode().strip() for text in texts]

    def statuses(self, numbers: Ints, editions: Ints) -> Ints:
        """As places in STATUSES. Each keeps a tenth of the records, and an update changes it."""
        return scatter(scatter(numbers) + editions) % len(STATUSES)

    def created_s(self, numbers: Ints) -> Ints:
        """From the start of the year. A tenant's loaded records fill the year in order, and new ones follow it."""
        tenants = self.tenant_of(numbers)
        loaded = YEAR_S * (numbers - self.starts[tenants]) // self.sizes[tenants]
        return np.where(numbers < self.records, loaded, YEAR_S + numbers - self.records)

    def metas(self, numbers: Ints, editions: Ints) -> list[dict[str, Any]]:
        facts = self.statuses(numbers, editions), scatter(numbers + self.seed), self.created_s(numbers)
        return [
            {
                "status": STATUSES[status],
                "tags": [f"tag{lot % TAGS}", f"tag{lot // TAGS % TAGS}"],
                "agent": f"agent{lot // TAGS**2 % AGENTS}",
                "created": iso_time(created_s),
            }
            for status, lot, created_s in zip(*(each.tolist() for each in facts), strict=True)
        ]

    def _text(self, rng: np.random.Generator, topics: Ints, lengths: Ints, width: int, skip: int) -> Letters:
        """Rows of Zipf words, each after a space, and then blanks. A quarter of the words belong to the row's topic."""
        shape = len(topics), width
        within = np.exp(rng.uniform(0, np.log(TOPICAL_WORDS), shape)).astype(np.int64)
        topical = STOP_WORDS + (topics[:, None] * 7919 + within * 101) % (VOCABULARY - STOP_WORDS)
        ranks = np.where(rng.random(shape) < TOPICAL_SHARE, topical, self._ranks(rng, *shape, skip))
        words = self._vocabulary.take(ranks, axis=0, mode="clip")
        words[np.arange(width) >= lengths[:, None]] = ord(" ")
        return words.reshape(len(topics), width * WORD_BYTES)

    def _embed(self, points: Vectors) -> Vectors:
        vectors = super()._embed(points) + self._cone
        vectors /= np.sqrt(np.einsum("ij,ij->i", vectors, vectors))[:, None]
        return vectors

    @cached_property
    def _cone(self) -> Vectors:
        axis = self.random(Stream.SPACE, 2).standard_normal(self.dim, np.float32)
        return axis * np.float32(CONE / np.linalg.norm(axis))

    @cached_property
    def _hot_tickets(self) -> Ints:
        return self.random(Stream.WRITES).integers(self.records, size=HOT_TICKETS)


def iso_time(second: int) -> str:
    return f"{YEAR_BEGINS + second}Z"


def find_headings(text: bytes) -> tuple[Ints, Ints]:
    """The record's number and the edition of each chunk in a text."""
    found = np.array([(int(number, 16), int(edition, 16)) for number, edition in HEADING.findall(text)], np.int64)
    return found.reshape(-1, 2)[:, 0], found.reshape(-1, 2)[:, 1]
