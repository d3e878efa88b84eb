"""Calls with ids and texts that a test chooses, where it checks the replies itself."""

import asyncio
from collections.abc import Callable, Sequence
from typing import Any

from efface.api import schemas as s
from efface.base.errors import Refused
from efface.base.tasks import insist
from efface.cluster.control.model import Shard
from tests.simulation.clients import Clients, vector_of
from tests.simulation.scenarios import TENANT


def record(name: str, *texts: str, who: str = "", embedded: bool = True, **fields: Any) -> s.Record:
    chunks = [s.Chunk(text, vector_of(text) if embedded else None) for text in texts]
    return s.Record(name, [who or f"of {name}"], chunks, **fields)


def summary(name: str, records: Sequence[str], text: str | None = None, *more: s.Parent) -> s.Artifact:
    parents = [*(s.Parent(record=each) for each in records), *more]
    return s.Artifact(name, "summary", parents, "summary", text, text and vector_of(text))


def result_of(job: s.Job) -> s.JobResult:
    """A build joins its inputs' texts."""
    texts = [given.text for given in job.inputs]
    texts = texts if job.recipe == "embed" else [" + ".join(texts)]
    return s.JobResult(job.token, [s.JobOutput(text, vector_of(text)) for text in texts])


class Plain:
    def __init__(self, clients: Clients, tenant: str = TENANT) -> None:
        self.world, self.tenant = clients.world, tenant

    @property
    def shards(self) -> list[Shard]:
        state = self.world.etcd.state
        return [state.shards[number] for number in state.tenants[self.world.digests.tenant(self.tenant)].shards]

    async def ask(self, name: str, request: Any = None, id: str = "") -> Any:
        """Until it is answered. None for a 404."""
        try:
            return await insist(lambda: self.world.ask(name, self.tenant, request, id))
        except Refused as refusal:
            if refusal.status != 404:
                raise
            return None

    async def put(self, *items: Any, seen: str | None = None) -> s.WriteResults:
        if isinstance(items[0], s.Record):
            return await self.ask("write_records", s.WriteRecords(list(items), seen))
        return await self.ask("write_artifacts", s.WriteArtifacts(list(items), seen))

    async def store(self, *items: Any) -> list[int | None]:
        results = (await self.put(*items)).results
        assert {result.status for result in results} == {"stored"}
        return [result.version for result in results]

    async def text(self, name: str) -> str | None:
        """Of the record or else the artifact."""
        if found := await self.ask("get_record", id=name):
            return "\n".join(chunk.text for chunk in found.chunks)
        return found.text if (found := await self.ask("get_artifact", id=name)) else None

    async def erase(self, subject: str) -> None:
        await self.ask("erase", s.Erase([s.Target(subject=subject)]))

    async def embedded(self) -> set[str]:
        """The texts that a search by vector finds."""
        return {hit.text for hit in (await self.ask("search", s.Search(vector_of("any"), k=1000))).hits}

    def named_in(self, shard: int, prefix: str = "r") -> str:
        """An id whose record belongs to this shard."""
        digests = self.world.digests
        known = self.world.etcd.state.tenants[tenant := digests.tenant(self.tenant)]
        names = (f"{prefix}{number}" for number in range(1000))
        return next(name for name in names if known.shard_of(digests.of(tenant, "record", name)) == shard)

    async def lease(self, *recipes: str, lease_s: float = 30, worker: str | None = None) -> list[s.Job]:
        request = s.Lease(list(recipes or ("embed", "summary")), 16, lease_s, worker)
        return (await self.ask("lease_jobs", request)).jobs

    async def complete(self, *jobs: s.Job) -> list[str]:
        reply = await self.ask("complete_jobs", s.CompleteJobs(list(map(result_of, jobs))))
        return [outcome.status for outcome in reply.results]

    async def work(self, duration_s: float, survives: Callable[[list[s.Job]], bool] = lambda _: True) -> list[s.Job]:
        """A worker with leases of 2 s, which loses a whole lease when it does not survive it. Returns what it did."""
        end_s, done = self.world.loop.now_s + duration_s, []
        while self.world.loop.now_s < end_s:
            if (jobs := await self.lease(lease_s=2)) and survives(jobs):
                done += [
                    job for job, status in zip(jobs, await self.complete(*jobs), strict=True) if status == "stored"
                ]
            await asyncio.sleep(0.25)
        return done

    async def serve(self, refuses: str | None = None, failures: int = -1) -> int:
        """A worker that fails jobs with this text, until none waits or it has failed so often. Returns how often."""
        failed, end_s = 0, self.world.loop.now_s + 300
        while failed != failures and (await self.ask("list_jobs", s.JobsQuery())).waiting:
            assert self.world.loop.now_s < end_s, "jobs wait, and are not offered"
            await asyncio.sleep(0.25)
            for job in await self.lease():
                if any(given.text == refuses for given in job.inputs):
                    failed += 1
                    await self.ask("fail_jobs", s.FailJobs([job.token]))
                else:
                    await self.complete(job)
        return failed

    async def set_aside(self) -> set[str]:
        return {each.record or each.artifact for each in (await self.ask("list_jobs", s.JobsQuery())).inputs}

    async def reembed(self, rebuild: bool = False) -> None:
        await self.ask("change_model", s.Reembed(rebuild))

    async def fail_over(self, shard: int) -> None:
        """Kills its primary, and starts it again once another has taken over."""
        etcd = self.world.etcd
        machine = self.world.machines[etcd.state.shards[shard].primary]
        machine.kill()
        await self.world.until(lambda: etcd.state.shards[shard].primary == machine.name, 30)
        machine.start()
