"""`efface expire`."""

from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor

import click
import msgspec

from efface.api import limits
from efface.api.conditions import values_at
from efface.api.schemas import Filter, Record, WriteResult
from efface.cli.exits import Exit, Stop
from efface.cli.exporting import PARTS, pages, parse_filter, running_count
from efface.cli.options import confirm, json_option, tenant_argument, with_client, yes_option
from efface.cli.output import counted, print_json, printable, say, table
from efface.client import AmbiguousFilter, Client, Held
from efface.client.blocking import finish
from efface.client.expiring import Expired, Expiry, doubting_zones

MOST_PARTS = 16
VALUE_SHOWN = 60


@click.command()
@tenant_argument
@click.option(
    "--filter",
    "narrowing",
    required=True,
    callback=parse_filter,
    metavar="JSON",
    help="""The records to delete, as in '{"meta": {"closed_at": {"$lt": "2024-01-01"}}}'.""",
)
@click.option("--dry-run", is_flag=True, help="Only show how many records match, and some of them.")
@click.option(
    "--cascade/--no-cascade",
    default=True,
    help="Whether the answers and other artifacts that were made from the records go too. They do by default.",
)
@yes_option
@json_option
@with_client
def expire(
    client: Client, tenant: str, narrowing: Filter, dry_run: bool, cascade: bool, yes: bool, as_json: bool
) -> None:
    """Delete the records that match a filter, with the answers that quote them. Safe to run again.

    This is no erasure: there is no certificate, snapshots keep the records, and their ids can be written again.
    """
    info = client.get_tenant(tenant)
    # A page lies on one shard, and keeps only that busy.
    parts = min(max(info.shards if info else 1, PARTS), MOST_PARTS)
    try:
        expiry = _find(client, tenant, narrowing, parts, cascade)
    except AmbiguousFilter as refusal:
        raise Stop(Exit.BAD_INPUT, refusal.message) from refusal
    tally = Expired(len(expiry.deletions))
    count = counted(tally.matched, "record")
    if tally.matched and (dry_run or not yes):  # a nightly job's log is a copy that no erasure reaches
        click.echo(_sample(expiry), err=as_json or not dry_run)
    if tally.matched and not dry_run:
        if not yes:
            confirm(f"Delete {count}?")
        try:
            _delete(client, tenant, expiry.deletions, parts, tally)
        except BaseException:
            if tally.deleted:
                _report(tally, as_json)
            raise
    if dry_run and not as_json:
        say(f"{count} would be deleted. Nothing was changed.")
    else:
        _report(tally, as_json)


def _find(client: Client, tenant: str, narrowing: Filter, parts: int, cascade: bool) -> Expiry:
    expiry = Expiry(narrowing.meta or None, cascade)
    with running_count("Matched") as show, doubting_zones():
        for records in pages(client, tenant, narrowing, parts=parts):
            expiry.add(records)
            show(len(expiry.deletions))
    finish(expiry.check(client.calls, tenant, bool(narrowing.subject)))
    for name in expiry.unused_keys:
        click.echo(f"No record has the key {name!r}, so its condition keeps none.", err=True)
    return expiry


def _sample(expiry: Expiry) -> str:
    def shown(meta: dict[str, object], name: str) -> str | None:
        stored = values_at(meta, name)
        return None if stored is None else msgspec.json.encode(meta.get(name, stored)).decode()[:VALUE_SHOWN]

    rows = [[each.id, *(shown(each.meta, name) for name in expiry.conditions)] for each in expiry.sample]
    return table(["ID", *map(printable, expiry.conditions)], rows)


def _delete(client: Client, tenant: str, deletions: list[Record], parts: int, tally: Expired) -> None:
    def delete(some: list[Record]) -> list[WriteResult]:
        try:
            return client.put_records(tenant, some)
        except Held as refusal:
            return refusal.results

    in_flight = deque[Future[list[WriteResult]]]()
    try:
        with ThreadPoolExecutor(parts) as pool, running_count("Deleted") as show:
            for start in range(0, len(deletions), limits.BATCH):
                in_flight.append(pool.submit(delete, deletions[start : start + limits.BATCH]))
                if len(in_flight) > parts:
                    tally.add(in_flight.popleft().result())
                show(tally.deleted)
        while in_flight:
            tally.add(in_flight.popleft().result())
    finally:
        for batch in in_flight:  # the pool has waited for them
            tally.add(() if batch.exception() else batch.result())


def _report(tally: Expired, as_json: bool) -> None:
    if as_json:
        print_json({name: count for name, count in msgspec.structs.asdict(tally).items() if count or name != "held"})
    else:
        kept = f" Left {tally.changed:,} that changed meanwhile." if tally.changed else ""
        kept += f" Left {tally.held:,} under a legal hold." if tally.held else ""
        say(f"Deleted {counted(tally.deleted, 'record')}.{kept}")
