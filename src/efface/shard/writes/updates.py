"""What an update keeps of the record that it replaces, and which of a record's chunks wait for a vector."""

from collections.abc import Sequence

from msgspec.structs import replace

from efface.base.digests import unpack
from efface.base.items import (
    EMBED,
    SET_ASIDE,
    Body,
    Chunk,
    Inputs,
    Item,
    Kind,
    RecordDetail,
    encode_detail,
    record_detail,
    source_detail,
)
from efface.engine.heads import keys_in
from efface.engine.parsing import with_words
from efface.engine.traces import Traces


def body_of(item: Item) -> Body:
    if item.body is None:
        raise ValueError("a purged item has no body")
    return item.body


def unembedded(chunks: Sequence[Chunk], detail: RecordDetail) -> list[int]:
    """The places of the chunks that an `embed` job is due for."""
    outdated, set_aside = set(detail.outdated), set(detail.set_aside)
    return [at for at, chunk in enumerate(chunks) if (chunk.vector is None or at in outdated) and at not in set_aside]


def revised(record: Item, chunks: list[Chunk], detail: RecordDetail) -> Item:
    """The record with these chunks and this detail, and with the job that they call for."""
    job = EMBED if unembedded(chunks, detail) else SET_ASIDE + EMBED if detail.set_aside else ""
    body = replace(body_of(record), chunks=chunks, detail=encode_detail(detail))
    return Item(replace(record.head, chunks=len(chunks), job=job), body)


class Revision:
    """A record that one call writes over, perhaps many times. Each costs only its own size, not the record's."""

    def __init__(self, stored: Item) -> None:
        self.head, self._body = stored.head, body_of(stored)  # neither has the subjects that it has gained
        self._detail = record_detail(self._body.detail)
        self._inputs: Inputs | None = None  # of the last draft
        self._is_as_drafted = False
        self.subjects = dict.fromkeys(keys_in(stored.head.subjects).tolist())
        self._names = dict.fromkeys(self._detail.subjects)

    def lacks(self, subjects: bytes) -> list[bytes]:
        return [subject for subject in dict.fromkeys(unpack(subjects)) if subject not in self.subjects]

    def take(self, draft: Item, seqno: int, next_version: int, may_have_descendants: bool) -> None:
        """Keeps the record's subjects, and its vectors for text that stays. A repeat keeps the version."""
        before, after, was, names = self._body.chunks, body_of(draft), self._detail, len(self._names)
        now = record_detail(after.detail)
        chunks, kept = _with_kept_vectors(before, after.chunks)
        outdated, set_aside = set(was.outdated), set(was.set_aside)
        is_rewritten = [chunk.text for chunk in chunks[: len(before)]] != [chunk.text for chunk in before]
        self.subjects |= dict.fromkeys(unpack(draft.head.subjects))
        self._names |= dict.fromkeys(now.subjects)
        self._detail = replace(
            now,
            rewritten=next_version if is_rewritten else was.rewritten,
            unreported=was.unreported or (is_rewritten and may_have_descendants),
            outdated=tuple(at for at, earlier in kept.items() if earlier in outdated),
            set_aside=tuple(at for at, earlier in kept.items() if earlier in set_aside),
        )
        repeats = (chunks, len(self._names), now.suggest, now.meta) == (before, names, was.suggest, was.meta)
        self.head = replace(self.head, seqno=seqno, version=self.head.version if repeats else next_version)
        self._body = replace(after, chunks=chunks)
        self._inputs = draft.inputs
        self._is_as_drafted = not kept and len(self._names) == len(now.subjects)

    def item(self, traces: Traces) -> Item:
        head, detail = (
            replace(self.head, subjects=b"".join(self.subjects)),
            replace(self._detail, subjects=[*self._names]),
        )
        item, inputs = revised(Item(head, self._body), self._body.chunks, detail), self._inputs
        if inputs and self._is_as_drafted:
            return replace(item, inputs=replace(inputs, needs_detail=inputs.needs_detail or detail.unreported))
        return with_words(traces, item, inputs.words) if inputs else item


def _with_kept_vectors(before: list[Chunk], after: list[Chunk]) -> tuple[list[Chunk], dict[int, int]]:
    """The new chunks; and for each that came with no vector and whose text was there before, where that was."""
    places = {chunk.text: at for at, chunk in enumerate(before)}
    kept = {
        at: at if at < len(before) and before[at].text == chunk.text else places[chunk.text]
        for at, chunk in enumerate(after)
        if chunk.vector is None and chunk.text in places
    }
    return [before[kept[at]] if at in kept else chunk for at, chunk in enumerate(after)], kept


def rewritten_in(item: Item) -> int:
    """The version in which a record, or the one that a source stands for, last had text changed or dropped."""
    detail = body_of(item).detail
    if item.head.kind is Kind.RECORD:
        return record_detail(detail).rewritten
    return source_detail(detail).rewritten if detail else 0
