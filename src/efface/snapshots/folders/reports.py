"""Tells that the inputs have lost no report of an edit (shard/jobs/refresh.py).

A slice that may have lost one takes every past edit for unreported, and so rebuilds artifacts that were posted since.
"""

from collections.abc import Iterator, Mapping

from efface.base.items import Head, Item, Kind
from efface.cluster.control.losses import Losses
from efface.cluster.control.model import Tenant
from efface.engine.catalog import REFRESHED_KEY
from efface.snapshots.folders.merging import Choice, Choices


def vouch(tenant: Tenant, chosen: Mapping[int, Choices], losses: Losses, position: int, fresh: Iterator[int]) -> None:
    """Marks each slice that has lost none as checked after the restore at `position`."""
    for shard, its in chosen.items():
        checked_at = its[REFRESHED_KEY].head.version if REFRESHED_KEY in its else 0
        living = [one for one in its.values() if not one.head.purged and (one.head.number or one.head.sources)]
        remote = (one for one in living if one.head.kind is Kind.REMOTE_RECORD)
        if (
            checked_at >= losses.reloaded_at.get(shard, 0)
            and _are_of_one_piece(tenant, shard, living)
            and all(_is_told(one, chosen[tenant.shard_of(one.head.key)].get(one.head.key)) for one in remote)
        ):
            mark = Item(Head(REFRESHED_KEY, Kind.WATERMARK, next(fresh), position), None)
            its[REFRESHED_KEY] = Choice(mark, living[0].source, is_new=True)


def _are_of_one_piece(tenant: Tenant, shard: int, items: list[Choice]) -> bool:
    """A whole copy has each edit's mark or its queued artifacts. A snapshot, which takes time, may have neither."""
    records = (one.head.key for one in items if one.head.kind is Kind.RECORD)
    sources = {one.source for one in items}
    are_whole = all(each.is_whole and each.shard == shard and each.lost_at is not None for each in sources)
    is_one_history = len({each.lost_at for each in sources}) == 1
    return are_whole and is_one_history and all(tenant.shard_of(key) == shard for key in records)


def _is_told(remote: Choice, record: Choice | None) -> bool:
    """Whether the remote record's shard has had the report of the record's last edit, or will get it."""
    if record is None or record.head.kind is not Kind.RECORD or record.head.version < remote.head.version:
        return False
    is_same = (remote.edit, remote.head.deleted) == (record.edit, record.head.deleted)
    return record.head.purged or record.edit.unreported or is_same
