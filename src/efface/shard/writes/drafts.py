"""Between items and events.py: what a client has sent becomes an event, and their result becomes one whole draft.

A chunk of a draft needs no vector where its text is stored already: updates.py keeps that vector, and its job.
"""

from collections.abc import Iterable
from typing import Any, NamedTuple

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from efface.base.digests import unpack
from efface.base.items import EMBED, Body, Chunk, Head, Item, Kind, RecordDetail, encode_detail, record_detail
from efface.engine.renewal import renewed_chunk
from efface.shard import calls
from efface.shard.writes.events import (
    CHUNKS,
    LIFE,
    PHRASES,
    UNORDERED,
    Event,
    Floor,
    Part,
    Rank,
    Record,
    Stamp,
    digest_of,
)
from efface.shard.writes.updates import body_of


class Draft(NamedTuple):
    item: Item
    terms: calls.Terms


class _Content(NamedTuple):
    chunks: list[Chunk]
    suggest: list[str]
    meta: bytes


class Stamps(Struct, array_like=True, frozen=True, gc=False, omit_defaults=True):
    """What a record's detail holds of `events.Record`, which gives the fields' meanings."""

    rest: Stamp
    written: Stamp
    parts: list[tuple[Stamp, list[Part]]] = []
    redaction: bytes = b""
    named: dict[str, tuple[bytes, Stamp]] = {}
    hidden: _Content | None = None  # a marker's values
    deleted: Stamp = UNORDERED
    is_undeleted: bool = False
    revived_after: Stamp = UNORDERED
    lost_life: int = 0
    whole: Stamp | None = None


_decode_stamps = msgspec.msgpack.Decoder(Stamps).decode
_decode_meta = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode
_encode_meta = msgspec.json.Encoder(order="sorted").encode
_NULL = msgspec.Raw(b"null")
_NO_CONTENT = _Content([], [], b"{}")


def under(key: bytes, item: Item) -> Item:
    return item if key == item.head.key else Item(replace(item.head, key=key), item.body)


def event_of(sent: Draft) -> Event:
    head, body, terms = sent.item.head, body_of(sent.item), sent.terms
    detail = record_detail(body.detail)
    subjects = _subjects_in(sent.item)
    if terms.register:
        return Event(Rank.WRITE, body.revision, {LIFE: True}, subjects, is_registration=True)
    if head.deleted:
        rank = Rank.REDACTING_DELETION if terms.redact else Rank.DELETION
        return Event(rank, body.revision, {LIFE: None}, subjects, is_whole=True, is_expiry=bool(terms.if_version))
    values = _values(_Content(body.chunks, detail.suggest, detail.meta))
    if not (patch := terms.patch):
        rank = Rank.REDACTION if terms.redact else Rank.WRITE
        return Event(rank, body.revision, {LIFE: True, CHUNKS: None, **values}, subjects, is_whole=True)
    values = {part: None if value == _NULL else value for part, value in values.items()}
    for part, is_left_out in (CHUNKS, patch.keeps_chunks), (PHRASES, patch.keeps_suggest):
        if not is_left_out:
            values.setdefault(part, None)
    if patch.upserts and not patch.keeps_chunks:
        values[LIFE] = True
    return Event(Rank.WRITE if patch.upserts else Rank.PATCH, body.revision, values, subjects)


def record_in(stored: Item, sent: Iterable[Item], floor: Floor | None, model: int) -> Record:
    """With only those of its subjects that the drafts name, so that each costs its own size and not the record's."""
    head, body = stored.head, body_of(stored)
    detail = record_detail(body.detail)
    stamps = _decode_stamps(detail.stamps) if detail.stamps else _implied_stamps(body.revision, head.deleted)
    if hidden := stamps.hidden:
        values = _values(hidden._replace(chunks=[renewed_chunk(chunk, model) for chunk in hidden.chunks]))
    else:
        values = {} if head.deleted else {LIFE: True, **_values(_Content(body.chunks, detail.suggest, detail.meta))}
    redaction = stamps.redaction
    if floor and floor.revision == body.revision and not detail.stamps:  # earlier releases kept no digest
        redaction = digest_of(values, unpack(head.subjects))
    names = set(detail.subjects)
    subjects = {name: digest for item in sent for name, digest in _subjects_in(item).items() if name in names}
    by_part = {part: stamp for stamp, parts in stamps.parts for part in parts}
    order = by_part, stamps.rest, stamps.written, stamps.named, redaction, stamps.deleted, stamps.is_undeleted
    lives, has_more = (detail.life, stamps.revived_after), len(subjects) < len(names)
    # Earlier releases did not note that they had forgotten removed keys, but only that leaves a part below `rest`.
    whole = stamps.whole or (UNORDERED if stamps.parts and min(at for at, _ in stamps.parts) < stamps.rest else None)
    return Record(values, subjects, body.revision, *order, *lives, has_more, detail.undone, stamps.lost_life, whole)


def whole_draft(record: Record, key: bytes, name: str, subjects: bytes, stored: Item | None) -> Item:
    is_living = LIFE in record.values
    chunks, suggest, meta = _content(record.values) if is_living else _NO_CONTENT
    if stored:
        kept = {id(chunk) for chunk in body_of(stored).chunks if chunk.text}  # only its vectors tell any other
        chunks = [Chunk(chunk.text, None, chunk.model_at) if id(chunk) in kept else chunk for chunk in chunks]
    job = "" if all(chunk.vector for chunk in chunks) else EMBED
    head = Head(key, Kind.RECORD, subjects=subjects, chunks=len(chunks), job=job, deleted=not is_living)
    stamps = encoded_stamps(record)
    detail = RecordDetail(list(record.subjects), suggest, meta, stamps=stamps, life=record.life, undone=record.undone)
    return Item(head, Body(name, "chunk", chunks, encode_detail(detail), record.revision))


def encoded_stamps(record: Record) -> bytes:
    by_stamp: dict[Stamp, list[Part]] = {}
    for part, stamp in record.stamps.items():
        by_stamp.setdefault(stamp, []).append(part)
    is_deleted = LIFE not in record.values
    hidden = _content(record.values) if is_deleted and record.values else None
    order = record.rest, record.written, list(by_stamp.items()), record.redaction, record.named, hidden
    deletion = record.deleted, record.is_undeleted, record.revived_after, record.lost_life
    stamps = Stamps(*order, *deletion, record.whole)
    return b"" if stamps == _implied_stamps(record.revision, is_deleted) else encode_detail(stamps)


def redacted_at(staged: Body) -> int:
    """The revision of the redaction that has just made this version."""
    stamps = record_detail(staged.detail).stamps
    return _decode_stamps(stamps).written.revision if stamps else staged.revision or 0


def meta_in(values: dict[Part, Any]) -> bytes:
    return _encode_meta({key: value for key, value in values.items() if isinstance(key, str)})


def _subjects_in(sent: Item) -> dict[str, bytes]:
    return dict(zip(record_detail(body_of(sent).detail).subjects, unpack(sent.head.subjects), strict=True))


def _implied_stamps(revision: int | None, is_deleted: bool) -> Stamps:
    """Those of a record that one write or deletion has set. Every record of an earlier release is read so."""
    stamp = UNORDERED if revision is None else Stamp(revision, Rank.DELETION if is_deleted else Rank.WRITE)
    return Stamps(stamp, stamp, deleted=stamp if is_deleted else UNORDERED)


def _values(content: _Content) -> dict[Part, Any]:
    values = dict[Part, Any](_decode_meta(content.meta).items())
    if content.chunks:
        values[CHUNKS] = content.chunks
    if content.suggest:
        values[PHRASES] = content.suggest
    return values


def _content(values: dict[Part, Any]) -> _Content:
    return _Content(values.get(CHUNKS, []), values.get(PHRASES, []), meta_in(values))
