"""`efface expire`."""

from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor

import click

from efface.api.schemas import Filter, WriteResult
from efface.cli.exporting import PARTS, pages, parse_filter, running_count
from efface.cli.options import json_option, tenant_argument, with_client
from efface.cli.output import counted, print_json, say
from efface.client import Client
from efface.client.expiring import Expired, deletions

MOST_PARTS = 16


@click.command()
@tenant_argument
@click.option(
    "--filter",
    "narrowing",
    required=True,
    callback=parse_filter,
    metavar="JSON",
    help="""The records to delete, as in '{"meta": {"closed_at": {"$lt": "2024"}}}'.""",
)
@click.option("--dry-run", is_flag=True, help="Only count the records that match.")
@json_option
@with_client
def expire(client: Client, tenant: str, narrowing: Filter, dry_run: bool, as_json: bool) -> None:
    """Delete the records that match a filter. Safe to run again.

    This is no erasure: there is no certificate, snapshots keep the records, and their ids can be written again.
    """
    tally, in_flight = Expired(), deque[Future[list[WriteResult]]]()
    info = client.get_tenant(tenant)
    parts = min(
        max(info.shards if info else 1, PARTS), MOST_PARTS
    )  # a page lies on one shard, and keeps only that busy
    try:
        with ThreadPoolExecutor(parts) as pool, running_count("Matched" if dry_run else "Deleted") as show:
            for records in filter(None, pages(client, tenant, narrowing, parts=parts)):
                tally.matched += len(records)
                if not dry_run:
                    in_flight.append(pool.submit(client.put_records, tenant, deletions(records)))
                if len(in_flight) > parts:
                    tally.add(in_flight.popleft().result())
                show(tally.matched if dry_run else tally.deleted)
        while in_flight:
            tally.add(in_flight.popleft().result())
    except BaseException:
        for batch in in_flight:  # the pool has waited for them
            tally.add(() if batch.exception() else batch.result())
        if tally.deleted:
            _report(tally, dry_run, as_json)
        raise
    _report(tally, dry_run, as_json)


def _report(tally: Expired, dry_run: bool, as_json: bool) -> None:
    if as_json:
        print_json(tally)
    elif dry_run:
        say(f"{counted(tally.matched, 'record')} would be deleted. Nothing was changed.")
    else:
        kept = f" Left {tally.changed:,} that changed meanwhile." if tally.changed else ""
        say(f"Deleted {counted(tally.deleted, 'record')}.{kept}")
