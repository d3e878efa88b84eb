"""A tenant whose embedding model keeps changing. efface/chaos/models.py says how mixing shows."""

import asyncio
import itertools
import random
from typing import Any

from efface.api import schemas as s
from efface.base.errors import Refused
from efface.base.tasks import now_s
from efface.chaos.models import LEAST_SCORE, vector
from efface.server.cache import STALE_S
from tests.simulation.loop import Violation
from tests.simulation.world import World

TENANT = "changing"


class Models:
    def __init__(self, world: World, rng: random.Random) -> None:
        self._world, self._random = world, rng
        self._stored_s: dict[str, float] = {}
        self._numbers = itertools.count()

    async def _ask(self, name: str, request: Any = None) -> Any:
        """None for a call that has come too late for its model, or too early for the tenant."""
        try:
            reply = await self._world.ask(name, TENANT, request)
        except Refused as refusal:
            if refusal.code not in ("wrong_model", "model_changed", "unknown_tenant", "fewer_shards"):
                raise Violation(f"refusal: {name} got {refusal.status} {refusal.code}") from refusal
            reply = None
        self._world.note(f"{name} {TENANT} {request or ''} -> {reply}")
        return reply

    async def step(self, _: object) -> None:
        rng = self._random
        if (info := await self._ask("get_tenant")) is None:
            await self._ask("put_tenant", s.TenantSettings(rng.randint(1, self._world.shape.shards)))
        elif not info.model or rng.random() < 0.15:
            model = f"m.{int((info.model or '.0').rpartition('.')[2]) + 1}"
            await self._ask(
                "reembed", s.Reembed(model=model, dim=len(vector(model)), if_model_version=info.model_version)
            )
        else:
            await rng.choice((self._write, self._work, self._search))(info.model)

    async def _write(self, model: str) -> None:
        names = [f"r{next(self._numbers)}" for _ in range(3)]
        records = [s.Record(name, [name], [s.Chunk("model", vector(model))]) for name in names]
        if reply := await self._ask("write_records", s.WriteRecords(records, model=model)):
            self._stored_s |= {result.id: now_s() for result in reply.results if result.status == "stored"}

    async def _work(self, model: str, late_s: float = 2.0) -> bool:
        jobs = (await self._ask("lease_jobs", s.Lease(["embed", "summary"], 24, 5, model=model))).jobs
        if jobs:
            await asyncio.sleep(late_s * self._random.random() ** 4)
            results = [s.JobResult(job.token, [s.JobOutput("made", vector(model))]) for job in jobs]
            await self._ask("complete_jobs", s.CompleteJobs(results))
        return bool(jobs)

    async def _search(self, model: str) -> None:
        """A loss may take a record, so one is owed only if its words are found before and after."""
        owed, state = self._stored_s.keys() & await self._by_words(), self._world.etcd.state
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
            while await self._work(info.model, 0):
                pass
            await self._search(info.model)
        reembedding = self._world.etcd.state.reembedding
        return f"changes of model have not ended: {reembedding}" if reembedding else None
