"""A primary's part in placing a legal hold: the writes that it took before it knew of the hold must end first."""

from efface.base.errors import Unavailable
from efface.shard import guarding
from efface.shard.replication.primary import Primary
from efface.shard.writes import pending


async def guard_for_new_hold(primary: Primary, call: guarding.GuardRecords) -> guarding.Found:
    await primary.writable()
    if primary.state.tenants[call.tenant].handing_over:
        raise Unavailable("the tenant's records are being moved between its shards")
    if slice_ := primary.replica.find(call.tenant):
        async with pending.final(primary, call.tenant, [*slice_.catalog.pending, *slice_.catalog.staged]):
            pass
        await primary.propose()  # the link of a write that has failed cannot land after this
    found = await guarding.guard_records(primary, call.tenant, call.hold)
    await primary.committed()  # or a record whose deletion is lost would come back with no guard
    found.position = primary.state.position
    return found
