"""Gives a shard that was given up or restored the items of its backups, as a merge would those of a partial replica."""

import asyncio
from itertools import count

from msgspec.structs import replace

from efface.base.items import Head, Item, Kind
from efface.bundle.recovery_records import items_key
from efface.bundle.write_backups import Summary, open_items
from efface.engine.catalog import TERM_SHIFT
from efface.engine.slice import Slice, steps
from efface.shard.recovery.rows import Comparison
from efface.shard.reloading import as_owned
from efface.shard.replication.primary import Primary


async def replay_backups(primary: Primary) -> None:
    """A restore of an older snapshot takes none, since the operator has chosen to go back to that."""
    manifest, snapshots, write_backups = (
        primary.recovery_records.manifest_writer.held,
        primary.state.snapshots,
        primary.recovery_records.write_backups,
    )
    if not snapshots.counts_write_backups_of(manifest.archive):
        if primary.replica.number in snapshots.write_backup_bases:
            write_backups.note_loss()
        return
    if snapshots.newest_current < manifest.builds_on and primary.replica.number not in primary.state.losses.unproven:
        write_backups.note_loss()
    summaries = {key: summary async for key, summary in write_backups.summaries() if summary}
    with_former = manifest.archive not in snapshots.write_backup_names
    secrets = await primary.recovery_records.manifest_writer.access.secrets(primary.replica.number, with_former)
    await _take(primary, summaries, secrets, artifacts=False)
    while await _take(primary, summaries, secrets, artifacts=True):  # one may have died of an out-of-date parent
        pass


async def _take(primary: Primary, summaries: dict[bytes, Summary], secrets: list[bytes], artifacts: bool) -> bool:
    """Whether any was better than the slice's."""
    manifest_writer, has_taken, merge_term = primary.recovery_records.manifest_writer, False, _merge_term(primary)

    def is_wanted(summary: Summary) -> bool:
        living = (each for each in summary.rows.items() if each[1] and _is_here(primary, each[0]))
        found = (Comparison(rows, primary.slice(tenant)) for tenant, rows in living)
        return any(one.may_be_better(artifacts) or (not artifacts and one.has_term(merge_term)) for one in found)

    keys = {items_key(key): key for key in summaries}
    wanted = (other for other, key in keys.items() if is_wanted(summaries[key]))
    async for other, stored in manifest_writer.read(primary.replica.number, wanted):
        opened = (open_items(keys[other], secret, stored) for secret in secrets)
        if (items := next((each for each in opened if each is not None), None)) is None:
            primary.recovery_records.write_backups.note_loss()
        for tenant, its in (items or {}).items():
            has_taken |= await _adopt(primary, tenant, [i for i in its if (i.head.kind is Kind.ARTIFACT) == artifacts])
    return has_taken


def _merge_term(primary: Primary) -> int:
    """That of the seqnos which a restore from folders gives out (snapshots/folders/gathering.py)."""
    return primary.state.losses.restored_term - 1


def _above_merged(primary: Primary, slice_: Slice, items: list[Item]) -> list[Item]:
    """Those seqnos outrank every write backup's, however old the folders were. Only the versions can be compared."""
    seqnos, term = count(primary.last_seqno(slice_) + 1), _merge_term(primary)

    def is_outranked(head: Head) -> bool:
        ours = slice_.catalog.heads.get(head.key) if head.kind is Kind.RECORD else None
        return ours is not None and ours.seqno >> TERM_SHIFT == term and ours.version <= head.version

    return [Item(replace(i.head, seqno=next(seqnos)), i.body) if is_outranked(i.head) else i for i in items]


def _is_here(primary: Primary, tenant: bytes) -> bool:
    known = primary.state.tenants.get(tenant)
    return bool(known and not known.gone and primary.replica.number in known.shards)


async def _adopt(primary: Primary, tenant: bytes, items: list[Item]) -> bool:
    has_taken = False
    for step in steps(items):
        if _is_here(primary, tenant):
            owned = as_owned(primary.state.tenants[tenant], primary.replica.number, items[step])
            owned = _above_merged(primary, primary.slice(tenant), owned)
            has_taken |= any(map(primary.slice(tenant).is_better, owned))
            primary.adopt(tenant, owned)
            await asyncio.sleep(0)
    return has_taken
