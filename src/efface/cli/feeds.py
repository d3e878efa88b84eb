"""`efface audit` and `efface events`."""

import itertools
import os
import sys
from pathlib import Path

import click

from efface.base.errors import Refused
from efface.cli.exits import Exit, Stop
from efface.cli.options import json_option, with_client, with_period
from efface.cli.output import print_json, remark, say, table
from efface.client import Client


@click.command()
@click.option("--limit", type=click.IntRange(0), help="0 lists all.  [default: 50, or all with --json]")
@with_period
@json_option
@with_client
def audit(client: Client, since: str | None, until: str | None, limit: int | None, as_json: bool) -> None:
    """Show what each token did, was refused and looked up."""
    limit = (None if as_json else 50) if limit is None else limit or None
    entries = list(itertools.islice(client.audit(since=since, until=until), limit))
    if as_json:
        print_json(entries)
        return
    rows = [(entry.at, entry.token, entry.name, entry.action, entry.tenant, entry.detail) for entry in entries]
    click.echo(table(["AT", "TOKEN", "NAME", "ACTION", "TENANT", "DETAIL"], rows))
    if len(entries) == limit:
        remark("There may be more. --limit 0 lists all.")


@click.command()
@click.option("--follow", "-f", is_flag=True, help="Keep waiting for more.")
@click.option(
    "--cursor-file",
    type=click.Path(dir_okay=False, path_type=Path),
    help="Start where this file says, and keep it up to date. After a crash, some events may come twice.",
)
@click.option("--json", "as_json", is_flag=True, help="Print one JSON object a line.")
@with_client
def events(client: Client, follow: bool, cursor_file: Path | None, as_json: bool) -> None:
    """Print every change of an erasure's state, oldest first."""
    try:
        cursor = cursor_file.read_text("utf-8").strip() if cursor_file and cursor_file.exists() else None
    except (OSError, UnicodeError) as error:
        raise Stop(Exit.BAD_INPUT, f"cannot read a cursor from {cursor_file}: {error}") from error
    try:
        _print_events(client, cursor or None, follow, cursor_file, as_json)
    except Refused as refusal:
        if refusal.code != "foreign_cursor":
            raise
        raise Stop(
            Exit.FAILED,
            "the cursor is from another cluster, or from a history that a restore has replaced.",
            f"To read every event from the first, {f'delete {cursor_file} and ' if cursor_file else ''}run this again.",
        ) from refusal


def _print_events(client: Client, cursor: str | None, follow: bool, cursor_file: Path | None, as_json: bool) -> None:
    for page in client.events(cursor, follow=follow):
        for event in page.events:
            if as_json:
                print_json(event)
            else:
                say(f"{event.at}  {event.erasure}  {event.state:9}  {event.tenant}")
        sys.stdout.flush()  # before the cursor moves, or a crash could lose events
        if cursor_file:
            _save(cursor_file, page.next)


def _save(path: Path, cursor: str) -> None:
    draft = path.with_name(path.name + ".new")
    try:
        draft.write_text(cursor + "\n", encoding="utf-8")
        os.replace(draft, path)
    except OSError as error:
        raise Stop(Exit.BAD_INPUT, f"cannot write {path}: {error.strerror}") from error
