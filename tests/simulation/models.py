"""A tenant whose embedding model keeps changing. efface/chaos/models.py says how mixing shows."""

import asyncio
import itertools
import random
from typing import Any

from efface.api import schemas as s
from efface.base.errors import Refused
from efface.base.tasks import now_s
from efface.chaos.models import LEAST_SCORE, vector
from efface.cluster.control.model import Tenant
from efface.server.cache import STALE_S
from tests.simulation.loop import Violation
from tests.simulation.world import World

TENANT = "changing"
SECOND = "second.2"  # the next model of other tenants, whose changes are never finished
_TOO_LATE_OR_EARLY = "wrong_model", "model_changed", "reembedding", "not_embedded", "unknown_tenant", "fewer_shards"


def _outputs(job: s.Job) -> int:
    return len(job.inputs) if job.recipe == "embed" else 1


class Models:
    def __init__(self, world: World, rng: random.Random) -> None:
        self._world, self._random = world, rng
        self._stored_s: dict[str, float] = {}
        self._only_for: dict[str, str] = {}  # the model of each record that was written while the tenant had two
        self._numbers, self._models = itertools.count(), itertools.count(1)

    async def _ask(self, name: str, request: Any = None, tenant: str = TENANT) -> Any:
        """None for a call that has come too late for its model, or too early for the tenant."""
        try:
            reply = await self._world.ask(name, tenant, request)
        except Refused as refusal:
            if refusal.code not in _TOO_LATE_OR_EARLY:
                raise Violation(f"refusal: {name} got {refusal.status} {refusal.code}") from refusal
            reply = None
        self._world.note(f"{name} {tenant} {request or ''} -> {reply}")
        return reply

    async def step(self, _: object) -> None:
        rng = self._random
        if (info := await self._ask("get_tenant")) is None:
            await self._ask("put_tenant", s.TenantSettings(rng.randint(1, self._world.shape.shards)))
        elif info.model and rng.random() > 0.15:
            model = info.next_model.model if info.next_model and rng.random() < 0.6 else info.model
            await rng.choice((self._write, self._work, self._search))(model)
        elif not info.next_model:
            model, keeps = f"m.{next(self._models)}", bool(info.model) and self._has_version and rng.random() < 0.6
            await self._ask("reembed", s.Reembed(False, None, model, len(vector(model)), info.model_version, keeps))
        elif rng.random() < 0.2:
            await self._ask("cancel_reembed")
        else:
            await self._ask("finish_reembed", s.FinishReembed(info.next_model.model, force=rng.random() < 0.6))

    @property
    def _has_version(self) -> bool:
        return self._world.etcd.state.version >= 7

    async def add_second_vectors(self, tenant: str) -> None:
        """To a tenant of the main workload, so that its erasures, edits and builds meet them."""
        if self._has_version and (info := await self._ask("get_tenant", tenant=tenant)):
            if info.next_model:
                await self._work(SECOND)
            else:
                await self._ask("reembed", s.Reembed(model=SECOND, dim=len(vector(SECOND)), keep_serving=True), tenant)

    async def embed_again(self, tenant: str, rebuild: bool) -> None:
        """The same, with its model's name and size. That ends a change with `keep_serving` first."""
        if self._has_version:
            await self._ask("cancel_reembed", tenant=tenant)
        await self._ask("change_model", s.Reembed(rebuild), tenant)

    @property
    def _tenant(self) -> Tenant:
        return self._world.etcd.state.tenants.get(self._world.digests.tenant(TENANT)) or Tenant(b"")

    async def _write(self, model: str) -> None:
        names = [f"r{next(self._numbers)}" for _ in range(3)]
        records = [s.Record(name, [name], [s.Chunk("model", vector(model))]) for name in names]
        position = self._world.etcd.state.position
        had_two = self._tenant.next_model
        if reply := await self._ask("write_records", s.WriteRecords(records, model=model)):
            if had_two or self._tenant.next_model_at > position:
                self._only_for |= dict.fromkeys(names, model)
            self._stored_s |= {result.id: now_s() for result in reply.results if result.status == "stored"}

    async def _work(self, model: str, late_s: float = 2.0) -> bool:
        jobs = (await self._ask("lease_jobs", s.Lease(["embed", "summary"], 24, 5, model=model))).jobs
        if jobs:
            await asyncio.sleep(late_s * self._random.random() ** 4)
            results = [s.JobResult(job.token, [s.JobOutput("made", vector(model))] * _outputs(job)) for job in jobs]
            await self._ask("complete_jobs", s.CompleteJobs(results))
        return bool(jobs)

    async def _search(self, model: str) -> None:
        """A loss may take a record, so one is owed only if its words are found before and after."""
        owed, state = self._stored_s.keys() & await self._by_words(), self._world.etcd.state
        owed = {name for name in owed if self._only_for.get(name, model) == model}
        lost_at, sent_s = state.losses.latest_at, now_s()
        if not (found := await self._ask("search", s.Search(vector(model), k=500, model=model))):
            return
        if mixed := [hit.record for hit in found.hits if hit.score < LEAST_SCORE]:
            raise Violation(f"model: a search by {model} scored the vectors of another model, of {mixed}")
        if found.cached:  # which may hide a write for a moment
            owed = {name for name in owed if self._stored_s[name] < sent_s - STALE_S}
        missing = set() if found.partial else owed.difference(hit.record for hit in found.hits)
        if missing and (missing := missing & await self._by_words()) and state.losses.latest_at == lost_at:
            raise Violation(f"model: a search by {model} is not partial, and lacks {sorted(missing)}")

    async def _by_words(self) -> set[str]:
        return {hit.record for hit in (await self._ask("search", s.Search(text="model", k=500))).hits}

    async def unfinished(self) -> str | None:
        """Does the jobs that are left. This is of every tenant."""
        if (info := await self._ask("get_tenant")) and info.model:
            for model in (info.model, *([info.next_model.model] if info.next_model else ())):
                while await self._work(model, 0):
                    pass
                await self._search(model)
        while await self._work(SECOND, 0):
            pass
        state = self._world.etcd.state
        reembedding = state.reembedding or state.next_embedding.get(self._world.digests.tenant(TENANT))
        return f"changes of model have not ended: {reembedding}" if reembedding else None
