"""The operator's calls about jobs: what waits, what is set aside, and queueing work again."""

import asyncio
import contextlib
import re
from bisect import bisect_right
from collections.abc import Callable
from typing import TypeVar

from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.base.net.rpc import Call
from efface.base.tasks import attempt_for_client
from efface.cluster.control.model import SLOTS
from efface.erasure.cursors import bad_cursor
from efface.server.front import Front, not_found
from efface.shard.jobs import calls
from efface.shard.routing import ask_primary

T = TypeVar("T")

COUNT_S = 2.0
_LIST_CURSOR = re.compile("[0-9a-f]{64}")
_REEMBED_CURSOR = re.compile("records:(?P<slot>[0-9a-f]{4})|artifacts:(?P<after>([0-9a-f]{32})?)")


class Backlog(Front):
    async def backlogs(self, request: s.BacklogsQuery) -> s.Backlogs:
        """It waits for no shard long, since it is asked when something is wrong."""
        key, shards = self._shards_of(request.tenant)

        async def count(shard: int) -> list[s.RecipeBacklog] | None:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(COUNT_S):
                    return await attempt_for_client(ask_primary(self.mirror, shard, calls.CountJobs, key))
            return None

        parts = await asyncio.gather(*map(count, shards))
        return s.Backlogs(calls.by_recipe(one for part in parts for one in part or ()), None in parts)

    async def list_jobs(self, request: s.JobsQuery) -> s.Backlog:
        if request.cursor is not None and not _LIST_CURSOR.fullmatch(request.cursor):
            raise bad_cursor()
        after = bytes.fromhex(request.cursor or "")
        parts = await self._ask_shards(request.tenant, calls.ListBacklog, after, request.limit + 1)
        found = sorted((one for part in parts for one in part.set_aside), key=lambda one: (one.tenant, one.key))
        page = found[: request.limit]
        return s.Backlog(
            sum(part.waiting for part in parts),
            sum(part.set_aside_count for part in parts),
            list(map(self._describe_set_aside, page)),
            (page[-1].tenant + page[-1].key).hex() if len(found) > len(page) else None,
        )

    def _describe_set_aside(self, one: calls.SetAside) -> s.SetAside:
        tenant = self.sealer.open_name(self.state.tenants[one.tenant].sealed_name)
        if one.chunks is None:
            return s.SetAside(tenant, one.recipe, artifact=one.id)
        return s.SetAside(tenant, one.recipe, record=one.id, chunks=list(one.chunks))

    async def retry_jobs(self, request: s.RetryJobs) -> s.Queued:
        keys = None
        if request.tenant and (request.records is not None or request.artifacts is not None):
            key = self.tenant_key(request.tenant)
            keys = [self.names.digest(key, "record", name) for name in request.records or ()]
            keys += [self.names.digest(key, "artifact", name) for name in request.artifacts or ()]
        return s.Queued(sum(await self._ask_shards(request.tenant, calls.RetryJobs, keys)))

    def _shards_of(self, tenant: str | None) -> tuple[bytes, tuple[int, ...]]:
        if tenant is None:
            return b"", tuple(range(len(self.state.shards)))
        if (known := self.living(key := self.tenant_key(tenant))) is None:
            raise not_found("tenant")
        return key, known.shards

    async def _ask_shards(self, tenant: str | None, kind: Callable[..., Call[T]], *fields: object) -> list[T]:
        key, shards = self._shards_of(tenant)
        asking = (ask_primary(self.mirror, shard, kind, key, *fields) for shard in shards)
        answers = await asyncio.gather(*map(attempt_for_client, asking))
        if silent := [shard for shard, answer in zip(shards, answers, strict=True) if answer is None]:
            raise Unavailable(f"the primary of shard {silent[0]} does not answer")
        return [answer for answer in answers if answer is not None]

    async def reembed(self, tenant: str, request: s.Reembed) -> s.Reembedding:
        """One page. Records go by the slots of their keys, so none is missed when a range moves between two pages."""
        if (known := self.living(key := self.tenant_key(tenant))) is None:
            raise not_found("tenant")
        if (cursor := _REEMBED_CURSOR.fullmatch("records:0000" if request.cursor is None else request.cursor)) is None:
            raise bad_cursor()
        if cursor["slot"] is None:
            fields = key, bytes.fromhex(cursor["after"]), request.rebuild
            count, last = await ask_primary(self.mirror, known.shards[0], calls.ReembedArtifacts, *fields)
            return s.Reembedding(0, count, f"artifacts:{last.hex()}" if last else None)
        first = int(cursor["slot"], 16)
        at = bisect_right(known.starts, first)
        span = known.flipped_at, first, (*known.starts, SLOTS)[at]
        count, end = await ask_primary(self.mirror, known.owners[at - 1], calls.ReembedRecords, key, *span)
        return s.Reembedding(count, 0, f"records:{end:04x}" if end < SLOTS else "artifacts:")
