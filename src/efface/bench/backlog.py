"""With `--backlog`: a tenant whose import waits for vectors, and new tickets that must not wait for the import.

The workers are stopped while it is written, and start again with the burst.
"""

import asyncio
import hashlib
import itertools
import time

from efface.api.schemas import Chunk, Record, Settings
from efface.base.errors import Unavailable
from efface.bench.crew import Stop, each
from efface.bench.plan import SEARCHABLE_WITHIN_S, Clock, Plan
from efface.bench.results import Evidence, Fault
from efface.bench.writes import why_unfound
from efface.client import AsyncClient
from efface.shard.jobs.recipes import embed

RECORDS_PER_CALL = 1000
CALLS_AT_ONCE = 4
TICKET_EVERY_S = 1.0
RECORDS_AUDITED = 2000


def _tenant(plan: Plan) -> str:
    return f"backlog-{plan.reference}"


def _record(name: str) -> Record:
    """Its words are unrelated, so that the simulated workers give it a vector of its own. Their hash is linear, and
    would give words with a common stem only a few vectors between them, too many of each for one page of hits."""
    return Record(name, [name], [Chunk(hashlib.blake2b(name.encode(), digest_size=48).digest().hex(" ", 4))])


async def pile_up(plan: Plan) -> None:
    async def write(first: int) -> None:
        records = [_record(f"old{number}") for number in range(first, min(first + RECORDS_PER_CALL, plan.backlog))]
        if any(result.status != "stored" for result in await client.put_records(_tenant(plan), records)):
            raise Unavailable("a record of the backlog was refused")

    async with plan.client() as client:
        await client.put_settings(Settings(builtin_workers=False))
        await client.put_tenant(_tenant(plan), dim=plan.workload.dim)
        await each(range(0, plan.backlog, RECORDS_PER_CALL), write, CALLS_AT_ONCE)


async def keep_writing(plan: Plan, clock: Clock, stop: Stop) -> Evidence:
    """A ticket a second, for as long as some of the import waits."""
    evidence = Evidence()
    async with plan.client() as client, asyncio.TaskGroup() as tasks:
        await stop.comes_within(clock.until(plan.burst_at_s))
        await client.put_settings(Settings(builtin_workers=True))
        for number in itertools.count():
            tasks.create_task(_time_ticket(plan, client, _record(f"new{number}"), evidence))
            is_stopped, left = await stop.comes_within(TICKET_EVERY_S), await client.backlogs(_tenant(plan))
            if not left.recipes and not left.partial:
                evidence.time("backlog drained", clock.now() - plan.burst_at_s)
                break
            if is_stopped:
                break
    return evidence


async def _is_found(plan: Plan, client: AsyncClient, record: Record) -> bool:
    """By the vector that the simulated workers give it."""
    reply = await client.search(_tenant(plan), vector=embed(record.chunks[0].text, plan.workload.dim))
    return any(hit.record == record.id for hit in reply.hits)


async def _time_ticket(plan: Plan, client: AsyncClient, ticket: Record, evidence: Evidence) -> None:
    await client.put_records(_tenant(plan), [ticket])
    began = time.monotonic()
    while (waited_s := time.monotonic() - began) <= SEARCHABLE_WITHIN_S:
        if await _is_found(plan, client, ticket):
            evidence.time("behind backlog", time.monotonic() - began)
            return
        await asyncio.sleep(0.01 + waited_s / 10)
    evidence.fault(await why_unfound(client, _tenant(plan), ticket))


async def audit(plan: Plan) -> Evidence:
    """Once no job waits."""
    evidence = Evidence()

    async def read(number: int) -> None:
        written, found = _record(f"old{number}"), await client.get_record(_tenant(plan), f"old{number}")
        evidence.count("records audited")
        evidence.fault(Fault.LOST, found is None or found.chunks[0].text != written.chunks[0].text)
        evidence.count("backlog wanted")
        evidence.count("backlog found", await _is_found(plan, client, written))

    async with plan.client() as client:
        await each(range(0, plan.backlog, max(1, plan.backlog // RECORDS_AUDITED)), read, CALLS_AT_ONCE)
    return evidence
