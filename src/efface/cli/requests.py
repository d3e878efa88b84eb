"""`efface aliases` and `efface request`."""

from collections import Counter, deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import BinaryIO, get_args

import click
import msgspec

from efface.api import requests as r
from efface.api.schemas import Match
from efface.base.errors import Refused
from efface.cli.exits import Exit, Stop
from efface.cli.options import ID, confirm, json_option, tenant_argument, with_client, yes_option
from efface.cli.output import counted, print_json, remark, say, table
from efface.client import Client
from efface.client.requests import Tenants

CALLS_AT_ONCE = 32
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


@click.command()
@tenant_argument
@click.argument("file", type=click.File("rb"))
@json_option
@with_client
def aliases(client: Client, tenant: str, file: BinaryIO, as_json: bool) -> None:
    """Set the other ids by which requests find subjects. Safe to run again.

    FILE, or - for stdin, has lines like {"subject": "user-17", "aliases": ["ada@example.org"], "revision": 1}.
    """
    lines, tally = list(_lines(file)), Counter(dict.fromkeys(get_args(r.AliasStatus), 0))
    refused, in_flight = list[str](), deque[tuple[int, Future[r.AliasStatus]]]()

    def settle() -> None:
        number, call = in_flight.popleft()
        try:
            tally[call.result()] += 1
        except Refused as refusal:
            if refusal.status != 400:
                raise
            refused.append(f"line {number}: {refusal.message}")

    with ThreadPoolExecutor(CALLS_AT_ONCE) as pool:
        for number, one in lines:
            call = pool.submit(client.put_aliases, tenant, one.subject, one.aliases, revision=one.revision)
            in_flight.append((number, call))
            if len(in_flight) > 2 * CALLS_AT_ONCE:
                settle()
        while in_flight:
            settle()
    if as_json:
        print_json(dict(tally))
    else:
        say(", ".join(f"{count:,} {status}" for status, count in tally.items()))
    if refused:
        raise Stop(Exit.BAD_ROWS, f"{counted(len(refused), 'line')} could not be stored", *refused[:20])


def _lines(file: BinaryIO) -> Iterator[tuple[int, r.Aliases]]:
    for number, line in enumerate(file, 1):
        try:
            if text := line.decode("utf-8-sig").strip():
                yield number, msgspec.json.decode(text, type=r.Aliases)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise Stop(Exit.BAD_INPUT, f"line {number}: {error}", "Nothing was changed.") from error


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
    _remark_on_doubts(found)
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
            click.echo(_table(found.matches), err=True)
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
    _require_match(client.get_request(request_id, tenant=tenant))
    shared = 0
    for item in client.request_data(request_id, tenant=tenant):
        print_json({"record" if isinstance(item, r.DataRecord) else "artifact": item})
        shared += item.shared
    if shared:
        remark(f"Review the {counted(shared, 'item')} marked `shared`, which may hold other people's data.")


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
    _remark_on_doubts(found)
    _require_match(found)
    if found.held:
        problem = (
            f"a legal hold defers the erasure of {counted(found.held, 'subject')}, whose held records stay visible"
        )
        raise Stop(Exit.FAILED, problem, "The request goes on by itself once the hold is released.")


def _remark_on_doubts(found: r.RequestStatus | r.Matches) -> None:
    if found.near:
        remark(
            f"Not matched, but spelled almost alike: {counted(found.near, 'subject')}. See `efface erase --dry-run`."
        )
    if found.unknown_tenants:
        remark(f"{counted(found.unknown_tenants, 'listed tenant')} never held data; check the spelling.")


def _require_match(found: r.RequestStatus) -> None:
    if found.state == "unmatched":
        doubt = ["A loss or an outside store may hide a match."] if found.found is None else []
        advice = "If she is stored under another id, set her aliases, and send a request with a new ID."
        raise Stop(Exit.FAILED, "nobody had these ids or aliases, so nothing was blocked or found", *doubt, advice)
