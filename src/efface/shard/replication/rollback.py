"""What becomes of the writes that a term has left uncommitted (models/rollback.py).

A replica that a new term goes on without may have writes that the term lacks, and may yet be merged as the only copy of
earlier ones. So the new primary logs where the earlier terms end, and such a replica rolls back what lies beyond.
It may also lack writes that the new term keeps, so the primary sends those to the spare that takes its place.
"""

import asyncio
from collections.abc import Container

import numpy as np

from efface.base.items import Item, Kind, record_detail
from efface.base.tasks import paced
from efface.cluster.control import commands as c
from efface.cluster.control.holders import Holder
from efface.engine.catalog import TERM_SHIFT
from efface.engine.slice import STEP_ITEMS, Slice
from efface.shard.replica import DISCARDS_SINCE, Replica
from efface.shard.replication.admission import WINDOW_BYTES
from efface.shard.replication.primary import Primary

TAIL_BYTES = 2 * WINDOW_BYTES  # more than can be uncommitted at once
_LEAST_ITEM_BYTES = 128
_SHARE_OF_ROOM = 1 / 8  # of a spare that is out of space, which needs the rest for new writes

Tail = dict[Slice, list[bytes]]


async def end_earlier_terms(primary: Primary, tail: Tail | None) -> None:
    """Once the primary has merged every trusted member, and before it takes a write.

    `tail` is None if its replica has just been loaded, since files do not say which changes were committed.
    """
    replica, first = primary.replica, primary.term << TERM_SHIFT
    last = max((slice_.catalog.heads.last_seqno_below(first) for slice_ in replica.slices()), default=0)
    await _discard(primary, replica.shard.trusted, last, is_certain=not replica.shard.awaits_merge)
    if replica.number not in primary.state.losses.write_sets:
        return
    if tail is not None:
        await _send_again(primary, tail)
        return
    least_room = min(room.spare_bytes for room in primary.members.rooms().values())
    tail, before_tail = await _loaded_tail(replica, last, min(TAIL_BYTES, int(least_room * _SHARE_OF_ROOM)))
    await _send_again(primary, tail)
    if replica.shard.awaits_merge:  # a power cut may have kept a later change here, and lost an earlier one
        await primary.synced()
        await _discard(primary, replica.shard.members, before_tail, is_certain=False)


async def _discard(primary: Primary, but: Container[str], after: int, is_certain: bool) -> None:
    """A salvage may have lost acknowledged writes, so nothing from before it is discarded."""
    state, number = primary.state, primary.replica.number
    nodes = tuple(node for node in state.shards[number].holders if node not in but)
    if nodes and state.version >= DISCARDS_SINCE:
        after = max(after, state.losses.salvaged_in.get(number, 0) << TERM_SHIFT)
        await primary.propose(c.Discard(number, nodes, after, primary.term << TERM_SHIFT, is_certain))


def unconfirmed_tail(replica: Replica) -> Tail:
    """The changes since the last that the replica knows to be committed."""
    tail = Tail()
    for slice_ in filter(lambda each: each.unconfirmed, replica.slices()):
        heads = slice_.catalog.heads
        first = min(heads[key].seqno for key in slice_.unconfirmed)
        tail[slice_] = heads.keys_after(heads.last_living_seqno(first - 1, np.zeros(0, np.intp)))
    return tail


async def _loaded_tail(replica: Replica, last: int, room: int) -> tuple[Tail, int]:
    """As many of the changes through that seqno as may be uncommitted, and the seqno before them."""
    after = max(last >> TERM_SHIFT << TERM_SHIFT, last - TAIL_BYTES // _LEAST_ITEM_BYTES)
    found: list[tuple[int, Slice, bytes, int]] = []
    for slice_ in (each for each in replica.slices() if each.catalog.last_seqno > after):
        async for keys in paced(slice_.catalog.heads.keys_after(after), 16 * STEP_ITEMS):
            heads = filter(None, map(slice_.catalog.heads.get, keys))
            found += [(head.seqno, slice_, head.key, slice_.stored_bytes(head.key)) for head in heads]
    tail = Tail()
    for seqno, slice_, key, nbytes in sorted(found, key=lambda each: -each[0]):
        if room <= 0:
            return tail, seqno
        tail.setdefault(slice_, []).append(key)
        room -= nbytes
    return tail, after


async def _send_again(primary: Primary, tail: Tail) -> None:
    """No later write commits before these changes have reached all the members that it must reach."""
    for slice_, keys in tail.items():
        heads = filter(None, map(slice_.catalog.heads.get, keys))
        in_order = [head.key for head in sorted(heads, key=lambda head: head.seqno)]
        while in_order and not slice_.closed:
            items, used = primary.replica.peer_view(slice_.tenant).export(in_order)
            primary.send_again(slice_, items)
            del in_order[:used]
            await asyncio.sleep(0)


def may_be_taken(slice_: Slice, holder: Holder, item: Item) -> bool:
    """Of a discarded item. One that was surely never committed only fills a gap, and finishes no redaction."""
    head = item.head
    if not holder.has_discarded(head.seqno, is_certain=True):
        return True
    is_staged = head.kind is Kind.RECORD and item.body and record_detail(item.body.detail).redactor
    return head.key not in slice_.catalog.heads and not is_staged
