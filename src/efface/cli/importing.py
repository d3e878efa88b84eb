"""`efface import`: streams a file into a tenant. Every row is counted as stored, erased or bad; none is dropped unseen.

Writing a record again changes nothing, so an import that was cut short is finished by running it again.
"""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import asdict, dataclass, field
from functools import partial
from pathlib import Path
from typing import TextIO

import click
from msgspec.structs import replace

from efface.api import limits
from efface.api.schemas import Record
from efface.base import spellings
from efface.base.errors import Refused, Unavailable
from efface.cli.exits import Exit, Stop
from efface.cli.files import open_text
from efface.cli.options import ID, encoding_option, json_option, tenant_argument, with_client
from efface.cli.output import counted, print_json, progress_bar, remark, say, table
from efface.client import Chunk, Client, HasErasedSubject
from efface.client.encoding import batches as client_batches
from efface.importing.ahead import Parsed
from efface.importing.rounding import unrounded
from efface.importing.sheet import BadFile
from efface.importing.tickets import Layout, Notes, read_csv, read_json_lines, read_records
from efface.importing.vectors import of_one_size

FORMATS = {".csv": "csv", ".tsv": "csv", ".jsonl": "jsonl", ".ndjson": "jsonl", ".json": "jsonl"}
# So many bad rows with no good one mean that the options are wrong, not the rows.
HOPELESS_AFTER = 100
# Refusals that one record can cause, such as a vector of the wrong size.
ROW_STATUSES = (400, 409, 413, 422)
SAMPLE_ROWS = 5
PROBLEMS = {
    "unrelated": "the stored record with its id has another text and none of its people, so it was left as it is;"
    " give this source's rows other ids, or pass --reassign if it is the same ticket",
}

Batch = list[tuple[int, Record]]


@dataclass
class Tally:
    stored: int = 0
    erased: int = 0
    has_erased_subject: list[int] = field(default_factory=list)  # lines
    bad_rows: list[dict[str, int | str]] = field(default_factory=list)

    def add(self, line: int, outcome: str) -> None:
        if outcome == "stored":
            self.stored += 1
        elif outcome == "erased":
            self.erased += 1
        elif outcome == "has_erased_subject":
            self.has_erased_subject.append(line)
            remark(f"line {line}: it would add an erased person to a stored record, which was left as it is")
        else:
            self.bad_rows.append({"line": line, "problem": PROBLEMS.get(outcome, outcome)})
            remark(f"line {line}: {PROBLEMS.get(outcome, outcome)}")


@click.command("import")
@tenant_argument
@click.argument("path", type=click.Path(path_type=Path), metavar="FILE")
@click.option(
    "--format",
    "file_format",
    type=click.Choice(["csv", "copy", "jsonl", "records"]),
    help="`copy` is PostgreSQL's or MySQL's text export, and `records` is JSON Lines in the API's own shape."
    "  [default: by the file's extension]",
)
@encoding_option
@click.option("--id-column", default="id", show_default=True, help="The record's id.")
@click.option(
    "--subject-column",
    multiple=True,
    default=["subjects"],
    show_default=True,
    help="The people whose erasure takes the record. Repeatable.",
)
@click.option("--subject-separator", help="What parts several people in one cell; '' if nothing does.")
@click.option("--text-column", multiple=True, default=["text"], show_default=True, help="The text. Repeatable.")
@click.option("--suggest-column", multiple=True, help="A phrase for autocomplete. Repeatable.")
@click.option("--meta-column", multiple=True, help="A value to filter by. Repeatable.")
@click.option("--text-meta-column", multiple=True, help="The same, but text even if it looks like numbers. Repeatable.")
@click.option("--vector-column", help="The text's vector, as a JSON list or base64. The text is then not cut.")
@click.option("--model", type=ID, help="The model that made the vectors, if the tenant's has a name.")
@click.option(
    "--chunk-chars",
    type=click.IntRange(20, limits.TEXT_BYTES // 4),
    default=1000,
    show_default=True,
    help="Cut longer text into chunks.",
)
@click.option("--literal-ids", is_flag=True, help="Take ids such as NULL or 8052.0 as meant, not as damaged.")
@click.option("--literal-text", is_flag=True, help="Keep the markup of HTML, and pasted files in base64.")
@click.option("--merge", is_flag=True, help="Erase a stored record whose row adds an erased person: it is theirs.")
@click.option("--reassign", is_flag=True, help="Replace a stored record even if it has none of its row's people.")
@click.option("--dry-run", is_flag=True, help="Read the whole file and show how it is understood. Stores nothing.")
@click.option("--parallel", type=click.IntRange(1, 64), default=4, show_default=True, help="Batches in flight.")
@json_option
@with_client
def import_file(
    client: Client,
    tenant: str,
    path: Path,
    file_format: str | None,
    encoding: str,
    id_column: str,
    subject_column: tuple[str, ...],
    subject_separator: str | None,
    text_column: tuple[str, ...],
    suggest_column: tuple[str, ...],
    meta_column: tuple[str, ...],
    text_meta_column: tuple[str, ...],
    vector_column: str | None,
    model: str | None,
    chunk_chars: int,
    literal_ids: bool,
    literal_text: bool,
    merge: bool,
    reassign: bool,
    dry_run: bool,
    parallel: int,
    as_json: bool,
) -> None:
    """Import tickets from CSV or JSON Lines. Safe to run again."""
    file_format = file_format or FORMATS.get(path.suffix.lower())
    if file_format is None:
        raise click.UsageError("the file's name does not tell its format; pass --format")
    layout = Layout(
        id_column,
        subject_column,
        text_column,
        suggest_column,
        meta_column + text_meta_column,
        vector_column,
        subject_separator,
        chunk_chars,
        literal_ids,
        literal_text,
        text_meta_column,
    )

    def read(file: TextIO) -> Iterator[Parsed]:
        rows = _read(file, file_format, layout)
        rows = of_one_size(rows if literal_ids else unrounded(rows), None if dry_run else partial(_dim, client, tenant))
        for line, record in rows:
            if not isinstance(record, str):
                record.merge |= merge
                record.if_related |= not (record.merge or reassign)
            yield line, record

    tally = Tally()
    if dry_run:
        with open_text(path, encoding) as file:
            rows = _rehearse(_compared(client, tenant, _batches(read(file), tally), tally), tally, as_json)
        _show(layout.notes)
        _conclude(tally, rows, path)
        return
    try:
        with open_text(path, encoding) as file:
            seekable = file.seekable()
            with progress_bar("Importing", path.stat().st_size if seekable else 0) as advance:
                batches = _batches(read(file), tally)
                _upload(
                    partial(_write, client, tenant, model=model),
                    batches,
                    parallel,
                    tally,
                    lambda: seekable and advance(file.buffer.tell()),
                )
    finally:
        _show(layout.notes)
        if as_json:
            print_json(asdict(tally))
        elif tally.stored or tally.erased:
            refused = f" Left out {tally.erased:,} that an erasure covers." if tally.erased else ""
            say(f"Stored {counted(tally.stored, 'record')}.{refused}")
    _conclude(tally, tally.stored + tally.erased, path)


def _show(notes: Notes) -> None:
    for note in *notes.of_columns, *(f"{counted(count, 'row')} {what}." for what, count in notes.of_rows.items()):
        remark(note)


def _compared(client: Client, tenant: str, batches: Iterable[Batch], tally: Tally) -> Iterator[Batch]:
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
    for line, outcome in _write(client, tenant, [(line, probe(record)) for line, record in batch]):
        if outcome != "conflict":
            tally.add(line, "erased" if outcome == "has_erased_subject" and line in merging else outcome)


def _rehearse(batches: Iterable[Batch], tally: Tally, as_json: bool) -> int:
    count, people, sample = 0, set[str](), list[dict[str, object]]()
    for batch in batches:
        count += len(batch)
        people.update(spellings.fold(subject) for _, record in batch for subject in record.subjects)
        for line, record in batch[: SAMPLE_ROWS - len(sample)]:
            sample.append({"line": line, "id": record.id, "subjects": record.subjects, "chunks": len(record.chunks)})
    if as_json:
        print_json({"records": count, "people": len(people), "sample": sample} | asdict(tally))
    elif count:
        rows = [[repr(value) if isinstance(value, list) else value for value in row.values()] for row in sample]
        click.echo(table(["LINE", "ID", "SUBJECTS", "CHUNKS"], rows))
        erased = f" An erasure covers {tally.erased:,}, which would be left out." if tally.erased else ""
        whose = counted(len(people), "person", "people")
        say(f"Read {counted(count, 'record')} of {whose}.{erased} Nothing was stored.")
    return count


def _conclude(tally: Tally, good_rows: int, path: Path) -> None:
    if tally.has_erased_subject:
        raise Stop(
            Exit.FAILED,
            f"{counted(len(tally.has_erased_subject), 'row')} would add an erased person to a stored record.",
            "If those records are that person's, import just these rows again with --merge, which erases them.",
            "If the person has only come back, give them a new id.",
        )
    if tally.bad_rows:
        raise Stop(Exit.BAD_ROWS, f"could not import {counted(len(tally.bad_rows), 'row')}; correct and import again")
    if not good_rows:
        raise Stop(Exit.BAD_INPUT, f"{path} has no rows")


def _dim(client: Client, tenant: str) -> int | None:
    return info.dim if (info := client.get_tenant(tenant)) else None


def _read(file: TextIO, file_format: str, layout: Layout) -> Iterator[Parsed]:
    if file_format == "records":
        return read_records(file, layout)
    if file_format == "jsonl":
        return read_json_lines(file, layout)
    return read_csv(file, layout, escaped=file_format == "copy")


def _batches(rows: Iterable[Parsed], tally: Tally) -> Iterator[Batch]:
    first_lines: dict[str, int] = {}
    batch: Batch = []
    failure = None
    try:
        for line, record in rows:
            if isinstance(record, str):
                tally.add(line, record)
                if not first_lines and len(tally.bad_rows) >= HOPELESS_AFTER:
                    raise BadFile(f"its first {HOPELESS_AFTER} rows are all bad; check --format and the column options")
            elif (first := first_lines.setdefault(record.id, line)) != line:
                tally.add(line, f"line {first} has the id {record.id!r} too; each row needs its own")
            else:
                batch.append((line, record))
                if len(batch) == limits.BATCH:
                    yield batch
                    batch = []
    except BadFile as error:  # the rows before the fault are imported whatever the size of a batch
        failure = error
    if batch:
        yield batch
    if failure:
        raise failure


def _upload(
    write: Callable[[Batch], list[tuple[int, str]]],
    batches: Iterable[Batch],
    parallel: int,
    tally: Tally,
    on_batch: Callable[[], object],
) -> None:
    in_flight: deque[Future[list[tuple[int, str]]]] = deque()

    def collect(leave: int) -> None:
        while len(in_flight) > leave:
            for line, outcome in in_flight.popleft().result():
                tally.add(line, outcome)
            on_batch()

    with ThreadPoolExecutor(parallel) as pool:
        try:
            for batch in batches:
                in_flight.append(pool.submit(write, batch))
                # The first batch goes alone: it may create the tenant and fix its vector size.
                collect(parallel if tally.stored else 0)
                if not tally.stored and not tally.erased and len(tally.bad_rows) >= HOPELESS_AFTER:
                    raise BadFile("the cluster refused every row so far")
        except (BadFile, UnicodeError):
            collect(0)
            raise
        collect(0)


def _write(client: Client, tenant: str, batch: Batch, model: str | None = None) -> list[tuple[int, str]]:
    """Each call is one that the client sends whole, so a refusal means that none of its rows is stored."""
    outcomes, parts = list[tuple[int, str]](), [batch]
    while parts:
        part = parts.pop()
        records = [record for _, record in part]
        try:
            if (fitting := len(next(client_batches(records, limits.BATCH)))) < len(part):
                parts += part[fitting:], part[:fitting]
                continue
            statuses: list[str] = [result.status for result in client.put_records(tenant, records, model=model)]
        except HasErasedSubject as refusal:
            statuses = [result.status for result in refusal.results]
        except Refused as refusal:
            if refusal.status not in ROW_STATUSES or refusal.code == "wrong_model":
                raise
            if len(part) > 1:  # One bad record gets its whole call refused; halving finds it and stores the others.
                parts += part[len(part) // 2 :], part[: len(part) // 2]
                continue
            statuses = [refusal.message]
        outcomes += zip((line for line, _ in part), statuses, strict=True)
    return outcomes
