"""Between items and recovery records."""

import struct

from msgspec.structs import replace

from efface.base.hidden_records import is_hidden
from efface.base.items import Body, Cascade, Head, Item, Kind, RecordDetail, encode_detail, record_detail
from efface.bundle.recovery_records import DELETION_ORDER, Did, RecoveryRecord
from efface.engine.catalog import LOST_SEQNO, Catalog
from efface.shard.writes.drafts import record_in
from efface.shard.writes.events import LIFE, NEVER, UNORDERED, Event, Rank, Record, Stamp, apply
from efface.shard.writes.updates import body_of, cascade_in, with_cascade, with_detail


def recovery_records_of(item: Item, catalog: Catalog) -> list[RecoveryRecord]:
    """Of a record, a marker or a deleted artifact. Only a marker needs its body."""
    head = item.head
    if head.kind is Kind.ARTIFACT:
        return [RecoveryRecord(head.key, Did.DELETE_ARTIFACT, head.version, order=(head.seqno,))]
    had_text = head.chunks > 0 or head.key in catalog.awaiting_text
    if not head.deleted or head.is_lost:
        return [RecoveryRecord(head.key, Did.WRITE, head.version, head.subjects, had_text=had_text)]
    marker = record_in(item, (), None, 0)
    cascade = cascade_in(item)
    deletion = deletion_in(marker, head.key, head.version, head.subjects, cascade.version if cascade else 0)
    if is_hidden(head):
        deletion = replace(deletion, order=deletion.order + _aliases_as_numbers(record_detail(body_of(item).detail)))
    if not marker.undone:
        return [deletion]
    return [
        deletion,
        RecoveryRecord(head.key, Did.WRITE, max(head.version, marker.undone + 1), head.subjects, had_text=had_text),
    ]


def _aliases_as_numbers(detail: RecordDetail) -> tuple[int, ...]:
    words = struct.unpack(f"<{len(detail.aliases) // 8}q", detail.aliases)
    return (detail.aliases_revision, *words) if words or detail.aliases_revision else ()


def with_aliases_of(deletion: RecoveryRecord, marker: Item) -> Item:
    """A replay's marker, with the aliases and the version of its recovery record if it is a hidden record."""
    if deletion.did is not Did.DELETE or not is_hidden(marker.head):
        return marker
    revision, *words = deletion.order[DELETION_ORDER:] or (0,)
    body = with_detail(
        marker, aliases=struct.pack(f"<{len(words)}q", *words), aliases_revision=revision, stamp=(0, 0)
    ).body
    return Item(replace(marker.head, version=max(marker.head.version, deletion.version)), body)


def replacement_by(post: Head) -> RecoveryRecord:
    return RecoveryRecord(post.key, Did.REPLACE_ARTIFACT, post.version, order=(post.seqno,))


def deletion_in(marker: Record, key: bytes, version: int, subjects: bytes, cascaded: int) -> RecoveryRecord:
    order = marker.life, -1 if marker.revision is None else marker.revision, *marker.stamp_of(LIFE)
    return RecoveryRecord(
        key, Did.DELETE, marker.undone or version, subjects, (*order, cascaded) if cascaded else order
    )


def with_cascade_of(deletion: RecoveryRecord, record: Item, old_version: int = 0) -> Item:
    """A replay's record, marked for a cascade that it has not had. Other shards learn of that by a new version."""
    if deletion.did is not Did.DELETE or is_hidden(record.head) or not (cascaded := deletion.order[DELETION_ORDER:]):
        return record
    if (own := cascade_in(record)) and own.version >= cascaded[0]:
        return record
    head = replace(record.head, version=max(record.head.version, deletion.version, old_version + 1))
    return with_cascade(Item(head, record.body), Cascade(cascaded[0], is_untold=True))


def after(deletion: RecoveryRecord, record: Record | None) -> Record:
    """A deletion with a revision leaves what outranks it, as the folders from before a give-up may bring.

    A marker that had been forgotten makes no event late.
    """
    if deletion.did is Did.FORGET:
        return Record(rest=NEVER)
    life, revision, at = *deletion.order[:2], Stamp(*deletion.order[2:DELETION_ORDER])
    if record and at > UNORDERED and not at.tick:
        event = Event(Rank.DELETION, at.revision, {LIFE: None}, {}, is_whole=True)
        return replace(apply(record, event)[1], life=max(life, record.life))
    return Record(revision=None if revision < 0 else revision, rest=at, written=at, deleted=at, life=life)


def lost_record(key: bytes, subjects: bytes, had_text: bool) -> Item:
    body = Body("", "chunk", [], encode_detail(RecordDetail([], [], b"{}", awaits_text=had_text)))
    return Item(Head(key, Kind.RECORD, LOST_SEQNO, subjects=subjects, deleted=True), body)
