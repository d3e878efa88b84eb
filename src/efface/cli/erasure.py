"""`efface erasure`: looks at erasures that were requested, and fetches their proof."""

import itertools
import json
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, get_args

import click

from efface.api import limits
from efface.api.schemas import Erasure, Remains, State, Target
from efface.base.errors import Refused, Unavailable
from efface.cli.exits import Exit, Stop
from efface.cli.options import ID, json_option, tenant_argument, with_client, with_period
from efface.cli.output import counted, print_json, remark, say, table
from efface.cli.preview import describe_remains
from efface.client import Client

erasure_argument = click.argument("erasure_id", type=ID, metavar="ID")
OUTPUT = click.Path(dir_okay=False, path_type=Path)
NOT_FOUND_BY_ID = (
    "This finds only records that were erased by their own id. For one that went with its person, find the person."
    " A redaction is in `efface erasure list`, under the id that its write returned."
)


@click.group()
def erasure() -> None:
    """List and find erasures, and fetch their certificates and reports."""


@erasure.command("list")
@click.option("--tenant", type=ID)
@click.option("--state", type=click.Choice(get_args(State)))
@click.option("--reference")
@click.option("--limit", type=click.IntRange(0), help="0 lists all.  [default: 50, or all with --json]")
@with_period
@json_option
@with_client
def list_erasures(client: Client, limit: int | None, as_json: bool, **wanted: Any) -> None:
    """List erasures, newest first. The period is about when they were blocked."""
    limit = (None if as_json else 50) if limit is None else limit or None
    page_size = min(limit or limits.PAGE, limits.PAGE)
    every = client.erasures(**wanted, page_size=page_size)
    found = list(itertools.islice(every, limit))
    if as_json:
        print_json(found)
        return
    rows = [
        (e.id, e.tenant, e.target, _state(e), _removed(e), e.blocked_at, _time_left(e), _references(e)) for e in found
    ]
    click.echo(table(["ERASURE", "TENANT", "TARGET", "STATE", "REMOVED", "BLOCKED AT", "TIME LEFT", "REFERENCE"], rows))
    if len(found) == limit:
        total = client.count_erasures(**wanted)
        remark(f"{len(found):,} of {total:,}. --limit 0 lists all.")


@erasure.command()
@tenant_argument
@click.argument("ids", nargs=-1, required=True, type=ID, metavar="ID...")
@click.option("--records", is_flag=True, help="The ids are those of records, not of people.")
@json_option
@with_client
def find(client: Client, tenant: str, ids: tuple[str, ...], records: bool, as_json: bool) -> None:
    """Find the erasure of each person, without erasing anyone.

    A person who went with the whole tenant has the tenant's erasure. A record's id finds neither its redactions nor
    the erasure of a person that took it.
    """
    found = client.find_erasures(tenant, *(Target(record=name) if records else name for name in ids))
    if as_json:
        print_json([{"id": name, "erasure": each} for name, each in zip(ids, found, strict=True)])
        return
    rows = [
        (name, e.id, e.target, _state(e), _removed(e), e.blocked_at, _references(e))
        if e
        else (name, "none", *[None] * 5)
        for name, e in zip(ids, found, strict=True)
    ]
    click.echo(table(["ID", "ERASURE", "TARGET", "STATE", "REMOVED", "BLOCKED AT", "REFERENCE"], rows))
    if missing := sum(each is None for each in found):
        remark(f"No erasure in the tenant {tenant} names {counted(missing, 'id')}.")
        if records:
            remark(NOT_FOUND_BY_ID)


@erasure.command()
@erasure_argument
@json_option
@with_client
def show(client: Client, erasure_id: str, as_json: bool) -> None:
    """Show an erasure's timeline and what it waits for."""
    found = client.erasure(erasure_id)
    if as_json:
        print_json(found)
        return
    facts = [
        ("State", found.state),
        ("Tenant", found.tenant),
        ("Target", found.target),
        ("Removed", _removed(found)),
        ("Reference", _references(found)),
        ("Requested by", f"token {found.requested_by}"),
        ("Due at", found.due_at),
        ("Time left", _time_left(found)),
    ]
    if found.abandoned:
        facts.insert(1, ("Not checked", f"{', '.join(found.abandoned)} (abandoned, and may still hold the data)"))
    click.echo(table(["Erasure", found.id], facts))
    say()
    click.echo(table(["AT", "STATE"], [(step.at, step.state) for step in found.timeline]))
    if found.waiting_on:
        say()
        click.echo(table(["WAITS FOR", "KIND", "WHY"], [(w.name, w.kind, w.reason) for w in found.waiting_on]))
    if found.state == "complete" and (remains := _fetch_remains(client, erasure_id)):
        for line in describe_remains(remains):
            say(line)


@erasure.command()
@click.argument("erasure_id", type=ID, metavar="[ID]", required=False)
@click.option("--reference", help="In place of an ID: fetch the certificates of this whole case, as one file.")
@click.option("--tenant", type=ID, help="With --reference: only those in this tenant.")
@click.option("--output", "-o", type=OUTPUT, help="Write to this file, not to stdout.")
@with_client
def certificate(
    client: Client, erasure_id: str | None, reference: str | None, tenant: str | None, output: Path | None
) -> None:
    """Fetch the signed proof, which `efface verify` checks offline."""
    if erasure_id and reference is None and tenant is None:
        text = json.dumps(_fetch_certificate(client, erasure_id), indent=2) + "\n"
    elif reference and not erasure_id:
        text = _fetch_case(client, reference, tenant)
    else:
        raise click.UsageError("give either an erasure's ID, or --reference with an optional --tenant")
    if output:
        _write(text, output)
    else:
        click.echo(text, nl=False)


@erasure.command()
@erasure_argument
@click.option("--output", "-o", type=OUTPUT, help="The file to write.  [default: erasure-ID.html]")
@with_client
def report(client: Client, erasure_id: str, output: Path | None) -> None:
    """Save a printable page that says in plain words what the certificate proves."""
    from efface.proof.report import render  # loads the cryptography library, which no other command here needs

    proof = _fetch_certificate(client, erasure_id)
    page = render(proof, _fetch_remains(client, erasure_id), client.erasure(erasure_id).references)
    _write(page, output or Path(f"erasure-{erasure_id}.html"))


def _fetch_remains(client: Client, erasure_id: str) -> Remains | None:
    try:
        return client.remains(erasure_id)
    except Unavailable as error:
        remark(f"Other records could not be searched for the person's address: {error}")
        return None


def _fetch_certificate(client: Client, erasure_id: str) -> dict[str, Any]:
    try:
        return client.certificate(erasure_id)
    except Refused as refusal:
        if refusal.status != 409:
            raise
        raise Stop(Exit.NOT_YET, refusal.message, f"`efface erasure show {erasure_id}` says why.") from refusal


def _fetch_case(client: Client, reference: str, tenant: str | None) -> str:
    """All of its certificates or none, since a file with some would pass for the whole case."""
    from efface.proof.check import CASE_BYTES_MAX  # loads the cryptography library

    try:
        case = client.certificates(reference, tenant=tenant)
    except Refused as refusal:
        if refusal.code != "not_complete":
            raise
        advice = "`efface erasure list --reference` shows which, and `efface erasure show` says why."
        raise Stop(Exit.NOT_YET, "some erasures of this case are not complete yet.", advice) from refusal
    if not case["certificates"]:
        raise Stop(Exit.FAILED, f"no erasure has exactly the reference {reference}")
    if len(text := json.dumps(case, separators=(",", ":")) + "\n") > CASE_BYTES_MAX:
        problem = f"these certificates take over {CASE_BYTES_MAX >> 20} MiB, the most that `efface verify` reads."
        raise Stop(Exit.FAILED, problem, "Fetch them by --tenant, or one at a time.")
    remark(f"The case has {counted(len(case['certificates']), 'certificate')}.")
    return text


def _write(text: str, output: Path) -> None:
    try:
        output.write_text(text, encoding="utf-8")
    except OSError as error:
        raise Stop(Exit.BAD_INPUT, f"cannot write {output}: {error.strerror}") from error
    remark(f"Wrote {output}.")


def _state(erasure: Erasure) -> str:
    return f"{erasure.state} (not checked: {', '.join(erasure.abandoned)})" if erasure.abandoned else erasure.state


def _removed(found: Erasure) -> str | None:
    if found.found and found.target == "redaction":
        return "earlier versions"
    if found.found:
        return "at least " * found.at_least + counted(found.records, "record") if found.records else "data"
    return "unknown" if found.at_least else None if found.found is None else "nothing found"


def _references(found: Erasure) -> str | None:
    return ", ".join(found.references) or None


def _time_left(found: Erasure) -> str | None:
    if found.state == "complete":
        return None
    left_s = (datetime.fromisoformat(found.due_at) - datetime.now(UTC)).total_seconds()
    hours, minutes = divmod(int(abs(left_s)) // 60, 60)
    return f"{hours}h {minutes:02}m" + (" overdue" if left_s < 0 else "")
