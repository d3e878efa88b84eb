"""What is measured apart, after the burst: the cached rate, the person in 500 summaries, and a whole burst in one call.

The last of these erases most of the largest tenant, so no further round can follow.
"""

import asyncio
import time

import numpy as np

from efface.bench import audit, meters, searching
from efface.bench.crew import Crew, each, stop_at_exit
from efface.bench.loading import built
from efface.bench.people import WIDE_PERSON, Roster, subject_id, summary_id
from efface.bench.plan import Clock, Plan
from efface.bench.profiles import profile_of
from efface.bench.results import Evidence, Fault, Finale, Tally
from efface.bench.running import LEAD_S, find_routes, search_processes
from efface.bench.victims import Victims
from efface.bench.workload import Ints, tenant_name
from efface.client import AsyncClient

FILL_S = 1
CACHED_S = 4


async def finale(plan: Plan, victims: Victims, crew: Crew) -> Finale:
    result = await _repeat_queries(plan, victims, crew)
    if not victims.tenant_leaves:
        async with plan.client() as client:
            await _erase_wide_person(client, Roster(plan.workload, 0), victims, result.evidence)
            await _erase_in_one_call(client, plan, victims, result.evidence)
    return result


async def _repeat_queries(plan: Plan, victims: Victims, crew: Crew) -> Finale:
    routes, count, search = await find_routes(plan, crew), search_processes(plan), profile_of(plan).search
    clock = Clock.starting_at(time.time() + LEAD_S)
    with stop_at_exit() as stop:
        shares = [searching.Share(index, count, routes, repeats=True) for index in range(count)]
        searches = asyncio.gather(*(crew.do(search, plan, share, victims, clock, stop) for share in shares))
        await asyncio.sleep(clock.until(FILL_S))
        before = await meters.read(plan.client_toml)
        await asyncio.sleep(clock.until(FILL_S + CACHED_S))
        after = await meters.read(plan.client_toml)
    searched = await searches
    evidence = Evidence().absorb(*(share.evidence for share in searched))
    evidence.fault(Fault.LEAK, len(evidence.sightings_s))  # By now every victim is erased.
    tallies = [share.seconds.get(at_s, Tally()) for share in searched for at_s in range(FILL_S, FILL_S + CACHED_S)]
    return Finale(Tally.total(tallies), meters.growth(before, after, meters.CPU_S), evidence)


async def _erase_wide_person(client: AsyncClient, roster: Roster, victims: Victims, evidence: Evidence) -> None:
    left_by_summary: dict[int, Ints] = {}
    for index, sources in enumerate(roster.summaries):
        if (theirs := roster.owners_of(sources) == WIDE_PERSON).any():
            left_by_summary[index] = sources[~theirs & ~victims.doomed(sources)]
    if left_by_summary:
        others = np.unique(roster.owners_of(np.hstack(list(left_by_summary.values()))))
        evidence.count("wide others", len(others))
    evidence.count("wide summaries", len(left_by_summary))

    async def await_summary(index: int) -> None:
        left = left_by_summary[index]
        found = await built(client, 0, summary_id(index), began + audit.REBUILT_WITHIN_S if left.size else 0.0)
        if fault := audit.summary_fault(found, left, whole=True):
            evidence.fault(fault)

    began = time.monotonic()
    await client.erase(tenant_name(0), subject_id(WIDE_PERSON), near="ignore")
    await each(left_by_summary, await_summary, audit.CALLS_AT_ONCE)
    evidence.time("wide rebuilt", time.monotonic() - began)


async def _erase_in_one_call(client: AsyncClient, plan: Plan, victims: Victims, evidence: Evidence) -> None:
    """The largest tenant's people who are left; if it has too few, the rest of the ids match nobody in it."""
    people = np.setdiff1d(np.arange(WIDE_PERSON + 1, len(victims.people) + plan.erasures + 1), victims.people)
    targets = [subject_id(person) for person in people[: plan.erasures].tolist()]
    began = time.monotonic()
    await client.erase(tenant_name(0), *targets, near="ignore")
    evidence.time("one call", time.monotonic() - began)
