"""A store's background work: building indexes, and removing what is dead or replaced by a deadline."""

import asyncio
from typing import NoReturn

from efface.base.tasks import attempt, every
from efface.engine.footprint import lineage_disk_bytes, lineage_memory_bytes
from efface.engine.purge import purge
from efface.engine.slice import STEP_ITEMS, Slice
from efface.shard.store import Store

SWEEP_S = 60.0
LONG_STEP_S = 1.0


async def build_indexes(store: Store) -> NoReturn:
    """One step for each slice in turn. Training a very large one takes a minute, so one long step may go on aside."""

    async def step(held: Slice) -> None:
        async with held.upkeep:
            await held.index.maintain()

    async with asyncio.TaskGroup() as steps:
        aside: asyncio.Task[None] | None = None
        while True:
            if not store.index_due:
                await store.index_stirred.wait(60)
            for held in list(store.index_due):
                if not held.closed and not held.upkeep.locked():
                    if aside and not aside.done():
                        await step(held)
                    else:
                        await asyncio.wait([aside := steps.create_task(step(held))], timeout=LONG_STEP_S)
                if held.closed or not (held.upkeep.locked() or held.index.due):
                    del store.index_due[held]
            await asyncio.sleep(0.01 if all(held.upkeep.locked() for held in store.index_due) else 0)


async def sweep(store: Store) -> NoReturn:
    """Erasures ask for their own purge. This one takes old versions, and whatever an old disk has brought back."""

    async def sweep_slice(held: Slice) -> None:
        with store.replicas[held.shard].guard(held.tenant):
            while not held.closed and (keys := held.shelf.sparse_keys(8 * STEP_ITEMS)):
                for at in range(0, len(keys), STEP_ITEMS):
                    held.admit(held.export([key for key in keys[at : at + STEP_ITEMS] if key in held.catalog.heads]))
                    await asyncio.sleep(0)
            await purge(held)

    async def step() -> None:
        for replica, held in store.slices():
            erased_since = store.state.tenants[held.tenant].erased_at > positions[0]  # then its erasure will ask
            if (
                replica.open
                and not erased_since
                and (held.catalog.doomed or held.shelf.dirty or held.shelf.sparse_keys(1))
            ):
                await attempt(store.env.pace.run(sweep_slice(held)))
        for replica in store.replicas.values():
            for tenant in list(replica.departed):
                if store.state.tenants[tenant].erased_at <= positions[0]:
                    await replica.destroy_departed(tenant)
        positions[0] = store.state.position

    positions = [store.state.position]
    await asyncio.sleep(1.0)
    await every(SWEEP_S, step)


def gauges(store: Store) -> dict[str, float]:
    catalogs = [held.catalog for _, held in store.slices()]
    led = [held.catalog for replica, held in store.slices() if replica.number in store.primaries]
    return {
        "efface_records": sum(catalog.records for catalog in catalogs),
        "efface_chunks": sum(catalog.chunks for catalog in catalogs),
        "efface_artifacts": sum(catalog.artifacts for catalog in catalogs),
        'efface_lineage_bytes{where="memory"}': sum(map(lineage_memory_bytes, catalogs)),
        'efface_lineage_bytes{where="disk"}': sum(map(lineage_disk_bytes, catalogs)),
        "efface_jobs_waiting": sum(len(catalog.waiting) for catalog in led),
        "efface_primaries": len(store.primaries),
    }
