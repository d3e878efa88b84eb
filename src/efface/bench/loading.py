"""The load stage: writes the records, has both levels of summaries built, and waits for the servers to fall idle."""

import asyncio
import time

import numpy as np

from efface.api import limits
from efface.api.schemas import Artifact, Parent, Settings, StoredArtifact
from efface.base.errors import Unavailable
from efface.bench import meters, nightly
from efface.bench.bookmark import Bookmark
from efface.bench.crew import Crew, each
from efface.bench.people import overview_counts, overview_id, roster_of, summary_id
from efface.bench.plan import CERTIFIED_WITHIN_S, Plan
from efface.bench.results import Evidence, Load
from efface.bench.workload import CHUNKS_PER_RECORD, RECORDS_PER_BLOCK, Ints, Stream, Workload, record_id, tenant_name
from efface.bench.writes import as_requests, time_until_searchable
from efface.client import AsyncClient

CALLS_AT_ONCE = 6
POLLS_AT_ONCE = 8
POLL_S = 0.25
BLOCKS_PER_SAMPLE = 10
WIDEST_IN_LARGE_CALLS = 64
MOST_SAMPLES = 200  # Of each loader.
TENANTS_IN_ORDER = 40
TENANTS_AT_ONCE = 128
LEAST_SHARD_CHUNKS = 2_000_000
IDLE_CORES_PER_NODE = 0.25
IDLE_CORES_PER_TENANT = 1e-5  # On each node, if that is more. With 50,000 tenants an idle node uses 0.3.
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
    await asyncio.gather(nightly.condense(plan), *(crew.do(_have_summaries_built, *share) for share in shares))
    await nightly.condense(plan)  # The other parts may not have written all their records by the first time.
    summaries_s = time.monotonic() - written
    settled = plan.part > 0 or await settle(plan)  # If every part read the meters, that alone would keep nodes busy.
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
    idle_cores = max(IDLE_CORES_PER_NODE, IDLE_CORES_PER_TENANT * plan.workload.tenants)
    while time.monotonic() < deadline:
        await asyncio.sleep(SETTLE_READING_S)
        after = await meters.read(plan.client_toml)
        cores = meters.growth(before, after, meters.CPU_S) / SETTLE_READING_S
        if cores < idle_cores * len(after) and not meters.total(after, meters.JOBS_WAITING):
            return True
        before = after
    return False


async def built(client: AsyncClient, tenant: int, artifact: str, deadline: float) -> StoredArtifact | None:
    """Waits for an artifact to be there. None if it is not, by the deadline."""
    while (found := await client.get_artifact(tenant_name(tenant), artifact)) is None and time.monotonic() < deadline:
        await asyncio.sleep(POLL_S)
    return found


async def create_tenants(plan: Plan, crew: Crew) -> float:
    """Tells the cluster every tenant's size, the largest first, so that it can place them well. Returns the seconds."""
    began, shards = time.monotonic(), await _shard_counts(plan)
    tenants = range(plan.workload.tenants)
    await _create(plan, tenants[:TENANTS_IN_ORDER], shards, 1)
    shares = (tenants[TENANTS_IN_ORDER + first :: plan.processes] for first in range(plan.processes))
    await asyncio.gather(*(crew.do(_create, plan, share, shards, TENANTS_AT_ONCE) for share in shares))
    return time.monotonic() - began


async def _create(plan: Plan, tenants: range, shards: Ints, at_once: int) -> None:
    async def create(tenant: int) -> None:
        chunks, dim = int(plan.workload.sizes[tenant]) * CHUNKS_PER_RECORD, plan.workload.dim
        await client.put_tenant(tenant_name(tenant), shards=int(shards[tenant]), dim=dim, expected_chunks=chunks)

    async with plan.patient_client() as client:
        await each(tenants, create, at_once)


async def _shard_counts(plan: Plan) -> Ints:
    """Of each tenant."""
    async with plan.patient_client() as client:
        shards = (await client.cluster()).shards
    fits = plan.shard_chunks or max(LEAST_SHARD_CHUNKS, plan.workload.chunks / shards)
    counts: Ints = np.ceil(plan.workload.sizes * CHUNKS_PER_RECORD / fits).astype(np.int64)
    counts[0] = max(counts[0], plan.workload.largest_tenants_shards)
    return counts.clip(max=shards)


async def _spread_large_tenants(plan: Plan) -> None:
    shards = await _shard_counts(plan)
    async with plan.client() as client:
        for tenant in np.flatnonzero(shards > 1).tolist():
            await client.put_tenant(tenant_name(tenant), shards=int(shards[tenant]), dim=plan.workload.dim)


async def _write_records(plan: Plan, loader: int, loaders: int) -> Evidence:
    workload, evidence = plan.workload, Evidence(counts={"chunks": 0})
    # A call is cut up among the tenant's shards, and each should get about a block.
    most_blocks = limits.BATCH // RECORDS_PER_BLOCK if workload.dim <= WIDEST_IN_LARGE_CALLS else 1
    blocks_a_call = (await _shard_counts(plan)).clip(max=most_blocks)
    calls = _share(workload, -(-workload.sizes // (RECORDS_PER_BLOCK * blocks_a_call)), loader, loaders)
    bookmark = Bookmark(plan.progress and plan.progress / f"loader-{loader}-of-{loaders}")
    sample_every = max(BLOCKS_PER_SAMPLE, len(calls) // MOST_SAMPLES)
    samples: list[asyncio.Task[None]] = []

    async def write(turn: int) -> None:
        (tenant, call), records = calls[turn], []
        count = int(blocks_a_call[tenant])
        for index in range(workload.block_count(tenant))[call * count : (call + 1) * count]:
            block = workload.block(tenant, index)
            records += as_requests(block, roster_of(workload, tenant).owners_of(block.numbers))
        if any(result.status != "stored" for result in await client.put_records(tenant_name(tenant), records)):
            raise Unavailable("a record was refused; loading needs a cluster that has erased none of this workload")
        bookmark.note_done(turn)
        evidence.count("chunks", len(records) * CHUNKS_PER_RECORD)
        if turn % sample_every == 0:
            samples.append(asyncio.create_task(time_until_searchable(client, tenant, records[-1], evidence)))

    async with plan.patient_client() as client:
        await each(range(bookmark.first_undone, len(calls)), write, CALLS_AT_ONCE)
        evidence.time("ingest ended", time.monotonic())
        await asyncio.gather(*samples)
    return evidence


async def _have_summaries_built(plan: Plan, loader: int, loaders: int) -> None:
    """Works by overview. It can be posted only once its summaries are built, since it names their versions."""
    workload = plan.workload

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

    async def post_summaries(overview: tuple[int, int]) -> None:
        tenant, index = overview
        roster = roster_of(workload, tenant)
        records = {summary_id(s): roster.summaries[s].tolist() for s in roster.overviews[index]}
        await post(tenant, {name: [Parent(record_id(n)) for n in numbers] for name, numbers in records.items()})

    async def post_overview(overview: tuple[int, int]) -> None:
        tenant, index = overview
        names = map(summary_id, roster_of(workload, tenant).overviews[index])
        parents = [Parent(artifact=name, version=await version(tenant, name)) for name in names]
        await post(tenant, {overview_id(index): parents})

    async with plan.patient_client() as client:
        overviews = _share(workload, overview_counts(workload), loader, loaders)
        await each(overviews, post_summaries, CALLS_AT_ONCE)
        await each(overviews, post_overview, POLLS_AT_ONCE)
        await each(overviews, lambda overview: version(overview[0], overview_id(overview[1])), POLLS_AT_ONCE)


def _share(workload: Workload, counts: Ints, loader: int, loaders: int) -> list[tuple[int, int]]:
    """One loader's (tenant, index) pairs, if each tenant has so many jobs. Shuffled, to keep all shards busy."""
    firsts = np.concatenate([[0], np.cumsum(counts)])
    jobs = workload.random(Stream.SAMPLES, loader).permutation(np.arange(loader, firsts[-1], loaders))
    tenants = np.searchsorted(firsts, jobs, side="right") - 1
    return list(zip(tenants.tolist(), (jobs - firsts[tenants]).tolist(), strict=True))
