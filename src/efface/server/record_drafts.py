"""From a client's records to the drafts that a primary takes, in steps that are each short."""

import asyncio
from collections.abc import Callable, Sequence
from operator import itemgetter

import msgspec

from efface.api import schemas as s
from efface.api.limits import BATCH_SUBJECTS, WRITTEN_BYTES
from efface.base.digests import Digests, redaction_name
from efface.base.errors import Refused
from efface.base.items import EMBED, Body, Chunk, Head, Item, Kind, RecordDetail, encode_detail
from efface.base.parts import encoded_size
from efface.base.row_keys import pack_keys
from efface.base.spellings import names_several
from efface.base.tasks import paced_by
from efface.engine.cost import parsing_us, stemming_us
from efface.engine.parsing import IndexFrame, frames_of_drafts
from efface.engine.slice import size_of
from efface.server.growth import check_growth
from efface.server.naming import Names, several_people
from efface.shard import calls

STEP_WEIGHT = 1 << 20  # in characters of text
NAMES_A_STEP = 128
LEAST_PARSED_RECORDS = 8
PARSING_STEP_US = 4000
_A_RECORD_US, _BYTES_A_US = 20, 200

Chunker = Callable[[str, s.Vector | None], Chunk]  # for each of a request's texts and vectors, in order

_encode_meta = msgspec.json.Encoder(order="sorted").encode


async def check_records(records: Sequence[s.Record]) -> None:
    if sum([len(record.subjects) for record in records]) > BATCH_SUBJECTS:
        raise Refused(413, "too_large", f"the records list over {BATCH_SUBJECTS} subjects; send smaller batches")
    async for some in paced_by(enumerate(records), STEP_WEIGHT, lambda pair: _weight(pair[1])):
        for at, record in some:
            await check_item(record.subjects, [*record.suggest, *[each.text for each in record.chunks]], "records", at)


async def check_item(subjects: list[str], texts: list[str], field: str, at: int) -> None:
    await check_growth([*subjects, *texts], place := f"`{field}[{at}]`")
    for first in range(0, len(subjects), NAMES_A_STEP):
        if first:
            await asyncio.sleep(0)
        if any(map(names_several, subjects[first : first + NAMES_A_STEP])):
            raise several_people(f"a subject of {place}")


class RecordDrafts:
    """Of one request. Each list has a value for each record."""

    def __init__(self, names: Names, tenant: bytes, chunker: Chunker, digest_of: Callable[[s.Record], bytes]) -> None:
        self._names, self._tenant, self._chunker, self._digest_of = names, tenant, chunker, digest_of
        self.items: list[Item] = []
        self.terms: list[calls.Terms] = []
        self.sizes: list[int] = []

    async def add(self, records: Sequence[s.Record], token_id: str, has_seen: bool) -> None:
        async for some in paced_by(records, STEP_WEIGHT, _weight):
            for record in some:
                self.items.append(draft := self._draft(record, await self._subjects(record.subjects)))
                write_digest, patch = self._digest_of(record), _patch(record)
                redact = calls.Redact(token_id, self._redaction_id(record)) if record.redact else None
                row_key = None if record.row_key is None else pack_keys([record.row_key])
                is_blind = not has_seen and record.revision is None and record.if_version is None
                kind = patch, redact, record.register, row_key, is_blind, record.cascade
                self.terms.append(calls.Terms(record.if_version, record.merge, write_digest, record.if_related, *kind))
                self.sizes.append(encoded_size(draft))
        if sum(self.sizes) > WRITTEN_BYTES:
            problem = f"the records take more than {WRITTEN_BYTES} bytes with their numbers written out"
            raise Refused(413, "too_large", f"{problem}; send smaller batches")

    def _redaction_id(self, record: s.Record) -> bytes:
        return self._names.digest(self._tenant, "redaction", redaction_name(record.id, record.revision or 0))

    async def _subjects(self, given: list[str]) -> dict[str, bytes]:
        """The digest of each, by the spelling that is stored."""
        names, tenant, subjects = self._names, self._tenant, dict[str, bytes]()
        for count, subject in enumerate(given, 1):
            name = names.spelling(tenant, subject)
            subjects[name] = names.digest(tenant, "subject", name)
            if not count % NAMES_A_STEP:
                await asyncio.sleep(0)
        return subjects

    def _draft(self, record: s.Record, subjects: dict[str, bytes]) -> Item:
        chunks = [self._chunker(chunk.text, chunk.vector) for chunk in record.chunks]
        detail = RecordDetail(list(subjects), list(record.suggest), _encode_meta(record.meta))
        head = Head(
            self._names.digest(self._tenant, "record", record.id),
            Kind.RECORD,
            subjects=b"".join(subjects.values()),
            chunks=len(chunks),
            job="" if all(chunk.vector for chunk in chunks) else EMBED,
            deleted=record.deleted,
        )
        return Item(head, Body(record.id, "chunk", chunks, encode_detail(detail), record.revision))


async def frames_of_batch(
    digests: Digests, tenant: bytes, drafts: list[Item], language: str
) -> list[IndexFrame | None]:
    """A small write is left for the primary to parse, and so is a record that would hold up this process's searches."""
    frames: list[IndexFrame | None] = [None] * len(drafts)
    if len(drafts) < LEAST_PARSED_RECORDS:
        return frames
    lasts = {draft.head.key: at for at, draft in enumerate(drafts)}
    efforts = ((at, _framing_us(drafts[at], language)) for at in lasts.values() if drafts[at].head.chunks)
    async for some in paced_by((each for each in efforts if each[1] < PARSING_STEP_US), PARSING_STEP_US, itemgetter(1)):
        for frame in frames_of_drafts(digests, tenant, [drafts[at] for at, _ in some], language):
            frames[lasts[frame.key]] = frame
    return frames


def _framing_us(draft: Item, language: str) -> int:
    if (copying := size_of(draft) // _BYTES_A_US) >= PARSING_STEP_US // 4:
        return PARSING_STEP_US  # the estimate alone would be a long step
    stemming = sum([stemming_us(chunk.text) for chunk in draft.body.chunks]) if language and draft.body else 0
    return _A_RECORD_US + copying + parsing_us(draft) + stemming


def _patch(record: s.Record) -> calls.Patch | None:
    if not record.patch:
        return None
    return calls.Patch(record.chunks == s.LEFT_OUT, record.suggest == s.LEFT_OUT, record.upsert)


def _weight(record: s.Record) -> int:
    """A step takes 128 plain records, or fewer with many subjects, phrases or keys, or much text."""
    pieces = 128 * len(record.subjects) + 8 * (len(record.suggest) + len(record.meta) + len(record.chunks))
    return max(STEP_WEIGHT // 128, 8 * pieces + sum([len(chunk.text) for chunk in record.chunks]))
