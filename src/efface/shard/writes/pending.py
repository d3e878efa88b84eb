"""A write that adds a subject to a stored record is made whole or not at all (models/whole_writes.py).

    commit the new subjects with the old content and the draft -> log the subjects -> store the draft

If the new words were shown before their subject was committed, the write could be lost, and what a reader had made of
them would descend from a record that her erasure does not reach. If the subjects were logged first, a write that then
failed would give the record to a stranger after a restore.

Nothing refuses the write once its first half is stored, and no reader sees the draft. Any primary that finds one
finishes it: before it is writable, and before it writes the record, takes it over or settles its link.
A staged redaction (redacting.py) is a first half too, and is finished at the same moments.
"""

import asyncio
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from efface.base.duties import keep_up
from efface.base.errors import Unavailable
from efface.base.items import Item, encode_detail, record_detail
from efface.base.tasks import attempt, attempt_all, every, paced_by
from efface.engine.catalog import Catalog
from efface.engine.slice import STEP_BYTES, STEP_ITEMS, Slice
from efface.shard.replication.primary import Primary
from efface.shard.writes import redacting
from efface.shard.writes.subjects import log_subjects
from efface.shard.writes.updates import Reviser, body_of, with_detail, with_write_size

LEFT_S = 1.0

_decode_draft = msgspec.msgpack.Decoder(Item).decode


class Finished(NamedTuple):
    items: list[Item]  # as they were stored
    stuck: list[bytes]  # the records that still hold a first half, as when the log is away


def first_half(old: Item, planned: Item, draft: Item) -> Item:
    """The old content and version, with the planned subjects and the digests by which the fence knows the write."""
    detail = record_detail(body_of(planned).detail)
    draft = Item(replace(draft.head, version=planned.head.version), draft.body)
    draft = with_detail(draft, write_size=detail.write_size, forks=detail.forks[-1:])
    record = with_detail(old, writes=detail.writes, pending=encode_detail(draft))
    head = planned.head
    return Item(replace(old.head, seqno=head.seqno, number=head.number, subjects=head.subjects), record.body)


async def finish(primary: Primary, tenant: bytes, records: list[bytes]) -> Finished:
    """Stores the second half of those of the records that have a first. One caller at a time does so for a record."""
    await _await_others(primary, records)
    catalog = primary.slice(tenant).catalog
    if not (due := _unfinished(catalog, records)):
        return Finished([], [])
    subjects = {key: catalog.heads[key].subjects for key in due if key in catalog.pending}
    primary.finishing |= dict.fromkeys(due, done := asyncio.Event())
    try:
        await primary.committed()
        await attempt(redacting.log_redactions(primary, tenant, due))
        is_logged = await attempt(log_subjects(primary, tenant, subjects)) is not None
        items = await _store_drafts(primary, primary.slice(tenant), subjects) if is_logged else []
        return Finished(items, _unfinished(catalog, due))
    finally:
        for key in due:
            del primary.finishing[key]
        done.set()


async def _await_others(primary: Primary, records: list[bytes]) -> None:
    while other := next(filter(None, map(primary.finishing.get, records)), None):
        await other.wait()


def _unfinished(catalog: Catalog, records: Iterable[bytes] | None = None) -> list[bytes]:
    if records is None:
        return [*catalog.pending, *catalog.staged]
    return [key for key in dict.fromkeys(records) if key in catalog.pending or key in catalog.staged]


async def _store_drafts(primary: Primary, slice_: Slice, logged: dict[bytes, bytes]) -> list[Item]:
    """An erasure may have taken a record meanwhile, and a job may have given its old chunks a vector."""
    catalog, stored = slice_.catalog, list[Item]()

    def is_due(key: bytes) -> bool:
        return key in catalog.pending and catalog.heads[key].subjects == logged[key]

    def weight_of(key: bytes) -> int:
        return max(STEP_BYTES // STEP_ITEMS, slice_.stored_bytes(key))

    async for keys in paced_by(filter(is_due, logged), STEP_BYTES, weight_of):
        async with slice_.context.parsing(slice_.tenant, (_draft_in(slice_.stored(key)) for key in keys)):
            reviser, numbered = Reviser(slice_), enumerate(filter(is_due, keys), primary.last_seqno(slice_) + 1)
            primary.put(slice_, items := [_second_half(reviser, slice_.stored(key), seqno) for seqno, key in numbered])
        stored += items
    return stored


def _draft_in(record: Item) -> Item:
    return _decode_draft(record_detail(body_of(record).detail).pending)


def _second_half(reviser: Reviser, record: Item, seqno: int) -> Item:
    draft = _draft_in(record)
    detail = record_detail(body_of(draft).detail)
    given = detail.forks[-1][1] if detail.forks else None
    whole = with_write_size(reviser.updated(record, draft, draft.head.version, given), detail.write_size)
    return Item(replace(whole.head, seqno=seqno, version=draft.head.version), whole.body)


async def require_finished(primary: Primary, tenant: bytes, records: Iterable[bytes]) -> None:
    """Returns with none of the records holding a first half."""
    records = list(records)
    while due := _unfinished(primary.slice(tenant).catalog, records):
        if (await finish(primary, tenant, due)).stuck:
            raise Unavailable("the control log does not take the subjects of a write")


@asynccontextmanager
async def final(primary: Primary, tenant: bytes, records: list[bytes]) -> AsyncIterator[None]:
    """Within it, each write that has been linked so far has changed its record, or never will."""
    await _await_others(primary, records)
    await require_finished(primary, tenant, records)  # first without the lock, which other writes wait for
    async with primary.slice(tenant).writing:
        await require_finished(primary, tenant, records)
        yield


async def finish_all(primary: Primary) -> None:
    """At the start of a term."""
    for slice_ in primary.replica.slices():
        if (due := _unfinished(slice_.catalog)) and not slice_.closed:
            await require_finished(primary, slice_.tenant, due)


def leftovers(primary: Primary) -> dict[bytes, list[bytes]]:
    """The records that hold a first half, by tenant."""
    return {each.tenant: due for each in primary.replica.slices() if (due := _unfinished(each.catalog))}


async def finish_leftovers(primary: Primary) -> None:
    """Those of calls that have failed, and those that a late merge has brought."""

    async def step() -> None:
        if (left := leftovers(primary)) and primary.is_writable:
            await attempt_all(finish(primary, tenant, due) for tenant, due in left.items())

    await keep_up(primary.env, finishing=lambda: every(LEFT_S, step))
