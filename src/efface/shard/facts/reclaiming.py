"""Gives a shard that was given up the items of its carbons, as a merge would those of a partial replica."""

import asyncio

from efface.base.items import Item, Kind
from efface.bundle.carbons import Summary, open_items
from efface.bundle.facts import items_key
from efface.engine.slice import steps
from efface.shard.facts.rows import Comparison
from efface.shard.refilling import as_owned
from efface.shard.replication.primary import Primary


async def reclaim(primary: Primary) -> None:
    """A restore has a new marker, and so takes none: it goes back to the snapshot that the operator has chosen."""
    archive = primary.facts.binding.held.archive
    if archive and archive == primary.state.snapshots.marker:
        if primary.state.snapshots.newest_whole < primary.facts.binding.held.builds_on:
            primary.facts.carbons.note_loss()
        summaries = {key: summary async for key, summary in primary.facts.carbons.summaries() if summary}
        await _take(primary, summaries, artifacts=False)
        while await _take(primary, summaries, artifacts=True):  # one may have died of a parent that was out of date
            pass


async def _take(primary: Primary, summaries: dict[bytes, Summary], artifacts: bool) -> bool:
    """Whether any was better than the slice's."""
    binding, has_taken = primary.facts.binding, False

    def is_wanted(summary: Summary) -> bool:
        living = (each for each in summary.rows.items() if each[1] and _is_here(primary, each[0]))
        return any(Comparison(rows, primary.slice(tenant)).may_be_better(artifacts) for tenant, rows in living)

    secret, keys = await binding.access.secret(), {items_key(key): key for key in summaries}
    wanted = (other for other, key in keys.items() if is_wanted(summaries[key]))
    async for other, stored in binding.read(primary.replica.number, wanted):
        if (items := open_items(keys[other], secret, stored)) is None:
            primary.facts.carbons.note_loss()
        for tenant, its in (items or {}).items():
            has_taken |= await _adopt(primary, tenant, [i for i in its if (i.head.kind is Kind.ARTIFACT) == artifacts])
    return has_taken


def _is_here(primary: Primary, tenant: bytes) -> bool:
    known = primary.state.tenants.get(tenant)
    return bool(known and not known.gone and primary.replica.number in known.shards)


async def _adopt(primary: Primary, tenant: bytes, items: list[Item]) -> bool:
    has_taken = False
    for step in steps(items):
        if _is_here(primary, tenant):
            owned = as_owned(primary.state.tenants[tenant], primary.replica.number, items[step])
            has_taken |= any(map(primary.slice(tenant).is_better, owned))
            primary.adopt(tenant, owned)
            await asyncio.sleep(0)
    return has_taken
