"""Finds what becomes of each row of a batch. A dry run goes the same way, and the cluster then stores nothing."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from msgspec.structs import replace

from efface.api import limits
from efface.api.schemas import LEFT_OUT, Record, WriteResult
from efface.client import Chunk, Client, HasErasedSubject, Held, NotRedacted, PartlyRefused, Refused
from efface.client.encoding import batches, batches_by_id
from efface.client.redacting import is_too_late
from efface.importing.histories import waiting_for
from efface.importing.left_out import PartOfText, loses_text

# Refusals that one record can cause, such as a vector of the wrong size.
ROW_STATUSES = (400, 409, 413, 422)

Batch = list[tuple[int, Record]]  # the rows of an id follow each other, oldest first


class Outcome(NamedTuple):
    line: int
    status: str  # or what is wrong with the row
    redaction: str | None = None  # the id of its erasure


@dataclass
class _Progress:
    """The outcomes so far, by line, and what they mean for the other rows of each id."""

    outcomes: dict[int, Outcome] = field(default_factory=dict)
    lives: dict[str, Record] = field(default_factory=dict)  # the last row that could make or delete the record
    _bad_redactions: dict[str, int] = field(default_factory=dict)
    _late_redactions: dict[str, Batch] = field(default_factory=dict)
    _awaiting: dict[str, list[int]] = field(
        default_factory=dict
    )  # the lines that are only stale if a later one is stored

    def holds_back(self, line: int, record: Record) -> bool:
        if is_held := record.id in self._bad_redactions and not record.redact:
            self.outcomes[line] = Outcome(line, waiting_for(self._bad_redactions[record.id]))
        return is_held

    def add(self, record: Record, outcome: Outcome) -> None:
        self.outcomes[outcome.line] = outcome
        needs_record = record.patch and (not record.upsert or record.chunks == LEFT_OUT)
        if outcome.status in ("stored", "deleted") and not needs_record:
            self.lives[record.id] = record
            overtaken = (line for line in self._awaiting.pop(record.id, ()) if line != outcome.line)
            self.outcomes |= {line: Outcome(line, "stale") for line in overtaken}
        elif outcome.status in ("awaits_redaction", "before_lost_redaction", "incomparable"):
            self._awaiting.setdefault(record.id, []).append(outcome.line)
        if outcome.redaction:  # it has erased all that the file's earlier ones would have
            for line, earlier in self._late_redactions.pop(record.id, ()):
                if earlier.revision != record.revision:
                    self.outcomes[line] = Outcome(line, "stale")
        elif outcome.status == "not_redacted":
            self._late_redactions.setdefault(record.id, []).append((outcome.line, record))
        elif record.redact and outcome.status != "erased":
            self._bad_redactions.setdefault(record.id, outcome.line)


@dataclass(frozen=True)
class Sender:
    client: Client
    tenant: str
    model: str | None
    dry_run: bool
    resends_redactions: bool = False  # a row at the revision of a lost redaction is known to hold its text

    def write(self, batch: Batch) -> list[Outcome]:
        """`if_related` is judged once for an id with several rows, since a ticket's people may change between them."""
        counts = Counter(record.id for _, record in batch)
        guarded = {record.id for _, record in batch if record.if_related and counts[record.id] > 1}
        strangers = self._strangers([row for row in batch if row[1].id in guarded and row[1].subjects])
        wiping, refused, rows = set(self._wiping(batch)), list[Outcome](), Batch()
        for line, record in batch:
            if record.if_related and record.id in strangers:
                refused.append(Outcome(line, "unrelated"))
            elif line in wiping:
                refused.append(Outcome(line, "loses_text"))
            else:
                rows.append((line, replace(record, if_related=False) if record.id in guarded else record))
        return sorted(refused + self._send(rows, self.dry_run))

    def _strangers(self, rows: Batch) -> set[str]:
        """The ids whose stored records are related to none of their rows. The first row mostly settles that."""

        def ids_by_status(some: Batch) -> defaultdict[str, set[str]]:
            found, records = defaultdict[str, set[str]](set), dict(some)
            # With its own revision, a row from before a redaction would not be judged.
            for outcome in self._try_texts(some, if_related=True, revision=limits.VERSION):
                found[outcome.status].add(records[outcome.line].id)
            return found

        related = ids_by_status(list({row[1].id: row for row in reversed(rows)}.values()))["stored"]
        others = ids_by_status([row for row in rows if row[1].id not in related])
        return others["unrelated"] - others["stored"]

    def _wiping(self, batch: Batch) -> Iterator[int]:
        """The lines that give only a part of a text, and would replace one that has more."""
        doubted = {line: record for line, record in batch if isinstance(record, PartOfText)}
        if not doubted:
            return
        rows, written = Batch(doubted.items()), dict[str, Record]()
        stale = {outcome.line for outcome in self._try_texts(rows) if outcome.status in ("stale", "incomparable")}
        absent = {doubted[line].id for line, status, _ in self._try_texts(rows, if_version=0) if status == "stored"}
        for line, record in batch:
            if line in stale:
                continue
            if line not in doubted:
                is_wiping = False
            elif record.id in written and loses_text(written[record.id], record):
                is_wiping = True
            else:
                is_wiping = record.id not in absent and self._may_lose_stored_text(record)
            if is_wiping:
                yield line
            elif record.chunks or record.deleted:
                written[record.id] = record

    def _may_lose_stored_text(self, record: Record) -> bool:
        try:
            stored = self.client.get_record(self.tenant, record.id)
        except Refused as refusal:
            if refusal.status != 403:
                raise
            return True  # the token may only write
        return stored is not None and loses_text(stored, record)

    def _try_texts(self, rows: Batch, **terms: int) -> list[Outcome]:
        """What a write of only each row's people and text would get."""

        def text_of(record: Record) -> Record:
            texts = [Chunk(chunk.text) for chunk in record.chunks]
            return _of_its_people(
                record, chunks=texts, suggest=record.suggest, revision=record.revision, patch=True, upsert=True
            )

        return self._send([(line, replace(text_of(record), **terms)) for line, record in rows], dry_run=True)

    def _send(self, rows: Batch, dry_run: bool) -> list[Outcome]:
        """A patch that found no record is sent again if a later row has made one, as the next import would do."""
        progress = _Progress()
        self._send_in_parts(rows, dry_run, progress)
        if self.resends_redactions:
            awaited = (row for row in rows if progress.outcomes[row[0]].status == "awaits_redaction")
            again = [(line, _as_redaction(record)) for line, record in awaited if record.revision is not None]
            self._send_in_parts(again, dry_run, progress)
        unknown = (row for row in rows if progress.outcomes[row[0]].status == "unknown")
        self._send_in_parts([row for row in unknown if row[1].id in progress.lives], dry_run, progress)
        return list(progress.outcomes.values())

    def _send_in_parts(self, rows: Batch, dry_run: bool, progress: _Progress) -> None:
        """Each write is one that the client sends whole, so a refusal means that none of its rows is stored."""
        if not dry_run:  # A write takes an id once. So the first rows of all ids go together, then the second.
            turns = defaultdict[str, Iterator[int]](itertools.count)
            rows = sorted(rows, key=lambda row: next(turns[row[1].id]))
        parts = [rows]
        while parts:
            if not (part := [row for row in parts.pop() if not progress.holds_back(*row)]):
                continue
            # No dry run sees an earlier one, so it is told again whether the record lives.
            recalled = [life] if dry_run and (life := progress.lives.get(part[0][1].id)) else []
            records = recalled + [record for _, record in part]
            requests = batches_by_id(records, limits.BATCH, []) if dry_run else batches(records, limits.BATCH)
            try:
                if (fitting := max(1, len(next(requests)) - len(recalled))) < len(part):
                    parts += _cut(part, fitting)
                    continue
                results = self.client.put_records(self.tenant, records, model=self.model, dry_run=dry_run)
            except (HasErasedSubject, Held, NotRedacted) as refusal:
                results = refusal.results
            except PartlyRefused:
                raise
            except Refused as refusal:
                if refusal.status not in ROW_STATUSES or refusal.code == "wrong_model":
                    raise
                if len(part) > 1:  # One bad record gets its whole call refused; halving finds it and stores the others.
                    parts += _cut(part, len(part) // 2)
                else:
                    progress.add(part[0][1], Outcome(part[0][0], refusal.message))
                continue
            for (line, record), result in zip(part, results[len(recalled) :], strict=True):
                if not progress.holds_back(line, record):
                    progress.add(record, _outcome(line, record, result))


def _as_redaction(record: Record) -> Record:
    """The stored record has no content, so a patch of it is all that it is to hold."""
    meta = {key: value for key, value in (record.meta or {}).items() if value is not None}
    return _of_its_people(
        record, chunks=record.chunks, suggest=[*record.suggest], meta=meta, revision=record.revision, redact=True
    )


def _of_its_people(record: Record, **fields: Any) -> Record:
    return Record(record.id, record.subjects, impersonal=record.impersonal, **fields)


def _cut(rows: Batch, most: int) -> tuple[Batch, Batch]:
    """The later rows, and the first. An id's stay together if they can, since no dry run sees an earlier one."""
    at = next((at for at in range(most, 0, -1) if rows[at][1].id != rows[at - 1][1].id), most)
    return rows[at:], rows[:at]


def _outcome(line: int, record: Record, result: WriteResult) -> Outcome:
    if record.redact and is_too_late(result):
        return Outcome(line, "not_redacted")
    if result.reason:
        return Outcome(line, result.reason)
    status = "deleted" if record.deleted and result.status == "stored" else result.status
    return Outcome(line, status, result.erasure if record.redact else None)
