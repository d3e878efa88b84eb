"""A primary's part in placing a legal hold: the writes that it took before it knew of the hold must end first."""

import asyncio

from efface.base.errors import Unavailable
from efface.shard import guarding
from efface.shard.replication.primary import Primary
from efface.shard.writes import pending


async def guard_for_new_hold(primary: Primary, call: guarding.GuardRecords) -> guarding.Found:
    await end_earlier_writes(primary, call.tenant)
    if call.only:
        await guarding.guard_records(primary, call.tenant, call.hold, call.only)
        await primary.committed()
        return guarding.Found(primary.state.position)
    known, unmerged = primary.state.holds.get(call.tenant, call.hold), primary.members.unmerged()
    await _guard_once(primary, call.tenant, call.hold)
    if unmerged and known and not known.is_in_force:
        raise Unavailable("a former member may yet bring a write from before the hold")
    found = await guarding.find_targets(primary, call.tenant, call.hold)
    await primary.committed()  # or a record whose deletion is lost would come back with no guard
    found.position = primary.state.position
    return found


async def end_earlier_writes(primary: Primary, tenant: bytes) -> None:
    """Afterwards each write that was planned at an earlier position is stored, has its link, or will plan again."""
    await primary.writable()
    if primary.state.tenants[tenant].handing_over:
        raise Unavailable("the tenant's records are being moved between its shards")
    if slice_ := primary.replica.find(tenant):
        async with pending.final(primary, tenant, [*slice_.catalog.pending, *slice_.catalog.staged]):
            pass
        await primary.propose()  # the link of a write that has failed cannot land after this


async def _guard_once(primary: Primary, tenant: bytes, hold: bytes) -> None:
    """Many records take longer than a caller waits. Its next call joins this one, and then finds the work done."""
    async with primary.guarding.setdefault(hold, asyncio.Lock()):
        targets = primary.replica.context.door.logged.guards.targets(hold)  # a fork's may be added
        scope = primary.state.tenants[tenant].flipped_at, len(targets), primary.members.unmerged()
        if primary.guarded.get(hold) != scope:
            await guarding.guard_records(primary, tenant, hold)
            primary.guarded[hold] = scope
