"""`efface status`, `snapshot` and `condense`."""

import os

import click

from efface.api.schemas import State
from efface.base.config.abandonments import Abandonment
from efface.base.errors import Refused, Unavailable
from efface.cli import abandoned_bundles
from efface.cli.exits import Exit, Stop
from efface.cli.jobs import show_backlogs
from efface.cli.options import ID, confirm, json_option, tenant_argument, with_client, yes_option
from efface.cli.output import counted, print_json, printable, remark, say, table
from efface.client import Client

OPEN_STATES: tuple[State, ...] = ("blocked", "purging", "verifying")

snapshot_argument = click.argument("snapshot_id", type=ID, metavar="ID")
wait_option = click.option("--wait/--no-wait", default=True, show_default=True, help="Wait until it has finished.")


@click.command()
@json_option
@with_client
def status(client: Client, as_json: bool) -> None:
    """Show the nodes, their health, open erasures and waiting jobs. Exits with 5 unless the cluster is healthy."""
    cluster = client.cluster()
    if not as_json:
        rows = [
            (n.name, n.state, n.url, n.zone or None, "yes" if n.control else "no", n.replicas, n.release)
            for n in cluster.nodes
        ]
        click.echo(table(["NODE", "STATE", "URL", "ZONE", "CONTROL", "REPLICAS", "RELEASE"], rows))
        say(f"{counted(cluster.shards, 'shard')}, {'healthy' if cluster.healthy else 'not healthy'}.")
        if cluster.version:
            say(f"The cluster has version {cluster.version}.")
        for problem in cluster.problems + cluster.changes:
            say(f"  {problem}")
        for warning in cluster.warnings:
            say(f"Warning: {warning}")
    open_erasures = backlogs = None
    is_cut_off = False
    try:
        open_erasures = {state: client.count_erasures(state=state) for state in OPEN_STATES}
    except (Refused, Unavailable) as error:  # the nodes' health matters most when the rest cannot be read
        remark(f"The open erasures are unknown: {error}")
        is_cut_off = isinstance(error, Unavailable)
    try:
        backlogs = None if is_cut_off else client.backlogs()
    except (Refused, Unavailable) as error:
        remark(f"The waiting jobs are unknown: {error}")
    if as_json:
        fields = {name: getattr(cluster, name) for name in cluster.__struct_fields__}
        print_json(fields | {"open_erasures": open_erasures, "backlogs": backlogs})
    elif open_erasures:
        say("Open erasures: " + ", ".join(f"{count:,} {state}" for state, count in open_erasures.items()) + ".")
    if backlogs and not as_json:
        show_backlogs(backlogs)
    if not cluster.healthy:
        raise click.exceptions.Exit(Exit.NOT_YET)


@click.command()
@tenant_argument
@json_option
@with_client
def condense(client: Client, tenant: str, as_json: bool) -> None:
    """Run the nightly job now: summarise a tenant's new records."""
    queued = client.condense(tenant)
    if as_json:
        print_json({"queued": queued})
    else:
        say(f"Queued {counted(queued, 'summary', 'summaries')}.")


@click.group()
def snapshot() -> None:
    """Take, list, delete and move snapshots, and rebuild replicas from one."""


@snapshot.command()
@wait_option
@json_option
@with_client
def create(client: Client, wait: bool, as_json: bool) -> None:
    """Take a snapshot."""
    taken = client.create_snapshot(wait=wait)
    _conclude(taken, f"Snapshot {taken.id} is {taken.state}.", taken.state, taken.detail, as_json)


@snapshot.command("list")
@json_option
@with_client
def list_snapshots(client: Client, as_json: bool) -> None:
    """List the snapshots that are kept."""
    found = client.snapshots()
    if as_json:
        print_json(found)
    else:
        rows = [(kept.id, kept.state, kept.created_at, kept.detail) for kept in found]
        click.echo(table(["SNAPSHOT", "STATE", "CREATED AT", ""], rows))


@snapshot.command()
@snapshot_argument
@yes_option
@with_client
def delete(client: Client, snapshot_id: str, yes: bool) -> None:
    """Delete a snapshot."""
    if not yes:
        confirm(f"Delete the snapshot {printable(snapshot_id)}?")
    client.delete_snapshot(snapshot_id)
    say(f"Deleted the snapshot {snapshot_id}.")


@snapshot.command()
@snapshot_argument
@yes_option
@wait_option
@json_option
@with_client
def rebuild(client: Client, snapshot_id: str, yes: bool, wait: bool, as_json: bool) -> None:
    """Rebuild every replica from a snapshot, while serving. Later writes and erasures are kept."""
    if not yes:
        confirm(f"Rebuild every replica from the snapshot {printable(snapshot_id)}?")
    run = client.rebuild(snapshot_id, wait=wait)
    _conclude(run, f"The rebuild (operation {run.id}) is {run.state}.", run.state, run.detail, as_json)


@snapshot.command("cancel-rebuild")
@click.argument("operation_id", type=ID, metavar="OPERATION")
@json_option
@with_client
def cancel_rebuild(client: Client, operation_id: str, as_json: bool) -> None:
    """Stop a rebuild. Every replica stays whole."""
    run = client.cancel_rebuild(operation_id)
    if as_json:
        print_json(run)
    else:
        say(f"The rebuild (operation {run.id}) has ended: {run.detail}.")


@snapshot.command()
@click.option("--snapshots", metavar="PLACE", help="The new snapshot_dir: a folder, or s3://BUCKET/PREFIX.")
@click.option("--bundle", metavar="PLACE", help="The new bundle_path.")
@click.option("--abandon", is_flag=True, help="Give up the old place, and the snapshots if it cannot be read.")
@yes_option
@wait_option
@json_option
@with_client
def move(
    client: Client, snapshots: str | None, bundle: str | None, abandon: bool, yes: bool, wait: bool, as_json: bool
) -> None:
    """Move the snapshots, the recovery bundle or both, while serving. The old places are emptied."""
    if not (snapshots or bundle):
        raise click.UsageError("give --snapshots, --bundle or both")
    if abandon and not yes:
        confirm("Give up every snapshot if the old place is destroyed? Certificates will then list it as abandoned.")
    places = [place and (place if "://" in place else os.path.abspath(place)) for place in (snapshots, bundle)]
    run = client.move_snapshots(*places, abandon=abandon, wait=False)
    if abandon and bundle:
        config = click.get_current_context().params["config"]
        folder = config if config.is_dir() else config.parent
        # At once, since the move goes on if this command is interrupted.
        abandoned_bundles.note(folder, noted := Abandonment(client.keys().cluster, run.id, str(places[1])))
        if (run := client.operation(run.id, wait=wait)).state == "failed":
            abandoned_bundles.withdraw(folder, noted)
    else:
        run = client.operation(run.id, wait=wait)
    remark = f": {run.detail}" if run.state == "done" and run.detail else ""
    _conclude(run, f"The move (operation {run.id}) is {run.state}{remark}.", run.state, run.detail, as_json)


def _conclude(result: object, sentence: str, state: str, detail: str, as_json: bool) -> None:
    if as_json:
        print_json(result)
    if state == "failed":
        raise Stop(Exit.FAILED, f"it failed: {detail}")
    if not as_json:
        say(sentence)
