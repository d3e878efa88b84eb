"""Has an artifact built again when a record comes back that a restore or a give-up had taken from its last build.

The artifact's shard asks, since the record's own knows nothing of it until then.
"""

import asyncio
from collections import deque

from efface.base.errors import Unavailable
from efface.base.tasks import now_s
from efface.shard.jobs import changes, deleting, states
from efface.shard.jobs.fates import Fate, Fates
from efface.shard.jobs.reparenting import reparent
from efface.shard.replication.primary import Primary
from efface.shard.spread.remote_parents import RemoteParents
from efface.shard.writes.parents import awaited_by

CALM_LOOK_S = 10.0  # between looks through all slices, in a cluster that has lost nothing
ARTIFACTS_A_TURN = 32  # the records may never come, so the work is bounded


class Awaiting:
    """Goes round and round the artifacts that await a record."""

    def __init__(self, primary: Primary) -> None:
        self._primary, self._due = primary, deque[tuple[bytes, bytes]]()
        self._next_look_s = 0.0

    async def look_at_some(self) -> None:
        primary, due = self._primary, self._due
        if not due and now_s() >= self._next_look_s:
            due.extend((each.tenant, key) for each in primary.replica.slices() for key in each.catalog.awaiting)
            self._next_look_s = 0.0 if due or primary.state.losses.latest_at else now_s() + CALM_LOOK_S
        for _ in range(min(len(due), ARTIFACTS_A_TURN)):
            tenant, key = due.popleft()
            await primary.writable()
            if primary.replica.find(tenant) and await _has_news(primary, tenant, key):
                await deleting.delete_parentless(primary, tenant, primary.slice(tenant).catalog.descendants(key))
                await changes.change_all(primary, tenant, [key], states.to_refresh)
            await asyncio.sleep(0)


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
    keys = filter(None, map((fates.records[Fate.LIVING] | fates.records[Fate.AWAITED]).get, awaited_by(fates.item)))
    remote = await RemoteParents(primary, tenant).describe(keys)
    if remote.unreachable:
        raise Unavailable("a shard with an awaited record cannot be reached")
    if not is_idle():
        return False
    fates = Fates(primary.slice(tenant), artifact, remote.absent)
    return not fates.records[Fate.AWAITED].keys() >= set(awaited_by(fates.item))
