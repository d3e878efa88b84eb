"""The operator's calls about jobs: what waits, what is set aside, and queueing work again."""

import asyncio
import contextlib
import re
import secrets
from collections.abc import Callable
from typing import TypeVar

from efface.api import schemas as s
from efface.base.errors import Refused, Unavailable
from efface.base.net.rpc import Call
from efface.base.tasks import attempt_all_for_client, attempt_for_client, now_s
from efface.cluster.control import commands as c
from efface.cluster.control.model import NextModel, Tenant
from efface.erasure.cursors import bad_cursor
from efface.server.describing import Describing
from efface.server.front import not_found
from efface.shard.jobs import calls
from efface.shard.routing import ask_primary

T = TypeVar("T")

COUNT_S, POLL_S = 2.0, 0.005
CONDENSE_BUDGET_S = 3.0
_CONDENSE_CURSOR = re.compile("([0-9]{1,4})-([0-9]{1,19})")  # shards done in this pass; `flipped_at` when it began
_LIST_CURSOR = re.compile("[0-9a-f]{64}")


class Backlog(Describing):
    async def backlogs(self, request: s.BacklogsQuery) -> s.Backlogs:
        """It waits for no shard long, since it is asked when something is wrong."""
        key, shards = self._shards_of(request.tenant)

        async def count(shard: int) -> list[s.RecipeBacklog] | None:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(COUNT_S):
                    return await attempt_for_client(ask_primary(self.follower, shard, calls.CountJobs, key))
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
        return s.Queued(sum(await self._ask_shards(request.tenant, calls.RetryJobs, keys, request_id(request))))

    async def condense(self, tenant: str, request: s.Condense) -> s.Condensed:
        """All shards work side by side, and each counts what is queued there. The cursor skips those that are done.

        A range may move from a shard that is not done to one that is, so a pass that has met a move is repeated.
        """
        key, name = self.tenant_key(tenant), request_id(request)
        if not (cursor := _CONDENSE_CURSOR.fullmatch(request.cursor or "0-0")):
            raise bad_cursor()
        if (known := self.living(key)) is None:
            return s.Condensed(0, None)
        flipped_at = int(cursor[2]) if request.cursor else known.flipped_at
        left, ends_s = list(known.shards[int(cursor[1]) :] or known.shards), now_s() + CONDENSE_BUDGET_S
        is_whole = True
        while left and not (request.paged and now_s() > ends_s):
            asking = (ask_primary(self.follower, shard, calls.Condense, key, name, CONDENSE_BUDGET_S) for shard in left)
            replies = await attempt_all_for_client(asking)
            is_whole &= None not in replies
            left = [shard for shard, reply in zip(left, replies, strict=True) if reply and not reply[0]]
            await self.follower.reach(max((reply[1] for reply in replies if reply), default=0))
            if is_whole and not left and known.flipped_at > flipped_at:
                left, flipped_at = list(known.shards), known.flipped_at
        if not is_whole:
            raise Unavailable("not all of the tenant's records are condensed yet; ask again to go on")
        queued = sum(await self._ask_shards(tenant, calls.CountQueued, name))
        return s.Condensed(queued, f"{known.shards.index(left[0])}-{flipped_at}" if left else None)

    def _shards_of(self, tenant: str | None) -> tuple[bytes, tuple[int, ...]]:
        if tenant is None:
            return b"", tuple(range(len(self.state.shards)))
        if (known := self.living(key := self.tenant_key(tenant))) is None:
            raise not_found("tenant")
        return key, known.shards

    async def _ask_shards(self, tenant: str | None, kind: Callable[..., Call[T]], *fields: object) -> list[T]:
        key, shards = self._shards_of(tenant)
        asking = (ask_primary(self.follower, shard, kind, key, *fields) for shard in shards)
        answers = await asyncio.gather(*map(attempt_for_client, asking))
        if silent := [shard for shard, answer in zip(shards, answers, strict=True) if answer is None]:
            raise Unavailable(f"the primary of shard {silent[0]} does not answer")
        return [answer for answer in answers if answer is not None]

    async def reembed(self, tenant: str, request: s.Reembed) -> s.Reembedding:
        if request.keep_serving:
            return await self._begin_next_model(tenant, request)
        known = self.living(self.tenant_key(tenant))
        if known and not known.next_model and request.if_model_version in (None, known.model_at):
            _require_another_model(known, request)
        return await self.change_model(tenant, request)

    async def change_model(self, tenant: str, request: s.Reembed) -> s.Reembedding:
        key, known = self._known(tenant)
        follows = known.model_at if request.if_model_version is None else request.if_model_version
        model = known.model if request.model is None else request.model
        await self.decide(c.ChangeModel(key, follows, model, request.dim or 0, request.rebuild))
        if known.gone:
            raise not_found("tenant")
        if known.next_model:
            raise _still_changing(known.next_model)
        is_as_asked = known.model == model and request.dim in (None, known.dim)
        if known.model_at <= follows or not is_as_asked or (request.rebuild and known.rebuilt_at <= follows):
            raise _model_changed(known, follows)
        return await self._follow_new_model(tenant)

    def _known(self, tenant: str) -> tuple[bytes, Tenant]:
        if (known := self.living(key := self.tenant_key(tenant))) is None:
            raise not_found("tenant")
        return key, known

    async def _follow_new_model(self, tenant: str) -> s.Reembedding:
        counts = await self._ask_shards(tenant, calls.FollowNewModel)
        return s.Reembedding(sum(records for records, _ in counts), sum(artifacts for _, artifacts in counts))

    # With `keep_serving`. A repeat logs its command again, to no effect, so that it too waits for the bundle.

    async def _begin_next_model(self, tenant: str, request: s.Reembed) -> s.Reembedding:
        (key, known), model = self._known(tenant), request.model or ""
        follows = known.model_at if request.if_model_version is None else request.if_model_version
        if not known.next_model and follows == known.model_at:
            if model == known.model:
                raise Refused(409, "same_model", "the tenant's model has this name already; give a new one as `model`")
            if not (request.dim or known.dim):
                raise Refused(400, "bad_request", "the tenant has no `dim` yet, so give that of the new model")
        await self.decide(c.BeginNextModel(key, follows, model, request.dim or known.dim))
        if not (coming := self._known(tenant)[1].next_model):
            raise _model_changed(known, follows)
        if coming.name != model or request.dim not in (None, coming.dim):
            raise _still_changing(coming)
        return await self._follow_new_model(tenant)

    async def finish_reembed(self, tenant: str, request: s.FinishReembed) -> s.TenantInfo:
        key, known = self._known(tenant)
        version = known.next_version
        _require_newest_model(known, request.model)
        counts = await self._ask_shards(tenant, calls.CountNextVectors) if version else []
        if (
            (left := sum(total - done for done, total in counts))
            and not request.force
            and known.next_version == version
        ):
            problem = f"{left:,} items lack the vectors of `{request.model}`; see `efface jobs list`, or give `force`"
            raise Refused(409, "not_embedded", problem)
        await self.decide(c.FinishNextModel(key, version, 0))  # a write may have come since its shard was counted
        if self._known(tenant)[1].model != request.model:
            raise Refused(409, "wrong_model", f"the change to `{request.model}` has just been cancelled")
        await self._follow_new_model(tenant)
        if version and not left:
            await self._await_reports(key)
        return await self.get_tenant(tenant)

    async def cancel_reembed(self, tenant: str) -> s.TenantInfo:
        key, known = self._known(tenant)
        await self.decide(c.CancelNextModel(key, version := known.next_version))
        if version:
            await self._await_reports(key)
        return await self.get_tenant(tenant)

    async def _await_reports(self, key: bytes) -> None:
        """So that the caller's next search is `partial` only if vectors are missing."""
        end_s = now_s() + COUNT_S
        while key in self.state.reembedding and now_s() < end_s:
            await asyncio.sleep(POLL_S)


def _require_newest_model(tenant: Tenant, named: str) -> None:
    if tenant.next_model and named != tenant.next_model.name:
        raise Refused(409, "wrong_model", f"this tenant's model is changing to `{tenant.next_model.name}`")
    if not tenant.next_model and named != tenant.model:
        raise Refused(409, "wrong_model", f"this tenant's model is not changing to `{named}`")


def _model_changed(tenant: Tenant, follows: int) -> Refused:
    return Refused(409, "model_changed", f"the tenant's `model_version` is {tenant.model_at}, not {follows}")


def _still_changing(model: NextModel) -> Refused:
    problem = f"this tenant's model is changing to `{model.name}`, of {model.dim} dimensions"
    return Refused(409, "reembedding", f"{problem}; finish or cancel that first")


def _require_another_model(tenant: Tenant, request: s.Reembed) -> None:
    if request.model in (None, tenant.model) and request.dim in (None, tenant.dim):
        problem = "the model would keep its name and its size, so the old one's workers and writers would be taken"
        raise Refused(409, "same_model", f"{problem}; give it a new name as `model`")


def request_id(request: s.Condense | s.RetryJobs) -> str:
    return f"{type(request).__name__} {request.request_id or secrets.token_hex(16)}"
