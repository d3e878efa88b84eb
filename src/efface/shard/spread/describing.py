"""What a primary tells the tenant's first shard of its records (remote_parents.py asks). All of it is committed."""

import asyncio

import numpy as np
from msgspec.structs import replace

from efface.base.items import Head, Item, Kind
from efface.engine.catalog import TERM_SHIFT
from efface.engine.slice import STEP_BYTES, Slice
from efface.shard import calls
from efface.shard.replication.primary import Primary
from efface.shard.routing import by_shard, moved
from efface.shard.writes.pending import final
from efface.shard.writes.updates import remote_body

REMOTE_RECORD_BYTES = 512  # what reading one record counts as, at least
READ_SHARE = 16  # a record's content is only read, which costs this much less than sending it


def as_remote_record(item: Item) -> Item:
    """What the shard with a tenant's artifacts keeps of another shard's living record: all but its content."""
    record = item.head
    head = Head(record.key, Kind.REMOTE_RECORD, 0, record.version, 0, record.subjects, deleted=record.deleted)
    return Item(head, remote_body(item))


async def describe(primary: Primary, call: calls.Describe) -> calls.Described:
    await primary.writable()
    await asyncio.sleep(0)  # a crowd of these calls takes one turn each, or the heartbeats would wait for them all
    if call.settling:
        async with final(primary, call.tenant, call.keys):
            count = primary.replica.peer_view(call.tenant).batch_length(call.keys)  # each may have to be stored again
            described = differences(primary, call.tenant, call.keys[:count], [0] * count)
            _overtake(primary, primary.slice(call.tenant), [source.head.key for source in described.changed])
    else:
        described = differences(primary, call.tenant, call.keys, call.versions)
    await primary.committed()
    return described


def differences(primary: Primary, tenant: bytes, keys: list[bytes], versions: list[int]) -> calls.Described:
    """Only the records that differ are read. The caller commits before it answers."""
    slice_, known = primary.slice(tenant), primary.state.tenants[tenant]
    if known.flipped_at and by_shard(known, keys).keys() != {slice_.shard}:
        raise moved()
    view = primary.view(tenant)
    ours, numbers = slice_.catalog.living(keys)
    places = np.flatnonzero((ours != np.array(versions, np.uint64)) | (numbers == 0) | (ours == 0)).tolist()
    described, size = calls.Described(len(keys), [], [], [], primary.state.position), 0
    for at in places:
        if size >= STEP_BYTES:  # a record may have most of a megabyte of subjects
            described.used = at
            break
        if (head := slice_.catalog.heads.get(keys[at])) is None or slice_.catalog.lacks(head.key):
            described.unknown.append(keys[at])
        elif (item := slice_.stored(head.key) if head.key in slice_.catalog.markers else view.get(head.key)) is None:
            described.erased.append(head.key)
        else:
            described.changed.append(as_remote_record(item))
            read_bytes = slice_.stored_bytes(head.key)
            size += max(REMOTE_RECORD_BYTES, read_bytes // READ_SHARE) + len(head.subjects)
    return described


def _overtake(primary: Primary, slice_: Slice, keys: list[bytes]) -> None:
    """A write of an earlier term that lies on one former member must never be merged in, once its link has gone."""
    old = slice_.copies([key for key in keys if slice_.catalog.heads[key].seqno >> TERM_SHIFT < primary.term])
    numbered = enumerate(old, primary.last_seqno(slice_) + 1)
    primary.put(slice_, [Item(replace(item.head, seqno=seqno), item.body) for seqno, item in numbered])
