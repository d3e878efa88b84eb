"""What a tenant shows of itself."""

import asyncio
import contextlib

from efface.api import schemas as s
from efface.base.tasks import attempt_for_client
from efface.server.front import Front, group, not_found
from efface.shard.jobs.calls import CountNextVectors
from efface.shard.routing import ask_primary

COUNT_S = 2.0
_SILENT = 0, 1  # one item that is not done


class Describing(Front):
    async def get_tenant(self, tenant: str, progress: bool = True) -> s.TenantInfo:
        info, key = self._settings_of(tenant), self.tenant_key(tenant)
        if coming := (known := self.state.tenants[key]).next_model:
            counts = [_SILENT] * len(known.shards)
            if progress:
                counts = await asyncio.gather(*(self._count(shard, key) for shard in known.shards))
            info.next_model = s.NextModel(coming.name, coming.dim, *map(sum, zip(*counts, strict=True)))
        return info

    async def _count(self, shard: int, key: bytes) -> tuple[int, int]:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(COUNT_S):
                return await attempt_for_client(ask_primary(self.follower, shard, CountNextVectors, key)) or _SILENT
        return _SILENT

    def _settings_of(self, tenant: str) -> s.TenantInfo:
        key = self.tenant_key(tenant)
        if (known := self.living(key)) is None:
            raise not_found("tenant")
        held = group([node for shard in known.shards for node in self.state.shards[shard].trusted])
        most = max(map(len, held.values()), default=0)
        # A tenant on many shards is served by all of their nodes, so that no few of them do all its merging.
        best = [node for node, shards in held.items() if len(shards) == most or most < len(known.shards)]
        urls = [self.state.nodes[node].member.url(self.env.settings.tls) for node in best]
        shape = len(known.shards), known.dim or None, urls, key in self.state.spreading, known.subject_match
        model = known.model or None, known.model_at, key in self.state.reembedding
        return s.TenantInfo(*shape, *model, known.language or None, has_aliases=key in self.state.aliased_at)
