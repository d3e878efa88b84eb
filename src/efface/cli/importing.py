"""`efface import`: streams a file into a tenant. Every row is counted as stored, erased or bad; none is dropped unseen.

The file is read twice: first to refuse it, if need be, before anything changes, and to learn which ids come again.
Writing a record again changes nothing, so an import that was cut short is finished by running it again.
"""

import dataclasses
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import TextIO

import click

from efface.api import limits
from efface.base import spellings
from efface.base.languages import LANGUAGES
from efface.cli.exits import Exit, Stop
from efface.cli.files import open_text
from efface.cli.options import ID, encoding_option, json_option, quotes_option, tenant_argument, with_client
from efface.cli.output import counted, print_json, progress_bar, remark, say, table
from efface.cli.uploading import Tally, in_batches, upload
from efface.client import Client
from efface.importing.ahead import Parsed
from efface.importing.deletions import Signs
from efface.importing.histories import Survey, histories
from efface.importing.rounding import unrounded
from efface.importing.sending import Batch, Sender
from efface.importing.sheet import Quotes, heading
from efface.importing.tickets import Layout, Notes, read_csv, read_json_lines, read_records
from efface.importing.vectors import of_one_size

FORMATS = {".csv": "csv", ".tsv": "csv", ".jsonl": "jsonl", ".ndjson": "jsonl", ".json": "jsonl"}
SAMPLE_ROWS = 5


def _pairs(_: click.Context, __: click.Parameter, given: tuple[str, ...]) -> tuple[tuple[str, str], ...]:
    pairs = tuple((name, value) for name, _, value in (text.partition("=") for text in given))
    if not all(name and value.strip() for name, value in pairs):
        raise click.BadParameter("write a column and its value, as in status=deleted")
    return pairs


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
@quotes_option
@click.option("--id-column", default="id", show_default=True, help="The record's id.")
@click.option(
    "--subject-column",
    multiple=True,
    default=["subjects"],
    show_default=True,
    help="The people whose erasure takes the record. Repeatable.",
)
@click.option("--impersonal", is_flag=True, help="The rows are about nobody, as help articles are.")
@click.option("--subject-separator", help="What parts several people in one cell; '' if nothing does.")
@click.option("--text-column", multiple=True, default=["text"], show_default=True, help="The text. Repeatable.")
@click.option("--suggest-column", multiple=True, help="A phrase for autocomplete. Repeatable.")
@click.option("--meta-column", multiple=True, help="A value to filter by. Repeatable.")
@click.option("--text-meta-column", multiple=True, help="The same, but text even if it looks like numbers. Repeatable.")
@click.option("--vector-column", help="The text's vector, as a JSON list or base64. The text is then not cut.")
@click.option("--model", type=ID, help="The name of the model that made the vectors.  [default: an export's own]")
@click.option(
    "--revision-column",
    help="The source's order, as a number or a time; '' for none.  [default: revision, if there is one]",
)
@click.option("--deleted-column", help="True in a row that deletes; '' for none.  [default: deleted, if there is one]")
@click.option(
    "--deleted-when",
    multiple=True,
    callback=_pairs,
    metavar="COLUMN=VALUE",
    help="A row deletes if this column holds this value. Repeatable.",
)
@click.option("--ignore-column", multiple=True, help="It marks no deletions, though it seems to. Repeatable.")
@click.option("--redact-column", help="True in a row that redacts; '' for none.  [default: redact, if there is one]")
@click.option(
    "--chunk-chars",
    type=click.IntRange(20, limits.TEXT_BYTES // 4),
    default=1000,
    show_default=True,
    help="Cut longer text into chunks.",
)
@click.option(
    "--language",
    type=click.Choice(LANGUAGES),
    metavar="NAME",
    help="Stem a new tenant's words as english, german, ...  [default: an export's own, or none]",
)
@click.option("--without-aliases", is_flag=True, help="Copy an export into a tenant that lacks its aliases.")
@click.option("--literal-ids", is_flag=True, help="Take ids such as NULL or 8052.0 as meant, not as damaged.")
@click.option("--literal-text", is_flag=True, help="Keep the markup of HTML, and pasted files in base64.")
@click.option("--merge", is_flag=True, help="Erase a stored record whose row adds an erased person: it is theirs.")
@click.option(
    "--redact", is_flag=True, help="Erase the earlier versions of each row's record, for ever. Needs revisions."
)
@click.option(
    "--resend-redactions",
    is_flag=True,
    help="After a restore or a give-up: a row at the revision of a lost redaction holds the redacted text.",
)
@click.option("--reassign", is_flag=True, help="Replace a stored record even if it has none of its row's people.")
@click.option(
    "--replace", is_flag=True, help="Each row is a whole record: remove the stored fields that it leaves out."
)
@click.option(
    "--dry-run", is_flag=True, help="Show how the file is understood, and which rows would fail. Stores nothing."
)
@click.option("--parallel", type=click.IntRange(1, 64), default=4, show_default=True, help="Batches in flight.")
@json_option
@with_client
def import_file(
    client: Client,
    tenant: str,
    path: Path,
    file_format: str | None,
    encoding: str,
    quotes: Quotes | None,
    id_column: str,
    subject_column: tuple[str, ...],
    impersonal: bool,
    subject_separator: str | None,
    text_column: tuple[str, ...],
    suggest_column: tuple[str, ...],
    meta_column: tuple[str, ...],
    text_meta_column: tuple[str, ...],
    vector_column: str | None,
    model: str | None,
    revision_column: str | None,
    deleted_column: str | None,
    deleted_when: tuple[tuple[str, str], ...],
    ignore_column: tuple[str, ...],
    redact_column: str | None,
    chunk_chars: int,
    language: str | None,
    without_aliases: bool,
    literal_ids: bool,
    literal_text: bool,
    merge: bool,
    redact: bool,
    resend_redactions: bool,
    reassign: bool,
    replace: bool,
    dry_run: bool,
    parallel: int,
    as_json: bool,
) -> None:
    """Import tickets from CSV or JSON Lines. Safe to run again."""
    file_format = file_format or FORMATS.get(path.suffix.lower())
    if file_format is None:
        raise click.UsageError("the file's name does not tell its format; pass --format")
    if redact and merge:
        raise click.UsageError("give --redact or --merge, not both")
    if deleted_when and file_format == "records":
        raise click.UsageError('--deleted-when reads a column; a line of records deletes with "deleted": true')
    if impersonal and file_format == "records":
        raise click.UsageError('--impersonal is for rows; a line of records says "impersonal": true itself')
    # A column that an option names is what that option says, even if its heading is `revision` or `deleted`.
    named = {*subject_column, *text_column, *suggest_column, *meta_column, *text_meta_column, *dict(deleted_when)}
    defaults = {"revision": revision_column, "deleted": deleted_column, "redact": redact_column}
    taken = set(map(heading, named | {id_column, vector_column or "", *(given or "" for given in defaults.values())}))
    ignored = {name.strip().casefold() for name in ignore_column}
    optional = {name for name, given in defaults.items() if given is None and name not in taken | ignored}
    if (subject_column, text_column) == (("subjects",), ("text",)):
        optional |= {"subjects", "text"}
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
        "revision" if "revision" in optional else revision_column,
        "deleted" if "deleted" in optional else deleted_column,
        frozenset(optional),
        "redact" if "redact" in optional else redact_column,
        quotes,
        redacts_all=redact,
        keeps_left_out=not replace,
        signs=Signs(deleted_when, ignore_column),
        is_impersonal=impersonal,
    )

    def read(file: TextIO, layout: Layout) -> Iterator[Parsed]:
        file.seek(0)
        rows = _read(file, file_format, layout)
        rows = of_one_size(rows if literal_ids else unrounded(rows), partial(_dim, client, tenant, model))
        for line, record in rows:
            if not isinstance(record, str):
                record.merge |= merge and not record.redact
                record.if_related |= not (record.merge or record.register or reassign)
            yield line, record

    tally, overview = Tally(), _Overview()
    try:
        with open_text(path, encoding) as file:
            survey = Survey(read(file, first := dataclasses.replace(layout, notes=Notes())))
            if first.notes.has_aliases and not without_aliases:
                _require_aliases(client, tenant)
            if len(first.notes.models) > 1:
                problem = "the file holds the vectors of several models, which no search can compare"
                raise Stop(Exit.BAD_INPUT, problem, "Import each model's export into its own tenant.")
            is_exports_own = not model and (model := min(first.notes.models, default="") or None)
            if is_exports_own and _dim(client, tenant, model) != _dim(client, tenant, None):  # it is the next model
                survey = Survey(read(file, dataclasses.replace(layout, notes=Notes())))
            if survey.counts:
                _set_language(client, tenant, language, first.notes.language, dry_run)
                model = _set_model(client, tenant, model, dry_run)
            batches = in_batches(histories(read(file, layout), survey), tally)
            with progress_bar("Checking" if dry_run else "Importing", file.buffer.tell()) as advance:
                upload(
                    Sender(client, tenant, model, dry_run, resend_redactions).write,
                    map(overview.add, batches) if dry_run else batches,
                    parallel,
                    tally,
                    lambda: advance(file.buffer.tell()),
                )
    finally:
        _show(layout.notes)
        if as_json and not dry_run:
            print_json(tally.as_json())
        elif tally.good_rows and not dry_run:
            say(tally.summary())
    if dry_run:
        overview.show(tally, as_json)
    _conclude(tally, path)


def _require_aliases(client: Client, tenant: str) -> None:
    if not ((info := client.get_tenant(tenant)) and info.has_aliases):
        problem = "the exported tenant has aliases and this one has none, so privacy requests would miss the copy"
        advice = "No export has aliases. First load them with `efface aliases`, or pass --without-aliases."
        raise Stop(Exit.FAILED, problem, advice, "Nothing was imported.")


def _set_language(client: Client, tenant: str, asked: str | None, exported: str | None, dry_run: bool) -> None:
    info = client.get_tenant(tenant) if asked or exported else None
    if asked and info and info.shards and info.language != asked:
        problem = f"this tenant's language is {info.language or 'none'}"
        raise Stop(Exit.FAILED, f"{problem}; leave --language out, or first change it with a PUT of the tenant")
    if not dry_run and (asked or (exported and info is None)):
        client.put_tenant(tenant, language=asked or exported)


def _set_model(client: Client, tenant: str, model: str | None, dry_run: bool) -> str | None:
    """Names the model of a tenant that has never had a vector. Returns the name that the writes are to give."""
    if not model or ((info := client.get_tenant(tenant)) and (info.dim or info.model or info.next_model)):
        return model
    if dry_run:
        return None
    client.put_tenant(tenant)
    client.reembed(tenant, model=model)
    return model


def _show(notes: Notes) -> None:
    for note in *notes.of_columns, *(f"{counted(count, 'row')} {what}." for what, count in notes.of_rows.items()):
        remark(note)


@dataclasses.dataclass
class _Overview:
    """What a dry run has read."""

    records: int = 0
    people: set[str] = dataclasses.field(default_factory=set)
    sample: list[dict[str, object]] = dataclasses.field(default_factory=list)

    def add(self, batch: Batch) -> Batch:
        self.records += len(batch)
        self.people.update(spellings.fold(subject) for _, record in batch for subject in record.subjects)
        self.sample += [
            {"line": line, "id": record.id, "subjects": record.subjects, "chunks": len(record.chunks)}
            for line, record in batch[: SAMPLE_ROWS - len(self.sample)]
        ]
        return batch

    def show(self, tally: Tally, as_json: bool) -> None:
        if as_json:
            lines = [{"line": each["line"]} for each in tally.redactions]
            counts = dataclasses.replace(tally, stored=0, deleted=0, redactions=lines).as_json()
            seen = {"records": self.records, "people": len(self.people), "deletions": tally.deleted}
            print_json(seen | {"sample": self.sample} | counts)
        elif self.records:
            rows = [
                [repr(value) if isinstance(value, list) else value for value in row.values()] for row in self.sample
            ]
            click.echo(table(["LINE", "ID", "SUBJECTS", "CHUNKS"], rows))
            parts = {
                f"An erasure covers {tally.erased:,}, which would be left out.": tally.erased,
                f"{counted(tally.stale, 'row')} would be left out as stale.": tally.stale,
                f"{counted(tally.deleted, 'row')} would delete a record.": tally.deleted,
                f"{counted(len(tally.redactions), 'row')} would redact a record, for ever.": len(tally.redactions),
            }
            whose = counted(len(self.people), "person", "people")
            read = f"Read {counted(self.records, 'record')} of {whose}."
            say(" ".join([read, *filter(parts.get, parts), "Nothing was stored."]))


def _conclude(tally: Tally, path: Path) -> None:
    if tally.has_erased_subject:
        raise Stop(
            Exit.FAILED,
            f"{counted(len(tally.has_erased_subject), 'row')} would add an erased person to a stored record.",
            "If those records are that person's, import just these rows again with --merge, which erases them.",
            "If the person has only come back, give them a new id.",
        )
    if tally.bad_rows:
        raise Stop(Exit.BAD_ROWS, f"could not import {counted(len(tally.bad_rows), 'row')}; correct and import again")
    if not tally.good_rows:
        raise Stop(Exit.BAD_INPUT, f"{path} has no rows")


def _dim(client: Client, tenant: str, model: str | None) -> int | None:
    if not (info := client.get_tenant(tenant)):
        return None
    return info.next_model.dim if info.next_model and info.next_model.model == model else info.dim


def _read(file: TextIO, file_format: str, layout: Layout) -> Iterator[Parsed]:
    if file_format == "records":
        return read_records(file, layout)
    if file_format == "jsonl":
        return read_json_lines(file, layout)
    return read_csv(file, layout, escaped=file_format == "copy")
