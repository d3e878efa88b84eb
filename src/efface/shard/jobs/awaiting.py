"""Has an artifact built again when a record comes back that a restore or a give-up had taken from its last build.

The artifact's shard asks, since the record's own knows nothing of it until then.
"""

import asyncio
from typing import NoReturn

from efface.base.tasks import attempt, now_s, paced
from efface.shard.jobs import changes, deleting, states
from efface.shard.jobs.fates import Fate, Fates
from efface.shard.jobs.reparenting import reparent
from efface.shard.replication.primary import Primary
from efface.shard.spread.remote_parents import RemoteParents
from efface.shard.writes.parents import awaited_by

LOOK_S = 2.0
REST = 50  # times as long as the last look has taken, since the records may never come


async def run(primary: Primary) -> NoReturn:
    while True:
        began_s = now_s()
        for slice_ in [each for each in primary.replica.slices() if each.catalog.awaiting]:
            if primary.is_writable:
                await attempt(_look(primary, slice_.tenant, list(slice_.catalog.awaiting)))
        await asyncio.sleep(LOOK_S + min(REST * (now_s() - began_s), primary.env.settings.refresh_after_s / 2))


async def _look(primary: Primary, tenant: bytes, artifacts: list[bytes]) -> None:
    async for [key] in paced(artifacts, 1):
        if await _has_news(primary, tenant, key):
            await deleting.delete_parentless(primary, tenant, primary.slice(tenant).catalog.descendants(key))
            await changes.change_all(primary, tenant, [key], states.to_refresh)


async def _has_news(primary: Primary, tenant: bytes, artifact: bytes) -> bool:
    """Whether an awaited parent is back, or has been deleted or erased."""

    def is_idle() -> bool:
        """A build that is due will see for itself."""
        catalog = primary.slice(tenant).catalog
        return artifact in catalog.awaiting and states.can_refresh(catalog, artifact)

    if not is_idle():
        return False
    reparent(primary, primary.slice(tenant), artifact)
    fates = Fates(primary.slice(tenant), artifact)
    keys = filter(None, map(fates.records[Fate.LIVING].get, awaited_by(fates.item)))
    remote = await RemoteParents(primary, tenant).describe(keys)
    if remote.unreachable or not is_idle():
        return False
    fates = Fates(primary.slice(tenant), artifact, remote.absent)
    return not fates.records[Fate.AWAITED].keys() >= set(awaited_by(fates.item))
