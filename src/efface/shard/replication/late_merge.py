"""What a shard takes from a holder that it has gone on without (cluster/control/losses.py).

An item that only the holder has may be of an acknowledged write that an old disk has lost. Far more often it was never
committed. So it is taken only where a write that came this late would be stored.
"""

from collections.abc import Iterator
from itertools import count

from msgspec.structs import replace

from efface.base.items import Head, Item, Kind, artifact_detail, record_detail
from efface.engine.catalog import MERGED_KEY
from efface.engine.lineage.encoding import decode
from efface.engine.lineage.sources import Ref, by_ref, key_of, parent_numbers, retaining, unpack
from efface.engine.lost_records import lost_among
from efface.engine.slice import Slice
from efface.shard.holding import Holding
from efface.shard.writes.updates import body_of, cascade_in


def fitting(slice_: Slice, items: list[Item], artifacts: bool, last_seqno: int) -> list[Item]:
    """A range may have moved, and an id may have been given another number."""
    tenant = slice_.context.state.tenants[slice_.tenant]

    def fits(item: Item) -> bool:
        head = item.head
        if head.kind is Kind.ARTIFACT:
            return artifacts and not slice_.lineage.judge(head).is_incomplete and not _missed_cascade(slice_, item)
        return head.kind is Kind.REMOTE_RECORD or tenant.shard_of(head.key) == slice_.shard

    seqnos = count(last_seqno + 1)
    return [_with_cited_lineages(slice_, item, seqnos) for item in items if fits(item)]


def _missed_cascade(slice_: Slice, artifact: Item) -> bool:
    """Whether a record that it descends from has been deleted with `cascade`, and its parents have changed since."""
    head, catalog = artifact.head, slice_.catalog
    if not artifact.body or head.purged:
        return False
    detail, records = artifact_detail(artifact.body.detail), catalog.keys_of(parent_numbers(artifact))
    has_changed = int(catalog.living(records)[0].sum()) != detail.read or any(
        (parent := catalog.readable(key)) is None or parent.version != version for key, version in detail.artifacts
    )
    return has_changed and any(
        (record := slice_.stored(key)).body and cascade_in(record) for key in _ancestors(slice_, head)
    )


def _ancestors(slice_: Slice, artifact: Head) -> Iterator[bytes]:
    """Its living records, at any depth."""
    current, seen = unpack(artifact.sources)[0], set[Ref]()
    queue, known = [current], by_ref(artifact.key, artifact.sources)
    while queue:
        yield from slice_.catalog.keys_of(decode((lineage := queue.pop()).records))
        for ref in set(lineage.cited()) - seen:
            if ref not in known and key_of(ref) in slice_.catalog.heads:
                known |= by_ref(key_of(ref), slice_.stored_sources(key_of(ref)))
            seen.add(ref)
            queue += filter(None, [known.get(ref)])


def _with_cited_lineages(slice_: Slice, item: Item, seqnos: Iterator[int]) -> Item:
    """What has been made meanwhile from the version here keeps its lineage. A new seqno takes that to the holder."""
    head = item.head
    if not slice_.lineage.is_cited_after(head.key, head.seqno) or not slice_.is_better(item):
        return item
    sources = retaining(head.sources, slice_.stored_sources(head.key))
    return item if sources == head.sources else Item(replace(head, seqno=next(seqnos), sources=sources), item.body)


def sparing_held(slice_: Slice, items: list[Item]) -> list[Item]:
    """Without the deletions of held records. The bundle has every deletion that was acknowledged.

    An edit that takes text is spared too, once the hold is in force. Until then that waits for this merge.
    """
    if slice_.tenant not in slice_.context.state.holds.active:
        return items
    records = [item.head.key for item in items if item.head.kind is Kind.RECORD]
    holding, holds = Holding(slice_.context, slice_.tenant), slice_.context.state.holds.active[slice_.tenant]
    held = holding.kept(filter(None, map(slice_.catalog.readable, records)))

    def is_barred(item: Item) -> bool:
        ours = slice_.stored(key := item.head.key)
        keeping = holding.keeping({(record := holding.ids([key])[key]): ours.head.subjects})[record]
        return item.head.deleted or (any(holds[hold].is_in_force for hold in keeping) and not _keeps_text(ours, item))

    lost = holding.kept(lost_among(slice_, records).values())
    items = [item for item in items if not (item.head.key in lost and _is_deletion(item))]
    return [item for item in items if not (item.head.key in held and is_barred(item))]


def _is_deletion(record: Item) -> bool:
    """And no marker of a lost record."""
    is_undone = record.body and record_detail(record.body.detail).undone
    return record.head.deleted and not (record.head.is_lost or is_undone)


def _keeps_text(record: Item, later: Item) -> bool:
    left = (chunk.text for chunk in (later.body.chunks if later.body else ()))
    return all(chunk.text in left for chunk in body_of(record).chunks)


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
