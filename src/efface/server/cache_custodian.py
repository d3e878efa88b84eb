"""A serving process as a custodian: of its result cache, and of the buffers in which its searches wrote their hits.

The purge first waits for the tenant's searches that are parked, for a long one that is under way, and for the hits
that are yet to be read for a phrase. No later step waits, so no other search runs between the purge and the
verification, and the verifier can ask for nothing at all.
Only searches that were parked since it began may be left: they passed the gate after the tombstone.
"""

from efface.cluster.control.follower import StateFollower
from efface.engine.search import LocalIndex
from efface.erasure.calls import PurgeAndVerifyCache
from efface.erasure.driver import purge_and_verify
from efface.proof.custody import Clean, Leftovers, PurgeTask, verdict
from efface.server.cache import ResultCache
from efface.server.long_searches import LongSearches


class CacheCustodian:
    def __init__(self, follower: StateFollower, cache: ResultCache, index: LocalIndex, long: LongSearches) -> None:
        self._follower, self._cache, self._index, self._long = follower, cache, index, long
        follower.env.net.handle(PurgeAndVerifyCache, self._purge_and_verify)

    async def _purge_and_verify(self, call: PurgeAndVerifyCache) -> Clean:
        await self._follower.reach(call.position)
        return await purge_and_verify(self._follower.env, self, call.purge_task)

    def _owes(self, purge_task: PurgeTask, tenant: bytes) -> bool:
        return (
            purge_task.shard in self._follower.state.tenants[tenant].shards
            if purge_task.whole
            else tenant in purge_task.erasures
        )

    async def verify_from(self, purge_task: PurgeTask) -> int:
        return self._index.parking.count

    async def purge(self, purge_task: PurgeTask) -> None:
        """The tombstone dropped these tenants' entries, but a write that came after it may have taken more."""
        await self._index.parking.outlast(lambda tenant: self._owes(purge_task, tenant))
        await self._long.outlast(lambda tenant: self._owes(purge_task, tenant))
        for tenant in self._cache.tenants():
            if self._owes(purge_task, tenant):
                self._cache.drop(tenant)
        self._index.wipe()

    async def verify(self, purge_task: PurgeTask, baseline: int) -> Clean | Leftovers:
        entries = sum(self._owes(purge_task, tenant) for tenant in self._cache.tenants())
        parked = self._index.parking.holding(lambda tenant: self._owes(purge_task, tenant), baseline)
        return verdict(purge_task, {"cache": entries, "buffer": self._index.unwiped_buffers() + parked})
