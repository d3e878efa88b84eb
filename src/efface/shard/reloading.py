"""Makes what is left of a shard that was given up fit today's log: a snapshot's items, and a node's own old copy."""

import asyncio

from msgspec.structs import replace

from efface.base.items import Head, Item, Kind
from efface.cluster.control.model import Tenant
from efface.engine.catalog import BUCKETS
from efface.engine.slice import Slice
from efface.shard.replica import Replica
from efface.shard.writes.updates import remote_body

_RECORDS = (Kind.RECORD, Kind.REMOTE_RECORD)


def as_owned(tenant: Tenant, shard: int, items: list[Item]) -> list[Item]:
    """A record that has since moved to another shard leaves only the remote record that it left then."""

    def remote_record(item: Item) -> Item:
        if not tenant.keeps_remote_record(shard, item.head.key):
            return Item(Head(item.head.key, Kind.REMOTE_RECORD, item.head.seqno), None)
        return Item(replace(item.head, kind=Kind.REMOTE_RECORD, chunks=0, job=""), item.body and remote_body(item))

    return [remote_record(item) if _has_left(tenant, shard, item.head) else item for item in items]


def _has_left(tenant: Tenant, shard: int, head: Head) -> bool:
    return head.kind is Kind.RECORD and tenant.shard_of(head.key) != shard


async def admit_again(replica: Replica) -> None:
    """The copy may lack subjects that its records have gained, and the door now knows them. Syncs the result."""
    replica.require_open()
    await replica.roll_back()
    for slice_ in replica.slices():
        for bucket in range(BUCKETS):
            keys = _outdated(slice_, bucket)
            while keys and not slice_.closed:
                items, used = replica.peer_view(slice_.tenant).export(keys)
                replica.apply(slice_.tenant, as_owned(replica.state.tenants[slice_.tenant], replica.number, items))
                del keys[:used]
            await asyncio.sleep(0)
        await replica.sync({slice_: False})
    for slice_ in list(replica.damaged):  # what they lack is given up, and a restart must not report it as a new loss
        await replica.forget_damage(slice_)
    replica.require_open()
    if replica.is_listed_incomplete:
        await replica.report_damage()


def _outdated(slice_: Slice, bucket: int) -> list[bytes]:
    """A range that is being moved is left to its mover."""
    tenant, heads = slice_.context.state.tenants[slice_.tenant], slice_.catalog.heads
    bare = [Item(head, None) for key in slice_.catalog.states([bucket]) if (head := heads[key]).kind in _RECORDS]
    return [
        item.head.key
        for item, kept in zip(bare, slice_.context.door.screen(slice_, bare), strict=True)
        if kept is not item or (_has_left(tenant, slice_.shard, item.head) and not tenant.is_moving(item.head.key))
    ]
