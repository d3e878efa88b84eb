"""Reads that a store process answers from its rows: single items and suggestions."""

import heapq
from array import array
from collections import Counter

import msgspec

from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.base.items import artifact_detail
from efface.base.read_index import ReadIndex
from efface.base.tasks import attempt_all_for_client, now_s, paced
from efface.base.text import caseless
from efface.cluster.control.model import Tenant
from efface.server.front import Front, not_found
from efface.shard import calls
from efface.shard.reads import stored_record
from efface.shard.routing import across_moves
from efface.shard.spread.homes import home_of
from efface.shard.writes.updates import body_of

SUGGEST_DEPTH = 16_384  # the most phrases asked of one shard
SCAN_AFTER_DEPTH = 256
SCANNED_PHRASES = 500_000  # over all shards, and about a second's work. A scan of more is long
LONG_SCAN_S, TRIAL_S = 15.0, 0.5  # its limit, and the time from which its pace is judged
RANKED_A_STEP = 4096


def stored_artifact(found: calls.ReadArtifact) -> s.StoredArtifact:
    body = body_of(found.item)
    parents = [s.Parent(record=name) for name in found.records]
    parents += [s.Parent(artifact=name, version=version) for name, version in found.artifacts]
    content, detail = body.chunks[0], artifact_detail(body.detail)
    meta, subjects = msgspec.json.decode(detail.meta or b"{}"), list(filter(None, detail.subjects.values()))
    return s.StoredArtifact(
        body.id, found.item.head.version, body.label, parents, content.text, numbers(content.vector), meta, subjects
    )


class Reading(Front):
    _has_long_scan = False

    async def get_record(self, tenant: str, record: str, at: ReadIndex) -> s.StoredRecord:
        key = self.tenant_key(tenant)
        known, digest = self.living(key), self.names.digest(key, "record", record)
        if known is None:
            raise not_found("record")
        item = await across_moves(
            self.follower, known, lambda: self.readers.read(at, known.shard_of(digest), calls.GetRecord, key, digest)
        )
        if not item:
            raise not_found("record")
        return stored_record(item)

    async def get_artifact(self, tenant: str, artifact: str, at: ReadIndex) -> s.StoredArtifact:
        key = self.tenant_key(tenant)
        known, digest = self.living(key), self.names.digest(key, "artifact", artifact)
        # A summary reaches the first shard before its home gives it up, so in this order none is missed.
        for shard in dict.fromkeys([home_of(known, artifact), known.shards[0]]) if known else ():
            if found := await self.readers.read(at, shard, calls.GetArtifact, key, digest):
                break
        else:
            raise not_found("artifact")
        return stored_artifact(found)

    async def suggest(self, tenant: str, request: s.Suggest, at: ReadIndex) -> s.Suggestions:
        key = self.tenant_key(tenant)
        if (known := self.living(key)) is None:
            return s.Suggestions([], False)
        return await across_moves(self.follower, known, lambda: self._suggest(key, known, request, at))

    async def _suggest(self, key: bytes, known: Tenant, request: s.Suggest, at: ReadIndex) -> s.Suggestions:
        """Across shards, asks each for more until no phrase that none has named could be among the best.

        That never ends where counts are alike, since a phrase at the end of each list may add up to the best.
        """
        shards = list(known.shards)
        depth, asked = request.k if len(shards) == 1 else 2 * request.k, len(shards)
        may_scan = True
        while True:
            tops = await attempt_all_for_client(
                self.readers.read(at, n, calls.TopPhrases, key, request.prefix, depth) for n in shards
            )
            answered = {shard: top for shard, top in zip(shards, tops, strict=True) if top is not None}
            totals = await self._totals(key, answered, depth, at)
            best = heapq.nsmallest(request.k, totals.items(), key=_rank)
            shards, unseen = list(answered), sum(top[-1][1] for top in answered.values() if len(top) == depth)
            if not shards:
                raise Unavailable("no replica of this tenant may answer now")
            proven = len(shards) == 1 or not best or best[-1][1] >= unseen
            if not proven and may_scan and depth >= SCAN_AFTER_DEPTH:
                may_scan = False
                if (scanned := await self._scan(key, shards, request, at)) is not None:
                    best, proven = scanned, True
            if proven or depth >= SUGGEST_DEPTH:
                return s.Suggestions([s.Suggestion(*pair) for pair in best], len(shards) < asked or not proven)
            depth = min(16 * depth, SUGGEST_DEPTH)

    async def _scan(
        self, key: bytes, shards: list[int], request: s.Suggest, at: ReadIndex
    ) -> list[tuple[str, int]] | None:
        """The best of all phrases with the prefix, by merging the shards' lists. None if a shard does not answer.

        Also if the scan is long, and either another long one is under way here or it would not end in time.
        """
        totals, best, after = Counter[str](), list[tuple[str, int]](), dict.fromkeys(shards, "")
        left, read, began_s, is_long, due = dict[int, int](), 0, now_s(), False, shards
        try:
            while due:
                pages = await attempt_all_for_client(
                    self.readers.read(at, n, calls.ListPhrases, key, request.prefix, after[n]) for n in due
                )
                async for [(shard, page)] in paced(zip(due, pages, strict=True), 1):
                    if page is None:
                        return None
                    counts, after[shard], left[shard] = page
                    totals.update(dict(counts))
                    read += len(counts)
                if not is_long and read + sum(left.values()) > SCANNED_PHRASES:
                    if self._has_long_scan:
                        return None
                    self._has_long_scan = is_long = True
                took_s = now_s() - began_s
                if is_long and took_s > TRIAL_S and took_s * sum(left.values()) > (LONG_SCAN_S - took_s) * read:
                    return None
                behind = sorted(filter(left.__getitem__, shards), key=lambda shard: _order(after[shard]))
                due, least = behind[: (len(behind) + 1) // 2], _order(after[behind[0]]) if behind else None
                async for some in paced(list(totals), RANKED_A_STEP):
                    whole = [(each, totals.pop(each)) for each in some if not least or _order(each) <= least]
                    best = heapq.nsmallest(request.k, best + whole, key=_rank)
        finally:
            self._has_long_scan &= not is_long
        return best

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


def _order(phrase: str) -> tuple[str, str]:
    return caseless(phrase), phrase


def _rank(counted: tuple[str, int]) -> tuple[int, str, str]:
    return -counted[1], caseless(counted[0]), counted[0]


def numbers(vector: bytes | None) -> list[float] | None:
    return None if vector is None else array("f", vector).tolist()
