"""`efface hold`."""

import click

from efface.api.schemas import Target
from efface.cli.exits import Exit, Stop
from efface.cli.options import ID, confirm, json_option, tenant_argument, with_client, yes_option
from efface.cli.output import counted, print_json, printable, remark, say, table
from efface.client import Client

hold_argument = click.argument("hold_id", metavar="HOLD")


@click.group()
def hold() -> None:
    """Legal holds, which keep records and defer their erasure."""


@hold.command()
@tenant_argument
@hold_argument
@click.argument("subjects", nargs=-1, type=ID, metavar="[SUBJECT]...")
@click.option("--record", "records", type=ID, multiple=True, help="Hold this record too. May be repeated.")
@click.option("--everything", is_flag=True, help="Hold the whole tenant.")
@json_option
@with_client
def place(
    client: Client,
    tenant: str,
    hold_id: str,
    subjects: tuple[str, ...],
    records: tuple[str, ...],
    everything: bool,
    as_json: bool,
) -> None:
    """Keep these people's records, present and future. HOLD is a case number. Safe to run again."""
    if bool(subjects or records) == everything:
        raise click.UsageError("give subjects or --record, or else --everything")
    targets = [*map(Target, subjects), *(Target(record=name) for name in records)] or [Target(everything=True)]
    placed = client.put_hold(tenant, hold_id, *targets)
    if as_json:
        print_json(placed)
    else:
        say(f"{placed.id} is in force in the tenant {tenant}.")
    if placed.unknown_tenant:
        raise Stop(Exit.FAILED, f"the tenant {tenant} has never held data, so nothing is kept yet; check its name")
    for target in map(targets.__getitem__, placed.unmatched):
        remark(f"The {target.kind} {target.name} has no record yet. Later ones are kept.")
    if erased := [f"  {targets[at].kind} {targets[at].name}" for at in placed.already_erased]:
        raise Stop(Exit.FAILED, f"the hold came too late for {counted(len(erased), 'erased target')}:", *erased)


@hold.command("list")
@click.option("--tenant", type=ID, help="Only this tenant's.")
@json_option
@with_client
def list_holds(client: Client, tenant: str | None, as_json: bool) -> None:
    """List the holds that are not released, oldest first."""
    holds = list(client.holds(tenant=tenant))
    rows = [
        (each.id, each.tenant, each.placed_at, each.deferred, "breached" if each.breached else state)
        for each in holds
        for state in ["in force" if each.in_force else "not yet in force"]
    ]
    if as_json:
        print_json({"holds": holds})
    else:
        click.echo(table(["HOLD", "TENANT", "PLACED", "DEFERRED", "STATE"], rows) if rows else "There is no hold.")


@hold.command()
@tenant_argument
@hold_argument
@yes_option
@json_option
@with_client
def release(client: Client, tenant: str, hold_id: str, yes: bool, as_json: bool) -> None:
    """Release a hold for ever, and erase what only it has deferred. Safe to run again."""
    if not yes and (found := [each for each in client.holds(tenant=tenant) if each.id == hold_id.strip()]):
        waiting = counted(found[0].deferred, "deferred target")
        confirm(f"This cannot be undone. Release {printable(hold_id)}, which has {waiting} to erase?")
    erasures = client.release_hold(tenant, hold_id)
    if as_json:
        print_json({"erasures": erasures})
    else:
        say(f"Released. {counted(len(erasures), 'erasure')} began.")
        for erasure in erasures:
            say(f"  erasure {erasure}")
