"""`efface erase`: preview, confirm, block and, if asked, wait. Nothing is erased until the whole request is sound."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

import click
import msgspec

from efface.api.schemas import Reach, Target
from efface.cli.exits import Exit, Stop
from efface.cli.files import open_text
from efface.cli.options import ID, confirm, encoding_option, json_option, tenant_argument, with_client, yes_option
from efface.cli.output import counted, print_json, printable, progress_bar, remark, say, table
from efface.client import Client, Erasing
from efface.importing.erasure_list import Entry, read_list

ROWS_SHOWN = 20


@dataclass
class Item:
    target: Target
    line: int | None
    reach: Reach
    erasure: str | None = None
    state: str | None = None

    @property
    def label(self) -> str:
        named = f"{self.target.kind} {self.target.name}" if self.target.name else "the whole tenant"
        return named if self.line is None else f"line {self.line}: {named}"


@click.command()
@tenant_argument
@click.argument("ids", nargs=-1, type=ID, metavar="[ID]...")
@click.option("--list", "list_path", type=click.Path(path_type=Path), help="Read the ids from a CSV file.")
@click.option("--column", help="The heading of the list's ids.  [default: subject, or record with --records]")
@click.option("--no-header", is_flag=True, help="The list is only ids, one a line.")
@encoding_option
@click.option("--records", is_flag=True, help="The ids are those of records, not of people.")
@click.option("--everything", is_flag=True, help="Erase the whole tenant. Its name can never be used again.")
@click.option("--reference", help="Your case number, kept with the erasures. No personal data.")
@click.option("--dry-run", is_flag=True, help="Show the preview and stop.")
@yes_option
@click.option("--allow-unmatched", is_flag=True, help="With --yes: also block ids that match nothing yet.")
@click.option("--confirm", "typed_name", metavar="TENANT", help="Confirms --everything in a script.")
@click.option("--wait", is_flag=True, help="Wait until every copy is verified gone.")
@click.option(
    "--timeout", "timeout_s", type=click.FloatRange(0), metavar="SECONDS", help="Wait, but at most this long."
)
@json_option
@with_client
def erase(
    client: Client,
    tenant: str,
    ids: tuple[str, ...],
    list_path: Path | None,
    column: str | None,
    no_header: bool,
    encoding: str,
    records: bool,
    everything: bool,
    reference: str | None,
    dry_run: bool,
    yes: bool,
    allow_unmatched: bool,
    typed_name: str | None,
    wait: bool,
    timeout_s: float | None,
    as_json: bool,
) -> None:
    """Erase people, records or a whole tenant, for ever.

    Each ID is a subject: a person, or one of a person's ids.
    """
    if bool(ids) + bool(list_path) + everything != 1:
        raise click.UsageError("give ids, or --list, or --everything: exactly one of them")
    if (records and everything) or (column and no_header) or ((column or no_header) and not list_path):
        raise click.UsageError("--column or --no-header describes a --list, and --records describes ids or a --list")
    kind = "record" if records else "subject"

    def target(name: str) -> Target:
        return Target(record=name) if records else Target(subject=name)

    entries = [Entry(None, name) for name in dict.fromkeys(ids)]
    if list_path:
        entries = _read(client, tenant, list_path, encoding, None if no_header else column or kind, target)
    targets = [Target(everything=True)] if everything else [target(entry.id) for entry in entries]
    lines = [entry.line for entry in entries] or [None]
    items = list(map(Item, targets, lines, client.preview(tenant, *targets)))
    _show_preview(tenant, items, err=as_json or not dry_run)
    if dry_run:
        if as_json:
            _show_result(tenant, items, as_json)
        return
    _get_consent(tenant, items, yes, allow_unmatched, typed_name)
    erasing = client.erase(tenant, *targets, reference=reference)
    for item, erasure_id in zip(items, erasing.ids, strict=True):
        item.erasure, item.state = erasure_id, "blocked"
    remark(f"Blocked: no search returns {'it' if len(items) == 1 else 'them'} from now on.")
    try:
        if wait or timeout_s is not None:
            _wait(erasing, items, timeout_s)
    finally:  # the ids are printed even if the wait is cut short
        _show_result(tenant, items, as_json)


def _is_known(reach: Reach) -> bool:
    return bool(reach.erased or reach.records or reach.artifacts)


def _read(
    client: Client, tenant: str, path: Path, encoding: str, column: str | None, target: Callable[[str], Target]
) -> list[Entry]:
    with open_text(path, encoding) as file:
        listed = read_list(file, column, tenant)
        listed.settle(lambda names: [_is_known(reach) for reach in client.preview(tenant, *map(target, names))])
    if listed.title_lines:
        remark(f"Read as a title, not as ids: line {', '.join(map(str, listed.title_lines))}.")
    return listed.entries


def _show_preview(tenant: str, items: Sequence[Item], err: bool) -> None:
    tell = remark if err else say
    rows = [
        (item.label, reach.records, reach.chunks, reach.artifacts, reach.other_subjects, _note(reach))
        for item in items[:ROWS_SHOWN]
        for reach in [item.reach]
    ]
    tell(f"In the tenant {tenant}, this erases:")
    click.echo(table(["TARGET", "RECORDS", "CHUNKS", "ARTIFACTS", "OTHER PEOPLE", ""], rows), err=err)
    if len(items) > ROWS_SHOWN:
        tell(f"and {len(items) - ROWS_SHOWN:,} more (--dry-run --json lists them all)")
    if len(items) > 1:
        most = counted(sum(item.reach.records for item in items), "record")
        tell(f"In all: {len(items):,} targets and at most {most}.")
    if others := sum(item.reach.other_subjects for item in items):
        most = ("" if len(items) == 1 else "at most ") + counted(others, "other person", "other people")
        tell(f"The records are shared with {most}, who will lose them too.")
    if unmatched := [item for item in items if not _is_known(item.reach)]:
        tell(f"Nothing matches {counted(len(unmatched), 'target')}. The id or the tenant may be mistyped:")
        for item in unmatched:
            tell(f"  {item.label}")


def _note(reach: Reach) -> str:
    return "erased already" if reach.erased else "" if _is_known(reach) else "matches nothing"


def _get_consent(tenant: str, items: Sequence[Item], yes: bool, allow_unmatched: bool, typed_name: str | None) -> None:
    unmatched = not all(_is_known(item.reach) for item in items)
    if unmatched and (yes or typed_name) and not allow_unmatched:
        raise Stop(
            Exit.NOT_CONFIRMED,
            "nothing was erased, because some targets match nothing.",
            "Correct them, or pass --allow-unmatched to block them for ever all the same.",
        )
    if not items[0].target.everything:
        if not yes:
            confirm("This cannot be undone. Erase" + (", and block the unmatched ids too?" if unmatched else "?"))
    elif typed_name is None and not yes:
        confirm(f"This cannot be undone. Type the tenant's name ({printable(tenant)}) to erase all of it", tenant)
    elif typed_name != tenant:
        raise Stop(Exit.NOT_CONFIRMED, f"nothing was erased. To erase the whole tenant, pass --confirm {tenant}")


def _wait(erasing: Erasing, items: Sequence[Item], timeout_s: float | None) -> None:
    try:
        with progress_bar("Purging and verifying", len(items)) as advance:
            erasing.wait(timeout_s, lambda complete, _: advance(complete))
    except TimeoutError as error:
        raise Stop(Exit.NOT_YET, str(error), "`efface erasure show ID` says what one waits for.") from error
    for item in items:
        item.state = "complete"
    remark("Complete: every copy is gone. `efface erasure certificate ID` gives the proof.")


def _show_result(tenant: str, items: Sequence[Item], as_json: bool) -> None:
    if as_json:
        targets = [
            {"kind": item.target.kind, "id": item.target.name or None, "line": item.line}
            | msgspec.structs.asdict(item.reach)
            | {"erasure": item.erasure, "state": item.state}
            for item in items
        ]
        print_json({"tenant": tenant, "targets": targets})
    else:
        click.echo(table(["ERASURE", "STATE", "TARGET"], [(item.erasure, item.state, item.label) for item in items]))
