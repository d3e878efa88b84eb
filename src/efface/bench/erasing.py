"""The burst: one call for each victim, evenly spread, with a search aimed at the victim just before and just after."""

import asyncio
from collections import defaultdict
from dataclasses import dataclass, field

import msgspec
import numpy as np

from efface.api.schemas import Hits, Target
from efface.base.errors import Unavailable
from efface.bench.crew import Crew, Stop, each
from efface.bench.people import subject_id
from efface.bench.plan import LEAVING_TENANT, Clock, Plan
from efface.bench.results import WHOLE_TENANT, Evidence, Fault
from efface.bench.victims import Victims, Watch, by_tenant
from efface.bench.workload import (
    CHUNKS_PER_RECORD,
    RECORDS_PER_BLOCK,
    Vectors,
    Workload,
    record_id,
    tenant_name,
)

AIM_AHEAD_S = 0.5
CALLS_AT_ONCE = 64
WORD_AIM_EVERY = 4  # A search for the record's id finds the summaries that quote it too.


@dataclass(frozen=True)
class Aim:
    victim: int
    tenant: int
    record: int
    due_s: float
    vector: Vectors | None  # None: aim with the record's id.


@dataclass
class Erased:
    acknowledged_s: dict[int, float] = field(default_factory=dict)
    ids: list[str] = field(default_factory=list)
    evidence: Evidence = field(default_factory=Evidence)


async def take_aim(plan: Plan, victims: Victims, crew: Crew) -> list[Aim]:
    """This part's victims, in order, each with one of their records."""
    workload = plan.workload
    turns = np.arange(plan.part, plan.erasures, plan.parts)
    people = victims.people[victims.earlier + turns]
    records = victims.records[np.unique(victims.record_owners, return_index=True)[1]]
    records = records[np.searchsorted(victims.sorted_people, people)]
    tenants = workload.tenant_of(records)
    wanted: defaultdict[tuple[int, int], list[int]] = defaultdict(list)
    for turn, tenant, record in zip(turns.tolist(), tenants.tolist(), records.tolist(), strict=True):
        if turn % WORD_AIM_EVERY:
            wanted[tenant, (record - int(workload.starts[tenant])) // RECORDS_PER_BLOCK].append(record)
    blocks = list(wanted.items())
    jobs = [crew.do(_first_vectors, workload, blocks[first :: plan.processes]) for first in range(plan.processes)]
    vectors = {record: vector for found in await asyncio.gather(*jobs) for record, vector in found.items()}
    dues_s = plan.burst_at_s + turns * plan.burst_s / plan.erasures
    rows = zip(people.tolist(), tenants.tolist(), records.tolist(), dues_s.tolist(), strict=True)
    return [Aim(*row, vectors.get(row[2])) for row in rows]


async def erase(plan: Plan, aims: list[Aim], victims: Victims, clock: Clock, stop: Stop) -> Erased:
    result = Erased()
    evidence, watch = result.evidence, Watch(victims, result.evidence)

    async def block(victim: int, tenant: int, target: Target, due_s: float) -> None:
        if await stop.comes_within(clock.until(due_s)):
            return
        try:
            erasing = await client.erase(tenant_name(tenant), target, reference=plan.reference, near="ignore")
        except Unavailable as error:
            evidence.fail(Fault.UNACKNOWLEDGED, error)
            return
        result.acknowledged_s[victim] = clock.now()
        evidence.time("blocked", clock.now() - due_s)
        result.ids += erasing.ids

    async def fire(aim: Aim) -> Hits:
        sent_s, words = clock.now(), record_id(aim.record) if aim.vector is None else None
        try:
            reply = await client.search(tenant_name(aim.tenant), words, vector=aim.vector)
        except Unavailable:
            return Hits([], partial=True, cached=False)
        watch.see(msgspec.json.encode(reply), aim.tenant, sent_s)
        return reply

    async def pursue(aim: Aim) -> None:
        """The second search repeats the first, so it would also be given any stale cache entry."""
        blocking = asyncio.create_task(block(aim.victim, aim.tenant, Target(subject_id(aim.victim)), aim.due_s))
        before = await fire(aim)
        if not (victims.tenant_leaves and aim.tenant == LEAVING_TENANT):
            evidence.count("aimed")
            evidence.count("aimed true", any(hit.record == record_id(aim.record) for hit in before.hits))
        await blocking
        await fire(aim)

    async with plan.client() as client, asyncio.TaskGroup() as tasks:
        if plan.tenant_leaves and plan.part == 0:
            midway_s = plan.burst_at_s + plan.burst_s / 2
            tasks.create_task(block(WHOLE_TENANT, LEAVING_TENANT, Target(everything=True), midway_s))
        for aim in aims:
            if await stop.comes_within(clock.until(aim.due_s - AIM_AHEAD_S)):
                break
            tasks.create_task(pursue(aim))
    watch.finish()
    return result


async def finish(plan: Plan, victims: Victims) -> None:
    """Erases the rest of the people of a round that was cut short, since later rounds take them to be gone."""
    people = by_tenant(plan.workload, victims.people[victims.earlier :])

    async def erase_all(tenant: int) -> None:
        targets = map(subject_id, people[tenant].tolist())
        await client.erase(tenant_name(tenant), *targets, reference=plan.reference, near="ignore")

    async with plan.patient_client() as client:
        await each(people, erase_all, CALLS_AT_ONCE)


def _first_vectors(workload: Workload, wanted: list[tuple[tuple[int, int], list[int]]]) -> dict[int, Vectors]:
    vectors = {}
    for (tenant, index), records in wanted:
        block = workload.block(tenant, index)
        for record in records:
            vectors[record] = block.vectors[(record - block.numbers[0]) * CHUNKS_PER_RECORD].copy()
    return vectors
