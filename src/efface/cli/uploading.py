"""Sends an import's rows to the cluster in batches, and counts what becomes of each."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import asdict, dataclass, field

from efface.api import limits
from efface.api.explanations import HELD
from efface.cli.output import counted, remark
from efface.importing.histories import History
from efface.importing.sending import Batch, Outcome
from efface.importing.sheet import BadFile

# So many bad rows with no good one mean that the options are wrong, not the rows.
HOPELESS_AFTER = 100
RESEND_REDACTIONS = (
    "A record whose redacted version is lost stays absent, since its source may still have the old text."
    " Send its redaction again, as by `efface import --resend-redactions` if the source has made it."
)
PROBLEMS = {
    "held": HELD,
    "unrelated": "the stored record with its id has another text and none of its people, so it was left as it is;"
    " give this source's rows other ids, or pass --reassign if it is the same ticket",
    "not_redacted": "nothing was redacted, since the record has had another text at this revision or a later one;"
    " redact its current text, with a revision above the stored one",
    "awaits_redaction": "its record is absent, since a restore or a give-up has lost the redacted version, and the row"
    " may still hold what was removed; if the source has made that redaction, import with revisions and"
    " --resend-redactions",
    "before_lost_redaction": "its record is absent, since a restore or a give-up has lost the redacted version, and the"
    " row is older than that; send the redaction again, or a later revision",
    "incomparable": "it was left out, since it cannot be ordered: its revision is missing, or not in"
    " the stored one's unit; give all revisions in one unit, in which an ISO time counts as microseconds",
    "loses_text": "its text is empty or lacks a field, so it could wipe stored text that has only not changed;"
    " give the whole text, with null for an empty field, or pass --replace",
    "too_large": "together with the stored `meta`, its own is over the limit; pass --replace to drop the stored keys",
    "too_late": "so many keys of `meta` have been removed since its revision that its own may be among them;"
    " import the record as it is now",
    "unknown": "it is a patch of a record that is not stored; a new record needs a whole row, with its text",
}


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
                tally.add(line, str(record))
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
