"""Sends an import's rows to the cluster in batches, and counts what becomes of each."""

import itertools
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import asdict, dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from efface.api import limits
from efface.api.schemas import Record, WriteResult
from efface.base.errors import Refused, Unavailable
from efface.cli.output import counted, remark
from efface.client import Chunk, Client, HasErasedSubject, NotRedacted, PartlyRefused
from efface.client.encoding import batches as client_batches
from efface.client.redacting import is_too_late
from efface.importing.histories import History
from efface.importing.sheet import BadFile

# So many bad rows with no good one mean that the options are wrong, not the rows.
HOPELESS_AFTER = 100
# Refusals that one record can cause, such as a vector of the wrong size.
ROW_STATUSES = (400, 409, 413, 422)
PROBLEMS = {
    "unrelated": "the stored record with its id has another text and none of its people, so it was left as it is;"
    " give this source's rows other ids, or pass --reassign if it is the same ticket",
    "not_redacted": "nothing was redacted, since the stored record has this revision or a later one; give a higher one",
    "unknown": "it is a patch of a record that is not stored",
}

Batch = list[tuple[int, Record]]


class Outcome(NamedTuple):
    line: int
    status: str  # or what is wrong with the row
    redaction: str | None = None  # the id of its erasure


@dataclass
class Tally:
    stored: int = 0
    erased: int = 0
    has_erased_subject: list[int] = field(default_factory=list)  # lines
    bad_rows: list[dict[str, int | str]] = field(default_factory=list)
    deleted: int = 0  # of those that are `stored`
    stale: int = 0
    redactions: list[dict[str, int | str]] = field(default_factory=list)

    @property
    def good_rows(self) -> int:
        return self.stored + self.erased + self.stale

    def as_json(self) -> dict[str, object]:
        rare = "deleted", "stale", "redactions"
        return {name: value for name, value in asdict(self).items() if value or name not in rare}

    def summary(self) -> str:
        parts = {
            f"Deleted {self.deleted:,}.": self.deleted,
            f"Redacted {len(self.redactions):,}; `efface erasure list` shows how far each has come.": len(
                self.redactions
            ),
            f"Left out {self.erased:,} that an erasure covers: the id or one of the people was erased.": self.erased,
            f"Left out {self.stale:,} as stale: a later revision is stored.": self.stale,
        }
        return " ".join([f"Stored {counted(self.stored - self.deleted, 'record')}.", *filter(parts.get, parts)])

    def add(self, line: int, outcome: str, redaction: str | None = None) -> None:
        if redaction:
            self.redactions.append({"line": line, "erasure": redaction})
        if outcome in ("stored", "deleted"):
            self.stored += 1
            self.deleted += outcome == "deleted"
        elif outcome == "stale":
            self.stale += 1
        elif outcome == "erased":
            self.erased += 1
        elif outcome == "has_erased_subject":
            self.has_erased_subject.append(line)
            remark(f"line {line}: it would add an erased person to a stored record, which was left as it is")
        else:
            self.bad_rows.append({"line": line, "problem": PROBLEMS.get(outcome, outcome)})
            remark(f"line {line}: {PROBLEMS.get(outcome, outcome)}")


def in_batches(histories: Iterable[History], tally: Tally) -> Iterator[Batch]:
    """All the rows of an id are in one batch, so batches may overtake each other."""
    batch, has_good_row = Batch(), False
    for history in histories:
        if batch and len(batch) + len(history) > limits.BATCH:
            yield batch
            batch = []
        for line, record in history:
            if isinstance(record, str):
                tally.add(line, record)
            else:
                has_good_row = True
                batch.append((line, record))
        if not has_good_row and len(tally.bad_rows) >= HOPELESS_AFTER:
            raise BadFile(f"its first {HOPELESS_AFTER} rows are all bad; check --format and the column options")
    if batch:
        yield batch


def upload(
    write: Callable[[Batch], list[Outcome]],
    batches: Iterable[Batch],
    parallel: int,
    tally: Tally,
    on_batch: Callable[[], object],
) -> None:
    in_flight: deque[Future[list[Outcome]]] = deque()

    def collect(leave: int) -> None:
        while len(in_flight) > leave:
            for outcome in in_flight.popleft().result():
                tally.add(*outcome)
            on_batch()

    with ThreadPoolExecutor(parallel) as pool:
        try:
            for batch in batches:
                in_flight.append(pool.submit(write, batch))
                # The first batch goes alone: it may create the tenant and fix its vector size.
                collect(parallel if tally.stored or tally.stale else 0)
                if not tally.good_rows and len(tally.bad_rows) >= HOPELESS_AFTER:
                    raise BadFile("the cluster refused every row so far")
        except (BadFile, UnicodeError):
            collect(0)
            raise
        collect(0)


def write_batch(client: Client, tenant: str, batch: Batch, model: str | None = None) -> list[Outcome]:
    """`if_related` is judged once for an id with several rows, since a ticket's people may change from row to row."""
    counts = Counter(record.id for _, record in batch)
    guarded = {record.id for _, record in batch if record.if_related and counts[record.id] > 1}
    strangers = _strangers(client, tenant, [row for row in batch if row[1].id in guarded and row[1].subjects])
    refused, rows = list[Outcome](), Batch()
    for line, record in batch:
        if record.if_related and record.id in strangers:
            refused.append(Outcome(line, "unrelated"))
        else:
            rows.append((line, replace(record, if_related=False) if record.id in guarded else record))
    return sorted(refused + _send(client, tenant, rows, model))


def _strangers(client: Client, tenant: str, rows: Batch) -> set[str]:
    """The ids whose stored records are related to none of their rows. The first row mostly settles that."""

    def judged(some: Batch) -> defaultdict[str, set[str]]:
        found, records = defaultdict[str, set[str]](set), dict(some)
        for outcome in _send(client, tenant, [(line, probe(record)) for line, record in some]):
            found[outcome.status].add(records[outcome.line].id)
        return found

    def probe(record: Record) -> Record:
        """With its own revision, a row from before a redaction would not be judged."""
        texts = [Chunk(chunk.text) for chunk in record.chunks]
        return Record(
            record.id, record.subjects, texts, if_related=True, revision=limits.VERSION, if_version=limits.VERSION
        )

    related = judged(list({row[1].id: row for row in reversed(rows)}.values()))["conflict"]
    others = judged([row for row in rows if row[1].id not in related])
    return others["unrelated"] - others["conflict"]


def _send(client: Client, tenant: str, batch: Batch, model: str | None = None) -> list[Outcome]:
    """Each call is one that the client sends whole, so a refusal means that none of its rows is stored."""
    # A call takes an id once. So the first rows of all ids go together, then the second, and so on.
    turns = defaultdict[str, Iterator[int]](itertools.count)
    outcomes, parts = list[Outcome](), [sorted(batch, key=lambda row: next(turns[row[1].id]))]
    while parts and (part := parts.pop()):
        records = [record for _, record in part]
        try:
            if (fitting := len(next(client_batches(records, limits.BATCH)))) < len(part):
                parts += part[fitting:], part[:fitting]
                continue
            results = client.put_records(tenant, records, model=model)
        except (HasErasedSubject, NotRedacted) as refusal:
            results = refusal.results
        except Refused as refusal:
            if (
                refusal.status not in ROW_STATUSES
                or refusal.code == "wrong_model"
                or isinstance(refusal, PartlyRefused)
            ):
                raise
            if len(part) > 1:  # One bad record gets its whole call refused; halving finds it and stores the others.
                parts += part[len(part) // 2 :], part[: len(part) // 2]
            else:
                outcomes.append(Outcome(part[0][0], refusal.message))
            continue
        outcomes += [_outcome(*row, result) for row, result in zip(part, results, strict=True)]
    return sorted(outcomes)


def _outcome(line: int, record: Record, result: WriteResult) -> Outcome:
    if record.redact and is_too_late(result):
        return Outcome(line, "not_redacted")
    status = "deleted" if record.deleted and result.status == "stored" else result.status
    return Outcome(line, status, result.erasure if record.redact else None)


def compared(client: Client, tenant: str, batches: Iterable[Batch], tally: Tally) -> Iterator[Batch]:
    """Counts the rows that the cluster would refuse. Each is sent with a version that no record has, so none is stored.

    A tenant that is unknown has nothing to compare with, and a write would create it.
    """
    rest = iter(batches)
    for first in rest:
        yield first
        try:
            if client.get_tenant(tenant):
                _compare(client, tenant, first, tally)
                for batch in rest:
                    yield batch
                    _compare(client, tenant, batch, tally)
        except (Refused, Unavailable) as failure:
            remark(f"The rows were not all compared with the stored records: {failure}")
        yield from rest


def _compare(client: Client, tenant: str, batch: Batch, tally: Tally) -> None:
    def probe(record: Record) -> Record:
        chunks = [Chunk(chunk.text) for chunk in record.chunks]  # a vector would fix the tenant's size
        return replace(record, chunks=chunks, merge=False, if_version=limits.VERSION)

    merging = {line for line, record in batch if record.merge}
    for line, outcome, _ in write_batch(client, tenant, [(line, probe(record)) for line, record in batch]):
        if outcome != "conflict":
            tally.add(line, "erased" if outcome == "has_erased_subject" and line in merging else outcome)
