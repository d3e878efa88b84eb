"""`efface jobs` and `efface reembed`."""

import time

import click

from efface.api.limits import DIMENSIONS
from efface.api.schemas import Backlogs, RecipeBacklog, Reembedding, TenantInfo
from efface.base.items import EMBED
from efface.cli.exits import Exit, Stop
from efface.cli.options import ID, confirm, json_option, with_client, yes_option
from efface.cli.output import print_json, printable, remark, say, table
from efface.client import Client

POLL_S = 0.5


def show_backlogs(backlogs: Backlogs) -> None:
    rows = [(one.recipe, f"{one.waiting:,}", _duration(one.oldest_s), _workers(one)) for one in backlogs.recipes]
    if rows:
        click.echo(table(["RECIPE", "WAITING", "OLDEST", "WORKERS"], rows))
    if backlogs.partial:
        say("The jobs of some shards are not counted: their primaries did not answer.")


def _duration(seconds: float) -> str:
    hours, minutes = divmod(int(seconds) // 60, 60)
    return f"{hours} h {minutes} min" if hours else f"{minutes} min" if minutes >= 2 else f"{seconds:.0f} s"


def _workers(backlog: RecipeBacklog) -> str:
    if backlog.unserved == backlog.waiting:
        return "none"
    return f"none for {backlog.unserved:,} of them" if backlog.unserved else "taking them"


@click.group()
def jobs() -> None:
    """See what waits for workers, and queue again what was set aside."""


@jobs.command("list")
@click.option("--tenant", type=ID, help="Only this tenant's.")
@json_option
@with_client
def list_jobs(client: Client, tenant: str | None, as_json: bool) -> None:
    """Count the waiting jobs, and list the inputs that kept failing and were set aside."""
    backlog = client.jobs(tenant)
    if as_json:
        print_json(backlog)
        return
    say(f"{backlog.waiting:,} waiting, {backlog.set_aside:,} set aside.")
    show_backlogs(client.backlogs(tenant))
    rows = [
        (one.tenant, one.recipe, one.record or "", ", ".join(map(str, one.chunks or ())), one.artifact or "")
        for one in backlog.inputs
    ]
    if rows:
        click.echo(table(["TENANT", "RECIPE", "RECORD", "CHUNKS", "ARTIFACT"], rows))


@jobs.command()
@click.option("--tenant", type=ID, help="Only this tenant's.")
@click.option("--record", "records", type=ID, multiple=True, help="Only this record's chunks. Repeatable.")
@click.option("--artifact", "artifacts", type=ID, multiple=True, help="Only this artifact. Repeatable.")
@json_option
@with_client
def retry(
    client: Client, tenant: str | None, records: tuple[str, ...], artifacts: tuple[str, ...], as_json: bool
) -> None:
    """Queue again the inputs that were set aside."""
    if (records or artifacts) and tenant is None:
        raise Stop(Exit.BAD_INPUT, "--record and --artifact need --tenant")
    queued = client.retry_jobs(tenant, records=records or None, artifacts=artifacts or None)
    if as_json:
        print_json({"queued": queued})
    else:
        say(f"Queued {queued:,} again.")


@click.command()
@click.argument("tenant", type=ID)
@click.option("--model", type=ID, help="A name for the new model. Only workers that give this name will embed.")
@click.option("--dim", type=click.IntRange(1, DIMENSIONS), help="The size of its vectors, if that changes.")
@click.option("--rebuild", is_flag=True, help="Have the artifacts with a recipe built again, not just embedded.")
@click.option("--keep-serving", is_flag=True, help="Keep the old model's vectors and callers until --finish.")
@click.option("--finish", is_flag=True, help="End a change with --keep-serving: drop the old model. Needs --model.")
@click.option("--force", is_flag=True, help="With --finish: even if some items lack their new vectors.")
@click.option("--cancel", is_flag=True, help="End a change with --keep-serving: drop the new model.")
@click.option("--wait", is_flag=True, help="Return only once searches by the new model's vectors are whole.")
@yes_option
@json_option
@with_client
def reembed(
    client: Client,
    tenant: str,
    model: str | None,
    dim: int | None,
    rebuild: bool,
    keep_serving: bool,
    finish: bool,
    force: bool,
    cancel: bool,
    wait: bool,
    yes: bool,
    as_json: bool,
) -> None:
    """Change a tenant's embedding model, and queue its text to be embedded again.

    Without --keep-serving, the old vectors are dropped at once, and searches by vector are partial until workers have
    made the new ones.
    """
    if keep_serving + finish + cancel + rebuild > 1:
        raise click.UsageError("give only one of --keep-serving, --finish, --cancel and --rebuild")
    if force and not finish:
        raise click.UsageError("--force needs --finish")
    if (cancel and model) or ((cancel or finish) and dim):
        raise click.UsageError("--cancel takes no --model, and neither it nor --finish takes --dim")
    if model is None and (keep_serving or finish):
        raise click.UsageError("give the new model's name with --model")
    if model is None and dim is None and not cancel:
        raise click.UsageError("give the new model a name with --model, or its other size with --dim")
    if not (yes or keep_serving):
        which = "of the new model" if cancel else "of the old model" if finish else "that it has"
        confirm(f"For {printable(tenant)}, drop every vector {which} for good, also those that came with a write?")
    reply: TenantInfo | Reembedding
    if cancel or finish:
        reply = client.finish_reembed(tenant, model, force=force) if model else client.cancel_reembed(tenant)
        lines = [f"Its only model is {printable(reply.model or 'the unnamed one')}."]
    else:
        reply = client.reembed(tenant, model=model, dim=dim, rebuild=rebuild, keep_serving=keep_serving)
        lines = [
            f"Queued {reply.records:,} records and {reply.artifacts:,} artifacts. See `efface jobs list`.",
            "The old model keeps serving until --finish."
            if keep_serving
            else "Searches by vector are partial until all of them have their new vectors.",
        ]
    if as_json:
        print_json(reply)
    else:
        for line in lines:
            say(line)
    if wait:
        _await_vectors(client, tenant)


def _await_vectors(client: Client, tenant: str) -> None:
    """The cluster waits for text that never had a vector only once a worker has come, which takes it a moment."""
    was_unserved = is_said = False
    while True:
        is_unserved = any(one.recipe == EMBED and one.unserved for one in client.backlogs(tenant).recipes)
        if not (info := client.get_tenant(tenant)):
            return
        if not (_lacks_vectors(info) or (not info.next_model and (is_unserved or was_unserved))):
            return
        if is_unserved and not is_said:
            remark("No worker has asked for the text that waits. Start one, or write the items again with vectors.")
        was_unserved, is_said = is_unserved, is_said or is_unserved
        time.sleep(POLL_S)


def _lacks_vectors(tenant: TenantInfo) -> bool:
    return tenant.next_model.done < tenant.next_model.total if tenant.next_model else tenant.reembedding
