"""Reads that a store process answers from its rows: single items and suggestions."""

import heapq
from array import array
from collections import Counter

import msgspec

from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.base.items import record_detail
from efface.base.read_index import ReadIndex
from efface.base.tasks import attempt_all_for_client
from efface.base.text import caseless
from efface.cluster.control.model import Tenant
from efface.server.front import Front, not_found
from efface.shard import calls
from efface.shard.routing import across_moves
from efface.shard.writes.updates import body_of

SUGGEST_DEPTH = 16_384  # the most phrases asked of one shard


class Reading(Front):
    async def get_record(self, tenant: str, record: str, at: ReadIndex) -> s.StoredRecord:
        key = self.tenant_key(tenant)
        known, digest = self.living(key), self.names.digest(key, "record", record)
        if known is None:
            raise not_found("record")
        item = await across_moves(
            self.mirror, known, lambda: self.readers.read(at, known.shard_of(digest), calls.GetRecord, key, digest)
        )
        if not item:
            raise not_found("record")
        body = body_of(item)
        detail, chunks = record_detail(body.detail), [s.ChunkText(chunk.text) for chunk in body.chunks]
        meta = msgspec.json.decode(detail.meta)
        return s.StoredRecord(body.id, item.head.version, detail.subjects, chunks, meta, detail.suggest)

    async def get_artifact(self, tenant: str, artifact: str, at: ReadIndex) -> s.StoredArtifact:
        key = self.tenant_key(tenant)
        known, digest = self.living(key), self.names.digest(key, "artifact", artifact)
        found = await self.readers.read(at, known.shards[0], calls.GetArtifact, key, digest) if known else None
        if not found:
            raise not_found("artifact")
        body = body_of(found.item)
        parents = [s.Parent(record=name) for name in found.records]
        parents += [s.Parent(artifact=name, version=version) for name, version in found.artifacts]
        content = body.chunks[0]
        return s.StoredArtifact(
            body.id, found.item.head.version, body.label, parents, content.text, numbers(content.vector)
        )

    async def suggest(self, tenant: str, request: s.Suggest, at: ReadIndex) -> s.Suggestions:
        key = self.tenant_key(tenant)
        if (known := self.living(key)) is None:
            return s.Suggestions([], False)
        return await across_moves(self.mirror, known, lambda: self._suggest(key, known, request, at))

    async def _suggest(self, key: bytes, known: Tenant, request: s.Suggest, at: ReadIndex) -> s.Suggestions:
        """Across shards, asks each for more until no phrase that none has named could be among the best."""
        shards = list(known.shards)
        depth, asked = request.k if len(shards) == 1 else 2 * request.k, len(shards)
        while True:
            tops = await attempt_all_for_client(
                self.readers.read(at, n, calls.TopPhrases, key, request.prefix, depth) for n in shards
            )
            answered = {shard: top for shard, top in zip(shards, tops, strict=True) if top is not None}
            totals = await self._totals(key, answered, depth, at)
            best = heapq.nsmallest(request.k, totals.items(), key=lambda pair: (-pair[1], caseless(pair[0]), pair[0]))
            shards, unseen = list(answered), sum(top[-1][1] for top in answered.values() if len(top) == depth)
            if not shards:
                raise Unavailable("no replica of this tenant may answer now")
            proven = len(shards) == 1 or not best or best[-1][1] >= unseen
            if proven or depth >= SUGGEST_DEPTH:
                return s.Suggestions([s.Suggestion(*pair) for pair in best], len(shards) < asked or not proven)
            depth = min(16 * depth, SUGGEST_DEPTH)

    async def _totals(
        self, key: bytes, tops: dict[int, list[tuple[str, int]]], depth: int, at: ReadIndex
    ) -> Counter[str]:
        """Exact counts of the phrases that any shard has named. A shard that fails is taken out of `tops`."""
        phrases = list(dict.fromkeys(phrase for top in tops.values() for phrase, _ in top))
        cut = [shard for shard, top in tops.items() if len(top) == depth and len(tops) > 1]
        recounts = await attempt_all_for_client(
            self.readers.read(at, shard, calls.CountPhrases, key, phrases) for shard in cut
        )
        totals: Counter[str] = Counter()
        for shard, top in tops.items():
            if shard not in cut:
                totals.update(dict(top))
        for shard, counts in zip(cut, recounts, strict=True):
            if counts is None:
                del tops[shard]
            else:
                totals.update(dict(zip(phrases, counts, strict=True)))
        return +totals


def numbers(vector: bytes | None) -> list[float] | None:
    return None if vector is None else array("f", vector).tolist()
