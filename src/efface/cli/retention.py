"""`efface retention`."""

import click
import msgspec

from efface.api.retention import SUBJECT_AS_DIGEST, Counts, PutRetention, Retention, Rule
from efface.cli.exits import Exit, Stop
from efface.cli.options import ID, confirm, decode_json, json_option, tenant_argument, with_client, yes_option
from efface.cli.output import counted, print_json, printable, say, table
from efface.client import Client


def _parse_rules(_ctx: click.Context, _param: click.Parameter, texts: tuple[str, ...]) -> list[Rule]:
    try:
        return PutRetention([decode_json(text, Rule) for text in texts]).rules or []
    except (msgspec.DecodeError, ValueError) as error:
        shape = '{"field": "closed_at", "after_days": 730, "filter": {"meta": {"status": "closed"}}}'
        raise click.BadParameter(f"{error}. A rule looks like {shape}") from error


def _told(counts: Counts) -> str:
    deleted = f"{counted(counts.deleted, 'record')} and {counted(counts.artifacts, 'artifact')} by their age"
    return f"{deleted}; {counts.skipped:,} skipped for want of a readable time, {counts.held:,} held"


def _show(shown: Retention, as_json: bool) -> None:
    if as_json:
        print_json(shown)
        return
    filters = (msgspec.json.encode(rule.filter).decode() if rule.filter else None for rule in shown.rules)
    if rows := [(rule.field, f"{rule.after_days:,}", its) for rule, its in zip(shown.rules, filters, strict=True)]:
        click.echo(table(["FIELD", "AFTER DAYS", "FILTER"], rows))
    if days := shown.artifacts_after_days:
        say(f"Artifacts without a recipe go {counted(days, 'day')} after their last post.")
    elif not rows:
        say("No rules, so nothing expires.")
    if shown.last_run:
        say(f"The last run, at {shown.last_run.at}, deleted {_told(shown.last_run)}.")
    if shown.paused:
        say("Paused by a restore or a give-up. Send the lost writes again, and then run `efface retention resume`.")


@click.group()
def retention() -> None:
    """Delete old records each night, with the answers that quote them."""


@retention.command("set")
@tenant_argument
@click.option(
    "--rule",
    "rules",
    multiple=True,
    callback=_parse_rules,
    metavar="JSON",
    help="""As in '{"field": "closed_at", "after_days": 730}', with a scan's `filter` if need be. Repeatable.""",
)
@click.option(
    "--artifacts-after-days",
    "days",
    type=click.IntRange(1, 36_500),
    help="Delete each artifact without a recipe so long after its last post.",
)
@click.option("--dry-run", is_flag=True, help="Only count what these rules would delete now.")
@yes_option
@json_option
@with_client
def set_rules(
    client: Client, tenant: str, rules: list[Rule], days: int | None, dry_run: bool, yes: bool, as_json: bool
) -> None:
    """Replace all of a tenant's rules. They run each night, at `nightly_at`."""
    if not rules and days is None:
        raise click.UsageError("give --rule or --artifacts-after-days; `efface retention clear` removes the rules")
    if dry_run or not yes:
        counts = client.preview_retention(tenant, rules, artifacts_after_days=days)
        if dry_run:
            print_json(counts) if as_json else say(f"A run would delete {_told(counts)}. Nothing was changed.")
            return
        confirm(f"The first run would delete {_told(counts)}. Set these rules for {printable(tenant)}?")
    _show(client.put_retention(tenant, rules, artifacts_after_days=days), as_json)


@retention.command()
@tenant_argument
@json_option
@with_client
def clear(client: Client, tenant: str, as_json: bool) -> None:
    """Remove a tenant's rules."""
    _show(client.put_retention(tenant, []), as_json)


@retention.command()
@tenant_argument
@json_option
@with_client
def show(client: Client, tenant: str, as_json: bool) -> None:
    """Show a tenant's rules, and their last run."""
    _show(client.get_retention(tenant), as_json)


@retention.command()
@tenant_argument
@json_option
@with_client
def run(client: Client, tenant: str, as_json: bool) -> None:
    """Apply a tenant's rules now. Safe to run again."""
    counts = client.run_retention(tenant)
    print_json(counts) if as_json else say(f"Deleted {_told(counts)}.")


@retention.command()
@click.argument("tenants", type=ID, nargs=-1)
@click.option("--all", "every_tenant", is_flag=True, help="Every tenant that is paused.")
@with_client
def resume(client: Client, tenants: tuple[str, ...], every_tenant: bool) -> None:
    """End the pause after a restore or a give-up, by putting the same rules again.

    First send the writes that were lost, since one may have reopened a ticket.
    """
    if bool(tenants) == every_tenant:
        raise click.UsageError("name the tenants, or pass --all")
    resumed, left = 0, list[str]()
    for tenant in tenants or (each.name for each in client.tenants()):
        if not (shown := client.get_retention(tenant)).paused:
            continue
        if any(rule.filter and rule.filter.subject == SUBJECT_AS_DIGEST for rule in shown.rules):
            left.append(printable(tenant))
        else:
            client.put_retention(tenant, shown.rules, artifacts_after_days=shown.artifacts_after_days)
            resumed += 1
    say(f"Resumed {counted(resumed, 'tenant')}.")
    if left:
        problem = "have a rule with a `subject`, whose id the cluster does not keep"
        raise Stop(Exit.BAD_INPUT, f"these {problem}, so use `efface retention set`: {', '.join(left)}")
