"""What a help desk asks: by vector, by words or by both, with filters, whole messages and a few hot queries."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from efface.bench.helpdesk.tickets import STATUSES, YEAR_S, HelpDesk, iso_time
from efface.bench.people import owners_of, subject_id
from efface.bench.plan import CANDIDATES
from efface.bench.workload import STOP_WORDS, WORDS_PER_QUERY, Ints, Stream, Vectors

MESSAGE_SHARE, MESSAGE_WORDS = 0.25, (50, 150)
FILTERED_SHARE, META_SHARE, HIT_COUNTS = 0.5, 0.5, (10, 40)
RECENT_SHARE = 0.02, 0.14  # A range of times keeps the end of the year, 8% of it on average.
HOT_SHARE, HOT_QUESTIONS = 0.1, 20
QUESTIONS_PER_BATCH = 10

Field = Literal["status", "created", "subject"]
_FIELDS: tuple[Field, ...] = ("status", "created", "subject")


@dataclass(frozen=True)
class Question:
    tenant: int
    vector: Vectors | None
    text: str | None
    k: int = 10
    with_meta: bool = False
    field: Field | None = None  # What it is filtered by.
    value: int = 0  # A place in STATUSES, the first second of a range, or a person.

    @property
    def mode(self) -> str:
        return "vector" if self.text is None else "keyword" if self.vector is None else "hybrid"

    def body(self) -> bytes:
        fields: dict[str, Any] = {"k": self.k, "candidates": CANDIDATES, "with_meta": self.with_meta}
        if self.vector is not None:
            fields["vector"] = self.vector.astype("<f4").tobytes()
        if self.text is not None:
            fields["text"] = self.text
        match self.field:
            case "status":
                fields["filter"] = {"meta": {"status": STATUSES[self.value]}}
            case "created":
                fields["filter"] = {"meta": {"created": {"$gte": iso_time(self.value)}}}
            case "subject":
                fields["filter"] = {"subject": subject_id(self.value)}
        return msgspec.json.encode(fields)

    def keeps(self, workload: HelpDesk, numbers: Ints, editions: Ints) -> NDArray[np.bool_]:
        """Which of these editions of records pass its filter."""
        kept = np.ones(len(numbers), bool)
        match self.field:
            case "status":
                kept = workload.statuses(numbers, editions) == self.value
            case "created":
                kept = workload.created_s(numbers) >= self.value
            case "subject":
                kept = owners_of(workload, numbers) == self.value
        return kept


def hot_questions(workload: HelpDesk) -> list[Question]:
    """The same in every process."""
    return draw(workload, workload.random(Stream.QUERIES), HOT_QUESTIONS)


def stream(workload: HelpDesk, rng: np.random.Generator) -> Iterator[tuple[Question, bool]]:
    """Endless questions, each with whether it is new."""
    hot = hot_questions(workload)
    while True:
        for question in draw(workload, rng, QUESTIONS_PER_BATCH):
            yield (hot[rng.integers(len(hot))], False) if rng.random() < HOT_SHARE else (question, True)


def draw(workload: HelpDesk, rng: np.random.Generator, count: int) -> list[Question]:
    records = rng.integers(workload.records, size=count)  # So tenants and people are asked about by their sizes.
    tenants, people = workload.tenant_of(records).tolist(), owners_of(workload, records).tolist()
    messages = int(rng.binomial(count, MESSAGE_SHARE))
    long = workload.draw_queries(rng, rng.integers(*MESSAGE_WORDS, size=messages, endpoint=True), skip=0)
    short = workload.draw_queries(rng, np.full(count - messages, WORDS_PER_QUERY), skip=STOP_WORDS)
    asked = [*zip(*long, strict=True), *zip(*short, strict=True)]
    questions = []
    for tenant, person, place in zip(tenants, people, rng.permutation(count), strict=True):
        (vector, text), mode = asked[place], rng.integers(3)
        field = _FIELDS[rng.integers(len(_FIELDS))] if rng.random() < FILTERED_SHARE else None
        values = {
            None: 0,
            "status": int(rng.integers(len(STATUSES))),
            "created": round(YEAR_S * (1 - rng.uniform(*RECENT_SHARE))),
            "subject": person,
        }
        k, with_meta = HIT_COUNTS[rng.integers(len(HIT_COUNTS))], bool(rng.random() < META_SHARE)
        vector, text = None if mode == 0 else vector, None if mode == 1 else text
        questions.append(Question(tenant, vector, text, k, with_meta, field, values[field]))
    return questions
