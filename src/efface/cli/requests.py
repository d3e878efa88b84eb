"""`efface request`."""

from collections.abc import Callable

import click

from efface.api import requests as r
from efface.api.schemas import Match
from efface.base.errors import Refused
from efface.cli.exits import Exit, Stop
from efface.cli.options import ID, confirm, json_option, with_client, yes_option
from efface.cli.output import counted, print_json, remark, say, table
from efface.client import Client
from efface.client.requests import Tenants

_NAME_HER = "Give the right subject's id in place of the alias, with --tenant."

owner_option = click.option("--tenant", type=ID, help="For a request that a token of this tenant has made.")
wait_option = click.option("--wait", is_flag=True, help="Return only once it is complete.")


def with_person(command: Callable[..., None]) -> Callable[..., None]:
    """Adds SUBJECTS and --tenant."""
    tenants = click.option(
        "--tenant",
        "tenants",
        type=ID,
        multiple=True,
        callback=lambda _ctx, _param, names: list(names) or "*",
        help="Look only in this tenant. May be repeated.  [default: all that the token reaches]",
    )
    return click.argument("subjects", type=ID, nargs=-1, required=True)(tenants(command))


@click.group()
def request() -> None:
    """One privacy request for a person, across tenants and by her aliases."""


@request.command()
@with_person
@json_option
@with_client
def match(client: Client, subjects: tuple[str, ...], tenants: Tenants, as_json: bool) -> None:
    """Show whom a request would match. Nothing is changed."""
    found = client.match_request(subjects, tenants=tenants)
    if as_json:
        print_json(found)
    else:
        click.echo(_table(found.matches))
    for doubt in _doubts(found):
        remark(doubt)
    if found.ambiguous:
        remark(f"Several subjects of one tenant have this alias. {_NAME_HER}")


@request.command()
@click.argument("request_id", metavar="ID")
@with_person
@wait_option
@yes_option
@json_option
@with_client
def erase(
    client: Client, request_id: str, subjects: tuple[str, ...], tenants: Tenants, wait: bool, yes: bool, as_json: bool
) -> None:
    """Erase for ever whoever has these ids or aliases. ID is a case number. Safe to run again."""
    if not yes:
        found = client.match_request(subjects, tenants=tenants)
        if found.ambiguous:
            raise _ambiguous(found.matches)
        if not _is_logged(client, request_id):
            click.echo("\n".join([_table(found.matches), *_doubts(found)]), err=True)
            confirm(f"Erase {counted(len(found.matches), 'subject')} for ever?" if found.matches else "Log that?")
    status = _create(client, request_id, "erasure", subjects, tenants)
    _report(client.wait_for_request(request_id) if wait else status, as_json)


@request.command()
@click.argument("request_id", metavar="ID")
@with_person
@json_option
@with_client
def access(client: Client, request_id: str, subjects: tuple[str, ...], tenants: Tenants, as_json: bool) -> None:
    """Open an access request, whose items `efface request data` prints. ID is a case number."""
    _report(_create(client, request_id, "access", subjects, tenants), as_json)


@request.command()
@click.argument("request_id", metavar="ID")
@owner_option
@wait_option
@json_option
@with_client
def status(client: Client, request_id: str, tenant: str | None, wait: bool, as_json: bool) -> None:
    """Show a request's state."""
    _report((client.wait_for_request if wait else client.get_request)(request_id, tenant=tenant), as_json)


@request.command()
@click.argument("request_id", metavar="ID")
@owner_option
@with_client
def data(client: Client, request_id: str, tenant: str | None) -> None:
    """Print an access request's records and artifacts, as JSON lines. No erasure reaches that copy."""
    _require_match(found := client.get_request(request_id, tenant=tenant))
    shared = 0
    for item in client.request_data(request_id, tenant=tenant):
        print_json({"record" if isinstance(item, r.DataRecord) else "artifact": item})
        shared += item.shared
    if shared:
        remark(f"Review the {counted(shared, 'item')} marked `shared`, which may hold other people's data.")
    _require_no_doubt(found)


def _is_logged(client: Client, request_id: str) -> bool:
    try:
        client.get_request(request_id)
    except Refused as refusal:
        if refusal.code != "unknown_request":
            raise
        return False
    return True


def _create(
    client: Client, request_id: str, kind: r.RequestType, subjects: tuple[str, ...], tenants: Tenants
) -> r.RequestStatus:
    try:
        return client.create_request(request_id, kind, subjects, tenants=tenants)
    except r.Ambiguous as refusal:
        raise _ambiguous(refusal.matches) from refusal


def _ambiguous(matches: list[Match]) -> Stop:
    problem = "several subjects of one tenant have this alias, so nothing was logged"
    return Stop(Exit.FAILED, problem, *_table(matches).splitlines(), _NAME_HER)


def _table(matches: list[Match]) -> str:
    rows = [(each.tenant, each.subject) for each in matches]
    return table(["TENANT", "SUBJECT"], rows) if rows else "Nobody matches."


def _report(found: r.RequestStatus, as_json: bool) -> None:
    if as_json:
        print_json(found)
    else:
        matched = f"{counted(found.records, 'record')} in {counted(found.tenants, 'tenant')}"
        say(f"{found.id}: {found.type}, {found.state}; it matched {matched}")
        for erasure in found.erasures:
            say(f"  erasure {erasure}")
        for store in found.unread_stores:
            say(f"  waits until the purger of {store} has read its rows")
    _require_match(found)
    if found.held:
        problem = (
            f"a legal hold defers the erasure of {counted(found.held, 'subject')}, whose held records stay visible"
        )
        raise Stop(Exit.FAILED, problem, "The request goes on by itself once the hold is released.", *_doubts(found))
    _require_no_doubt(found)


def _doubts(found: r.RequestStatus | r.Matches) -> list[str]:
    near = f"Not matched, but spelled almost alike or linked by an alias: {counted(found.near, 'subject')}."
    unknown = f"{counted(found.unknown_tenants, 'listed tenant')} never held data; check the spelling."
    return [f"{near} See `efface erase --dry-run`."] * bool(found.near) + [unknown] * bool(found.unknown_tenants)


def _require_no_doubt(found: r.RequestStatus) -> None:
    if doubts := _doubts(found):
        advice = "Send a request with a new ID for what is hers."
        raise Stop(Exit.FAILED, "the request may have left some of her data out", *doubts, advice)


def _require_match(found: r.RequestStatus) -> None:
    if found.state == "unmatched":
        doubt = ["A loss or an outside store may hide a match."] if found.found is None else []
        advice = "If she is stored under another id, set her aliases, and send a request with a new ID."
        problem = "nobody had these ids or aliases, so nothing was blocked or found"
        raise Stop(Exit.FAILED, problem, *_doubts(found), *doubt, advice)
