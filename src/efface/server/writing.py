"""Tenants, records and artifacts on their way in: ids become digests, vectors are checked, and shards are chosen."""

from collections.abc import Iterator, Sequence

import msgspec

from efface.api import schemas as s
from efface.api.limits import JOB_INPUT_BYTES
from efface.base.errors import Overloaded, Refused, Unavailable
from efface.base.items import EMBED, Body, Chunk, Head, Item, Kind, RecordDetail, encode_detail
from efface.base.tasks import attempt, attempt_all, now_s, paced
from efface.cluster.control import commands as c
from efface.server.front import Front, group, not_found
from efface.server.vectors import units
from efface.shard import calls
from efface.shard.jobs.calls import Condense
from efface.shard.routing import MOVED_S, ask_primary

DRAFTS_A_STEP = 128

_encode_meta = msgspec.json.Encoder(order="sorted").encode


class Writing(Front):
    async def put_tenant(self, grant: s.Grant, tenant: str, request: s.TenantSettings) -> s.TenantInfo:
        key = self.tenant_key(tenant)
        if (request.shards or 1) > len(self.state.shards):
            raise Refused(409, "too_many_shards", f"the cluster has only {len(self.state.shards)} shards")
        self._check_settings(key, request)
        try:
            known = await self.ensure_tenant(key, self.sealer.seal_name(tenant), request.dim or 0, request.shards or 1)
        finally:
            self._check_settings(key, request)  # another caller may have come first
        if request.shards and request.shards > len(known.shards):
            await self.decide(c.Spread(key, request.shards, ()))
        return self.get_tenant(tenant)

    def _check_settings(self, key: bytes, request: s.TenantSettings) -> None:
        known = self.state.tenants.get(key)
        if known and known.gone:
            raise Refused(409, "tenant_erased", "this tenant has been erased, and its name cannot be used again")
        if known and known.dim and request.dim not in (None, known.dim):
            raise Refused(409, "dim_fixed", f"this tenant's vectors have {known.dim} dimensions")
        if known and request.shards and request.shards < len(known.shards):
            raise Refused(409, "fewer_shards", f"this tenant is on {len(known.shards)} shards, and can only get more")

    def get_tenant(self, tenant: str) -> s.TenantInfo:
        key = self.tenant_key(tenant)
        if (known := self.living(key)) is None:
            raise not_found("tenant")
        held = group([node for shard in known.shards for node in self.state.shards[shard].trusted])
        most = max(map(len, held.values()), default=0)
        # A tenant on many shards is served by all of their nodes, so that no few of them do all its merging.
        best = [node for node, shards in held.items() if len(shards) == most or most < len(known.shards)]
        urls = [self.state.nodes[node].member.url(self.env.settings.tls) for node in best]
        return s.TenantInfo(len(known.shards), known.dim or None, urls, spreading=key in self.state.spreading)

    async def _prepare(self, tenant: str, vectors: Sequence[s.Vector]) -> tuple[bytes, Iterator[bytes]]:
        key = self.tenant_key(tenant)
        known = self.state.tenants.get(key)
        checked = units(vectors, known.dim if known else None)
        sealed_name = known.sealed_name if known else self.sealer.seal_name(tenant)
        await self.ensure_tenant(key, sealed_name, len(checked[0]) // 4 if checked else 0)
        return key, iter(checked)

    async def write_records(self, tenant: str, request: s.WriteRecords) -> s.WriteResults:
        records = request.records
        if not records:
            return s.WriteResults([])
        given = [chunk.vector for record in records for chunk in record.chunks if chunk.vector is not None]
        key, vectors = await self._prepare(tenant, given)
        known = self.state.tenants[key]
        if known.gone:
            return s.WriteResults([s.WriteResult(record.id, "erased") for record in records])
        drafts: list[Item] = []
        async for some in paced(records, DRAFTS_A_STEP):
            drafts += [self._draft(key, record, vectors) for record in some]
        results = [s.WriteResult(record.id, "unavailable") for record in records]
        failures: list[Unavailable] = []
        turned_away: list[int] = []  # because their range is being moved
        retried: set[int] = set()

        async def write(shard: int, places: list[int]) -> None:
            fields = key, [drafts[at] for at in places], [records[at].if_version for at in places]
            try:
                outcomes = await ask_primary(
                    self.mirror, shard, calls.WriteRecords, *fields, on_retry=lambda: retried.update(places)
                )
            except Unavailable as failure:
                failures.append(failure)
                return
            for at, outcome in zip(places, outcomes, strict=True):
                if outcome is None:
                    turned_away.append(at)
                elif not (at in retried and outcome[0] == "conflict"):  # it may be in conflict with its own first try
                    results[at] = s.WriteResult(records[at].id, *outcome)

        left, deadline_s = list(range(len(drafts))), now_s() + MOVED_S
        while left and now_s() < deadline_s:
            seen, by_shard = known.shaped_at, group([known.writer_of(drafts[at].head.key) for at in left])
            turned_away[:] = [left[n] for n in by_shard.pop(None, ())]
            await attempt_all(write(shard, [left[n] for n in some]) for shard, some in by_shard.items())
            left = sorted(turned_away)
            while left and known.shaped_at == seen and not known.gone and now_s() < deadline_s:
                await self.mirror.changed.wait(0.1)
        if failures and all(result.status == "unavailable" for result in results):
            raise next((failure for failure in failures if isinstance(failure, Overloaded)), failures[0])
        return s.WriteResults(results)

    def _draft(self, tenant: bytes, record: s.Record, vectors: Iterator[bytes]) -> Item:
        digest = self.digests.of
        names = record.subjects if len(record.subjects) == 1 else list(dict.fromkeys(record.subjects))
        chunks = [Chunk(chunk.text, None if chunk.vector is None else next(vectors)) for chunk in record.chunks]
        unembedded = tuple([at for at, chunk in enumerate(chunks) if chunk.vector is None])
        detail = RecordDetail(names, record.suggest, _encode_meta(record.meta), unembedded)
        head = Head(
            digest(tenant, "record", record.id),
            Kind.RECORD,
            subjects=b"".join([digest(tenant, "subject", name) for name in names]),
            chunks=len(chunks),
            job=EMBED if unembedded else "",
        )
        return Item(head, Body(record.id, "chunk", chunks, encode_detail(detail)))

    async def write_artifacts(self, tenant: str, request: s.WriteArtifacts) -> s.WriteResults:
        artifacts = request.artifacts
        if not artifacts:
            return s.WriteResults([])
        self._check_job_sizes(tenant, artifacts)
        key, vectors = await self._prepare(tenant, [each.vector for each in artifacts if each.vector is not None])
        known = self.state.tenants[key]
        if known.gone:
            return s.WriteResults([s.WriteResult(artifact.id, "erased") for artifact in artifacts])
        drafts = [self._artifact_draft(key, artifact, vectors) async for [artifact] in paced(artifacts, 1)]
        outcomes = await ask_primary(self.mirror, known.shards[0], calls.WriteArtifacts, key, drafts)
        return s.WriteResults([s.WriteResult(a.id, *outcome) for a, outcome in zip(artifacts, outcomes, strict=True)])

    def _check_job_sizes(self, tenant: str, artifacts: list[s.Artifact]) -> None:
        known = self.living(self.tenant_key(tenant))
        if known and known.dim:
            most = JOB_INPUT_BYTES // (4 * known.dim)
            if any(artifact.recipe and len(artifact.parents) > most for artifact in artifacts):
                problem = f"at {known.dim} dimensions, an artifact with a recipe may have at most {most} parents"
                raise Refused(400, "too_many_parents", problem)

    def _artifact_draft(self, tenant: bytes, artifact: s.Artifact, vectors: Iterator[bytes]) -> calls.ArtifactDraft:
        digest, parents = self.digests.of, artifact.parents
        vector = None if artifact.vector is None else next(vectors)
        return calls.ArtifactDraft(
            digest(tenant, "artifact", artifact.id),
            artifact.id,
            artifact.kind,
            artifact.recipe or "",
            list(dict.fromkeys(digest(tenant, "record", parent.record) for parent in parents if parent.record)),
            [
                (digest(tenant, "artifact", parent.artifact), parent.version or 0)
                for parent in parents
                if parent.artifact
            ],
            None if artifact.text is None and vector is None else Chunk(artifact.text or "", vector),
        )

    async def condense(self, tenant: str) -> s.Condensed:
        key = self.tenant_key(tenant)
        known = self.living(key)
        counts = (
            [await attempt(ask_primary(self.mirror, shard, Condense, key)) for shard in known.shards] if known else []
        )
        if None in counts:
            raise Unavailable("not all of the tenant's records are condensed yet; ask again to go on")
        return s.Condensed(sum(filter(None, counts)))
