"""What a shard takes from a holder that it has gone on without (cluster/control/losses.py).

An item that only the holder has may be of an acknowledged write that an old disk has lost. Far more often it was never
committed. So it is taken only where a write that came this late would be stored.
"""

from collections.abc import Iterator
from itertools import count

from msgspec.structs import replace

from efface.base.items import Head, Item, Kind
from efface.engine.catalog import MERGED_KEY, TERM_SHIFT
from efface.engine.lineage.sources import retaining
from efface.engine.slice import Slice
from efface.shard.holding import Holding


def fitting(slice_: Slice, items: list[Item], artifacts: bool) -> list[Item]:
    """A range may have moved, and an id may have been given another number."""
    tenant = slice_.context.state.tenants[slice_.tenant]

    def fits(item: Item) -> bool:
        head = item.head
        if head.kind is Kind.ARTIFACT:
            return artifacts and not slice_.lineage.judge(head).is_incomplete
        return head.kind is Kind.REMOTE_RECORD or tenant.shard_of(head.key) == slice_.shard

    seqnos = count(max(slice_.catalog.last_seqno, slice_.context.state.shards[slice_.shard].term << TERM_SHIFT) + 1)
    return [_with_cited_lineages(slice_, item, seqnos) for item in items if fits(item)]


def _with_cited_lineages(slice_: Slice, item: Item, seqnos: Iterator[int]) -> Item:
    """What has been made meanwhile from the version here keeps its lineage. A new seqno takes that to the holder."""
    head = item.head
    if not slice_.lineage.is_cited_after(head.key, head.seqno) or not slice_.is_better(item):
        return item
    sources = retaining(head.sources, slice_.stored_sources(head.key))
    return item if sources == head.sources else Item(replace(head, seqno=next(seqnos), sources=sources), item.body)


def sparing_held(slice_: Slice, items: list[Item]) -> list[Item]:
    """Without the deletions of held records. The bundle has every deletion that was acknowledged."""
    if slice_.tenant not in slice_.context.state.holds.active:
        return items
    deleted = (item.head.key for item in items if item.head.deleted and item.head.kind is Kind.RECORD)
    held = Holding(slice_.context, slice_.tenant).kept(filter(None, map(slice_.catalog.readable, deleted)))
    return [item for item in items if item.head.key not in held]


def with_watermark(slice_: Slice, items: list[Item], last_seqno: int) -> list[Item]:
    """So that artifacts are checked against the edits and deletions which they or the shard have missed.

    Each edit is reported only once, to the artifacts that its shard has then (jobs/refresh.py).
    """
    seqnos = [item.head.seqno for item in items]
    known = slice_.catalog.heads.get(MERGED_KEY)
    first = min(seqnos + ([known.version] if known and known.version else []))
    return [Item(Head(MERGED_KEY, Kind.WATERMARK, max(last_seqno, *seqnos) + 1, first), None)] + [
        item for item in items if item.head.key != MERGED_KEY
    ]


def harmless(slice_: Slice, items: list[Item]) -> list[Item]:
    """Without the dead ones that would replace what the shard has served, and signed for, since that erasure.

    A record with a later version is taken even so. A write commits its subjects under the old version first, so the
    erased person was truly in it.
    """

    def is_harmless(kept: Item) -> bool:
        head = kept.head
        if not head.purged or (ours := slice_.catalog.heads.get(head.key)) is None:
            return True
        return head.version > ours.version if head.kind is Kind.RECORD else head.kind is not Kind.ARTIFACT

    screened = slice_.context.door.screen(slice_, items)
    return [item for item, kept in zip(items, screened, strict=True) if is_harmless(kept)]
