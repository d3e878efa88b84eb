"""`efface erase`: preview, confirm, block and, if asked, wait. Nothing is erased until the whole request is sound."""

import dataclasses
import math
from collections.abc import Callable, Sequence
from pathlib import Path

import click
import msgspec

from efface.api.schemas import Erasure, Target
from efface.base.errors import Unavailable
from efface.base.spellings import names_several
from efface.cli.exits import Exit, Stop
from efface.cli.files import open_text
from efface.cli.options import (
    ID,
    confirm,
    encoding_option,
    json_option,
    quotes_option,
    tenant_argument,
    with_client,
    yes_option,
)
from efface.cli.output import counted, print_json, printable, progress_bar, remark, table
from efface.cli.preview import Item, Preview, is_known
from efface.client import Client, Deferred, Erasing
from efface.importing.erasure_list import Entry, ErasureList, read_list
from efface.importing.sheet import Quotes


@click.command()
@tenant_argument
@click.argument("ids", nargs=-1, type=ID, metavar="[ID]...")
@click.option("--list", "list_path", type=click.Path(path_type=Path), help="Read the ids from a CSV file.")
@click.option("--column", help="The heading of the list's ids.  [default: subject, or record with --records]")
@click.option("--no-header", is_flag=True, help="The list is only ids, one a line.")
@encoding_option
@quotes_option
@click.option("--records", is_flag=True, help="The ids are those of records, not of people.")
@click.option("--everything", is_flag=True, help="Erase the whole tenant. Its name can never be used again.")
@click.option("--reference", help="Your case number, kept for ever. No personal data, and no id to erase.")
@click.option("--dry-run", is_flag=True, help="Show the preview and stop.")
@yes_option
@click.option("--allow-unmatched", is_flag=True, help="With --yes: also block ids that match nothing yet.")
@click.option("--allow-unknown-tenant", is_flag=True, help="With --yes: also in a tenant that has never held data.")
@click.option(
    "--include-near/--ignore-near",
    "near",
    default=None,
    help="Whether to also erase stored ids that are spelled almost like a target. With --yes, any such id needs one.",
)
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
    quotes: Quotes | None,
    records: bool,
    everything: bool,
    reference: str | None,
    dry_run: bool,
    yes: bool,
    allow_unmatched: bool,
    allow_unknown_tenant: bool,
    near: bool | None,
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

    listed = ErasureList([Entry(None, name) for name in dict.fromkeys(ids)])
    if list_path:
        listed = _read(client, tenant, list_path, encoding, quotes, None if no_header else column or kind, target)
    entries = listed.entries
    targets = [Target(everything=True)] if everything else [target(entry.id) for entry in entries]
    lines = [entry.line for entry in entries] or [None]
    try:
        preview = Preview(client, tenant, list(zip(targets, lines, strict=True)))
    except Unavailable as failure:
        if everything or dry_run:
            raise
        if not (yes and allow_unmatched and near is not None):
            raise Unavailable(
                f"nothing was erased, because there is no preview: {failure}."
                " To hide the targets without one, pass --yes --allow-unmatched --ignore-near"
            ) from failure
        # These were confirmed whatever a preview says, and a cluster that shows no data still hides people.
        client.erase(tenant, *targets, reference=reference, allow_unknown_tenant=allow_unknown_tenant, near="ignore")
        raise Unavailable(
            f"the targets are blocked, but there was no preview. Run this again to find other spellings: {failure}"
        ) from failure
    if near:
        preview.include_near()
    preview.show(err=as_json or not dry_run)
    if dry_run:
        if as_json:
            _show_result(preview, listed.repeats, as_json)
        return
    unasked = yes or typed_name is not None
    if near is None and preview.near:
        _settle_near(preview, unasked)
    if unasked:
        _check_matches(preview, allow_unmatched, allow_unknown_tenant)
    _get_consent(preview, yes, typed_name)
    items = preview.items
    try:
        erasing = client.erase(
            tenant,
            *(item.target for item in items),
            reference=reference,
            allow_unknown_tenant=preview.unknown_tenant,
            near="ignore",  # the preview has settled them
        )
    except Deferred as deferral:
        for item, each in zip(items, deferral.erasures, strict=True):
            item.erasure, item.state, item.found, item.reach.held_by = each.id, each.state, each.found, each.held_by
        _show_result(preview, listed.repeats, as_json)
        raise Stop(Exit.FAILED, deferral.message, "Their records that no hold keeps are erased.") from deferral
    for item, accepted in zip(items, erasing.accepted, strict=True):
        item.erasure, item.state = accepted.id, accepted.state
        item.found = (is_known(item.reach) or None) if accepted.found is None else accepted.found
    if any(item.found for item in items):
        remark(f"Blocked: no search returns {'it' if len(items) == 1 else 'them'} from now on.")
    try:
        erasures = _wait(erasing, items, timeout_s) if wait or timeout_s is not None else []
        if near is not False and any(erasure.outside for erasure in erasures):
            _require_no_new_near(client, tenant, items)
    finally:  # the ids are printed even if the wait is cut short
        _show_result(preview, listed.repeats, as_json)
        _show_caveats(preview)


def _read(
    client: Client,
    tenant: str,
    path: Path,
    encoding: str,
    quotes: Quotes | None,
    column: str | None,
    target: Callable[[str], Target],
) -> ErasureList:
    def known(names: Sequence[str]) -> list[bool]:
        asked = [name for name in names if not names_several(name)]  # a title may list addresses, and is then no id
        found = dict(zip(asked, map(is_known, client.preview(tenant, *map(target, asked))), strict=True))
        return [found.get(name, False) for name in names]

    with open_text(path, encoding) as file:
        listed = read_list(file, column, tenant, quotes)
        listed.settle(known, lambda: bool(client.survey(tenant, target(listed.entries[0].id)).unread_stores))
    if listed.title_lines:
        remark(f"Read as a title, not as ids: line {', '.join(map(str, listed.title_lines))}.")
    return listed


def _settle_near(preview: Preview, unasked: bool) -> None:
    if unasked:
        raise Stop(
            Exit.NOT_CONFIRMED,
            "nothing was erased, because some stored ids are spelled almost like a target, or have it as an alias.",
            "Pass --include-near to erase them too, or --ignore-near if they are other people.",
        )
    try:
        included = click.confirm("Are those the same people, to be erased too?", default=None, err=True)
    except click.Abort:
        raise Stop(Exit.NOT_CONFIRMED, "not confirmed, so nothing was changed") from None
    if included:
        preview.include_near()
        preview.show(err=True)


def _check_matches(preview: Preview, allow_unmatched: bool, allow_unknown_tenant: bool) -> None:
    is_allowed = allow_unknown_tenant if preview.unknown_tenant else allow_unmatched
    if preview.unread and preview.unmatched and not is_allowed:
        option = "--allow-unknown-tenant" if preview.unknown_tenant else "--allow-unmatched"
        raise Stop(
            Exit.NOT_CONFIRMED,
            f"nothing was erased, because the cluster cannot tell whether some targets have data. {preview.unread}",
            f"Pass {option} to erase them all the same, or first run `efface custodian run NAME --once`.",
        )
    if preview.unknown_tenant and not allow_unknown_tenant:
        raise Stop(
            Exit.NOT_CONFIRMED,
            f"nothing was erased, because the tenant {preview.tenant} is not known to have held data.",
            "Correct its name, or pass --allow-unknown-tenant to block the targets in it all the same.",
        )
    if preview.unmatched and not (allow_unmatched or preview.unknown_tenant):
        raise Stop(
            Exit.NOT_CONFIRMED,
            "nothing was erased, because some targets match nothing.",
            "Correct them, or pass --allow-unmatched to block them for ever all the same.",
        )


def _get_consent(preview: Preview, yes: bool, typed_name: str | None) -> None:
    tenant = preview.tenant
    if not preview.items[0].target.everything:
        if not yes:
            also = ", and block the unmatched ids too" if preview.unmatched else ""
            also = ", also the ids that may be in an unread store" if also and preview.unread else also
            confirm(f"This cannot be undone. Erase{also}?")
    elif typed_name is None and not yes:
        confirm(f"This cannot be undone. Type the tenant's name ({printable(tenant)}) to erase all of it", tenant)
    elif typed_name != tenant:
        raise Stop(Exit.NOT_CONFIRMED, f"nothing was erased. To erase the whole tenant, pass --confirm {tenant}")


def _wait(erasing: Erasing, items: Sequence[Item], timeout_s: float | None) -> list[Erasure]:
    try:
        with progress_bar("Purging and verifying", len(set(erasing.ids))) as advance:
            erasures = erasing.wait(timeout_s, lambda complete, _: advance(complete))
    except TimeoutError as error:
        raise Stop(Exit.NOT_YET, str(error), "`efface erasure show ID` says what one waits for.") from error
    for item, erasure in zip(items, erasures, strict=True):
        item.state, item.found = erasure.state, (item.found or None) if erasure.found is None else erasure.found
    if abandoned := sorted({name for erasure in erasures for name in erasure.abandoned or ()}):
        remark(f"Complete, but not checked: {', '.join(abandoned)}. The data may still be there.")
    elif any(item.found for item in items):
        remark("Complete: every copy of those records is gone. `efface erasure certificate ID` gives the proof.")
    return erasures


def _require_no_new_near(client: Client, tenant: str, items: Sequence[Item]) -> None:
    """The preview could not know the ids in outside rows that had no keys yet."""
    subjects = [item.target.subject for item in items if item.target.subject]
    shown = {name for item in items for name in item.reach.near or ()}
    found = client.near(tenant, *subjects) if subjects else []
    if names := sorted({name for near in found for name in near} - shown):
        raise Stop(
            Exit.FAILED,
            f"the targets are erased, but ids that are spelled almost like them have since come up: {', '.join(names)}",
            "Run this again with --include-near to erase them too, or --ignore-near if they are other people.",
        )


def _show_result(preview: Preview, repeats: Sequence[Entry], as_json: bool) -> None:
    if as_json:
        by_name = {item.target.name: item for item in preview.items}
        items = [*preview.items, *(dataclasses.replace(by_name[name], line=line) for line, name in repeats)]
        targets = [
            {"kind": item.target.kind, "id": item.target.name or None, "line": item.line}
            | msgspec.structs.asdict(item.reach)
            | {"erasure": item.erasure, "state": item.state, "found": item.found}
            for item in sorted(items, key=lambda item: item.line or math.inf)
        ]
        about = {"tenant": preview.tenant, "unknown_tenant": preview.unknown_tenant, "total": preview.total}
        about["unread_stores"] = preview.reaches.unread_stores
        losses = "shared_records", "lost_artifacts", "lost_shared_artifacts"
        print_json(about | {name: getattr(preview.reaches, name) for name in losses} | {"targets": targets})
    else:
        notes = {True: "", False: "nothing found", None: "unknown"}
        rows = [(item.erasure, item.state, item.label, notes[item.found]) for item in preview.items]
        click.echo(table(["ERASURE", "STATE", "TARGET", ""], rows))


def _show_caveats(preview: Preview) -> None:
    if missed := {item.erasure for item in preview.items if item.found is False}:
        remark(f"Nothing was found for {counted(len(missed), 'target')}. What arrives later is refused.")
    left = preview.left()
    for count, kind in (left.mentions_count, "other record"), (left.named_artifacts_count, "artifact"):
        if count:
            remark(f"Still to deal with: {counted(count, kind)} with an erased address or number, listed above.")
