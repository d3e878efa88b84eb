"""A store's background work: building indexes, and removing what is dead or replaced by a deadline."""

import asyncio
from collections import Counter
from typing import NoReturn

from efface.base.tasks import attempt, every, paced
from efface.engine.footprint import lineage_disk_bytes, lineage_memory_bytes
from efface.engine.purge import compact, has_sparse_files, needs_compaction
from efface.engine.slice import Slice
from efface.shard.replica import Replica
from efface.shard.store import Store

SWEEP_S = 60.0
LONG_STEP_S = 1.0
SLICES_A_STEP = 256


async def build_indexes(store: Store) -> NoReturn:
    """One step for each slice in turn. Training a very large one takes a minute, so one long step may go on aside."""

    async def step(slice_: Slice) -> None:
        await store.env.pace.run(slice_.maintain_index())

    async with asyncio.TaskGroup() as steps:
        aside: asyncio.Task[None] | None = None
        while True:
            if not store.index_due:
                await store.index_stirred.wait(60)
            for slice_ in list(store.index_due):
                if not slice_.closed and not slice_.upkeep.locked():
                    if aside and not aside.done():
                        await step(slice_)
                    else:
                        await asyncio.wait([aside := steps.create_task(step(slice_))], timeout=LONG_STEP_S)
                if slice_.closed or not (slice_.upkeep.locked() or slice_.index_is_due):
                    del store.index_due[slice_]
            await asyncio.sleep(0.01 if all(slice_.upkeep.locked() for slice_ in store.index_due) else 0)


async def sweep(store: Store) -> NoReturn:
    """Erasures ask for their own purge. This one takes old versions, and whatever an old disk has brought back."""

    def is_due(slice_: Slice) -> bool:
        """A recent erasure will ask for a purge, but that moves nothing out of files that are mostly dead."""
        if store.state.tenants[slice_.tenant].erased_at > positions[0]:
            return has_sparse_files(slice_)
        return needs_compaction(slice_)

    async def step() -> None:
        async for some in paced(store.slices(), SLICES_A_STEP):
            for replica, slice_ in some:
                _lineage_bytes(store, slice_)  # so that a first scrape finds most of them known
                if replica.open and not slice_.closed and is_due(slice_):
                    await attempt(store.env.pace.run(compact(slice_)))
        # Each has a whole interval for its purge, also after a start: with its files gone, a restart loses its count.
        now = [(replica, tenant) for replica in store.replicas.values() for tenant in replica.tenants(departed=True)]
        for replica, tenant in filter(departed.__contains__, now):
            await replica.destroy_departed(tenant)
        departed.clear()
        departed.update(now)
        positions[0] = store.state.position

    departed: set[tuple[Replica, bytes]] = set()
    positions = [store.state.position]
    await asyncio.sleep(1.0)
    await every(SWEEP_S, step)


def _lineage_bytes(store: Store, slice_: Slice) -> tuple[int, int]:
    """Working them out for 50,000 slices would take longer than a scrape waits."""
    if (known := store.lineage_bytes.get(slice_)) is None:
        known = store.lineage_bytes[slice_] = lineage_memory_bytes(slice_.catalog), lineage_disk_bytes(slice_.catalog)
    return known


async def gauges(store: Store) -> dict[str, float]:
    found = Counter({"efface_primaries": len(store.primaries)})
    async for some in paced(store.slices(), SLICES_A_STEP):
        catalogs = [slice_.catalog for _, slice_ in some]
        led = [slice_.catalog for replica, slice_ in some if replica.number in store.primaries]
        found["efface_records"] += sum(catalog.records for catalog in catalogs)
        found["efface_chunks"] += sum(catalog.chunks for catalog in catalogs)
        found["efface_artifacts"] += sum(catalog.artifacts for catalog in catalogs)
        in_memory, on_disk = zip(*(_lineage_bytes(store, slice_) for _, slice_ in some), strict=True)
        found['efface_lineage_bytes{where="memory"}'] += sum(in_memory)
        found['efface_lineage_bytes{where="disk"}'] += sum(on_disk)
        found["efface_jobs_waiting"] += sum(len(catalog.waiting) for catalog in led)
    return dict(found)
