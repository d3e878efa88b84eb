"""What an update keeps of the record that it replaces, and which of a record's chunks wait for a vector."""

from collections.abc import Sequence
from typing import Any

from msgspec.structs import replace

from efface.base.digests import united
from efface.base.items import (
    EMBED,
    SET_ASIDE,
    ArtifactDetail,
    Body,
    Cascade,
    Chunk,
    Item,
    Kind,
    RecordDetail,
    RemoteDetail,
    Writes,
    artifact_detail,
    encode_detail,
    record_detail,
    source_detail,
)
from efface.engine.catalog import FORGOTTEN_KEY
from efface.engine.kept_vectors import with_kept_vectors
from efface.engine.slice import Slice
from efface.engine.waiting import LARGE_WRITE
from efface.shard.writes.events import Part
from efface.shard.writes.given_parts import forks_after

NO_EDIT = RemoteDetail()


def body_of(item: Item) -> Body:
    if item.body is None:
        raise ValueError("a purged item has no body")
    return item.body


def with_detail(item: Item, **fields: Any) -> Item:
    return Item(item.head, replace(body_of(item), detail=encode_detail(replace(_detail_of(item), **fields))))


def unembedded(chunks: Sequence[Chunk], detail: RecordDetail) -> list[int]:
    """The places of the chunks that an `embed` job is due for."""
    outdated, set_aside = set(detail.outdated), set(detail.set_aside)
    return [at for at, chunk in enumerate(chunks) if (chunk.vector is None or at in outdated) and at not in set_aside]


def revised(record: Item, chunks: list[Chunk], detail: RecordDetail) -> Item:
    """The record with these chunks and this detail, and with the job that they call for."""
    if unfit := _unfit_for_workers(chunks):
        detail = replace(detail, set_aside=tuple(sorted({*detail.set_aside, *unfit})))
    job = EMBED if chunks and unembedded(chunks, detail) else SET_ASIDE + EMBED if detail.set_aside else ""
    if detail.write_size and job != EMBED:
        detail = replace(detail, write_size=0)
    body = replace(body_of(record), chunks=chunks, detail=encode_detail(detail))
    return Item(replace(record.head, chunks=len(chunks), job=job), body)


def _unfit_for_workers(chunks: list[Chunk]) -> list[int]:
    """Only its writer can give the present model's vector to a chunk that has the next model's and no text."""
    return [at for at, chunk in enumerate(chunks) if not (chunk.text or chunk.vector) and chunk.next]


class Reviser:
    """Makes the next version of a slice's records. It serves for one step of the event loop."""

    def __init__(self, slice_: Slice) -> None:
        state = slice_.context.state
        shards = state.tenants[slice_.tenant].shards
        self._lost_at = max(map(state.losses.went_back_at, shards))  # a range may have moved since
        self._may_have_descendants = bool(slice_.catalog.recipes) or shards[0] != slice_.shard
        self.forgotten_version = mark.version if (mark := slice_.catalog.heads.get(FORGOTTEN_KEY)) else 0
        self.birth = state.outside.births(slice_.tenant)[-1] if state.outside.losses else 0
        self._now_ms = state.clock_ms
        self._term = max(state.shards[slice_.shard].term, state.tenants[slice_.tenant].least_term)

    def updated(self, old: Item, draft: Item, version: int, given: Sequence[Part] | None = None) -> Item:
        """`given` are the parts that its events have given, unless that is all."""
        record = over(old, draft, version, self._may_have_descendants, self._now_ms)
        is_as_deleted = old.head.deleted and draft.head.deleted and body_of(old).revision == body_of(draft).revision
        if is_as_deleted and version not in (old.head.version, rewritten_in(record)):
            return record  # it has only gained subjects, which does not show that its deletion still stands
        if self.has_had_loss:
            term = self._term if self.is_from_before_loss(old) else None
            record = with_detail(record, forks=forks_after(old.head, record_detail(body_of(old).detail), given, term))
        return _after_loss(old if self._may_have_descendants else None, record, self._lost_at)

    @property
    def has_had_loss(self) -> bool:
        return bool(self._lost_at)

    def is_from_before_loss(self, record: Item) -> bool:
        return self.has_had_loss and record_detail(body_of(record).detail).loss not in (self._lost_at, -self._lost_at)

    def created(self, draft: Item, version: int, is_outlived: bool) -> Item:
        """An outlived record was lost. Its text may have been other, and its artifacts are still there.

        A forgotten one may have had this id too, and no lease that read its text may be taken to stand.
        """
        if draft.head.job and _unfit_for_workers((body := body_of(draft)).chunks):
            draft = revised(draft, body.chunks, record_detail(body.detail))
        record = with_detail(draft, rewritten=self.forgotten_version) if self.forgotten_version else draft
        record = with_detail(record, rewritten=version, unreported=True) if is_outlived else record
        record = with_detail(record, birth=self.birth) if self.birth else record
        record = with_detail(record, deleted_ms=self._now_ms) if record.head.deleted else record
        return _after_loss(None, record, self._lost_at)


def over(old: Item, draft: Item, version: int, may_have_descendants: bool, now_ms: int = 0) -> Item:
    """The draft with the old record's subjects, and its vectors for text that stays. A repeat has the old version."""
    before, after = body_of(old), body_of(draft)
    was, now = record_detail(before.detail), record_detail(after.detail)
    chunks, kept = with_kept_vectors(before.chunks, after.chunks)
    outdated, set_aside = set(was.outdated), set(was.set_aside)
    is_deleted = draft.head.deleted and (not old.head.deleted or was.undone != now.undone)
    is_rewritten = is_deleted or (not old.head.deleted and _changes_text(before.chunks, chunks))
    edited_at = was.rewritten_revision if after.revision == before.revision else _rewritten_revision(before, was)
    is_revived = old.head.deleted and not draft.head.deleted
    detail = RecordDetail(
        list(dict.fromkeys(was.subjects + now.subjects)),
        now.suggest,
        now.meta,
        loss=was.loss,
        rewritten=version if is_rewritten else was.rewritten,
        unreported=was.unreported or ((is_rewritten or is_revived) and may_have_descendants),
        outdated=tuple(at for at, earlier in kept.items() if earlier in outdated) if outdated else (),
        set_aside=tuple(at for at, earlier in kept.items() if earlier in set_aside) if set_aside else (),
        writes=was.writes,
        retried=abs(was.retried) if is_rewritten else was.retried,
        write_size=was.write_size,
        redactor=was.redactor,  # so it is staged again if the log loses the redaction
        birth=was.birth,
        revived=(was.revived or is_revived) and not draft.head.deleted,
        deleted_ms=now_ms * draft.head.deleted,
        stamps=now.stamps,
        rewritten_revision=after.revision if is_rewritten else edited_at,
        life=now.life,
        undone=now.undone,
        awaits_text=now.awaits_text,
        same_text=now.same_text if is_rewritten else was.same_text,
        cascade=now.cascade or was.cascade,
    )
    if may_have_descendants and len(detail.set_aside) < len(set_aside):
        detail = replace(detail, unreported=True, retried=old.head.seqno)
    if version == old.head.version and old.head.deleted:
        detail = replace(detail, deleted_ms=was.deleted_ms, stamp=was.stamp)
    subjects = united(old.head.subjects, draft.head.subjects)
    head = replace(old.head, version=version, subjects=subjects, deleted=draft.head.deleted)
    return revised(Item(head, after), chunks, detail)


def _rewritten_revision(body: Body, detail: RecordDetail) -> int | None:
    """A new record stores none, and nor did earlier releases."""
    return body.revision if detail.rewritten_revision is None else detail.rewritten_revision


def _changes_text(before: list[Chunk], after: list[Chunk]) -> bool:
    """An appended chunk does not, but a record's first does: it may only have been registered."""
    return [chunk.text for chunk in after[: len(before) or 1]] != [chunk.text for chunk in before]


def _after_loss(old: Item | None, planned: Item, lost_at: int) -> Item:
    """The first change since a loss counts as an edit: artifacts may have been made from chunks that `old` has lost.

    The first repeat is reported too, since it drops such chunks. A build that has read them may outlast that report.
    """
    if not lost_at:
        return planned
    body = body_of(planned)
    detail, is_repeat = record_detail(body.detail), old and old.head.version == planned.head.version
    loss = -lost_at if is_repeat else lost_at
    if detail.loss in (lost_at, loss):
        return planned
    if old and detail.rewritten <= old.head.version:
        is_settled = any(detail.same_text) and not detail.unreported  # what an earlier loss outdated is queued
        first = detail.same_text[0] if is_settled else detail.rewritten
        detail = replace(detail, same_text=(first, old.head.version + 1))
    if old:
        detail = replace(detail, rewritten=planned.head.version, unreported=True, retried=abs(detail.retried))
    return Item(planned.head, replace(body, detail=encode_detail(replace(detail, loss=loss))))


def writes_of(item: Item) -> Writes:
    return _detail_of(item).writes if item.body else ()


def with_write_size(record: Item, size: int) -> Item:
    """So that a replica which loads it can still tell a ticket from an import."""
    if record.head.job != EMBED:
        return record
    size = size if size < LARGE_WRITE else 0
    return record if record_detail(body_of(record).detail).write_size == size else with_detail(record, write_size=size)


def _detail_of(item: Item) -> RecordDetail | ArtifactDetail:
    return (record_detail if item.head.kind is Kind.RECORD else artifact_detail)(body_of(item).detail)


def remote_body(record: Item) -> Body:
    """Of the remote record that stands for it."""
    edit = edit_in(record)
    return Body(body_of(record).id, "", [], b"" if edit == NO_EDIT else encode_detail(edit))


def edit_in(item: Item) -> RemoteDetail:
    """What a record or a remote record says of the last change of its text."""
    detail = body_of(item).detail
    if item.head.kind is Kind.RECORD:
        own = record_detail(detail)
        revision = _rewritten_revision(body_of(item), own) or 0
        edit = own.rewritten, own.unreported, revision, own.undone, own.same_text, own.awaits_text
        return RemoteDetail(*edit, own.cascade and own.cascade._replace(is_untold=False))
    return source_detail(detail) if detail else NO_EDIT


def cascade_in(item: Item) -> Cascade | None:
    """Of a record or a remote record."""
    return record_detail(body_of(item).detail).cascade if item.head.kind is Kind.RECORD else edit_in(item).cascade


def with_cascade(item: Item, cascade: Cascade) -> Item:
    if item.head.kind is Kind.RECORD:
        return with_detail(item, cascade=cascade)
    return Item(item.head, replace(body_of(item), detail=encode_detail(replace(edit_in(item), cascade=cascade))))


def rewritten_in(item: Item) -> int:
    """The version in which a record, or the one that a source stands for, last had text changed or dropped."""
    return edit_in(item).rewritten
