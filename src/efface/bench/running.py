"""The run stage: the load begins in steps, and is kept up through a calm phase and the burst. An audit follows.

The parts of a run never talk to each other. They share a start time, and each asks the cluster when all is certified.
"""

import asyncio
import contextlib
import math
import signal
import time
from collections.abc import Awaitable, Callable, Iterator

import numpy as np

from efface.base.errors import Unavailable
from efface.bench import audit, backlog, bystanders, erasing, fit, meters, nightly, searching
from efface.bench.counting import count_erasures
from efface.bench.crew import Crew, each, stop_at_exit
from efface.bench.history import History
from efface.bench.people import RECORDS_PER_SUMMARY
from efface.bench.plan import Clock, Plan
from efface.bench.profiles import profile_of
from efface.bench.results import Evidence, Marks, Reading, Run, Tally
from efface.bench.victims import Victims
from efface.bench.workload import RECORDS_PER_BLOCK, Stream, tenant_name
from efface.client import AsyncClient
from efface.client.access import find_nodes

SEARCHES_PER_PROCESS_WITH_TLS_S = 4000  # or through the whole client
OTHER_PROCESSES = 2  # One erases, and one writes.
LEAD_S = 2.0
SICK_LEAD_S = 5.0
STATUS_S = 0.25  # Between looks at whom the cluster names meanwhile.
OVERRUN_S = 2  # The other parts may see the end a poll later, and their last second must have the full load.
BLOCKS_AUDITED = 100
SUMMARIES_AUDITED = 25_000

Sicken = Callable[[], contextlib.AbstractContextManager[None]]


def search_processes(plan: Plan) -> int:
    is_dear = plan.transport == "client" or any(node.tls for node in find_nodes(plan.client_toml, None, None, None))
    each_s = min(profile_of(plan).searches_per_process_s, SEARCHES_PER_PROCESS_WITH_TLS_S if is_dear else math.inf)
    return math.ceil(plan.rate / plan.parts / each_s)


async def find_routes(plan: Plan, crew: Crew) -> list[list[int]]:
    """For each tenant, the indexes in client.toml of the nodes that the cluster says to ask."""
    shares = np.array_split(np.arange(plan.workload.tenants), plan.processes)
    found = await asyncio.gather(*(crew.do(_ask_for_routes, plan, tenants.tolist()) for tenants in shares))
    return [route for routes in found for route in routes]


async def _ask_for_routes(plan: Plan, tenants: list[int]) -> list[list[int]]:
    indexes = {node.url: index for index, node in enumerate(find_nodes(plan.client_toml, None, None, None))}
    routes: dict[int, list[int]] = {tenant: [] for tenant in tenants}

    async def ask(tenant: int) -> None:
        if info := await client.get_tenant(tenant_name(tenant)):
            routes[tenant] = [indexes[url] for url in info.urls if url in indexes]
        elif tenant == plan.workload.tenants - 1 > 0:
            raise fit.Misfit("the cluster does not hold this workload; run the load stage with the same options")

    async with plan.client() as client:
        await each(tenants, ask, audit.CALLS_AT_ONCE)
    return list(routes.values())


async def run(
    plan: Plan, victims: Victims, crew: Crew, when_to_start: Callable[[], float | None], sicken: Sicken
) -> Run:
    """`when_to_start` is asked once this part is ready, and gives a UNIX time, or None for at once."""
    profile = profile_of(plan)
    await fit.check(plan)
    routes, aims = await asyncio.gather(find_routes(plan, crew), erasing.take_aim(plan, victims, crew))
    nightly_summaries = await nightly.look_up(plan, aims)
    if plan.backlog:
        await backlog.pile_up(plan)
    if (start_at := when_to_start()) is not None and start_at < time.time():
        raise Unavailable(f"this part was ready {time.time() - start_at:.0f} s after the start time; give a later one")
    clock, count = Clock.starting_at(start_at or time.time() + LEAD_S), search_processes(plan)
    async with plan.client() as client:
        cluster_nodes = len((await client.cluster()).nodes)
        with stop_at_exit() as stop, _first_signal() as signalled:
            shares = [searching.Share(index, count, routes, plan.searches_at_s) for index in range(count)]
            searches = asyncio.gather(*(crew.do(profile.search, plan, s, victims, clock, stop) for s in shares))
            writes = crew.do(bystanders.carry_on, plan, victims, clock, stop)
            erasures = crew.do(erasing.erase, plan, aims, victims, clock, stop)
            tickets = asyncio.gather(*([crew.do(backlog.keep_writing, plan, clock, stop)] if plan.backlog else []))
            sickness = asyncio.ensure_future(_sick_in_burst(plan, clock, sicken, client, status := Evidence()))
            try:
                following = _follow(plan, clock, signalled)
                marks = await _unless_failed(following, searches, writes, erasures, tickets, sickness)
            finally:
                sickness.cancel()
    searched, written, erased = await searches, await writes, await erasures
    evidence = Evidence().absorb(written.evidence, erased.evidence, *(share.evidence for share in searched))
    evidence.absorb(status, *await tickets)
    samples = [sample for share in searched for sample in share.samples]
    if not signalled.is_set():
        times = {aim.victim: (aim.due_s, erased.acknowledged_s.get(aim.victim, math.inf)) for aim in aims}
        history = History(written.writes, times)
        audits = [profile.judge_samples(crew, victims, samples, history)]
        audits += _audits(plan, victims, crew, history.last_calls(plan.workload), erased.ids, nightly_summaries)
        evidence.absorb(*await asyncio.gather(*audits, *([backlog.audit(plan)] if plan.backlog else [])))
    seconds = {
        at_s: Tally.total([share.seconds[at_s] for share in searched if at_s in share.seconds])
        for at_s in range(plan.searches_at_s, marks.last.at_s + OVERRUN_S)
    }
    generator_cpu_s = sum(share.cpu_s for share in searched)
    return Run(seconds, erased.acknowledged_s, marks, cluster_nodes, generator_cpu_s, evidence, signalled.is_set())


async def _sick_in_burst(plan: Plan, clock: Clock, sicken: Sicken, client: AsyncClient, seen: Evidence) -> None:
    """It begins a little before the first erasure, since the limits hold from 5 s after a node has fallen sick."""

    async def look() -> None:
        with contextlib.suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(2 * STATUS_S):
                first, *others = (node.state != "active" for node in (await client.cluster()).nodes)
            seen.time("sick named" if first else "sick unnamed", clock.now() - onset_s)
            seen.count("sound named", any(others))

    await asyncio.sleep(clock.until(onset_s := plan.burst_at_s - SICK_LEAD_S))
    with sicken():
        while plan.sick and clock.until(plan.burst_at_s + plan.burst_s) > 2 * STATUS_S:
            await asyncio.gather(look(), asyncio.sleep(STATUS_S))
        await asyncio.sleep(clock.until(plan.burst_at_s + plan.burst_s))


@contextlib.contextmanager
def _first_signal() -> Iterator[asyncio.Event]:
    """Catches one SIGINT or SIGTERM. A second has its usual effect."""
    loop, signalled = asyncio.get_running_loop(), asyncio.Event()
    usual = {number: signal.getsignal(number) for number in (signal.SIGINT, signal.SIGTERM)}

    def let_go() -> None:
        for number, handler in usual.items():
            signal.signal(number, handler)

    def catch(*_: object) -> None:
        let_go()
        loop.call_soon_threadsafe(signalled.set)

    for number in usual:
        signal.signal(number, catch)
    try:
        yield signalled
    finally:
        let_go()


async def _follow(plan: Plan, clock: Clock, signalled: asyncio.Event) -> Marks:
    """Reads the meters where each phase ends, and returns when the load may stop. A signal ends every phase."""

    async def sleep_until(at_s: float) -> None:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(signalled.wait(), clock.until(at_s))

    async def read_at(at_s: int) -> Reading:
        await sleep_until(at_s)
        ended_s = max(0, min(at_s, next_second())) if signalled.is_set() else at_s
        return Reading(ended_s, await meters.read(plan.client_toml))

    def next_second() -> int:
        return math.ceil(clock.now())

    def goes_on() -> bool:
        return clock.now() < plan.give_up_at_s and not signalled.is_set()

    steps_at_s = 0, plan.writes_at_s, plan.searches_at_s, plan.calm_at_s, plan.burst_at_s
    idle, writes, searches, calm, burst = [await read_at(at_s) for at_s in steps_at_s]
    window, certified = asyncio.ensure_future(read_at(plan.window_ends_s)), None
    await sleep_until(plan.burst_at_s + plan.burst_s - 0.5)
    while certified is None and goes_on():
        await sleep_until(next_second() + 0.8)  # Late in the second, as the phase ends on a whole one.
        with contextlib.suppress(Unavailable):
            complete = await count_erasures(plan.client_toml, state="complete", reference=plan.reference)
            if complete >= plan.erasures + plan.tenant_leaves:
                certified = await read_at(next_second())
    rebuilt = certified or await read_at(next_second())
    while meters.total(rebuilt.nodes, meters.JOBS_WAITING) > plan.other_jobs and goes_on():
        rebuilt = await read_at(max(rebuilt.at_s + 1, next_second()))
    marks = Marks(idle, writes, searches, calm, burst, await window, certified, rebuilt)
    await sleep_until(marks.last.at_s + OVERRUN_S)
    return marks


async def _unless_failed(following: Awaitable[Marks], *jobs: Awaitable[object]) -> Marks:
    """Raises a job's error at once, where waiting for the burst to end would hide it for minutes."""
    marks = asyncio.ensure_future(following)
    for finished in asyncio.as_completed([marks, *jobs]):
        await finished
        if marks.done():
            break
    return marks.result()


def _audits(
    plan: Plan, victims: Victims, crew: Crew, calls: list[int], ids: list[str], found: list[nightly.Found]
) -> list[Awaitable[Evidence]]:
    workload, shares = plan.workload, plan.processes
    picks = workload.random(Stream.SAMPLES, plan.round, plan.part).integers(workload.records, size=BLOCKS_AUDITED)
    tenants = workload.tenant_of(picks)
    indexes = (picks - workload.starts[tenants]) // RECORDS_PER_BLOCK
    blocks = np.unique(np.column_stack([tenants, indexes]), axis=0).tolist()
    updated = {number for call in calls if (number := int(workload.numbers_written(call)[0])) < workload.records}
    own_tenants = list(filter(plan.owns, range(workload.tenants)))
    summaries = workload.records * workload.summaries_per_record / RECORDS_PER_SUMMARY
    stride = max(1, math.ceil(summaries / plan.parts / SUMMARIES_AUDITED))
    return [
        job
        for first in range(shares)
        for job in (
            crew.do(audit.summaries, plan, victims, own_tenants[first::shares], stride, found[first::shares]),
            crew.do(audit.records, plan, victims, blocks[first::shares], calls[first::shares], updated),
            crew.do(audit.certificates, plan, ids[first::shares]),
        )
    ]
