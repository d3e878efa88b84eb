"""Runs the simulated workers inside a shard's primary. They lease and complete jobs as outside workers do."""

import asyncio
from contextlib import aclosing
from typing import NoReturn

from efface.base.items import EMBED, Chunk
from efface.base.pace import Priority
from efface.base.tasks import attempt, together
from efface.cluster.control import commands as c
from efface.shard.jobs import recipes
from efface.shard.jobs.calls import Ticket
from efface.shard.jobs.lease import RETRY_S
from efface.shard.jobs.leases import Jobs
from efface.shard.jobs.leasing import Ask, Leasing, Work
from efface.shard.jobs.results import Results
from efface.shard.replication.primary import Primary

LEASE_S = 60.0
BATCH = 64
WORKERS = 2  # for each shard and recipe, so that waiting for replicas and for other shards' records overlaps
IDLE_S, LONGEST_IDLE_S = 0.1, 0.5
LATE_SHARE = 0.05  # of a hold, by which its end may be noticed late
SWITCHED_OFF_S = 1.0
RECIPES = [EMBED, recipes.SUMMARY]


async def run(jobs: Jobs) -> None:
    await together(_keep_time(jobs), *(_work(jobs, recipe) for recipe in RECIPES * WORKERS))


async def _keep_time(jobs: Jobs) -> NoReturn:
    """Ends the holds and delays that are over, which wakes the workers."""
    while True:
        if jobs.queue.is_idle:
            await jobs.queue.stirred.wait(60)
        elif not jobs.primary.env.settings.builtin_workers:
            await asyncio.sleep(SWITCHED_OFF_S)
        else:
            jobs.workers.note_ask(None, RECIPES, "")
            jobs.queue.release()
            await asyncio.sleep(min(max(IDLE_S, jobs.queue.all_held_s * LATE_SHARE), LONGEST_IDLE_S))


async def _work(jobs: Jobs, recipe: str) -> NoReturn:
    """Summaries give way to requests. Embeddings do not: a write is not searchable without them."""
    env = jobs.primary.env
    while True:
        if not jobs.queue.has_ready(recipe):
            await jobs.queue.stirred.wait(60)
        elif not env.settings.builtin_workers:
            await asyncio.sleep(SWITCHED_OFF_S)
        else:
            batch = _work_batch(jobs, recipe)
            if not await attempt(batch if recipe == EMBED else env.pace.run(batch, Priority.REBUILD)):
                await jobs.queue.stirred.wait(IDLE_S)


async def _work_batch(jobs: Jobs, recipe: str) -> int:
    """Some jobs of one tenant. The batch before is committed meanwhile."""
    await jobs.primary.writable()
    if not jobs.primary.may_grow:
        return 0
    jobs.workers.note_ask(None, RECIPES, "")
    tickets: list[Ticket] = []
    outputs = []
    try:
        async with aclosing(Leasing(jobs).lease(Ask([recipe], None, LEASE_S, None), BATCH)) as batch:
            async for work in batch:
                tickets.append(work.ticket)
                outputs.append(await _outputs(jobs.primary, work))
                await asyncio.sleep(0)
        if tickets:
            jobs.unawaited_results += BATCH if recipe == EMBED else len(tickets)
            if jobs.unawaited_results >= BATCH:  # a chain's links come one at a time, and would each wait for the disks
                jobs.unawaited_results = 0
                await jobs.primary.committed()
            await Results(jobs, tickets[0].tenant, just_leased=True).complete(list(zip(tickets, outputs, strict=True)))
    finally:
        for ticket in tickets:
            if (lease := jobs.find(ticket)) and not lease.outcome:  # or its job would wait until the lease has expired
                jobs.end(lease, "expired", RETRY_S)
            jobs.release(ticket.lease)
    return len(tickets)


async def _outputs(primary: Primary, work: Work) -> list[Chunk]:
    if work.recipe != EMBED:
        return [recipes.summarise(work.inputs)]
    primary.env.metrics["efface_job_input_bytes_total"] += sum(len(one.text) for one in work.inputs)
    tenant = primary.state.tenants[work.ticket.tenant]
    if not tenant.dim:
        await primary.propose(c.PutTenant(work.ticket.tenant, tenant.sealed_name, 1, recipes.DEFAULT_DIM))
    return [Chunk(one.text, recipes.embed(one.text, tenant.dim or recipes.DEFAULT_DIM)) for one in work.inputs]
