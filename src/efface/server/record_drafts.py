"""From a client's records to the drafts that a primary takes, in calls that each keep a shard only briefly busy."""

from collections.abc import AsyncIterator, Iterator, Sequence
from typing import Any

import msgspec

from efface.api import schemas as s
from efface.base.environment import Environment
from efface.base.items import EMBED, Body, Chunk, Head, Item, Kind, RecordDetail, encode_detail
from efface.base.spellings import fold
from efface.cluster.control.state import ClusterState
from efface.engine.parsing import parsed
from efface.engine.shipments import Shipment, pack
from efface.engine.steps import STEP_US, cut, effort_us
from efface.shard import calls
from efface.shard.replication.primary import next_version

PIECE_US = 16 * STEP_US  # the writes of other tenants on the shard may have to wait for one
SHIPMENT_US = 4 * STEP_US  # as items; a replica takes it in one stride, and in a third of that
LEAST_SHIPPED = 24  # records; fewer cost less as items
DRAFT_US, SUBJECT_US, PHRASE_US, META_KEY_US = 8, 2, 0.1, 0.5

Piece = tuple[list[int], tuple[Any, ...]]  # the places of some items in their request, and a call's fields

_encode_meta = msgspec.json.Encoder(order="sorted").encode
_NO_TERMS = calls.Terms(None, False)


def drafting_us(record: s.Record) -> float:
    sizes = SUBJECT_US * len(record.subjects) + PHRASE_US * len(record.suggest) + META_KEY_US * len(record.meta)
    return DRAFT_US + len(record.chunks) + sizes


class RecordDrafts:
    def __init__(self, env: Environment, state: ClusterState, tenant: bytes) -> None:
        self._env, self._state, self._tenant, self._match = env, state, tenant, state.tenants[tenant].subject_match
        self.items: list[Item] = []
        self._terms: list[calls.Terms] = []

    def add(self, records: Sequence[s.Record], vectors: Iterator[bytes]) -> None:
        """`vectors` gives the checked form of each one that their chunks have."""
        record_digest, subject_digest = (self._env.digests.maker(self._tenant, kind) for kind in ("record", "subject"))
        for record in records:
            names = list({fold(subject, self._match): None for subject in record.subjects})
            chunks = [Chunk(chunk.text, None if chunk.vector is None else next(vectors)) for chunk in record.chunks]
            job = EMBED if None in [chunk.vector for chunk in chunks] else ""
            subjects = b"".join(map(subject_digest, names))
            head = Head(record_digest(record.id), Kind.RECORD, 0, 0, 0, subjects, b"", len(chunks), job)
            detail = RecordDetail(names, record.suggest, _encode_meta(record.meta) if record.meta else b"{}")
            self.items.append(Item(head, Body(record.id, "chunk", chunks, encode_detail(detail))))
            has_terms = record.merge or record.if_version is not None
            self._terms.append(calls.Terms(record.if_version, record.merge) if has_terms else _NO_TERMS)

    async def pieces(self, places: list[int]) -> AsyncIterator[Piece]:
        """Of one shard. The writes of one record stay together and in order, or the first would fence the next."""
        items, by_key = self.items, dict[bytes, list[int]]()
        for at in places:
            by_key.setdefault(items[at].head.key, []).append(at)
        groups = list(by_key.values())
        efforts = [effort_us(items[group[-1]]) for group in groups]
        may_ship = len(groups) == len(places) >= LEAST_SHIPPED and max(efforts) < STEP_US and self._are_plain(places)
        for part in cut(efforts, SHIPMENT_US if may_ship else PIECE_US):
            lasts = [group[-1] for group in groups[part]]
            ready = await parsed(self._env, self._tenant, [items[at] for at in lasts], efforts[part])
            some = lasts if may_ship else [at for group in groups[part] for at in group]
            terms = [self._terms[at] for at in some]
            if may_ship and (shipment := await self._packed(ready)):
                yield some, ([], terms, shipment)
            else:
                by_place = dict(zip(lasts, ready, strict=True))
                yield some, ([by_place.get(at) or items[at] for at in some], terms)

    def _are_plain(self, places: list[int]) -> bool:
        return all(self.items[at].head.chunks and self._terms[at].if_version is None for at in places)

    async def _packed(self, drafts: list[Item]) -> Shipment | None:
        await self._env.strides.take()
        known = self._state.tenants[self._tenant]
        term = self._state.shards[known.shard_of(drafts[0].head.key)].term
        return pack(drafts, next_version(known, term, 0), self._env.settings.encrypt)
