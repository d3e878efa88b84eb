"""Jobs in a store process: a set for each shard that it leads, outside workers' calls, and the built-in workers."""

import asyncio
from collections.abc import Callable
from contextlib import aclosing
from typing import NoReturn

from efface.api.schemas import JobStatus, LeaseStatus, RecipeBacklog
from efface.base.duties import keep_up
from efface.base.errors import Unavailable
from efface.base.items import EMBED, Chunk
from efface.base.parts import encoded_size
from efface.base.rota import Rota
from efface.base.tasks import attempt, every, now_s, together
from efface.cluster.control import commands as c
from efface.shard.jobs import backlog, blocked, calls, census, inputs, nightly, recipes, reembedding, refresh
from efface.shard.jobs.leases import Ask, Jobs, Work
from efface.shard.replication.primary import Primary
from efface.shard.store import Store
from efface.shard.writes.refusals import may_show_erasures

LEASE_BYTES = 16 << 20
GATHER_S = 1.0  # after which a worker gets the jobs that it has so far
BUILTIN_LEASE_S = 60.0
BUILTIN_BATCH = 32
SUMMARIES_A_STEP = 8  # they share a sync and a call to each replica
BUILTIN_WORKERS = 4  # for each shard, so that waiting for other shards' records overlaps
IDLE_S = 0.1
SWITCHED_OFF_S = 1.0
_BUILTIN = Ask([EMBED, recipes.SUMMARY], None, BUILTIN_LEASE_S, None)


class JobService:
    def __init__(self, store: Store, purging: Callable[[], bool]) -> None:
        self._store, self._env, self._purging = store, store.env, purging
        self._jobs: dict[Primary, Jobs] = {}
        self._rota = Rota()
        self._silent: set[int] = set()
        store.duties.append(self._serve)
        store.mirror.on_command.append(self._on_command)
        store.env.net.handle(calls.LeaseJobs, self._lease)
        store.as_primary(calls.CompleteJobs, self._complete)
        store.as_primary(calls.ReadInputs, inputs.read_inputs)
        store.as_primary(calls.StillUnembedded, blocked.still_unembedded)
        store.as_primary(calls.ExtendLeases, self._extend)
        store.as_primary(calls.Condense, nightly.condense_now)
        store.as_primary(calls.CountQueued, nightly.count_queued)
        store.as_primary(calls.FindSummarised, nightly.find_summarised)
        store.as_primary(calls.QueueRefresh, lambda primary, call: refresh.queue_refresh(self._of(primary), call))
        store.as_primary(calls.CountJobs, self._count)
        store.as_primary(calls.ListBacklog, backlog.list_backlog)
        store.as_primary(calls.RetryJobs, backlog.retry_jobs)
        store.as_primary(calls.FollowNewModel, backlog.follow_new_model)

    def gauges(self) -> dict[str, float]:
        parts = (one for jobs in self._jobs.values() for one in census.of_slices(jobs, jobs.primary.replica.slices()))
        return census.gauges(calls.by_recipe(parts)) | {"efface_jobs_set_aside": self._count_set_aside()}

    def _on_command(self, entry: c.Entry, command: c.Command) -> None:
        for jobs in self._jobs.values():
            jobs.on_command(entry, command)

    async def _serve(self, primary: Primary) -> None:
        jobs = self._jobs[primary] = Jobs(primary, self._purging, self._silent)

        async def forget() -> None:
            await jobs.forget_expired()
            self._post_notice()

        try:
            await keep_up(  # each by itself, since a term must have no second `Jobs`: its leases would repeat numbers
                self._env,
                expiring=lambda: every(10.0, forget),
                queueing=jobs.take_up_artifacts,
                waking=jobs.blocked.run,
                noting=jobs.workers.log_embedders,
                refreshing=lambda: refresh.run_refresh(primary),
                working=lambda: together(*(self._work(jobs) for _ in range(BUILTIN_WORKERS))),
                reembedding=lambda: reembedding.report_ends(primary),
                nightly=lambda: nightly.run_nightly(primary),
            )
        finally:
            del self._jobs[primary]
            self._post_notice()

    def _count_set_aside(self) -> int:
        return sum(len(slice_.catalog.set_aside) for primary in self._jobs for slice_ in primary.replica.slices())

    def _post_notice(self) -> None:
        if self._count_set_aside():
            self._env.notices.warning(
                "jobs_set_aside", "inputs that kept failing are set aside; see `efface jobs list`"
            )
        else:
            self._env.notices.clear("jobs_set_aside")

    async def _lease(self, call: calls.LeaseJobs) -> list[calls.Leased]:
        await self._store.mirror.reach(call.position)
        everyone = [jobs for primary, jobs in self._jobs.items() if primary.is_writable and primary.may_grow]
        everyone = self._rota.order((call.tenant, *call.recipes), everyone)
        # A suspect is found among the usual jobs, and then waits for a worker that has no other.
        return (
            await _lease_alone(everyone, call)
            or await _lease_some(everyone, call)
            or await _lease_alone(everyone, call)
        )

    def _of(self, primary: Primary) -> Jobs:
        if (jobs := self._jobs.get(primary)) is None:
            raise Unavailable(f"shard {primary.replica.number} has a new primary")
        return jobs

    async def _count(self, primary: Primary, call: calls.CountJobs) -> list[RecipeBacklog]:
        return calls.by_recipe(census.of_slices(self._of(primary), backlog.slices_of(primary, call.tenant)))

    async def _extend(self, primary: Primary, call: calls.ExtendLeases) -> list[LeaseStatus]:
        jobs = self._jobs.get(primary)
        statuses = [jobs.extend(ticket, call.lease_s) if jobs else "unavailable" for ticket in call.tickets]
        if "erased" in statuses and not await may_show_erasures(primary, call.tenant):
            return ["expired" if status == "erased" else status for status in statuses]
        return statuses

    async def _complete(self, primary: Primary, call: calls.CompleteJobs) -> list[JobStatus]:
        await primary.writable()
        statuses: list[JobStatus] = []
        for ticket, outputs in call.results:
            jobs = self._jobs.get(primary)
            statuses.append((jobs and await attempt(jobs.complete(ticket, outputs))) or "unavailable")
            await asyncio.sleep(0)
        await primary.committed()
        if "erased" in statuses and not await may_show_erasures(primary, call.tenant):
            return ["expired" if status == "erased" else status for status in statuses]
        return statuses

    async def _work(self, jobs: Jobs) -> NoReturn:
        while True:
            if not jobs.queue.is_idle and not self._env.settings.builtin_workers:
                await asyncio.sleep(SWITCHED_OFF_S)
            elif jobs.queue.is_idle or not await attempt(self._work_batch(jobs)):
                await jobs.queue.stirred.wait(60 if jobs.queue.is_idle else IDLE_S)

    async def _work_batch(self, jobs: Jobs) -> int:
        """Some jobs of one tenant, whose results share one sync. The batch before is committed meanwhile."""
        await jobs.primary.writable()
        if not jobs.primary.may_grow:
            return 0
        tickets: list[calls.Ticket] = []
        outputs = []
        try:
            batch = jobs.lease(_BUILTIN, BUILTIN_BATCH)
            async with aclosing(batch):
                async for work in batch:
                    tickets.append(work.ticket)
                    outputs.append(await self._outputs(work))
                    await self._between_jobs(work.ticket)
            await jobs.primary.committed()
            for done, (ticket, output) in enumerate(zip(tickets, outputs, strict=True), 1):
                await jobs.complete(ticket, output, just_leased=True)
                if ticket.embeds or not done % SUMMARIES_A_STEP:
                    await self._between_jobs(ticket)
        finally:
            for ticket in tickets:
                jobs.release(ticket.lease)
        return len(tickets)

    async def _between_jobs(self, done: calls.Ticket) -> None:
        """Summaries give way to requests. Embeddings do not: a write is not searchable without them."""
        await (asyncio.sleep(0) if done.embeds else self._env.pace.rest())

    async def _outputs(self, work: Work) -> list[Chunk]:
        if work.recipe != EMBED:
            return [recipes.summarise([one.text for one in work.inputs], [one.vector for one in work.inputs])]
        tenant = self._store.state.tenants[work.ticket.tenant]
        if not tenant.dim:
            await self._store.mirror.propose(
                c.PutTenant(work.ticket.tenant, tenant.sealed_name, 1, recipes.DEFAULT_DIM)
            )
        return [Chunk(one.text, recipes.embed(one.text, tenant.dim or recipes.DEFAULT_DIM)) for one in work.inputs]


async def _lease_some(everyone: list[Jobs], call: calls.LeaseJobs) -> list[calls.Leased]:
    leased: list[calls.Leased] = []
    size, end_s = 0, now_s() + GATHER_S

    def has_room() -> bool:
        return not leased or (len(leased) < call.count and size < LEASE_BYTES and now_s() < end_s)

    for jobs in everyone:
        while has_room() and (one := await attempt(_lease_one(jobs, call, False))):
            leased.append(one)
            size += encoded_size(one)
            await asyncio.sleep(0)
    return leased


async def _lease_alone(everyone: list[Jobs], call: calls.LeaseJobs) -> list[calls.Leased]:
    for jobs in everyone if call.is_first else ():
        if jobs.failures and (one := await attempt(_lease_one(jobs, call, True))):
            return [one]
    return []


async def _lease_one(jobs: Jobs, call: calls.LeaseJobs, alone: bool) -> calls.Leased | None:
    ask = Ask(call.recipes, call.tenant, call.lease_s, call.holder, call.worker, alone, call.model)
    async with aclosing(jobs.lease(ask, 1)) as leased:
        work = await anext(leased, None)
    return calls.Leased(work.ticket, work.recipe, work.inputs, work.truncated, alone) if work else None
