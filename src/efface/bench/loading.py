"""The load stage: writes the records, has both levels of summaries built, and waits for the servers to fall idle."""

import asyncio
import itertools
import time
from collections.abc import Iterable, Iterator
from typing import TypeVar

import numpy as np

from efface.api.schemas import Artifact, Parent, Settings, StoredArtifact
from efface.base.errors import Unavailable
from efface.bench import meters
from efface.bench.crew import Crew, each
from efface.bench.people import Roster, overview_id, summary_id
from efface.bench.plan import CERTIFIED_WITHIN_S, Plan
from efface.bench.results import Evidence, Load
from efface.bench.workload import CHUNKS_PER_RECORD, Ints, Stream, record_id, tenant_name
from efface.bench.writes import as_requests, time_until_searchable
from efface.client import AsyncClient

T = TypeVar("T")

CALLS_AT_ONCE = 6
POLLS_AT_ONCE = 8
POLL_S = 0.25
BLOCKS_PER_SAMPLE = 10
LEAST_SHARD_CHUNKS = 2_000_000
IDLE_CORES_PER_NODE = 0.25
SETTLE_READING_S = 2.0
SETTLE_WITHIN_S = 600
SCRUBBED_WITHIN_S = 30
DEAR_SCRUB_CHUNKS = 100_000  # A smaller snapshot is read back in too little time to show in the figures.


async def load(plan: Plan, crew: Crew) -> Load:
    async with plan.client() as client:
        await client.put_settings(Settings(builtin_workers=True))  # they make the summaries
    await _spread_large_tenants(plan)
    first, loaders = plan.part * plan.processes, plan.parts * plan.processes
    shares = [(plan, first + process, loaders) for process in range(plan.processes)]
    began = time.monotonic()
    evidence = Evidence().absorb(*await asyncio.gather(*(crew.do(_write_records, *share) for share in shares)))
    written = time.monotonic()
    await asyncio.gather(*(crew.do(_have_summaries_built, *share) for share in shares))
    summaries_s = time.monotonic() - written
    settled = await settle(plan)
    ingest_s = max(evidence.timings["ingest ended"]) - began
    return Load(
        evidence.counts["chunks"], ingest_s, summaries_s, settled, await meters.read(plan.client_toml), evidence
    )


async def stop_scheduled_snapshots(plan: Plan) -> None:
    """A new cluster takes one after a minute, which would fall in any phase and hold any part of the data."""
    async with plan.client() as client:
        await client.put_settings(Settings(snapshot_interval_s=0))


async def take_snapshot(plan: Plan) -> float:
    """The burst must purge a snapshot, as in any cluster, and should not pay for taking it. Returns the seconds."""
    began = time.monotonic()
    async with plan.client() as client:
        if (snapshot := await client.create_snapshot()).state != "ready":
            raise Unavailable(f"the snapshot failed: {snapshot.detail}")
    taken_s = time.monotonic() - began
    if plan.workload.chunks >= DEAR_SCRUB_CHUNKS:
        await _until_scrubbed(plan)
    await settle(plan)
    return taken_s


async def _until_scrubbed(plan: Plan) -> None:
    """All shards first read the snapshot back together, after a pause in which the cluster looks settled."""
    deadline = time.monotonic() + SCRUBBED_WITHIN_S
    while time.monotonic() < deadline and not meters.total(await meters.read(plan.client_toml), meters.SCRUBBED_BYTES):
        await asyncio.sleep(SETTLE_READING_S)


async def settle(plan: Plan) -> bool:
    """Waits until no job is queued and the servers use next to no CPU. False if that does not happen."""
    before, deadline = await meters.read(plan.client_toml), time.monotonic() + SETTLE_WITHIN_S
    while time.monotonic() < deadline:
        await asyncio.sleep(SETTLE_READING_S)
        after = await meters.read(plan.client_toml)
        cores = meters.growth(before, after, meters.CPU_S) / SETTLE_READING_S
        if cores < IDLE_CORES_PER_NODE * len(after) and not meters.total(after, meters.JOBS_WAITING):
            return True
        before = after
    return False


async def built(client: AsyncClient, tenant: int, artifact: str, deadline: float) -> StoredArtifact | None:
    """Waits for an artifact to be there. None if it is not, by the deadline."""
    while (found := await client.get_artifact(tenant_name(tenant), artifact)) is None and time.monotonic() < deadline:
        await asyncio.sleep(POLL_S)
    return found


async def _spread_large_tenants(plan: Plan) -> None:
    async with plan.client() as client:
        shards = (await client.cluster()).shards
        fits = plan.shard_chunks or max(LEAST_SHARD_CHUNKS, plan.workload.chunks / shards)
        chunks = plan.workload.sizes * CHUNKS_PER_RECORD
        spreads = np.ceil(chunks / fits).astype(int)
        spreads[0] = max(spreads[0], plan.workload.largest_tenants_shards)
        for tenant in np.flatnonzero(spreads > 1).tolist():
            spread = min(shards, int(spreads[tenant]))
            await client.put_tenant(tenant_name(tenant), shards=spread, dim=plan.workload.dim)


async def _write_records(plan: Plan, loader: int, loaders: int) -> Evidence:
    workload, evidence = plan.workload, Evidence(counts={"chunks": 0})
    everything = ((t, index) for t in range(workload.tenants) for index in range(workload.block_count(t)))
    blocks: list[tuple[int, int, Ints]] = []
    for tenant, indexes in _by_tenant(everything, loader, loaders):
        roster = Roster(workload, tenant)
        blocks += [(tenant, index, roster.owners_of(workload.block_numbers(tenant, index))) for index in indexes]
    samples: list[asyncio.Task[None]] = []

    async def write(place: int) -> None:
        tenant, index, owners = blocks[place]
        records = as_requests(workload.block(tenant, index), owners)
        if any(result.status != "stored" for result in await client.put_records(tenant_name(tenant), records)):
            raise Unavailable("a record was refused; loading needs a cluster that has erased none of this workload")
        evidence.count("chunks", len(records) * CHUNKS_PER_RECORD)
        if place % BLOCKS_PER_SAMPLE == 0:
            samples.append(asyncio.create_task(time_until_searchable(client, tenant, records[-1], evidence)))

    async with plan.client() as client:
        # Shuffled, so that all shards are written to at once.
        await each(workload.random(Stream.SAMPLES, loader).permutation(len(blocks)).tolist(), write, CALLS_AT_ONCE)
        evidence.time("ingest ended", time.monotonic())
        await asyncio.gather(*samples)
    return evidence


async def _have_summaries_built(plan: Plan, loader: int, loaders: int) -> None:
    """Works by overview. It can be posted only once its summaries are built, since it names their versions."""
    workload = plan.workload
    everything = ((t, index) for t in range(workload.tenants) for index in range(len(Roster(workload, t).overviews)))
    overviews: list[tuple[int, int, dict[int, Ints]]] = []
    for tenant, indexes in _by_tenant(everything, loader, loaders):
        roster = Roster(workload, tenant)
        overviews += [(tenant, i, {s: roster.summaries[s].copy() for s in roster.overviews[i]}) for i in indexes]

    async def post(tenant: int, parents_by_id: dict[str, list[Parent]]) -> None:
        artifacts = [Artifact(name, "summary", parents, recipe="summary") for name, parents in parents_by_id.items()]
        deadline = time.monotonic() + CERTIFIED_WITHIN_S
        while True:
            statuses = {result.status for result in await client.put_artifacts(tenant_name(tenant), artifacts)}
            if statuses == {"stored"}:
                return
            # Another part may still be loading the parents.
            if plan.parts == 1 or "unknown_parent" not in statuses or time.monotonic() > deadline:
                raise Unavailable(f"a summary was refused: {', '.join(statuses - {'stored'})}")
            await asyncio.sleep(SETTLE_READING_S)

    async def version(tenant: int, name: str) -> int:
        if (artifact := await built(client, tenant, name, time.monotonic() + CERTIFIED_WITHIN_S)) is None:
            raise Unavailable("a summary was never built; the benchmark needs the built-in workers")
        return artifact.version

    async def post_summaries(overview: tuple[int, int, dict[int, Ints]]) -> None:
        tenant, _, summaries = overview
        await post(tenant, {summary_id(s): [Parent(record_id(n)) for n in of.tolist()] for s, of in summaries.items()})

    async def post_overview(overview: tuple[int, int, dict[int, Ints]]) -> None:
        tenant, index, summaries = overview
        parents = [Parent(artifact=name, version=await version(tenant, name)) for name in map(summary_id, summaries)]
        await post(tenant, {overview_id(index): parents})

    async with plan.client() as client:
        shuffled = [overviews[place] for place in workload.random(Stream.SAMPLES, loader).permutation(len(overviews))]
        await each(shuffled, post_summaries, CALLS_AT_ONCE)
        await each(shuffled, post_overview, POLLS_AT_ONCE)
        await each(shuffled, lambda overview: version(overview[0], overview_id(overview[1])), POLLS_AT_ONCE)


def _by_tenant(everything: Iterable[tuple[int, T]], loader: int, loaders: int) -> Iterator[tuple[int, list[T]]]:
    """One loader's share of (tenant, job) pairs, grouped by tenant."""
    for tenant, pairs in itertools.groupby(itertools.islice(everything, loader, None, loaders), lambda pair: pair[0]):
        yield tenant, [job for _, job in pairs]
