"""`efface export` and `efface tenants`."""

import sys
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any

import click
import msgspec
from msgspec import UNSET, UnsetType
from msgspec.structs import asdict

from efface.api import limits
from efface.api.schemas import Filter, StoredRecord, TenantInfo
from efface.cli.exits import Exit, Stop
from efface.cli.options import ID, decode_json, json_option, tenant_argument, with_client
from efface.cli.output import counted, print_json, remark, table
from efface.client import Client

PARTS = 4
# JSON allows these as they are, and some readers take them for the end of a line.
_LINE_ENDS = [(sign.encode(), b"\\u%04x" % ord(sign)) for sign in "\x85\u2028\u2029"]


class _Annotated(StoredRecord):
    language: str | UnsetType = UNSET  # its tenant's, which an import gives to a new one
    impersonal: bool | UnsetType = UNSET
    has_aliases: bool | UnsetType = UNSET  # its tenant has, and no call reads them back
    model: str | UnsetType = UNSET  # that made its vectors


def _as_exported(record: StoredRecord, info: TenantInfo | None, vectors: bool) -> StoredRecord:
    of_tenant = (
        {"language": info.language, "has_aliases": info.has_aliases, "model": vectors and info.model} if info else {}
    )
    notes: dict[str, Any] = {key: its for key, its in {**of_tenant, "impersonal": not record.subjects}.items() if its}
    return _Annotated(**asdict(record), **notes) if notes else record


def parse_filter(_ctx: click.Context, _param: click.Parameter, text: str | None) -> Filter | None:
    try:
        return None if text is None else decode_json(text, Filter)
    except (msgspec.DecodeError, UnicodeError) as error:
        shape = '{"subject": "ada", "meta": {"status": "closed"}}'
        problem = str(error).partition("; leave it out")[0]
        raise click.BadParameter(f"{problem}. A filter has one or both parts of {shape}") from error


def pages(
    client: Client, tenant: str, narrowing: Filter | None, vectors: bool = False, parts: int = PARTS
) -> Iterator[list[StoredRecord]]:
    """Of several parts in turn, which are fetched while the caller works. A tenant that is not there is an error."""
    parts = 1 if narrowing and narrowing.subject else parts
    options: dict[str, Any] = {"limit": limits.BATCH, "vectors": vectors, "packed": True, "parts": parts}
    if narrowing:
        options |= {"subject": narrowing.subject or None, "meta": narrowing.meta or None}
    with ThreadPoolExecutor(parts) as pool:
        asked = deque((part, pool.submit(client.scan_page, tenant, part=part, **options)) for part in range(parts))
        while asked:
            part, reply = asked.popleft()
            if (page := reply.result()).next is not None:
                asked.append((part, pool.submit(client.scan_page, tenant, page.next, part=part, **options)))
            yield page.records
    if client.get_tenant(tenant) is None:  # it may also have been erased meanwhile
        raise Stop(Exit.FAILED, f"the tenant {tenant} is unknown or erased")


@contextmanager
def running_count(label: str) -> Iterator[Callable[[int], None]]:
    """Yields a function that takes how many are done, which it shows on stderr if that is a terminal."""
    is_shown = sys.stderr.isatty()
    try:
        yield lambda done: click.echo(f"\r{label}: {done:,}", err=True, nl=False) if is_shown else None
    finally:
        if is_shown:
            click.echo("\r\x1b[K", err=True, nl=False)


@click.command()
@tenant_argument
@click.option("--subject", type=ID, help="Only the records that have this subject. It follows no alias.")
@click.option("--filter", "narrowing", callback=parse_filter, metavar="JSON", help="Only the records that match.")
@click.option("--vectors/--no-vectors", default=True, show_default=True, help="Give each chunk's vector, in base64.")
@with_client
def export(client: Client, tenant: str, subject: str | None, narrowing: Filter | None, vectors: bool) -> None:
    """Write a tenant's records as JSON Lines, which `efface import` reads back."""
    if subject and narrowing and narrowing.subject:
        raise click.UsageError("give the person once, as --subject or in --filter")
    if subject:
        narrowing = Filter(subject, narrowing.meta if narrowing else UNSET)
    count, info = 0, client.get_tenant(tenant)
    with running_count("Exported") as show:
        for records in pages(client, tenant, narrowing, vectors):
            _write([_as_exported(record, info, vectors) for record in records])
            count += len(records)
            if not sys.stdout.isatty():
                show(count)
    sys.stdout.flush()
    if vectors and info and (now := client.get_tenant(tenant)) and now.model_version != info.model_version:
        raise Stop(Exit.FAILED, "the tenant's model changed meanwhile, so the vectors may be of both; export again")
    if narrowing and narrowing.subject and not count and info and info.has_aliases:
        advice = "An export follows no alias, and `efface request access` does."
        raise Stop(Exit.FAILED, "no record that matches has this subject, which may be an alias", advice)
    remark(f"Exported {counted(count, 'record')}.")


def _write(records: list[StoredRecord]) -> None:
    for chunk in (chunk for record in records for chunk in record.chunks if chunk.vector is None):
        chunk.vector = UNSET
    if sys.stdout.isatty():
        for record in records:
            print_json(record)
        return
    lines = msgspec.json.Encoder().encode_lines(records)
    for sign, escape in () if lines.isascii() else _LINE_ENDS:
        lines = lines.replace(sign, escape)
    sys.stdout.buffer.write(lines)


@click.command()
@json_option
@with_client
def tenants(client: Client, as_json: bool) -> None:
    """List the tenants, and count their records and chunks."""
    listed = list(client.tenants())
    if as_json:
        print_json(listed)
    else:
        click.echo(table(["TENANT", "RECORDS", "CHUNKS"], [(each.name, each.records, each.chunks) for each in listed]))
